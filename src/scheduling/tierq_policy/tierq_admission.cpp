#include "scheduling/tierq_policy/tierq_admission.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <array>
#include <cmath>
#include <numeric>
#include <utility>

#include "control/placement/filled_fraction.h"
#include "control/placement/price.h"
#include "runtime/signal.h"
#include "scheduling/policy/conversions.h"
#include "scheduling/resources/cancellation.h"

namespace tierq {
namespace {

// The gateways together hold this many queued requests and I/Os in flight: the longest window, and the requests of a
// few reports. The minimum lets the tenants of a small cluster queue their bursts.
constexpr std::size_t kHeldCountPerDisk = 10;
constexpr std::size_t kMinHeldCount = 6144;

// Beyond that bound, this part of it is left for the first request of a tenant at a gateway. Such a tenant may have
// this part of what is left queued at the other gateways.
constexpr double kFirstRequestFraction = 0.25;
constexpr double kFirstRequestQueueFraction = 1.0 / 32;

// A slow network may limit a gateway to this many I/O units in flight.
constexpr int kMinLinkUnitCount = 64;

// A new spare request waits at most this long for room on a saturated network, and a refused one at most this long to
// retry.
constexpr Duration kMaxLinkWait = 1s;
constexpr Duration kMaxLinkRetryDelay = 5s;

constexpr int kCpuWaitSmoothing = 16;

// Without a newer receipt, the disks are unreachable rather than busy.
constexpr Duration kMaxReceiptAge = 1s;

// An update reads every group of the map, and a rebalancing has many epochs per second.
constexpr Duration kFilledUpdateInterval = 1s;

Status make_unknown_tenant_status(TenantId tenant) {
  return absl::PermissionDeniedError(fmt::format("tenant {} does not exist", tenant));
}

Status make_throttled_status(TenantId tenant, std::string_view cause, Duration retry_delay, Duration max_delay = 1s) {
  return make_busy_status(fmt::format("tenant {} is throttled: {}", tenant, cause),
                          std::clamp<Duration>(retry_delay, share::kRetryDelay, max_delay));
}

}  // namespace

class TierqAdmission::StripeTicket final : public Ticket, public qos::Operation {
 public:
  StripeTicket(TierqAdmission& admission, TenantId tenant_id, Cost admitted_price, TimePoint deadline)
      : qos::Operation{.tenant = tenant_id, .price = admitted_price, .expiry = deadline},
        signal(admission.runtime_),
        admission_(admission),
        link_(admission.get_link(tenant_id)) {}
  StripeTicket(const StripeTicket&) = delete;
  StripeTicket& operator=(const StripeTicket&) = delete;

  ~StripeTicket() override {
    using enum qos::SequencerClient::Outcome;

    const auto unused = state == State::kQueued && !is_refused ? kCancelled : kUnused;
    const auto used = cancellation != nullptr && cancellation->is_requested() ? kAbandoned : kFailed;
    const auto failure = has_io_ ? used : unused;
    link_.get_client().finish_operation(*this, is_completed_ ? kCompleted : failure, now());
    admission_.dequeue_operations(link_);
  }

  qos::Feedback get_feedback(DiskId /*disk*/, Cost /*cost*/) override {
    if (!std::exchange(has_io_, true)) feedback.limit_delay = admission_.limit_shares_.get_limit_delay(tenant);
    is_blocked = false;
    return link_.get_client().make_feedback(*this, now());
  }

  void record_receipt(DiskId /*disk*/, Cost cost, const qos::Receipt& receipt) override {
    admission_.receipt_time_ = now();
    admission_.window_.record_receipt(cost, receipt, admission_.cpu_wait_, now());
  }

  // The wait is no stall of the nodes, and no part of their latency.
  void record_cpu_wait(Duration wait) override {
    if (!is_reserved()) admission_.cpu_wait_ += (wait - admission_.cpu_wait_) / kCpuWaitSmoothing;
    admission_.window_.suspend_operation(*this);
    admission_.window_.start_operation(*this, now());
  }

  void record_superseded() override { admission_.window_.record_shared_write(price); }

  void record_reconstruction(Cost cost) override {
    if (!is_reserved()) return;
    admission_.window_.record_reconstruction(cost);
    probe.record_reconstruction(cost);
  }

  void correct_price(Cost true_price, bool is_transfer) override {
    has_more_stripes = is_transfer;
    if (const auto entry = admission_.tenants_.find(tenant); entry != admission_.tenants_.end()) {
      Cost& estimated_price = entry->second.get_estimated_price(traffic_class);
      estimated_price += (true_price - estimated_price) / 8;
    }
    link_.get_client().correct_estimate(*this, true_price, now());
    pending_request.set_expected_price(state == State::kQueued ? Cost{} : true_price);
    state == State::kQueued ? link_.report_arrival(tenant) : link_.schedule_report();
  }

