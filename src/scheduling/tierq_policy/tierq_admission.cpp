#include "scheduling/tierq_policy/tierq_admission.h"

#include <fmt/format.h>

#include "net/rpc/call.h"
#include "runtime/signal.h"
#include "scheduling/policy/conversions.h"
#include "scheduling/share/messages.h"

namespace tierq {
namespace {

// A queued request is refused when this fraction of its time is left, so that one that is admitted can still finish.
constexpr int kServiceTimeDivisor = 4;

// A request that is about to get tokens waits at most this much longer. A small tenant cannot afford to lose them.
constexpr Duration kMaxGraceTime = 3 * qos::kMaxGrantDelay;
constexpr int kMinServiceIoCount = 128;  // Left after that wait.

// On saturated disks, an I/O is duplicated only after this many I/O times.
constexpr int kReservedHedgeIoCount = 64;
constexpr int kSpareHedgeIoCount = 256;

constexpr Duration kMinRetryDelay = 10ms;
constexpr Duration kLoadReportTimeout = 500ms;

// A later stripe leaves the queue when this many I/O times are left. Admitted any later, it would waste its tenant's
// tokens.
constexpr int kContinuationIoCount = 32;

// `ShareClient` may spend part of the burst allowance as extra refill over one window of this length.
constexpr Duration kLimitWindow = 10s;

}  // namespace

class TierqAdmission::StripeTicket final : public Ticket, public qos::Operation {
 public:
  StripeTicket(TierqAdmission& admission, const AdmissionRequest& request)
      : qos::Operation{.tenant = request.tenant, .price = request.price},
        permit{.tenant = request.tenant, .cost = request.price},
        limit_stopwatch(request.limit_stopwatch),
        signal(admission.runtime_),
        admission_(admission) {}
  StripeTicket(const StripeTicket&) = delete;
  StripeTicket& operator=(const StripeTicket&) = delete;

  ~StripeTicket() override {
    const TimePoint now = admission_.runtime_.now();
    admission_.shares_.release_limit(permit, is_completed_);
    leave_budget();
    admission_.queue_.finish_operation(*this, is_completed_, now);
    if (is_confirming_) admission_.remove_confirmation(*this);
    admission_.admit_operations(now);
  }

  qos::Feedback get_feedback(DiskId /*disk*/, Cost /*cost*/) override { return feedback; }

  void record_receipt(DiskId /*disk*/, Cost /*cost*/, const qos::Receipt& receipt) override {
    const TimePoint now = admission_.runtime_.now();
    admission_.budget_.record_receipt(now);
    admission_.queue_.record_receipt(*this, receipt, now);
  }

  [[nodiscard]] bool is_reserved() const override { return feedback.reserved; }

  [[nodiscard]] Duration get_min_hedge_delay() const override {
    if (feedback.has_priority || !admission_.queue_.is_congested()) return {};
    return admission_.profile_.get_unit_cost() * (feedback.reserved ? kReservedHedgeIoCount : kSpareHedgeIoCount);
  }

  void suspend_request() override {
    const TimePoint now = admission_.runtime_.now();
    leave_budget();
    admission_.queue_.suspend_operation(*this, now);
    admission_.admit_operations(now);
  }

  Task<Status> resume_request(TimePoint deadline) override {
    if (state != State::kSuspended) co_return absl::OkStatus();
    admission_.queue_.resume_operation(*this);
    admission_.admit_operations(admission_.runtime_.now());
    while (state != State::kAdmitted) {
      if (!co_await signal.wait_until(deadline))
        co_return absl::DeadlineExceededError("the disks had no room for the request by its deadline");
    }
    co_return absl::OkStatus();
  }

  Task<Status> confirm_completion(TimePoint deadline) override {
    while (true) {
      const Acquisition acquisition = admission_.shares_.try_acquire_limit(permit);
      if (acquisition.granted) break;
      if (admission_.runtime_.now() >= deadline) {
        co_return absl::UnavailableError(fmt::format("the lease on the limit of tenant {} has expired", tenant));
      }
      if (!std::exchange(is_confirming_, true)) admission_.confirmations_[tenant].push_back(this);
      co_await signal.wait_until(std::min(acquisition.retry_time, deadline));
    }
    is_completed_ = true;
    co_return absl::OkStatus();
  }

  void start_request() {
    is_in_budget_ = true;
    admission_.budget_.start_request(price);
    signal.notify();
  }

  LimitPermit permit;
  Stopwatch* limit_stopwatch;
  Signal signal;

 private:
  void leave_budget() {
    if (std::exchange(is_in_budget_, false)) admission_.budget_.finish_request(price);
  }

