#include "server/controller/health/storage_table.h"

#include <cmath>

#include "control/placement/topology.h"

namespace tierq {
namespace {

// A sum is negative if a collection entry was reported before the deletion of its keys, and those after it.
std::int64_t scale_value(std::int64_t value, std::int64_t numerator, std::int64_t denominator) {
  return value <= 0 || numerator <= 0 || denominator <= 0
             ? 0
             : std::llround(static_cast<long double>(value) * numerator / denominator);
}

StorageUsage scale_usage(const StorageUsage& usage, const StorageUsage& numerator, const StorageUsage& denominator) {
  return {scale_value(usage.object_count, numerator.object_count, denominator.object_count),
          scale_value(usage.byte_count, numerator.byte_count, denominator.byte_count),
          scale_value(usage.shard_bytes, numerator.shard_bytes, denominator.shard_bytes)};
}

}  // namespace

void StorageTable::store_report(NodeId node, StorageReport report) {
  if (node >= map_.nodes.size()) return;
  reports_.resize(std::max(reports_.size(), map_.nodes.size()));
  if (reports_[node]) count_report(*reports_[node], -1);
  count_report(reports_[node].emplace(std::move(report)), 1);
}

void StorageTable::remove_stale_reports() {
  if (std::exchange(counted_epoch_, map_.epoch) != map_.epoch) node_count_ = count_member_nodes(map_);
  for (std::size_t node = 0; node < reports_.size(); ++node) {
    if (!reports_[node] || map_.nodes[node].up) continue;
    count_report(*std::exchange(reports_[node], std::nullopt), -1);
  }
}

void StorageTable::count_report(const StorageReport& report, std::int64_t factor) {
  free_bytes_ += factor * static_cast<std::int64_t>(report.free_bytes);
  synced_slot_count_ += factor * report.synced_group_count;
  entry_count_ += factor * std::ssize(report.tenants);
  synced_usage_.add_usage(report.synced_usage, factor);
  for (const auto& [tenant, usage] : report.tenants) {
    all_tenants_.add_usage(usage, factor);
    tenants_[tenant].add_usage(usage, factor);
  }
}

control::ReportSchedule StorageTable::get_schedule() const {
  return {.next_report_delay = control::get_storage_report_interval(node_count_, entry_count_)};
}

// The rotation spreads a group's shards evenly over its members.
std::optional<std::uint64_t> StorageTable::get_used_bytes(NodeId node) const {
  if (node >= reports_.size() || !reports_[node]) return std::nullopt;
  return reports_[node]->synced_usage.shard_bytes / kGroupSize;
}

std::optional<std::uint64_t> StorageTable::get_free_bytes(NodeId node) const {
  return node < reports_.size() && reports_[node] ? std::optional(reports_[node]->free_bytes) : std::nullopt;
}

std::optional<StorageUsage> StorageTable::estimate_cluster_usage() const {
  const std::int64_t group_count = std::ssize(map_.groups);
  if (2 * synced_slot_count_ <= group_count * static_cast<std::int64_t>(kGroupSize)) return std::nullopt;
  return scale_usage(synced_usage_, {group_count, group_count, group_count},
                     {synced_slot_count_, synced_slot_count_, synced_slot_count_});
}

StorageUsage StorageTable::estimate_tenant_usage(TenantId tenant, const StorageUsage& total) const {
  const auto entry = tenants_.find(tenant);
  return entry == tenants_.end() ? StorageUsage{} : scale_usage(entry->second, total, all_tenants_);
}

}  // namespace tierq