  [[nodiscard]] bool is_reserved() const override { return feedback.is_reserved; }

  [[nodiscard]] bool is_shed() const override {
    // The gateway has kept a part of the client's timeout for the reply, so the disks may not be the cause.
    if (has_slow_link_ || admission_.get_reply_delay() > Duration::zero()) return true;
    // A backlogged tenant's reserved request has waited behind its earlier ones, for admission and at the disks.
    // Until its deadline it may still commit.
    const bool is_over_reservation =
        !is_reserved() || (now() >= request_deadline && link_.get_client().get_flow_status(tenant).is_backlogged);
    const bool is_deferred = is_over_reservation && admission_.congestion_time_ >= release_time;
    const bool is_released_late = release_time - arrival_time_ > expiry - release_time;
    return (is_deferred || is_released_late) && admission_.receipt_time_ > now() - kMaxReceiptAge;
  }

  [[nodiscard]] Duration get_min_hedge_delay() const override {
    if (feedback.has_priority || !link_.get_client().is_congested()) return {};
    const Duration expected_delay =
        is_reserved() ? feedback.deadline.value_or(Duration{}) : admission_.window_.get_latency().get_bound();
    return expected_delay + (4 * qos::kMaxDeadlineIoCount * admission_.profile_.get_unit_cost());
  }

  void record_blocked() override { is_blocked = true; }

  void suspend_request() override {
    admission_.window_.suspend_operation(*this);
    admission_.dequeue_operations(link_);
  }

  Task<Status> resume_request(TimePoint deadline) override {
    const TimePoint start_time = now();
    if (state == State::kQueued) {
      admission_.dequeue_operations(link_);
      co_await wait_for_release(admission_.get_refusal_time({.deadline = deadline}));
      if (is_refused)
        co_return make_throttled_status(tenant, "the request was not admitted in time for its deadline", {});
      record_wait(WaitCause::kLimit, start_time);
      if (state == State::kFinished) co_return make_unknown_tenant_status(tenant);
      pending_request.set_expected_price(price);
    }
    // On a saturated network, every lookup would pass for a stall.
    if (state == State::kActive && admission_.link_window_.is_bounded()) co_return absl::OkStatus();
    if (admission_.window_.try_resume(*this, now())) co_return absl::OkStatus();
    admission_.dequeue_operations(link_);
    if (state == State::kResuming && !admission_.can_stay_deferred(tenant)) {
      co_return admission_.make_excess_status(tenant);
    }
    while (state == State::kResuming) {
      if (!co_await signal.wait_until(deadline))
        co_return absl::DeadlineExceededError("the disks had no room for the request by its deadline");
    }
    record_wait(WaitCause::kCapacity, start_time);
    co_return absl::OkStatus();
  }

  Task<Status> confirm_completion(TimePoint deadline) override {
    const qos::SequencerClient::FlowStatus& flow = link_.get_client().get_flow_status(tenant);
    share::RateLimitClient& shares = admission_.limit_shares_;
    if (const std::optional<TenantId> account = admission_.find_class_limit_account(tenant, traffic_class)) {
      const bool is_at_limit = link_.get_client().get_class_statuses(tenant)[traffic_class].is_at_limit;
      pending_class_request.set_expected_price({});
      if (!shares.try_charge_limit_share(*account, price, is_at_limit ? 0 : flow.share) &&
          !co_await wait_for_limit_share(*account, deadline)) {
        co_return make_throttled_status(tenant, "the limit of its traffic class left no room for the reply", {});
      }
      class_charge_ = shares.defer_reply(*account);
    }
    pending_request.set_expected_price({});
    is_completed_ = shares.try_charge_limit_share(tenant, price, flow.is_under_limit ? flow.share : 0, overtakes());
    if (!is_completed_) is_completed_ = co_await wait_for_limit_share(tenant, deadline);
    co_return is_completed_ ? absl::OkStatus()
                            : make_throttled_status(tenant, "its limit left no room for the reply", {});
  }

  std::shared_ptr<void> defer_reply() override {
    std::shared_ptr<void> charge = admission_.limit_shares_.defer_reply(tenant);
    if (class_charge_.use_count() == 0) return charge;
    return std::make_shared<std::array<std::shared_ptr<void>, 2>>(std::array{charge, std::move(class_charge_)});
  }