  TierqAdmission& admission_;
  bool is_in_budget_ = false;
  bool is_confirming_ = false;
  bool is_completed_ = false;
};

TierqAdmission::TierqAdmission(MapClient& maps, Runtime& runtime)
    : maps_(maps),
      runtime_(runtime),
      profile_(maps.get_map().disk_profile),
      shares_(maps, runtime),
      queue_({.unit_cost = profile_.get_unit_cost(),
              .max_price = get_max_stripe_price(profile_),
              .has_ledgers = true,
              .has_coordinator = true},
             *this),
      budget_(profile_.get_unit_cost()),
      client_id_(runtime.get_random().draw_bits()),
      wakeup_(runtime.get_timers(), [this] {
        wakeup_time_ = kNever;
        admit_operations(runtime_.now());
      }) {
  shares_.set_listener([this](TenantId tenant) { handle_new_tokens(tenant); });
  shares_.set_spare_source([this](TenantId tenant) { return queue_.make_spare_report(tenant); });
}

void TierqAdmission::set_tenant(TenantId tenant, const TenantPolicy& policy) {
  qos::TenantConfig config{
      .tier = policy.tier, .reservation = to_disk_rate(profile_, policy.reservation), .weight = policy.weight};
  if (policy.limit) {
    // The disks are the second line of enforcement, so they allow everything that `ShareClient` can grant.
    const qos::Rate limit = to_disk_rate(profile_, *policy.limit);
    config.burst = qos::get_accrued_service(to_disk_rate(profile_, get_burst_units(policy, profile_)), 1s) +
                   get_max_stripe_price(profile_);
    config.limit = {limit.nanoseconds_per_second + (config.burst.count() / (kLimitWindow / 1s))};
  }
  shares_.set_tenant(tenant, policy);
  const TimePoint now = runtime_.now();
  queue_.set_tenant(tenant, config, now);
  admit_operations(now);
}

void TierqAdmission::remove_tenant(TenantId tenant) {
  if (!queue_.has_tenant(tenant)) return;
  for (qos::Operation* operation : queue_.remove_tenant(tenant)) static_cast<StripeTicket*>(operation)->signal.notify();
  shares_.remove_tenant(tenant);
  handle_new_tokens(tenant);
}

Status TierqAdmission::make_refusal(TenantId tenant, std::string_view cause, bool has_waited) const {
  if (!queue_.has_tenant(tenant)) return absl::PermissionDeniedError(fmt::format("tenant {} does not exist", tenant));
  return make_busy_status(fmt::format("tenant {} is throttled: {}", tenant, cause),
                          has_waited ? kMinRetryDelay : queue_.estimate_retry_delay(tenant));
}

Status TierqAdmission::check_queue_space(TenantId tenant) {
  if (queue_.has_tenant(tenant) && queue_.has_space(tenant)) return absl::OkStatus();
  return make_refusal(tenant, "its admission queue is full", /*has_waited=*/false);
}

Task<Result<std::unique_ptr<Ticket>>> TierqAdmission::admit_request(AdmissionRequest request) {
  if (!queue_.has_tenant(request.tenant)) co_return check_queue_space(request.tenant);
  shares_.record_demand(request.tenant, request.price);
  budget_.record_arrival(request.start_time, runtime_.now());
  budget_.set_cluster_size(maps_.get_map().nodes.size(), shares_.get_gateway_count(request.tenant));
  queue_.set_min_queue_bound(budget_.get_min_queue_bound());
  queue_.set_short_queue(budget_.needs_short_queue(runtime_.now()));
  if (!request.is_continuation && !queue_.has_space(request.tenant)) co_return check_queue_space(request.tenant);
  update_disk_count();

  const TimePoint now = runtime_.now();
  auto ticket = std::make_unique<StripeTicket>(*this, request);
  queue_.enqueue(*ticket, now);
  admit_operations(now);
  TimePoint refusal_time = request.deadline;
  if (refusal_time != kNever) {
    refusal_time -= request.is_continuation ? kContinuationIoCount * profile_.get_unit_cost()
                                            : (refusal_time - now) / kServiceTimeDivisor;
  }
  if (ticket->state == qos::Operation::State::kQueued) co_await ticket->signal.wait_until(refusal_time);
  if (ticket->state == qos::Operation::State::kQueued && !request.is_continuation &&
      queue_.is_admission_near(*ticket, runtime_.now())) {
    co_await ticket->signal.wait_until(
        std::min(refusal_time + kMaxGraceTime, request.deadline - (kMinServiceIoCount * profile_.get_unit_cost())));
  }
  if (ticket->state != qos::Operation::State::kAdmitted) {
    if (request.is_continuation && queue_.has_tenant(request.tenant)) {
      // An early failure would make the client abandon the stripes that are still in flight.
      ticket.reset();
      co_await sleep_until(runtime_, request.deadline);
      co_return absl::DeadlineExceededError("a stripe was not admitted in time for the request's deadline");
    }
    // The wait has already paced this client, and a small tenant misses its turn while its requests are away.
    co_return make_refusal(request.tenant, "the request was not admitted in time for its deadline",
                           /*has_waited=*/true);
  }
  co_return std::unique_ptr<Ticket>(std::move(ticket));
}

void TierqAdmission::update_disk_count() {
  const ClusterMap& map = maps_.get_map();
  if (std::exchange(map_epoch_, map.epoch) == map.epoch) return;
  std::size_t disk_count = 0;
  for (const NodeInfo& node : map.nodes) disk_count += node.up ? node.disks.size() : 0;
  queue_.set_disk_count(disk_count);
}

void TierqAdmission::admit_operations(TimePoint now) {
  while (true) {
    // The end of a request in flight calls this again. An operation with a permit is admitted already.
    if (!budget_.allows_admission(queue_.get_queued_count(), now) && !queue_.has_permitted_operation()) return;
    if (qos::Operation* operation = queue_.dequeue(now)) {
      static_cast<StripeTicket*>(operation)->start_request();
    } else if (const std::optional<qos::LoadReport> report = queue_.make_load_report(now)) {
      tasks_.spawn(exchange_load_report(*report));
    } else {
      break;
    }
  }
  // A wakeup that is too early costs less than restarting the timer at every event.
  if (const TimePoint time = queue_.get_wakeup_time(); time < wakeup_time_) wakeup_.start_at(wakeup_time_ = time);
}

Task<> TierqAdmission::exchange_load_report(qos::LoadReport report) {
  const TimePoint send_time = runtime_.now();
  const Result<qos::SpareAllocation> allocation =
      co_await rpc::call(maps_.get_node_peer(shares_.select_coordinator()),
                         share::ReportLoad{.gateway = client_id_, .load = report}, send_time + kLoadReportTimeout);
  if (!allocation.ok() || send_time < allocation_time_) co_return;
  allocation_time_ = send_time;
  queue_.accept_allocation(*allocation, runtime_.now());
  admit_operations(runtime_.now());
}

void TierqAdmission::handle_new_tokens(TenantId tenant) {
  if (const auto position = confirmations_.find(tenant); position != confirmations_.end()) {
    for (StripeTicket* ticket : position->second) ticket->signal.notify();
  }
  if (!queue_.has_tenant(tenant)) return;
  const TimePoint now = runtime_.now();
  if (const auto reply = shares_.take_spare_reply(tenant)) queue_.accept_spare_reply(tenant, *reply, now);
  queue_.notify_tokens(tenant, now);
  admit_operations(now);
}

void TierqAdmission::remove_confirmation(StripeTicket& ticket) {
  std::vector<StripeTicket*>& tickets = confirmations_.at(ticket.tenant);
  std::erase(tickets, &ticket);
  if (!tickets.empty()) return;
  confirmations_.erase(ticket.tenant);
  handle_new_tokens(ticket.tenant);
}

qos::TokenSource::ClientShare TierqAdmission::get_share(TenantId tenant) const {
  const Share share = shares_.get_share(tenant);
  return {.reservation = share.reservation, .weight = share.weight, .is_below_reservation = share.is_below_reservation};
}

qos::TokenSource::Reply TierqAdmission::try_acquire_limit(qos::Operation& operation, TimePoint now) {
  auto& ticket = static_cast<StripeTicket&>(operation);
  LimitPermit& permit = ticket.permit;
  if (confirmations_.contains(operation.tenant)) {
    shares_.release_limit(permit, /*completed=*/false);
    return {};
  }
  const Acquisition acquisition = shares_.try_acquire_limit(permit);
  if (ticket.limit_stopwatch != nullptr) ticket.limit_stopwatch->set_running(!acquisition.granted, now);
  return {.granted = acquisition.granted, .retry_time = acquisition.retry_time};
}

qos::TokenSource::Reply TierqAdmission::try_acquire_reservation(const qos::Operation& operation, TimePoint /*now*/) {
  const Acquisition acquisition = shares_.try_acquire_reservation(operation.tenant, operation.price);
  return {.granted = acquisition.granted, .retry_time = acquisition.retry_time};
}

void TierqAdmission::refund_reservation(const qos::Operation& operation) {
  shares_.refund_reservation(operation.tenant, operation.price);
}

void TierqAdmission::set_backlog(TenantId tenant, Cost backlog) { shares_.set_backlog(tenant, backlog); }

}  // namespace tierq
