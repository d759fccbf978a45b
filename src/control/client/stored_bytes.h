#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <vector>

#include "base/task.h"
#include "control/client/quota_messages.h"
#include "control/placement/cluster_map.h"
#include "net/rpc/call.h"

namespace tierq {

// Of each of the two rounds of `measure_stored_bytes`.
inline constexpr Duration kMeasurementTimeout = 2s;

// The bytes that count against tenants' quotas.
struct StoredBytes {
  struct Cell {
    absl::flat_hash_map<TenantId, std::int64_t> byte_counts;
    std::vector<GroupId> missing_groups;  // No voting member has answered, so `byte_counts` lacks them.
  };

  [[nodiscard]] std::int64_t get_byte_count(TenantId tenant) const;
  [[nodiscard]] std::int64_t get_missing_byte_count(TenantId tenant) const;

  // Whether under two attempts to measure, `interval` apart and with all their timeouts, fit between `time` and `now`.
  [[nodiscard]] bool is_recent(TimePoint now, Duration interval) const;

  // The precondition of `infer_missing_bytes`: `previous` is recent, or lacks the same groups. Otherwise it would
  // attribute all writes and deletes since `previous` to the missing groups.
  [[nodiscard]] bool can_infer_missing_bytes(const StoredBytes& previous, TimePoint now, Duration interval) const;

  // Sets `missing_byte_counts` from an earlier measurement that was complete, or that has had this call itself.
  // If a cell's missing groups have changed, the change of its counts is attributed to those groups.
  void infer_missing_bytes(const StoredBytes& previous);

  [[nodiscard]] control::GetStoredBytes::Reply make_reply(const std::vector<TenantId>& tenants) const;

  absl::flat_hash_map<TenantId, std::int64_t> byte_counts;
  // What the missing groups held when they last answered. `byte_counts` does not include it.
  absl::flat_hash_map<TenantId, std::int64_t> missing_byte_counts;
  std::map<std::uint16_t, Cell> cells;  // The same counts, by the cell of each group's first member.
  bool is_complete = false;             // No cell has `missing_groups`.
  bool has_most_groups = false;         // Under half of the groups are missing.
  bool has_majorities = false;          // In most groups, a majority has answered.
  std::size_t entry_count = 0;          // Of tenants, in all replies.
  TimePoint time;                       // Of the last reply, or earlier if the process was paused.
};

// Counts each group once, at a member that agrees with most others, so the result does not depend on which members are
// down, behind or moving. Without `tenants`, it covers all. Fails with kUnavailable if no group is counted.
// `map` is read only before the first suspension.
Task<Result<StoredBytes>> measure_stored_bytes(rpc::Client& client, const ClusterMap& map,
                                               std::optional<std::vector<TenantId>> tenants);

class MapClient;

// Asks all controllers for their last measurement of `tenants`. The calls and their timeout start at construction, so
// they overlap the caller's own measurement.
class StoredBytesQuery {
 public:
  StoredBytesQuery(MapClient& maps, const std::vector<TenantId>& tenants);

  // Yields `cells` and `missing_byte_counts`, or no value if no controller supplies them. Prefers the controller that
  // `maps` follows, usually the leader. Call once.
  Task<std::optional<StoredBytes>> wait_for_result();

 private:
  rpc::CallSet<control::GetStoredBytes> calls_;
  TimePoint deadline_;
};

// The time between measurements whose replies have `entry_count` entries of tenants.
Duration get_measurement_interval(const ClusterMap& map, std::size_t entry_count);

}  // namespace tierq
