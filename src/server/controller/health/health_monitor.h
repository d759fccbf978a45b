#pragma once

#include <map>

#include "control/client/cluster_status.h"
#include "server/controller/health/progress_meter.h"
#include "server/controller/health/repair_pacer.h"
#include "server/controller/health/storage_table.h"
#include "server/controller/log/control_state.h"
#include "server/controller/membership/map_manager.h"

namespace tierq {

// Compares the reservations with the measured capacity during one leader's term, and describes the cluster.
class HealthMonitor {
 public:
  HealthMonitor(const ControlState& state, const MapManager& maps, Duration repair_deadline, TimePoint now);

  // False while a new leader still waits for the first reports of the live nodes, whose disks count as nominal.
  [[nodiscard]] bool is_capacity_measured(TimePoint now) const;

  // Call at least every 100 ms.
  void take_sample(TimePoint now);

  // Changes only after the comparison has had the other result for some time.
  [[nodiscard]] bool is_degraded() const { return is_degraded_; }

  // In I/O units per second.
  [[nodiscard]] double get_capacity() const;

  // The part of that which the placement of the slots can deliver. Reservations are admitted against it.
  [[nodiscard]] double get_deliverable_fraction() const;

  // The same, from a cache whose lifetime grows with the cluster.
  [[nodiscard]] double get_recent_deliverable_fraction() const;

  [[nodiscard]] double get_repair_share() const { return repair_pacer_.get_share(); }

  [[nodiscard]] RepairSettings get_repair_settings() const {
    return state_.get_repair_overrides().resolve_settings(configured_deadline_);
  }

  // See `control::ReportLateNode`.
  void record_late_node(NodeId node, TimePoint now);
  [[nodiscard]] std::vector<std::string> describe_late_nodes() const;

  StorageTable& get_storage() { return storage_; }
  [[nodiscard]] const StorageTable& get_storage() const { return storage_; }

  // Leaves `leader_address`, `gateway_count` and `ignored_settings` empty.
  [[nodiscard]] ClusterStatus make_status() const;
  [[nodiscard]] std::vector<NodeStatus> list_nodes() const;

 private:
  struct CachedFraction {
    double fraction = 1;
    Epoch epoch = 0;
    TimePoint expiry = TimePoint::min();
  };

  std::optional<double> compute_repair_load();
  [[nodiscard]] double get_node_capacity(NodeId node) const;
  void describe_nodes(ClusterStatus& status) const;
  void describe_disks(ClusterStatus& status) const;
  void describe_groups(ClusterStatus& status, const std::vector<SlotSet>& complete_slots) const;
  void describe_progress(ClusterStatus& status) const;

  const ControlState& state_;
  const MapManager& maps_;
  const ClusterMap& map_;
  const ReportTable& reports_;
  TimePoint start_time_;
  bool is_degraded_;
  TimePoint disagreement_start_ = kNever;  // Since when the comparison has contradicted `is_degraded_`.
  std::size_t shed_count_ = 0;             // The length of the prefix of `kSheddingOrder` that a degraded status names.
  TimePoint shed_time_;                    // When that many classes last did not fit.
  StorageTable storage_{map_};
  ProgressMeter repair_meter_;
  ProgressMeter rebalance_meter_;
  Duration configured_deadline_;
  RepairPacer repair_pacer_;
  std::vector<DiskId> repair_disks_;
  Epoch repair_disks_epoch_ = 0;
  TimePoint sample_time_;
  std::map<NodeId, TimePoint> late_node_expiries_;
  mutable CachedFraction deliverable_;
};

}  // namespace tierq
