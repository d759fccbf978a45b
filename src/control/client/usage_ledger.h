#pragma once

#include <absl/container/flat_hash_map.h>

#include <compare>
#include <cstdint>
#include <optional>
#include <vector>

#include "control/placement/cluster_map.h"

// The stored bytes that quotas are checked against. docs/developers/control-plane.md has the protocol, and
// spec/usage_ledger.pml the model.
namespace tierq {

// How long nodes log changes. It exceeds the time between two measurements, with or without quotas.
inline constexpr Duration kMaxUsageChangeAge = 2min;

struct TenantBytes {
  TenantId tenant = 0;
  std::int64_t byte_count = 0;

  friend bool operator==(const TenantBytes&, const TenantBytes&) = default;
};

// In order of tenants, and without zeros.
using TenantBytesList = std::vector<TenantBytes>;

std::int64_t find_byte_count(const TenantBytesList& list, TenantId tenant);

class TenantBytesSum {
 public:
  void add_bytes(TenantId tenant, std::int64_t byte_count) { byte_counts_[tenant] += byte_count; }
  void add_list(const TenantBytesList& list, std::int64_t factor = 1);
  [[nodiscard]] TenantBytesList make_list() const;

 private:
  absl::flat_hash_map<TenantId, std::int64_t> byte_counts_;
};

// Groups that lost their majorities in the same measurement, and what they held before it.
struct FrozenGroups {
  std::vector<GroupId> groups;
  TenantBytesList tenants;
  bool is_measured = true;  // False if no ledger has counted the groups yet. They then count as empty.

  friend bool operator==(const FrozenGroups&, const FrozenGroups&) = default;
};

struct UsageLedger {
  [[nodiscard]] std::int64_t get_byte_count(TenantId tenant) const { return find_byte_count(totals, tenant); }

  // The id under which `frozen` names the group of a key with `key_hash`. `map` may have had more or fewer splits.
  [[nodiscard]] GroupId get_group(const ClusterMap& map, std::uint64_t key_hash) const {
    return static_cast<GroupId>(static_cast<std::uint32_t>(key_hash) % (map.get_initial_group_count() << split_count));
  }

  // Names both halves of the frozen groups for each split that `map` has had since.
  void apply_splits(const ClusterMap& map);

  TenantBytesList totals;            // Including `frozen`.
  std::vector<FrozenGroups> frozen;  // Disjoint, and oldest first.

  wire::Format4Marker format4_marker;
  std::uint8_t split_count = 0;  // Of the map in which `frozen` names the groups.

  // A collection entry subtracts parts of other groups, so some groups' sum can be negative. This has the lowest
  // negative sum that the counted groups have had beside frozen ones, as far as `frozen` has bytes to offset it. No
  // value without frozen groups, or before the upgrade is finalized.
  std::optional<TenantBytesList> negative_counts;

  friend bool operator==(const UsageLedger&, const UsageLedger&) = default;
};

// The default value stands for no ledger.
struct LedgerVersion {
  std::uint64_t sequence = 0;
  std::uint32_t checksum = 0;  // Of the ledger. Two keepers may use one sequence number.

  friend auto operator<=>(const LedgerVersion&, const LedgerVersion&) = default;
};

// Computes the successor of a ledger from the sums of the groups that have answered. A group's *class* is the index of
// its entry in `UsageLedger::frozen`, or the number of entries if it has none. A sum covers groups of one class.
class LedgerUpdate {
 public:
  // Without `has_previous`, `previous` is empty and the result is the cluster's first ledger.
  LedgerUpdate(UsageLedger previous, bool has_previous, std::size_t group_count);

  [[nodiscard]] std::uint8_t get_group_class(GroupId group) const { return group_classes_[group]; }

  // Call in order of groups.
  void add_missing_group(GroupId group) { classes_[group_classes_[group]].missing_groups.push_back(group); }

  // `changes` is the part of `byte_counts` that those groups have gained since the previous ledger.
  void add_sum(std::uint8_t group_class, const TenantBytesList& byte_counts, const TenantBytesList& changes);

  // Requires that every group is missing or in one sum.
  [[nodiscard]] UsageLedger make_ledger() const;

 private:
  struct GroupClass {
    TenantBytesList previous_bytes;
    bool is_measured = true;
    TenantBytesSum counted_bytes;
    TenantBytesSum changes;
    std::vector<GroupId> missing_groups;
  };

  [[nodiscard]] TenantBytesList compute_negative_counts(const std::vector<FrozenGroups>& frozen) const;

  TenantBytesList previous_totals_;
  TenantBytesList previous_negative_counts_;
  std::vector<std::uint8_t> group_classes_;
  std::vector<GroupClass> classes_;
};

}  // namespace tierq