  // `account` is the tenant's or its class's. The operation leaves the window meanwhile.
  Task<bool> wait_for_limit_share(TenantId account, TimePoint deadline) {
    link_.get_client().finish_operation(*this, qos::SequencerClient::Outcome::kCompleted, now());
    admission_.dequeue_operations(link_);
    const TimePoint start_time = now();
    const bool is_charged = co_await admission_.limit_shares_.wait_for_limit_share(account, price, deadline,
                                                                                   account == tenant && overtakes());
    record_wait(account == tenant ? WaitCause::kLimit : WaitCause::kClassLimit, start_time);
    if (!is_charged) link_.get_client().try_refund(*this, now());
    co_return is_charged;
  }

  // Waits while the replies of `account` use up its limit share. Yields false if that takes too long.
  Task<bool> wait_for_admission(TenantId account, TimePoint refusal_time) const {
    // Released requests that wait here would all start at once.
    const TimePoint start_time = now();
    const Duration max_wait = 2 * qos::get_latency_allowance(admission_.profile_.io_time);
    const bool is_admitted = co_await admission_.limit_shares_.wait_for_admission(
        account, request_deadline, is_continuation ? refusal_time : std::min(refusal_time, start_time + max_wait));
    record_wait(account == tenant ? WaitCause::kLimit : WaitCause::kClassLimit, start_time);
    co_return is_admitted;
  }

  // Sets `is_refused` if the ticket is still queued at `refusal_time`.
  Task<> wait_for_release(TimePoint refusal_time) {
    while (state == State::kQueued && !is_refused)
      is_refused = !co_await signal.wait_until(refusal_time) && state == State::kQueued;
  }

  // Whether it passes its tenant's other classes while they wait for limit share.
  [[nodiscard]] bool overtakes() const {
    return feedback.has_priority && !link_.get_client().get_class_statuses(tenant).empty();
  }

  void record_wait(WaitCause cause, TimePoint start_time) const {
    if (request_wait != nullptr) request_wait->record_wait(cause, start_time, now());
  }

  // Why it has waited for its release, by the sequencer's latest reply.
  [[nodiscard]] WaitCause find_queue_cause() const {
    const qos::SequencerClient& client = link_.get_client();
    const qos::SequencerClient::FlowStatus& flow = client.get_flow_status(tenant);
    const auto classes = client.get_class_statuses(tenant);
    if (!classes.empty() && classes[traffic_class].is_at_limit) return WaitCause::kClassLimit;
    if (flow.is_at_limit || (!flow.is_under_limit && !client.is_congested())) return WaitCause::kLimit;
    return Operation::is_shed ? WaitCause::kShed : WaitCause::kCapacity;
  }

  RequestWait* request_wait = nullptr;
  TimePoint request_deadline;  // `expiry` is earlier by the time for a commit.
  bool is_refused = false;
  Signal signal;
  const Cancellation* cancellation = nullptr;
  share::RateLimitClient::PendingRequest pending_request;
  share::RateLimitClient::PendingRequest pending_class_request;

 private:
  [[nodiscard]] TimePoint now() const { return admission_.runtime_.now(); }

