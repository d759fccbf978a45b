#pragma once

#include <deque>
#include <optional>

#include "control/client/feed.h"
#include "control/client/tenant_table.h"
#include "control/placement/map_delta.h"
#include "server/controller/maintenance.h"
#include "server/controller/replicated_log.h"

namespace tierq {

struct ClusterFlags {
  bool is_degraded = false;
  bool is_rebalance_paused = false;
};

// One entry of the replicated log.
struct StateChange {
  std::optional<MapDelta> map;
  std::optional<TenantDelta> tenants;
  std::optional<ClusterFlags> flags;
  std::optional<std::uint64_t> request_id;  // Of the administrative request that caused the change.
  std::optional<MaintenanceTable> maintenance;
};

// The committed state of the cluster, which every controller builds from the log, and its feeds.
class ControlState final : public LogSink {
 public:
  explicit ControlState(Runtime& runtime);

  bool apply_entry(std::string_view entry) override;
  bool apply_snapshot(std::string_view snapshot) override;
  [[nodiscard]] Bytes encode_snapshot() const;

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] const TenantTable& get_tenants() const { return tenants_; }
  [[nodiscard]] const ClusterFlags& get_flags() const { return flags_; }
  [[nodiscard]] const MaintenanceTable& get_maintenance() const { return maintenance_; }

  // Indexed by `Tier`.
  [[nodiscard]] const std::array<double, 3>& get_tier_reservations() const { return tier_reservations_; }
  [[nodiscard]] double get_total_reservation() const;

  // True if one of the recent changes came from this request.
  [[nodiscard]] bool has_applied(std::uint64_t request_id) const;

  // When this controller learned that `node` is down. Requires a node that is down.
  [[nodiscard]] TimePoint get_down_time(NodeId node) const { return down_times_[node]; }

  FeedSource& get_map_feed() { return map_feed_; }
  FeedSource& get_tenant_feed() { return tenant_feed_; }

 private:
  void update_down_times();
  void update_reservations();

  Runtime& runtime_;
  ClusterMap map_;
  TenantTable tenants_;
  ClusterFlags flags_;
  MaintenanceTable maintenance_;
  std::deque<std::uint64_t> request_ids_;

  std::array<double, 3> tier_reservations_{};
  std::vector<TimePoint> down_times_;
  FeedSource map_feed_;
  FeedSource tenant_feed_;
};

}  // namespace tierq
