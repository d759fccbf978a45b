#pragma once

#include <map>
#include <optional>

#include "control/client/messages.h"
#include "server/controller/health/report_table.h"
#include "server/controller/log/control_state.h"
#include "server/controller/membership/cut_off_detector.h"
#include "server/controller/membership/failure_detector.h"
#include "server/controller/membership/flap_damper.h"
#include "server/controller/membership/node_observation.h"
#include "server/controller/membership/weight_tracker.h"

namespace tierq {

// Decides the epochs of the map during one leader's term. Every delta that it returns must be committed before the
// next call that returns one; if that fails, the term ends.
class MapManager {
 public:
  // `leaderless_time` is how long the cluster may have been without a leader.
  MapManager(const ControllerConfig& config, Runtime& runtime, const ControlState& state, Duration leaderless_time);

  // Takes over the result of an earlier leader's `make_observations`. Call before the first heartbeat.
  void adopt_observations(const NodeObservations& observations);
  [[nodiscard]] NodeObservations make_observations() const;

  Result<control::Heartbeat::Reply> handle_heartbeat(control::Heartbeat heartbeat);

  // Adds `elapsed` to the nodes' silence.
  void advance_time(Duration elapsed);

  // Compares the disks' speeds with their weights. `stored_bytes` is the size of all shards.
  void sample_disk_speeds(std::uint64_t stored_bytes);

  // Call when this leader serves again after a gap in its term, in which the nodes may have turned to other
  // controllers.
  void start_grace_period(Duration gap) { detector_.start_grace_period(gap); }

  // Raises `min_write_epoch` to `epoch`, unless it is already that high.
  void set_min_write_epoch(Epoch epoch);

  // Makes `plan_epoch` look for moves again.
  void request_plan() { schedule_plan(routine_interval_); }

  // When `plan_epoch` should be called, or `kNever` if nothing has happened since its last call.
  [[nodiscard]] TimePoint get_plan_time() const { return plan_time_; }

  // Returns no value if the map needs no change.
  std::optional<MapDelta> plan_epoch();

  Result<MapDelta> change_node(NodeId node, NodeAction action);
  Result<MapDelta> change_disk(DiskId disk, DiskAction action);
  Result<MapDelta> abandon_groups(const std::vector<GroupId>& ids);

  // An epoch that changes nothing.
  MapDelta make_empty_epoch();

  // The epoch that raises the format version.
  MapDelta finalize_upgrade();

  // The map after the last returned delta, which may not be committed yet.
  [[nodiscard]] const ClusterMap& get_map() const { return editor_.get_map(); }
  [[nodiscard]] const ReportTable& get_reports() const { return reports_; }
  [[nodiscard]] std::size_t get_remaining_move_count() const { return remaining_move_count_; }
  [[nodiscard]] bool is_mass_failure() const { return detector_.is_mass_failure(); }
  [[nodiscard]] const FlapDamper& get_flap_damper() const { return flap_damper_; }

 private:
  Status queue_registration(control::Heartbeat heartbeat);
  void record_heartbeat(control::Heartbeat heartbeat);
  [[nodiscard]] Liveness compute_liveness(NodeId node, Liveness current) const;
  [[nodiscard]] bool may_have_lease(NodeId node) const;
  [[nodiscard]] std::set<NodeId> list_declared_lost_nodes() const;
  [[nodiscard]] std::set<NodeId> list_absent_nodes() const;
  void schedule_plan(Duration interval);
  void update_intervals();

  // Includes the time that earlier leaders have counted, which a controller that has restarted since lacks.
  [[nodiscard]] Duration get_downtime(NodeId node) const;

  void update_liveness();
  void update_placement(const std::set<DiskId>& emptied_disks);

  const ControllerConfig& config_;
  Runtime& runtime_;
  const ControlState& state_;
  MapEditor editor_;
  FailureDetector detector_;
  FlapDamper flap_damper_;
  CutOffDetector cut_off_detector_;
  WeightTracker weights_;
  ReportTable reports_;
  std::map<NodeId, control::Heartbeat> registrations_;
  std::map<NodeId, std::string> changed_zones_;  // Reported, but not in the map yet.
  Epoch min_write_epoch_ = 0;
  std::size_t remaining_move_count_ = 0;
  std::size_t declared_lost_count_ = 0;  // At the last `advance_time`.
  std::map<NodeId, TimePoint> adopted_down_times_;
  std::set<NodeId> absent_nodes_;  // The same.

  // The least time since the last plan, for changes that requests wait for and for all others.
  Duration urgent_interval_{};
  Duration routine_interval_{};
  TimePoint last_plan_time_;
  TimePoint plan_time_;
};

}  // namespace tierq
