#include "server/controller/storage_table.h"

#include <absl/container/btree_map.h>

#include <cmath>

#include "control/placement/group_quorum.h"
#include "control/placement/topology.h"

namespace tierq {
namespace {

std::int64_t scale_value(std::int64_t value, std::int64_t numerator, std::int64_t denominator) {
  return denominator <= 0 ? 0 : std::llround(static_cast<long double>(value) * numerator / denominator);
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
  if (std::cmp_less(synced_slot_count_, map_.groups.size() * kGroupSize))
    adjust_unreported_bytes(reports_[node], report);
  if (reports_[node]) count_report(*reports_[node], -1);
  count_report(reports_[node].emplace(std::move(report)), 1);
  if (std::cmp_greater_equal(synced_slot_count_, map_.groups.size() * kGroupSize)) unreported_bytes_.clear();
}

// A gain of a node that returns or takes over slots may be what the others held. Any other change is a write or a
// deletion, which the absent members have missed in proportion to their number.
void StorageTable::adjust_unreported_bytes(const std::optional<StorageReport>& previous, const StorageReport& report) {
  constexpr std::int64_t kMaxAbsentCount = 2;
  const auto group_count = std::ssize(map_.groups);
  const std::int64_t absent_count = std::clamp<std::int64_t>(
      (group_count * std::int64_t{kGroupSize}) - synced_slot_count_, 0, group_count * kMaxAbsentCount);
  const std::int64_t present_count = (group_count * std::int64_t{kGroupSize}) - absent_count;
  const bool has_same_slots =
      previous && previous->synced_group_count == report.synced_group_count && report.has_only_synced_records();
  absl::btree_map<TenantId, std::int64_t> gains;
  for (const auto& [tenant, usage] : report.tenants) gains[tenant] += usage.byte_count;
  if (previous) {
    for (const auto& [tenant, usage] : previous->tenants) gains[tenant] -= usage.byte_count;
  }
  for (const auto& [tenant, gain] : gains) {
    std::int64_t& bytes = unreported_bytes_[tenant];
    bytes += gain > 0 && !has_same_slots ? -gain : scale_value(gain, absent_count, present_count);
    if (bytes <= 0) unreported_bytes_.erase(tenant);
  }
}

void StorageTable::remove_stale_reports() {
  if (std::exchange(counted_epoch_, map_.epoch) != map_.epoch) {
    up_slot_count_ = static_cast<std::int64_t>(count_up_slots(map_));
    node_count_ = count_member_nodes(map_);
  }
  for (std::size_t node = 0; node < reports_.size(); ++node) {
    if (!reports_[node] || map_.nodes[node].up) continue;
    const StorageReport report = *std::exchange(reports_[node], std::nullopt);
    count_report(report, -1);
    if (!report.has_only_synced_records()) continue;
    for (const auto& [tenant, usage] : report.tenants) unreported_bytes_[tenant] += usage.byte_count;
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

bool StorageTable::covers_all_groups() const {
  const auto has_report = [this](NodeId node) {
    if (node >= reports_.size()) return false;
    const std::optional<StorageReport>& report = reports_[node];
    return report && report->synced_group_count > 0;
  };
  return count_groups_with_quorum(map_, 1, has_report) == map_.groups.size();
}

StorageUsage StorageTable::estimate_tenant_usage(TenantId tenant, const StorageUsage& total) const {
  const auto entry = tenants_.find(tenant);
  return entry == tenants_.end() ? StorageUsage{} : scale_usage(entry->second, total, all_tenants_);
}

// Each record is reported at most nine times, except while slots move. The cap covers only the nodes that are up,
// because `unreported_bytes_` stands for the others.
std::int64_t StorageTable::get_confirmed_bytes(TenantId tenant, const StorageUsage& total) const {
  constexpr std::int64_t kMemberCount = kGroupSize;
  const auto entry = tenants_.find(tenant);
  if (entry == tenants_.end()) return 0;
  const std::int64_t up_bytes = scale_value(kMemberCount * estimate_tenant_usage(tenant, total).byte_count,
                                            up_slot_count_, kMemberCount * std::ssize(map_.groups));
  const bool has_other_records = all_tenants_.byte_count != synced_usage_.byte_count;
  const std::int64_t reported_bytes =
      has_other_records ? std::min(entry->second.byte_count, up_bytes) : entry->second.byte_count;
  const auto unreported = unreported_bytes_.find(tenant);
  return (reported_bytes + (unreported == unreported_bytes_.end() ? 0 : unreported->second)) / kMemberCount;
}

}  // namespace tierq