  TierqAdmission& admission_;
  SequencerLink& link_;
  TimePoint arrival_time_ = now();
  bool has_slow_link_ = admission_.get_reply_delay() > Duration::zero();
  std::shared_ptr<void> class_charge_;  // It counts in every interval until the tenant's limit allows the reply too.
  bool has_io_ = false;
  bool is_completed_ = false;
};

TierqAdmission::TierqAdmission(MapClient& maps, Runtime& runtime)
    : maps_(maps),
      runtime_(runtime),
      profile_(maps.get_map().disk_profile),
      id_(runtime.get_random().draw_bits() | 1U),
      window_(profile_.get_unit_cost()),
      link_window_(qos::get_latency_allowance(profile_.io_time), kMinLinkUnitCount * profile_.get_unit_cost()),
      limit_shares_(id_, maps) {
  for (const GroupId group : share::select_claim_groups(maps.get_map())) {
    const std::size_t index = links_.size();
    links_.emplace_back(id_, group, maps, window_,
                        SequencerLink::Hooks{[this, index] { return prepare_report(index); },
                                             [this, index] { dequeue_operations(links_[index]); }});
    SequencerLink& link = links_.back();
    limit_shares_.set_activity_hooks(index, {[this, &link] { return link.get_client().list_demands(runtime_.now()); },
                                             [this, &link](std::span<const qos::TenantDemand> demands) {
                                               link.get_client().accept_demands(demands, runtime_.now());
                                               dequeue_operations(link);
                                             }});
  }
  prepare_report(0);
}

void TierqAdmission::add_rates(const qos::TenantRates& rates, double sign) {
  double& reservation = window_.cluster.reservations[static_cast<std::size_t>(rates.tier)];
  reservation += sign * qos::to_disk_count(rates.reservation);
  if (reservation < qos::to_disk_count({1}) / 2) reservation = 0;  // Only rounding errors are left.
  total_weight_ += sign * rates.weight;
}

qos::TenantRates TierqAdmission::convert_rates(const TenantPolicy& policy) const {
  // The other half of the allowance covers the work in flight, and limit share on its way between gateways.
  return {.tier = policy.tier,
          .reservation = to_disk_rate(profile_, policy.reservation),
          .weight = policy.weight,
          .limit = to_disk_rate(profile_, policy.limit.value_or(0)),
          .burst = qos::get_accrued_service(to_disk_rate(profile_, get_burst_units(policy, profile_) / 2), 1s)};
}

std::vector<qos::ClassRates> TierqAdmission::set_classes(TenantEntry& entry, const TenantPolicy& policy) const {
  const std::vector<TrafficClass> classes = policy.classes.empty() ? policy.classes : policy.list_classes();
  entry.classes.resize(classes.size(), {.estimated_price = profile_.get_unit_cost()});
  double total_weight = 0;
  double spare_units = policy.limit.value_or(0);
  for (const TrafficClass& traffic_class : classes) {
    total_weight += traffic_class.is_vacant() ? 0 : traffic_class.weight;
    spare_units = std::max(0.0, spare_units - policy.resolve_class(traffic_class).reservation);
  }
  std::vector<qos::ClassRates> result;
  result.reserve(classes.size());
  for (const TrafficClass& traffic_class : classes) {
    const TenantPolicy own = policy.resolve_class(traffic_class);
    const qos::TenantRates rates = convert_rates(own);
    const double max_units = std::min(own.limit.value_or(policy.limit.value_or(0)), policy.limit.value_or(HUGE_VAL));
    const double share_units = policy.limit ? own.reservation + (spare_units * own.weight / total_weight) : max_units;
    ClassEntry& class_entry = entry.classes[result.size()];
    class_entry.limit = rates.limit;
    class_entry.max_rate = to_disk_rate(profile_, max_units);
    class_entry.min_rate = std::max(to_disk_rate(profile_, std::min(max_units, share_units)), qos::Rate{1});
    result.push_back({rates.reservation, rates.weight, rates.limit, rates.burst});
  }
  return result;
}

std::optional<TenantId> TierqAdmission::find_class_limit_account(TenantId tenant, ClassIndex traffic_class) const {
  const auto entry = tenants_.find(tenant);
  if (entry == tenants_.end() || traffic_class >= entry->second.classes.size() ||
      entry->second.classes[traffic_class].limit == qos::Rate{}) {
    return std::nullopt;
  }
  return share::get_class_limit_account(tenant, traffic_class);
}

void TierqAdmission::set_tenant(TenantId tenant, const TenantPolicy& policy) {
  const qos::TenantRates rates = convert_rates(policy);
  const auto [entry, is_new] = tenants_.try_emplace(tenant, rates, profile_.get_unit_cost());
  if (!is_new) add_rates(entry->second.rates, -1);
  add_rates(entry->second.rates = rates, 1);
  limit_shares_.set_tenant(tenant, policy);
  get_link(tenant).get_client().set_tenant(tenant, rates, policy_version_, runtime_.now(),
                                           set_classes(entry->second, policy));
  dequeue_operations(get_link(tenant));
}

void TierqAdmission::remove_tenant(TenantId tenant) {
  const auto entry = tenants_.extract(tenant);
  if (!entry) return;
  add_rates(entry.mapped().rates, -1);
  for (qos::Operation* operation : get_link(tenant).get_client().remove_tenant(tenant, runtime_.now())) {
    static_cast<StripeTicket*>(operation)->signal.notify();
  }
  limit_shares_.remove_tenant(tenant);
}

void TierqAdmission::set_policy_version(std::uint64_t version) {
  policy_version_ = version;
  limit_shares_.set_policy_version(version);
}

void TierqAdmission::record_lookup(Duration duration) {
  const TimePoint now = runtime_.get_recent_time();
  const bool was_bounded = link_window_.is_bounded();
  link_window_.record_lookup(duration, window_.get_in_flight(), now);
  if (was_bounded) resume_operations(now);
}

// Refusals and retries cross the saturated link too, so the retry delay grows with the saturation's duration.
Status TierqAdmission::make_excess_status(TenantId tenant) const {
  if (!link_window_.is_bounded())
    return make_throttled_status(tenant, "the disks are working off a stall", window_.get_latency().mean);
  return make_throttled_status(tenant, "the gateway's network is saturated",
                               runtime_.now() - link_window_.get_bound_time(), kMaxLinkRetryDelay);
}

bool TierqAdmission::expects_priority(TenantId tenant) const {
  return tenants_.contains(tenant) && get_client(tenant).is_congested() &&
         get_client(tenant).get_flow_status(tenant).is_under_reservation;
}

// Wrong estimates would release far more than a low rate allows. That fills a limit, and then the reservation suffers.
bool TierqAdmission::can_correct_price(TenantId tenant, ClassIndex traffic_class) const {
  const auto entry = tenants_.find(tenant);
  if (entry == tenants_.end()) return true;
  // One class's estimates must not use up the limit of the others.
  if (const std::vector<ClassEntry>& classes = entry->second.classes;
      traffic_class < classes.size() && classes[traffic_class].max_rate > qos::Rate{}) {
    return false;
  }
  if (entry->second.rates.reservation == qos::Rate{}) return true;
  const qos::SequencerClient::FlowStatus& flow = get_client(tenant).get_flow_status(tenant);
  const qos::Rate rate = flow.is_backlogged ? entry->second.rates.reservation : entry->second.rates.limit;
  return rate == qos::Rate{} || qos::get_accrued_service(rate, 1s) > 2 * get_max_stripe_price(profile_);
}

std::size_t TierqAdmission::get_queued_count() const {
  std::size_t count = window_.get_resuming_count();
  for (const SequencerLink& link : links_) count += link.get_client().get_queued_count();
  return count;
}

// This gateway's part of the queued requests and I/Os in flight.
std::size_t TierqAdmission::get_held_bound() const {
  return std::max(kHeldCountPerDisk * window_.cluster.disk_count, kMinHeldCount) / window_.cluster.client_count;
}

// Releases with priority ignore the window, and after a stall all tenants have saved for some. `price` is that of the
// request which has just been released.
bool TierqAdmission::has_excess_in_flight(Cost price) const {
  const Cost in_flight = window_.get_in_flight();
  if (link_window_.is_bounded() && (window_.get_resuming_count() > 0 || !link_window_.has_room(in_flight - price)))
    return true;
  return in_flight > std::max(window_.get_size(), window_.get_base_window()) * 3 / 2 &&
         qos::to_double(in_flight) > static_cast<double>(get_held_bound()) * window_.get_meter().get_mean_io_cost();
}

// An equal part of what the gateways may queue together.
std::size_t TierqAdmission::get_equal_queue_bound() const {
  const std::size_t count = get_held_bound();
  // The usual cost in flight is mostly on the network. Any more is in the disks' queues, or will be after a stall.
  const qos::LoadMeter& meter = window_.get_meter();
  const double excess = std::max(0.0, qos::to_double(window_.get_in_flight()) - meter.get_mean_in_flight());
  const auto io_count = static_cast<std::size_t>(
      (excess / meter.get_mean_io_cost()) +
      (meter.get_mean_queue_length() * window_.cluster.disk_count / window_.cluster.client_count));
  return count - std::min(io_count, count * 3 / 4);
}

// An equal part of the free space of all gateways, less what this one has queued since it learned of that. Negative
// beyond the bound.
double TierqAdmission::get_free_count() const {
  auto count = static_cast<double>(get_equal_queue_bound()) - static_cast<double>(get_queued_count());
  for (const SequencerLink& link : links_) count += link.get_client().get_excess_queued_count();
  return count;
}

// The other gateways' queues never take all of this one's part.
std::size_t TierqAdmission::get_queue_bound() const {
  return static_cast<std::size_t>(std::max(static_cast<double>(get_queued_count()) + get_free_count(),
                                           static_cast<double>(get_equal_queue_bound()) / 4));
}

// Thousands of tenants would pass the bound with one request at each gateway. A reservation or a large weight needs a
// few requests in the whole cluster, so the tenants with the fewest get the rest of the space.
bool TierqAdmission::may_queue_first_request(const qos::TenantRates& rates, std::uint32_t tenant_queued_count,
                                             double free_count) const {
  const double rest_count = free_count + (kFirstRequestFraction * static_cast<double>(get_held_bound()));
  if (free_count <= 0 && tenant_queued_count >= kFirstRequestQueueFraction * rest_count * window_.cluster.client_count)
    return false;
  return rates.reservation > qos::Rate{} || unreserved_count_ < get_held_bound() ||
         rates.weight * static_cast<double>(get_held_bound()) >= 8 * total_weight_;
}

// The classes that have a queue divide their tenant's queue space equally.
double TierqAdmission::get_charged_count(TenantId tenant, const TenantEntry& entry, ClassIndex traffic_class) const {
  const auto statuses = get_client(tenant).get_class_statuses(tenant);
  const auto queue_count = std::ranges::count_if(statuses, [](const auto& status) { return status.queued_count > 0; });
  return static_cast<double>(statuses[traffic_class < entry.classes.size() ? traffic_class : 0].queued_count) *
         static_cast<double>(queue_count);
}

double TierqAdmission::get_reserved_part(const qos::TenantRates& rates) const {
  const qos::TierAmounts& reservations = window_.cluster.reservations;
  return rates.reservation > qos::Rate{}
             ? qos::to_disk_count(rates.reservation) / std::reduce(reservations.begin(), reservations.end())
             : 0;
}

// A tenant that uses few gateways queues there what it leaves at the others.
double TierqAdmission::get_part_count(TenantId tenant) const {
  return std::max(1.0, get_client(tenant).get_flow_status(tenant).share * window_.cluster.client_count);
}

// A tenant may always queue a small part of the bound by its reservation.
double TierqAdmission::get_guaranteed_count(TenantId tenant, const qos::TenantRates& rates) const {
  return get_part_count(tenant) * get_reserved_part(rates) * static_cast<double>(get_equal_queue_bound()) / 8;
}

// For a released request that has begun to wait for the window.
bool TierqAdmission::can_stay_deferred(TenantId tenant) const {
  if (get_queued_count() <= get_queue_bound()) return true;
  const auto entry = tenants_.find(tenant);
  return entry != tenants_.end() && static_cast<double>(get_client(tenant).get_resuming_count(tenant)) <=
                                        get_guaranteed_count(tenant, entry->second.rates);
}

// A tenant may queue a multiple of the free space, mostly by its reservation, so the longest queues are refused first.
Status TierqAdmission::check_queue_space(TenantId tenant, ClassIndex traffic_class) {
  const auto entry = tenants_.find(tenant);
  if (entry == tenants_.end()) return make_unknown_tenant_status(tenant);
  const qos::SequencerClient::FlowStatus& flow = get_client(tenant).get_flow_status(tenant);
  const qos::TenantRates& rates = entry->second.rates;
  const double queued_count = static_cast<double>(get_client(tenant).get_resuming_count(tenant)) +
                              (entry->second.classes.empty() ? static_cast<double>(flow.queued_count)
                                                             : get_charged_count(tenant, entry->second, traffic_class));
  const double free_count = get_free_count();
  if (queued_count == 0 && may_queue_first_request(rates, flow.tenant_queued_count, free_count))
    return absl::OkStatus();

  const double weighted_part = rates.weight * static_cast<double>(tenants_.size()) / total_weight_;
  const double max_count =
      std::max(get_guaranteed_count(tenant, rates),
               ((8 * get_reserved_part(rates)) + (weighted_part / 8)) * free_count * get_part_count(tenant));
  if (queued_count < max_count && (queued_count > 0 || max_count >= 1)) return absl::OkStatus();
  if (queued_count == 0) get_link(tenant).get_client().refresh_flow_status(tenant);
  if (link_window_.is_bounded()) return make_excess_status(tenant);
  // Formatting a status costs more than the rest of a refusal.
  TenantEntry& state = entry->second;
  if (const Duration latency = window_.get_latency().mean;
      state.refusal.ok() || std::chrono::abs(latency - state.refusal_latency) > latency / 4) {
    state.refusal = make_throttled_status(tenant, "its admission queue is full", state.refusal_latency = latency);
  }
  return state.refusal;
}

// Its queue may be as long as the free space, so it leaves half of the bound to the others.
Status TierqAdmission::check_transfer_space(TenantId tenant, ClassIndex traffic_class) {
  const bool has_space = tenants_.contains(tenant) && get_client(tenant).get_flow_status(tenant).queued_count +
                                                              get_client(tenant).get_resuming_count(tenant) +
                                                              get_queued_count() <
                                                          get_queue_bound();
  return has_space ? absl::OkStatus() : check_queue_space(tenant, traffic_class);
}

ContinuationDelay TierqAdmission::estimate_continuation_delay(TenantId tenant, ClassIndex traffic_class) const {
  const auto entry = tenants_.find(tenant);
  if (entry == tenants_.end()) return {};
  const qos::SequencerClient::FlowStatus& flow = get_client(tenant).get_flow_status(tenant);
  const qos::SequencerClient::QueueStatus* queue = &flow;
  ClassEntry rates{.max_rate = entry->second.rates.limit, .min_rate = entry->second.rates.limit};
  if (traffic_class < entry->second.classes.size()) {
    queue = &get_client(tenant).get_class_statuses(tenant)[traffic_class];
    rates = entry->second.classes[traffic_class];
  }
  if (rates.max_rate == qos::Rate{} || (flow.is_under_limit && queue->queued_count == 0 && rates.limit == qos::Rate{}))
    return {.queued_count = queue->queued_count};
  const auto get_delay = [&](Cost price, qos::Rate rate) {
    return std::min(qos::get_accrual_time(price, rate), kMaxContinuationDelay);
  };
  // The factor covers the requests that overtake continuations.
  const Cost max_price = (queue->continuation_price + get_max_stripe_price(profile_)) * 3 / 2;
  return {.min = get_delay(queue->continuation_price, rates.max_rate),
          .max = get_delay(max_price * window_.cluster.client_count, rates.min_rate),
          .queued_count = queue->queued_count};
}

// A request that is admitted can still finish, if it is served as reserved work.
TimePoint TierqAdmission::get_refusal_time(const AdmissionRequest& request) const {
  if (request.deadline == kNever) return kNever;
  return request.deadline -
         std::min(std::max(window_.get_reserved_latency().get_bound(), qos::get_latency_allowance(profile_.io_time)),
                  (request.deadline - runtime_.now()) / 2);
}

Task<Result<std::unique_ptr<Ticket>>> TierqAdmission::admit_request(AdmissionRequest request) {
  return admit_until(request, get_refusal_time(request));
}

Task<Result<std::unique_ptr<Ticket>>> TierqAdmission::admit_until(AdmissionRequest request, TimePoint refusal_time) {
  const TenantId tenant = request.tenant;
  if (!request.is_continuation || !tenants_.contains(tenant)) {
    if (Status status = check_queue_space(tenant, request.traffic_class); !status.ok()) co_return status;
  }
  auto ticket = std::make_unique<StripeTicket>(
      *this, tenant,
      request.is_price_estimated ? tenants_.at(tenant).get_estimated_price(request.traffic_class) : request.price,
      request.deadline - request.commit_time);
  ticket->is_continuation = request.is_continuation;
  ticket->is_price_estimated = request.is_price_estimated;
  ticket->is_requeued = request.is_requeued;
  ticket->is_overtaking = request.is_overtaking;
  ticket->is_transfer_start = request.is_transfer_start;
  ticket->has_more_stripes = request.has_more_stripes;
  ticket->request_time = request.request_time;
  ticket->client_deadline = request.client_deadline;
  ticket->traffic_class = request.traffic_class;
  ticket->request_wait = request.wait;
  ticket->cancellation = request.cancellation;
  ticket->request_deadline = request.deadline;
  SequencerLink& link = get_link(tenant);
  const auto update_stopwatch = [&](bool lacks_limit_share) {
    const bool is_limited = lacks_limit_share || link.get_client().get_flow_status(tenant).is_at_limit;
    if (request.limit_stopwatch != nullptr) request.limit_stopwatch->set_running(is_limited, runtime_.now());
  };

  link.get_client().enqueue(*ticket, runtime_.now());
  dequeue_operations(link);
  if (ticket->state == qos::Operation::State::kQueued) {
    const std::size_t count = tenants_.at(tenant).rates.reservation == qos::Rate{} ? 1 : 0;
    unreserved_count_ += count;
    const absl::Cleanup restore_count = [this, count] { unreserved_count_ -= count; };
    const auto classes = link.get_client().get_class_statuses(tenant);
    link.report_arrival(tenant, !classes.empty() && classes[ticket->traffic_class].queued_count == 1);
    update_stopwatch(/*lacks_limit_share=*/false);
    const TimePoint start_time = runtime_.now();
    co_await ticket->wait_for_release(refusal_time);
    if (request.wait != nullptr) ticket->record_wait(ticket->find_queue_cause(), start_time);
  }

  bool is_admitted = ticket->state != qos::Operation::State::kQueued;
  const std::optional<TenantId> class_account = find_class_limit_account(tenant, ticket->traffic_class);
  if (is_admitted && class_account && limit_shares_.is_exhausted(*class_account, request.deadline))
    is_admitted = co_await ticket->wait_for_admission(*class_account, refusal_time);
  if (is_admitted && limit_shares_.is_exhausted(tenant, request.deadline) && !ticket->overtakes()) {
    update_stopwatch(/*lacks_limit_share=*/true);
    is_admitted = co_await ticket->wait_for_admission(tenant, refusal_time);
  }
  // It was released, but found no limit share. It gives up its room in the window, and waits for another release.
  if (!is_admitted && runtime_.now() < refusal_time) {
    update_stopwatch(/*lacks_limit_share=*/false);
    ticket.reset();
    co_return co_await admit_until(request, refusal_time);
  }
  if (is_admitted && ticket->state == qos::Operation::State::kActive && has_excess_in_flight(ticket->price)) {
    window_.defer_operation(*ticket);
    dequeue_operations(link);
    if (!request.is_continuation && ticket->state == qos::Operation::State::kResuming && !can_stay_deferred(tenant)) {
      co_return make_excess_status(tenant);
    }
    const TimePoint start_time = runtime_.now();
    const bool is_wait_bounded = link_window_.is_bounded() && !request.is_continuation && !ticket->is_reserved();
    const TimePoint end_time = is_wait_bounded ? std::min(refusal_time, start_time + kMaxLinkWait) : refusal_time;
    while (is_admitted && ticket->state == qos::Operation::State::kResuming)
      is_admitted = co_await ticket->signal.wait_until(end_time);
    ticket->record_wait(WaitCause::kCapacity, start_time);
  }
  if (is_admitted) limit_shares_.add_pending_request(tenant, ticket->price, ticket->pending_request);
  if (is_admitted && class_account)
    limit_shares_.add_pending_request(*class_account, ticket->price, ticket->pending_class_request);
  update_stopwatch(/*lacks_limit_share=*/false);

  if (!tenants_.contains(tenant)) co_return make_unknown_tenant_status(tenant);
  if (is_admitted) co_return std::unique_ptr<Ticket>(std::move(ticket));
  ticket.reset();
  if (!request.is_continuation && link_window_.is_bounded()) co_return make_excess_status(tenant);
  // The wait has already paced this client.
  if (!request.is_continuation || request.is_transfer_start)
    co_return make_throttled_status(tenant, "the request was not admitted in time for its deadline", {});
  // An early failure would make the client abandon the stripes that are still in flight.
  co_await sleep_until(runtime_, request.deadline);
  co_return absl::DeadlineExceededError("a stripe was not admitted in time for the request's deadline");
}

qos::Backlog TierqAdmission::prepare_report(std::size_t link_index) {
  qos::ClusterLoad& cluster = window_.cluster;
  cluster.client_count = std::max(limit_shares_.get_gateway_count(), 1U);
  cluster.sequencer_count = static_cast<std::uint32_t>(links_.size());
  if (const ClusterMap& map = maps_.get_map(); std::exchange(map_epoch_, map.epoch) != map.epoch) {
    window_.are_disks_stopped = std::cmp_less(std::ranges::count(map.nodes, true, &NodeInfo::up), share::kMajority);
    std::ptrdiff_t disk_count = 0;
    for (const NodeInfo& node : map.nodes)
      disk_count += node.up ? std::ranges::count(node.disks, false, &DiskInfo::failed) : 0;
    cluster.disk_count = static_cast<std::uint32_t>(std::max<std::ptrdiff_t>(disk_count, 1));
  }
  if (filled_epoch_ != map_epoch_ && runtime_.now() >= filled_update_time_) {
    filled_epoch_ = map_epoch_;
    filled_update_time_ = runtime_.now() + kFilledUpdateInterval;
    cluster.filled_fraction = compute_filled_fraction(maps_.get_map());
  }
  qos::Backlog others;
  for (std::size_t index = 0; index < links_.size(); ++index) {
    if (index != link_index) others.merge(links_[index].get_client().get_backlog());
  }
  return others;
}

void TierqAdmission::resume_operations(TimePoint now) {
  while (link_window_.has_room(window_.get_in_flight())) {
    qos::Operation* operation = window_.dequeue_resumed(now);
    if (operation == nullptr) return;
    static_cast<StripeTicket*>(operation)->signal.notify();
  }
}

void TierqAdmission::dequeue_operations(SequencerLink& link) {
  const TimePoint now = runtime_.now();
  if (link.get_client().is_congested()) congestion_time_ = now;
  resume_operations(now);
  while (qos::Operation* operation = link.get_client().dequeue(now))
    static_cast<StripeTicket*>(operation)->signal.notify();
  link.schedule_report();
}

}  // namespace tierq
