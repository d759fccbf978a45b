#include "scheduling/tierq_policy/sequencer_link.h"

#include <algorithm>
#include <optional>

#include "net/rpc/call.h"

namespace tierq {
namespace {

// All gateways together send a sequencer at most one report in this time, which its thread can sustain.
constexpr Duration kSequencerReportInterval = 40us;

// They also send it at most this many per I/O time, so the reports stay a small part of the calls on slow disks.
constexpr int kReportsPerIoTime = 12;

// Urgent reports may run this many reports ahead of a gateway's part of that rate. The others then wait.
constexpr int kReportBurstCount = 4;

// Without a reply for half of the latency allowance, a gateway goes on at its shares. The bounds are half of the
// shortest allowance, and a third of the margin of a window.
constexpr Duration kMinSilenceTimeout = 50ms;
constexpr Duration kMaxSilenceTimeout = 100ms;

constexpr int kRoundTripSmoothing = 8;

// The interval of an idle gateway's reports. A member that answers pings but no report for this long is passed over.
constexpr Duration kIdleInterval = 250ms;

// So is a member that loses this part of the reports, until it answers half of the probes. The gateways decide alone,
// so the average must span enough reports that a smaller loss sends none of them elsewhere by chance.
constexpr double kMaxLossFraction = 0.78;
constexpr int kLossSmoothing = 32;

}  // namespace

SequencerLink::SequencerLink(share::GatewayId gateway, GroupId group, MapClient& maps, qos::ClientWindow& window,
                             Hooks hooks)
    : group_(group),
      maps_(maps),
      runtime_(maps.get_client().get_runtime()),
      window_(window),
      hooks_(std::move(hooks)),
      client_(gateway, maps.get_map().disk_profile.get_unit_cost(), window),
      timer_(runtime_.get_timers(), [this] { send_report(); }) {
  schedule_report();
}

Duration SequencerLink::get_base_timeout() const {
  return std::min(qos::get_latency_allowance(maps_.get_map().disk_profile.io_time) / 2, kMaxSilenceTimeout);
}

Duration SequencerLink::get_budget_interval() const {
  const std::uint32_t count = window_.cluster.client_count;
  return std::max(kSequencerReportInterval * count,
                  std::min(maps_.get_map().disk_profile.io_time * count / kReportsPerIoTime, get_base_timeout()));
}

Duration SequencerLink::get_min_interval() const {
  return std::clamp<Duration>(maps_.get_map().disk_profile.io_time / 2, 1ms, kMinSilenceTimeout / 10);
}

Duration SequencerLink::get_silence_timeout() const {
  return get_base_timeout() + (2 * round_trip_time_) + (4 * round_trip_deviation_);
}

Duration SequencerLink::get_max_interval() const {
  const bool is_idle = !client_.has_changes() && client_.get_queued_count() == 0 && window_.get_in_flight() == Cost{};
  if (is_idle) return kIdleInterval;
  // While nothing waits, a report only updates the tenants' accounts.
  const bool is_contended = client_.get_queued_count() > 0 || client_.is_congested();
  return std::min(10 * std::max(get_min_interval(), get_budget_interval()),
                  is_contended ? get_base_timeout() : kIdleInterval);
}

// The first members of a group vote on its claims, so the last ones come first here.
NodeId SequencerLink::get_member(std::size_t rank) const {
  return maps_.get_map().groups[group_].disks[kGroupSize - 1 - rank].node;
}

void SequencerLink::schedule_report() {
  TimePoint time = std::min(client_.get_report_time(), report_time_ + get_max_interval());
  Duration interval = get_min_interval();
  if (unanswered_time_ != kNever) {
    time = std::min(time, unanswered_time_ + (2 * round_trip_time_));
    // The reports of a long silence carry every active tenant.
    interval = std::max(
        {interval, get_budget_interval(), std::min((report_time_ - unanswered_time_) / 16, get_base_timeout())});
  } else if (budget_time_ > runtime_.now()) {
    time = std::max(time, budget_time_ - ((is_urgent_ ? kReportBurstCount : 0) * get_budget_interval()));
  }
  time = std::max(time, report_time_ + interval);
  if (time < timer_expiry_) timer_.start_at(std::max(timer_expiry_ = time, runtime_.now()));
}

void SequencerLink::report_arrival(TenantId tenant, bool is_first_of_class) {
  is_urgent_ = is_urgent_ || is_first_of_class || !client_.get_flow_status(tenant).is_backlogged;
  schedule_report();
}

// The first responsive member that is trusted. If none is, all gateways still agree on the first responsive one.
std::size_t SequencerLink::find_member(TimePoint now) {
  const bool should_probe = now >= probe_time_;
  if (should_probe) probe_time_ = now + get_silence_timeout();
  std::optional<std::size_t> first_rank;
  for (std::size_t rank = 0; rank < kGroupSize; ++rank) {
    if (!maps_.get_node_peer(get_member(rank)).check_responsive(get_silence_timeout())) continue;
    if (members_[rank].is_trusted) return rank;
    first_rank = first_rank.value_or(rank);
    if (should_probe) tasks_.spawn(probe_member(rank));
  }
  return first_rank.value_or(0);
}

void SequencerLink::select_member(TimePoint now) {
  const bool is_failing =
      now - (2 * kIdleInterval) >= std::max(unanswered_time_, trust_time_) || loss_fraction_ > kMaxLossFraction;
  // The later members may lose as many reports, and gateways that spread over them would each fill a whole window.
  if (members_[rank_].is_trusted && is_failing)
    std::fill(members_.begin() + static_cast<std::ptrdiff_t>(rank_), members_.end(), Member{.is_trusted = false});
  const std::size_t rank = find_member(now);
  // A member that has stopped answering pings needs only one probe.
  if (rank > rank_ && members_[rank_].is_trusted && unanswered_time_ != kNever) {
    members_[rank_] = {.is_trusted = false};
    members_[rank_].answers.set();
  }
  rank_ = rank;
  if (std::exchange(sequencer_, get_member(rank)) == get_member(rank)) return;
  trust_time_ = now;
  loss_fraction_ = 0;
  client_.start_session();
}

void SequencerLink::record_answer(std::size_t rank, bool is_answered) {
  Member& member = members_[rank];
  if (member.is_trusted) return;
  member.answers <<= 1U;
  member.answers[0] = is_answered;
  member.is_trusted = is_answered && 2 * member.answers.count() >= member.answers.size();
  if (!member.is_trusted || rank != rank_) return;
  trust_time_ = runtime_.now();
  loss_fraction_ = 0;
}

Task<> SequencerLink::probe_member(std::size_t rank) {
  for (bool is_answered = true; is_answered && !members_[rank].is_trusted;) {
    const auto reply = co_await rpc::call(maps_.get_node_peer(get_member(rank)), share::ReportFlows{.group = group_},
                                          runtime_.now() + (2 * kIdleInterval));
    is_answered = reply.ok();
    record_answer(rank, is_answered);
  }
}

void SequencerLink::send_report() {
  const TimePoint now = report_time_ = runtime_.now();
  timer_expiry_ = kNever;
  is_urgent_ = false;
  const qos::Backlog other_sequencers = hooks_.prepare_report();
  budget_time_ = std::max(budget_time_, now) + get_budget_interval();
  select_member(now);
  if (now - get_silence_timeout() >= unanswered_time_) {
    client_.set_silent(now);
    hooks_.dequeue_operations();
  }
  unanswered_time_ = std::min(unanswered_time_, now);
  qos::SequencerReport report = client_.make_report(now);
  report.timeout = std::max(get_max_interval(), budget_time_ - now) + get_silence_timeout();
  report.other_sequencers = other_sequencers;
  tasks_.spawn(exchange_report(*sequencer_, {.group = group_, .report = std::move(report)}));
  schedule_report();
}

Task<> SequencerLink::exchange_report(NodeId node, share::ReportFlows request) {
  const TimePoint send_time = runtime_.now();
  const Result<qos::SequencerReply> reply =
      co_await rpc::call(maps_.get_node_peer(node), std::move(request), send_time + (2 * kIdleInterval));
  if (node != sequencer_) co_return;
  if (send_time >= trust_time_) loss_fraction_ += ((reply.ok() ? 0 : 1) - loss_fraction_) / kLossSmoothing;
  record_answer(rank_, reply.ok());
  if (!reply.ok()) co_return;
  const TimePoint now = runtime_.now();
  const Duration error = std::min(now - send_time, get_base_timeout() + (2 * round_trip_time_)) - round_trip_time_;
  round_trip_time_ += error / kRoundTripSmoothing;
  round_trip_deviation_ += (std::chrono::abs(error) - round_trip_deviation_) / kRoundTripSmoothing;
  if (reply->is_session_known) unanswered_time_ = send_time < report_time_ ? now : kNever;
  client_.accept_reply(*reply, now);
  timer_expiry_ = kNever;
  hooks_.dequeue_operations();
  schedule_report();
}

}  // namespace tierq
