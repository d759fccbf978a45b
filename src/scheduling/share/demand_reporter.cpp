#include "scheduling/share/demand_reporter.h"

#include "net/rpc/call.h"

namespace tierq::share {
namespace {

// The least time between two batches.
constexpr Duration kRefillBatchInterval = 10ms;
constexpr Duration kRoutineBatchInterval = 50ms;
constexpr std::size_t kMaxBatchSize = 10'000;

constexpr Duration kMinRetransmissionDelay = 10ms;
constexpr Duration kMaxRoundTripTime = 200ms;
constexpr Duration kReplyTimeout = 1s;

// A wrong suspicion costs at most one pool depth of extra tokens, so this can be short.
constexpr Duration kOwnerTimeout = 30ms;
constexpr Duration kOwnerWarmupTime = kReportInterval + 100ms;
constexpr Duration kProbeInterval = 250ms;

// How much the latencies of two requests with reservation tokens may differ: the longer of these.
constexpr Duration kMinJitter = 250ms;
constexpr int kJitterIoCount = 40;

}  // namespace

DemandReporter::DemandReporter(GatewayId gateway, GroupId group, MapClient& maps,
                               std::function<void(TenantId)> on_granted, const SpareSource& spare_source)
    : gateway_(gateway),
      group_(group),
      maps_(maps),
      runtime_(maps.get_client().get_runtime()),
      on_granted_(std::move(on_granted)),
      spare_source_(spare_source),
      timer_(runtime_.get_timers(), [this] { send_batch(); }) {}

void DemandReporter::schedule_report(TenantId tenant, Urgency urgency) {
  if (!std::exchange(entries_.at(tenant).busy, true)) scheduled_.push_back(tenant);
  const Duration interval = urgency == Urgency::kRefill ? kRefillBatchInterval : kRoutineBatchInterval;
  const TimePoint send_time =
      last_send_time_ + (urgency == Urgency::kRequestWaits ? get_urgent_interval(maps_.get_map()) : interval);
  if (scheduled_.empty() || send_time >= next_send_time_) return;
  next_send_time_ = send_time;
  timer_.start_at(std::max(send_time, runtime_.now()));
}

NodeId DemandReporter::select_owner() {
  std::optional<NodeId> owner;
  const Group& group = maps_.get_map().groups[group_];
  // Every member is checked, because a check also sends the ping that a later one relies on.
  for (const DiskId disk : group.disks) {
    const bool is_responsive = maps_.get_node_peer(disk.node).check_responsive(kOwnerTimeout + (2 * round_trip_time_));
    if (is_responsive && !owner) owner = disk.node;
  }
  return owner.value_or(group.disks[0].node);
}

// Finds the members that have failed together with the owner, which would otherwise take one timeout each.
void DemandReporter::probe_members() {
  last_probe_time_ = runtime_.now();
  rpc::CallSet<ReportDemand> calls(maps_.get_client());
  for (const DiskId disk : maps_.get_map().groups[group_].disks)
    calls.start_call(0, maps_.get_node_peer(disk.node), {});
}

void DemandReporter::send_batch() {
  const TimePoint now = last_send_time_ = runtime_.now();
  next_send_time_ = kNever;
  const NodeId owner = select_owner();
  const Duration jitter = std::max(kMinJitter, kJitterIoCount * maps_.get_map().disk_profile.get_unit_cost());
  const std::vector<TenantId> tenants = std::exchange(scheduled_, {});
  for (auto next = tenants.begin(); next != tenants.end();) {
    ReportDemand report{.gateway = gateway_, .sequence = ++sequence_, .jitter = jitter};
    for (; next != tenants.end() && report.tenants.size() < kMaxBatchSize; ++next) {
      const auto entry = entries_.find(*next);
      if (entry == entries_.end()) continue;
      entry->second.sequence = report.sequence;
      if (entry->second.owner.value_or(owner) != owner) entry->second.share->distrust_ledger(now);
      report.tenants.push_back(entry->second.share->make_report(now));
      report.tenants.back().is_new_owner = entry->second.owner != owner;
      if (spare_source_) report.tenants.back().spare = spare_source_(*next);
    }
    tasks_.spawn(exchange_report(owner, std::move(report)));
  }
}

Task<> DemandReporter::exchange_report(NodeId owner, ReportDemand report) {
  const TimePoint send_time = runtime_.now();
  rpc::CallSet<ReportDemand> calls(maps_.get_client());
  calls.start_call(0, maps_.get_node_peer(owner), report);
  auto outcome = co_await calls.wait_for_outcome(send_time + std::max(kMinRetransmissionDelay, 3 * round_trip_time_));
  const bool is_answered = outcome && outcome->result.ok();
  if (!is_answered && last_probe_time_ <= runtime_.now() - kProbeInterval) probe_members();
  for (const TenantDemand& demand : report.tenants) {
    const auto entry = entries_.find(demand.tenant);
    if (entry == entries_.end()) continue;
    entry->second.busy = false;
    if (!is_answered && entry->second.share->is_starved()) schedule_report(demand.tenant, Urgency::kRefill);
    if (!is_answered && demand.spare) schedule_report(demand.tenant, Urgency::kRefill);
  }
  if (!outcome) outcome = co_await calls.wait_for_outcome(send_time + kReplyTimeout);
  if (!outcome || !outcome->result.ok() || outcome->result->tenants.size() != report.tenants.size()) {
    for (const TenantDemand& demand : report.tenants) {
      if (const auto entry = entries_.find(demand.tenant); entry != entries_.end())
        entry->second.share->distrust_ledger(runtime_.now());
    }
    co_return;
  }
  round_trip_time_ += (std::min(runtime_.now() - send_time, kMaxRoundTripTime) - round_trip_time_) / 8;
  apply_reply(owner, report, *outcome->result);
}

void DemandReporter::apply_reply(NodeId owner, const ReportDemand& report, const ReportDemand::Reply& reply) {
  const TimePoint now = runtime_.now();
  for (std::size_t index = 0; index < report.tenants.size(); ++index) {
    const TenantId tenant = report.tenants[index].tenant;
    const auto entry = entries_.find(tenant);
    if (entry == entries_.end()) continue;
    TenantShare& share = *entry->second.share;
    // A new owner's totals are incomplete until every gateway has reported to it.
    if (entry->second.owner.value_or(owner) != owner) entry->second.summary_time = now + kOwnerWarmupTime;
    if (now >= entry->second.summary_time) share.accept_summary(reply.tenants[index].peers, now);
    // A later report has told the owner that this grant was not received.
    if (entry->second.sequence != report.sequence) continue;
    entry->second.owner = owner;
    for (std::size_t pool = 0; pool < kPoolCount; ++pool) {
      qos::TokenGrant grant = reply.tenants[index].grants[pool];
      // Gateways that the pool turned away return in random order, so that none is starved.
      if (grant.amount == Cost::zero() && grant.delay > Duration::zero()) {
        grant.delay += runtime_.get_random().draw_duration({}, qos::kMaxGrantDelay / 4);
      }
      share.get_tokens(pool).accept_grant(grant, now);
    }
    share.get_spare_reply() = reply.tenants[index].spare;
    on_granted_(tenant);
  }
}

}  // namespace tierq::share
