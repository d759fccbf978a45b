#include "bench/history/class_records.h"

#include <algorithm>
#include <map>
#include <utility>

namespace tierq::history {
namespace {

// A class at its own limit leaves its tenant without a backlog.
void add_class(const TenantRecord& part, TenantRecord& tenant) {
  tenant.keys.insert(tenant.keys.end(), part.keys.begin(), part.keys.end());
  for (const std::uint16_t gateway : part.gateways) {
    if (std::ranges::count(tenant.gateways, gateway) == 0) tenant.gateways.push_back(gateway);
  }
  if (part.policies.front().policy.limit) return;
  std::vector<Interval> intervals = std::exchange(tenant.saturated, {});
  intervals.insert(intervals.end(), part.saturated.begin(), part.saturated.end());
  std::ranges::sort(intervals, {}, &Interval::begin);
  for (const Interval interval : intervals) {
    if (tenant.saturated.empty() || tenant.saturated.back().end < interval.begin) tenant.saturated.push_back(interval);
    tenant.saturated.back().end = std::max(tenant.saturated.back().end, interval.end);
  }
}

ClassRecord make_class_record(TenantRecord part, const TenantRecord& tenant, ClassIndex index) {
  part.policies = tenant.policies;
  for (PolicyChange& change : part.policies)
    change.policy = change.policy.resolve_class(change.policy.list_classes().at(index));
  part.name = tenant.name + "/" + tenant.policies.front().policy.list_classes().at(index).name;
  return {.record = std::move(part),
          .first_key = index == 0 ? 0 : static_cast<std::uint32_t>(tenant.keys.size()),
          .index = index};
}

}  // namespace

void merge_classes(RunRecord& record) {
  struct Target {
    std::uint32_t tenant = 0;
    std::uint32_t first_key = 0;
    ClassIndex class_count = 0;  // Up to and including this entry. Zero if the tenant has no classes.
  };
  std::vector<Target> targets;
  std::map<TenantId, Target> latest_targets;
  for (TenantRecord& part : std::exchange(record.tenants, {})) {
    const auto [entry, is_new] =
        latest_targets.try_emplace(part.id, Target{static_cast<std::uint32_t>(record.tenants.size())});
    Target& target = entry->second;
    if (is_new) record.tenants.push_back(std::exchange(part, {}));
    TenantRecord& tenant = record.tenants[target.tenant];
    if (!tenant.policies.front().policy.classes.empty()) {
      ClassRecord& added =
          record.classes.emplace_back(make_class_record(is_new ? tenant : part, tenant, target.class_count++));
      added.tenant = target.tenant;
      target.first_key = added.first_key;
      if (!is_new) add_class(added.record, tenant);
    }
    targets.push_back(target);
  }
  if (record.classes.empty()) return;
  const auto move_row = [&](auto& row) {
    const Target& target = targets.at(row.tenant);
    row.tenant = target.tenant;
    if constexpr (requires { row.key; }) row.key += target.first_key;
    if (target.class_count > 0) row.request = (row.request * qos::kClassIndexCount) + target.class_count - 1;
  };
  std::ranges::for_each(record.clients.attempts, move_row);
  std::ranges::for_each(record.clients.stripes, move_row);
  std::ranges::for_each(record.clients.read_back, move_row);
}

RunRecord split_classes(const RunRecord& record) {
  RunRecord result = record;
  result.tenants.clear();
  result.classes.clear();
  result.clients = {};
  std::map<std::pair<std::uint32_t, std::size_t>, std::uint32_t> positions;
  for (const ClassRecord& entry : record.classes) {
    positions[{entry.tenant, entry.index}] = static_cast<std::uint32_t>(result.tenants.size());
    result.tenants.push_back(entry.record);
  }
  const auto copy_rows = [&](const auto& rows, auto& output) {
    for (auto row : rows) {
      const auto position = positions.find({row.tenant, row.request % qos::kClassIndexCount});
      if (position == positions.end()) continue;
      row.tenant = position->second;
      if constexpr (requires { row.key; }) row.key -= record.classes[row.tenant].first_key;
      output.push_back(row);
    }
  };
  copy_rows(record.clients.attempts, result.clients.attempts);
  copy_rows(record.clients.stripes, result.clients.stripes);
  return result;
}

}  // namespace tierq::history
