#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "storage/campaign/disk_inspector.h"

namespace tierq::campaign {

// Checks on the disks that an object survives the loss of any two further nodes: at its acknowledgement, and whenever
// the status is healthy. A dead node and a failed disk hold nothing; a node that is paused or cut off has its data.
//
// No protocol can know of a loss that has only just happened, so such a node counts as one of the two.
class DurabilityChecker {
 public:
  // Requires a cluster that serves. Starts to poll the leader's status, which sends no message. Keys are those of
  // `tenant`.
  DurabilityChecker(SimCluster& cluster, const SimClusterConfig& config, TenantId tenant);

  // Call when `node` stops, restarts or loses data.
  void record_loss(NodeId node);
  void set_disk_failed(DiskId disk, bool is_failed);

  // Suspend the checks during faults that `record_loss` is not told of.
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }

  // Call when a write that began at `start_time` is acknowledged.
  void check_write(std::string_view key, TimePoint start_time, Version version);

  // The same for an S3 object and its parts. `etag` is that of the response.
  void check_s3_write(std::string_view key, TimePoint start_time, std::string_view etag);

  // Call when a delete begins, and when it ends. Its tombstone does not last, so it cannot be found on the disks.
  void record_delete(std::string_view key);

  // Blocking. Repeats `tierq status --check` until it succeeds, and then checks every acknowledged object.
  Status wait_until_healthy(Duration timeout);

  // For aiming a fault: the running node that holds the most shards of which their members have no copy.
  std::optional<NodeId> find_busiest_substitute();

  // The first violation of each of the two invariants.
  [[nodiscard]] std::vector<Status> list_violations() const { return {write_violation_, health_violation_}; }

  [[nodiscard]] std::size_t get_write_check_count() const { return write_check_count_; }
  [[nodiscard]] std::size_t get_health_check_count() const { return health_check_count_; }

 private:
  // A head, tail stripe or part, each of which has one stripe. The locations of a record are only hints for the search.
  using Stripes = std::vector<KeyedRecord>;

  struct KeyState {
    Stripes stripes;  // Of the highest acknowledged write, its head first. Empty if a delete may have followed.
    std::optional<TimePoint> delete_time;
  };

  std::optional<Record> find_record(const Bytes& key, absl::FunctionRef<bool(const Record&)> is_match);
  Status add_stripes(Stripes& stripes, const Bytes& key, absl::FunctionRef<bool(const Record&)> is_match);
  Status add_parts(Stripes& stripes);
  void check_acknowledged_stripes(const Bytes& key, TimePoint start_time, Stripes stripes, Status search_status);
  void check_all_objects(TimePoint known_time, std::string_view status_name);

  // The losses since `known_time` count as further ones.
  Status check_stripes(Stripes& stripes, TimePoint known_time);
  Status check_stripe(KeyedRecord& stripe, const std::set<NodeId>& lost_nodes, std::size_t loss_count);

  std::size_t count_record_holders(const KeyedRecord& stripe, const std::set<NodeId>& lost_nodes);
  bool is_superseded(const KeyedRecord& head);
  Task<> poll_health();
  [[nodiscard]] TimePoint get_time() const { return cluster_.get_simulator().now(); }

  SimCluster& cluster_;
  TenantId tenant_;
  DiskInspector inspector_;
  bool is_enabled_ = true;
  std::map<NodeId, TimePoint> loss_times_;  // The last of each node.
  std::set<DiskId> failed_disks_;
  std::map<Bytes, KeyState> keys_;
  Status write_violation_;
  Status health_violation_;
  std::size_t write_check_count_ = 0;
  std::size_t health_check_count_ = 0;
  TaskScope tasks_;
};

}  // namespace tierq::campaign
