#pragma once

#include <absl/container/node_hash_map.h>

#include <functional>

#include "control/client/map_client.h"
#include "runtime/signal.h"
#include "scheduling/share/tenant_share.h"

namespace tierq::share {

// Sends one gateway's demand for the tenants of one group to the owner of their token pools, in batches, and applies
// the grants. The owner is the first member of the group that responds.
class DemandReporter {
 public:
  using SpareSource = std::function<std::optional<qos::SpareReport>(TenantId)>;

  // `on_granted` runs after a tenant received a grant. It must not call this object. `spare_source` may be empty, and
  // outlives this object.
  DemandReporter(GatewayId gateway, GroupId group, MapClient& maps, std::function<void(TenantId)> on_granted,
                 const SpareSource& spare_source);

  // `share` stays valid until `remove_tenant`.
  void add_tenant(TenantId tenant, TenantShare& share) { entries_.try_emplace(tenant, &share); }
  void remove_tenant(TenantId tenant) { entries_.erase(tenant); }

  enum class Urgency : std::uint8_t {
    kRequestWaits,
    kRefill,  // The pool is exhausted, or the gateway's cache runs low.
    kRoutine,
  };

  // Includes the tenant in the next batch. Does nothing while a report of the tenant is outstanding.
  void schedule_report(TenantId tenant, Urgency urgency);

  NodeId select_owner();

 private:
  struct Entry {
    TenantShare* share;
    std::uint64_t sequence = 0;                 // Of the latest report.
    std::optional<NodeId> owner;                // The sender of the latest grant.
    TimePoint summary_time = TimePoint::min();  // From when that owner's totals are used.
    bool busy = false;                          // A report is scheduled, or sent and not yet overdue.
  };

  void probe_members();
  void send_batch();
  Task<> exchange_report(NodeId owner, ReportDemand report);
  void apply_reply(NodeId owner, const ReportDemand& report, const ReportDemand::Reply& reply);

  GatewayId gateway_;
  GroupId group_;
  MapClient& maps_;
  Runtime& runtime_;
  std::function<void(TenantId)> on_granted_;
  const SpareSource& spare_source_;
  absl::node_hash_map<TenantId, Entry> entries_;
  std::vector<TenantId> scheduled_;
  std::uint64_t sequence_ = 0;
  TimePoint last_send_time_ = TimePoint::min();
  TimePoint last_probe_time_ = TimePoint::min();
  TimePoint next_send_time_ = kNever;
  Duration round_trip_time_{};  // Smoothed.
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace tierq::share
