#include "control/client/usage_ledger.h"

#include <algorithm>
#include <utility>

namespace tierq {
namespace {

// Bounds the size of a ledger. The error of a merged entry lasts until the groups of both have returned.
constexpr std::size_t kMaxFrozenCount = 4;

// Only the first entry can lack `is_measured`, so it stays apart.
void merge_old_entries(std::vector<FrozenGroups>& frozen) {
  const FrozenGroups& source = frozen[1];
  FrozenGroups& target = frozen[2];
  TenantBytesSum sum;
  sum.add_list(source.tenants);
  sum.add_list(target.tenants);
  target.tenants = sum.make_list();
  target.groups.insert(target.groups.end(), source.groups.begin(), source.groups.end());
  std::ranges::sort(target.groups);
  frozen.erase(frozen.begin() + 1);
}

}  // namespace

void TenantBytesSum::add_list(const TenantBytesList& list, std::int64_t factor) {
  for (const auto& [tenant, byte_count] : list) add_bytes(tenant, factor * byte_count);
}

TenantBytesList TenantBytesSum::make_list() const {
  TenantBytesList list;
  for (const auto& [tenant, byte_count] : byte_counts_) {
    if (byte_count != 0) list.push_back({tenant, byte_count});
  }
  std::ranges::sort(list, {}, &TenantBytes::tenant);
  return list;
}

std::int64_t find_byte_count(const TenantBytesList& list, TenantId tenant) {
  const auto entry = std::ranges::lower_bound(list, tenant, {}, &TenantBytes::tenant);
  return entry != list.end() && entry->tenant == tenant ? entry->byte_count : 0;
}

// A ledger from a later map names the parent of each of its groups instead.
void UsageLedger::apply_splits(const ClusterMap& map) {
  const std::size_t common_count = map.get_initial_group_count() << std::min(split_count, map.split.count);
  if (std::exchange(split_count, map.split.count) == map.split.count) return;
  for (FrozenGroups& entry : frozen) {
    for (const GroupId group : std::exchange(entry.groups, {})) {
      for (std::size_t half = group % common_count; half < map.groups.size(); half += common_count)
        entry.groups.push_back(static_cast<GroupId>(half));
    }
    std::ranges::sort(entry.groups);
  }
}

LedgerUpdate::LedgerUpdate(UsageLedger previous, bool has_previous, std::size_t group_count)
    : previous_totals_(previous.totals),
      previous_negative_counts_(previous.negative_counts.value_or(TenantBytesList())),
      group_classes_(group_count, static_cast<std::uint8_t>(previous.frozen.size())) {
  TenantBytesSum counted_bytes;
  counted_bytes.add_list(previous.totals);
  for (FrozenGroups& entry : previous.frozen) {
    for (const GroupId group : entry.groups) {
      if (group < group_count) group_classes_[group] = static_cast<std::uint8_t>(classes_.size());
    }
    counted_bytes.add_list(entry.tenants, -1);
    classes_.push_back({std::move(entry.tenants), entry.is_measured});
  }
  classes_.push_back({counted_bytes.make_list(), has_previous});
}

void LedgerUpdate::add_sum(std::uint8_t group_class, const TenantBytesList& byte_counts,
                           const TenantBytesList& changes) {
  classes_[group_class].counted_bytes.add_list(byte_counts);
  classes_[group_class].changes.add_list(changes);
}

TenantBytesList LedgerUpdate::compute_negative_counts(const std::vector<FrozenGroups>& frozen) const {
  TenantBytesSum frozen_sum;
  for (const FrozenGroups& entry : frozen) frozen_sum.add_list(entry.tenants);
  TenantBytesList negative_counts;
  for (const auto& [tenant, frozen_bytes] : frozen_sum.make_list()) {
    const std::int64_t previous_counted_bytes = find_byte_count(previous_totals_, tenant) - frozen_bytes;
    const std::int64_t lowest = std::min(previous_counted_bytes, find_byte_count(previous_negative_counts_, tenant));
    if (lowest < 0 && frozen_bytes > 0) negative_counts.push_back({tenant, std::max(lowest, -frozen_bytes)});
  }
  return negative_counts;
}

// The missing groups of a class held what the whole class held, less what its counted groups held at that time.
UsageLedger LedgerUpdate::make_ledger() const {
  UsageLedger ledger;
  TenantBytesSum totals;
  for (const GroupClass& group_class : classes_) {
    const TenantBytesList counted_bytes = group_class.counted_bytes.make_list();
    totals.add_list(counted_bytes);
    if (group_class.missing_groups.empty()) continue;
    if (!group_class.is_measured) {
      ledger.frozen.push_back({.groups = group_class.missing_groups, .is_measured = false});
      continue;
    }
    TenantBytesSum missing_bytes = group_class.changes;
    missing_bytes.add_list(group_class.previous_bytes);
    missing_bytes.add_list(counted_bytes, -1);
    ledger.frozen.push_back({group_class.missing_groups, missing_bytes.make_list()});
    totals.add_list(ledger.frozen.back().tenants);
  }
  if (ledger.frozen.size() > kMaxFrozenCount) merge_old_entries(ledger.frozen);
  ledger.totals = totals.make_list();
  if (!ledger.frozen.empty()) ledger.negative_counts = compute_negative_counts(ledger.frozen);
  return ledger;
}

}  // namespace tierq
