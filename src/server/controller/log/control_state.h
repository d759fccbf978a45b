#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "control/client/feed.h"
#include "control/client/settings.h"
#include "control/client/tenant_table.h"
#include "control/placement/map_delta.h"
#include "server/controller/log/replicated_log.h"
#include "server/controller/membership/maintenance.h"

namespace tierq {

struct ClusterFlags {
  bool is_degraded = false;
  bool is_rebalance_paused = false;
};

// The part of a log entry that places it in the cluster's history.
struct HistoryChange {
  std::uint64_t term_id = 0;
  std::optional<std::string> rollback_evidence;  // Stops the cluster until a recovery.
  std::optional<Bytes> recovered_snapshot;       // Replaces the whole state.

  wire::Format4Marker format4_marker;
  Epoch served_epoch = 0;  // Raises `Lineage::served_version`.
};

struct StateHistory {
  Lineage map_lineage;
  Lineage tenant_lineage;
  std::optional<std::string> rollback_evidence;

  wire::Format4Marker format4_marker;
  std::vector<Epoch> stored_epochs;  // Only in a backup: the last one that each node has reported as durable, or 0.
};

// A tenant that an operator has removed, and whose keys may still be stored. Only this record permits deleting them.
struct RemovedTenant {
  TenantId id = 0;
  Epoch epoch = 0;  // Of the map at the removal.
};

using RemovedTenants = std::vector<RemovedTenant>;

// Replaces the settings that have a value, and the terms of the listed tenants.
struct SettingsChange {
  std::optional<RepairOverrides> repair;
  std::optional<PlacementSettings> placement;
  std::vector<TenantTermsEntry> terms;
};

// The whole state, as the log stores it and a backup holds it.
struct StateSnapshot {
  // Also for a snapshot of version 0.3.0, which has none.
  [[nodiscard]] StateHistory get_history() const;

  Bytes map;
  TenantDelta tenants;
  ClusterFlags flags;
  std::deque<std::uint64_t> request_ids;
  std::optional<MaintenanceTable> maintenance;
  std::optional<StateHistory> history;
  std::optional<RemovedTenants> removed_tenants;
  std::optional<SettingsChange> settings;
};

// Returns no value if `input` is malformed.
std::optional<StateSnapshot> decode_snapshot(std::string_view input);

// One entry of the replicated log.
struct StateChange {
  std::optional<MapDelta> map;
  std::optional<TenantDelta> tenants;
  std::optional<ClusterFlags> flags;
  std::optional<std::uint64_t> request_id;  // Of the administrative request that caused the change.
  std::optional<MaintenanceTable> maintenance;
  std::optional<HistoryChange> history;
  std::optional<RemovedTenants> removed_tenants;  // Replaces the list.
  std::optional<SettingsChange> settings;
};

// The committed state of the cluster, which every controller builds from the log, and its feeds.
class ControlState final : public LogSink {
 public:
  explicit ControlState(Runtime& runtime);

  bool apply_entry(std::string_view entry) override;
  bool apply_snapshot(std::string_view snapshot) override;
  void reset_state() override;

  [[nodiscard]] Bytes encode_snapshot(std::vector<Epoch> stored_epochs = {}) const;

  // kDataLoss once a process has shown a version that this state lacks, until a recovery.
  [[nodiscard]] Status check_no_rollback() const;
  [[nodiscard]] const std::optional<std::string>& get_rollback_evidence() const { return history_.rollback_evidence; }

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] const TenantTable& get_tenants() const { return tenants_; }
  [[nodiscard]] const RemovedTenants& get_removed_tenants() const { return removed_tenants_; }
  [[nodiscard]] const ClusterFlags& get_flags() const { return flags_; }
  [[nodiscard]] const MaintenanceTable& get_maintenance() const { return maintenance_; }
  [[nodiscard]] const RepairOverrides& get_repair_overrides() const { return repair_overrides_; }
  [[nodiscard]] const std::optional<PlacementSettings>& get_placement_settings() const { return placement_settings_; }
  [[nodiscard]] TenantTerms get_terms(TenantId tenant) const;
  [[nodiscard]] std::vector<TenantTermsEntry> list_terms() const;  // Omits default terms.

  [[nodiscard]] const QuotaList& get_quotas() const { return quotas_; }

  // Indexed by `Tier`.
  [[nodiscard]] const std::array<double, 3>& get_tier_reservations() const { return tier_reservations_; }
  [[nodiscard]] double get_total_reservation() const;

  // The first epoch of this incarnation, until the lineage is trimmed. Requires a state with a map.
  [[nodiscard]] Epoch get_first_retained_epoch() const {
    return static_cast<Epoch>(history_.map_lineage.terms.front().first_version);
  }

  // True if one of the recent changes came from this request.
  [[nodiscard]] bool has_applied(std::uint64_t request_id) const;

  // When this controller learned that `node` is down. Requires a node that is down.
  [[nodiscard]] TimePoint get_down_time(NodeId node) const { return down_times_[node]; }

  FeedSource& get_map_feed() { return map_feed_; }
  FeedSource& get_tenant_feed() { return tenant_feed_; }

 private:
  void apply_settings(const SettingsChange& change);
  void update_feeds();
  void update_quotas();
  void update_down_times();
  void update_reservations();

  Runtime& runtime_;
  ClusterMap map_;
  TenantTable tenants_;
  ClusterFlags flags_;
  MaintenanceTable maintenance_;
  StateHistory history_;
  RemovedTenants removed_tenants_;
  RepairOverrides repair_overrides_;
  std::optional<PlacementSettings> placement_settings_;
  std::map<TenantId, TenantTerms> terms_;
  QuotaList quotas_;  // Those in `terms_`.
  std::deque<std::uint64_t> request_ids_;

  std::array<double, 3> tier_reservations_{};
  std::vector<TimePoint> down_times_;
  FeedSource map_feed_;
  FeedSource tenant_feed_;
};

}  // namespace tierq
