#include "scheduling/baseline/dmclock.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "runtime/signal.h"
#include "scheduling/policy/conversions.h"
#include "tierq/qos/tags.h"

namespace tierq::baseline {
namespace {

// The paper's limit tags allow no burst, and would delay a tenant far below its limit whenever delta happens to be
// large. This is the default burst allowance of a tenant.
constexpr Duration kLimitCredit = TenantPolicy{}.burst;

// A gateway that has sent a disk nothing of a tenant for this long no longer takes a part of the tenant's rates there.
constexpr Duration kClientTimeout = 10s;

// Its tags are kept for longer, because a gateway visits each disk rarely for a small tenant.
constexpr Duration kClientRetention = 10min;

constexpr Duration kRetryDelay = 100ms;

std::uint64_t get_gateway(const qos::Request& request) {
  return request.feedback.dmclock ? request.feedback.dmclock->client : 0;
}

std::uint32_t get_disk_key(DiskId disk) { return (std::uint32_t{disk.node} << 8U) | disk.index; }

// The service that advances a tag: the request's own and what was reported, within a range that cannot overflow.
Cost add_service(Cost cost, Cost reported) { return cost + std::clamp<Cost>(reported, {}, 1h); }

}  // namespace

void DmClockScheduler::enqueue(qos::Request& request, TimePoint now) {
  request.arrival_time = now;
  if (qos::is_background(request.io_class)) {
    background_.push(request, now);
    return;
  }
  const qos::DmClockFeedback feedback = request.feedback.dmclock.value_or(qos::DmClockFeedback{});
  std::vector<Client>& clients = clients_[request.feedback.tenant];
  auto client = std::ranges::find(clients, get_gateway(request), &Client::gateway);
  if (client == clients.end()) {
    std::erase_if(clients, [now](const Client& other) { return now - other.last_request_time > kClientRetention; });
    client = clients.insert(clients.end(), {.gateway = get_gateway(request)});
  }
  client->last_request_time = now;

  // Service at a part of a rate takes as long as a multiple of it at the whole rate.
  const auto client_count = std::ranges::count_if(
      clients, [now](const Client& other) { return now - other.last_request_time <= kClientTimeout; });
  const Cost rho = add_service(request.cost, feedback.reserved_service) * client_count;
  const Cost delta = add_service(request.cost, feedback.total_service) * client_count;
  const auto advance_tag = [now](TimePoint& tag, Cost service, qos::Rate rate, Duration credit) {
    return tag = std::clamp(tag + qos::get_accrual_time(service, rate), now - credit, now + 1000h);
  };

  Tags& last = client->last_tags;
  Entry entry{.request = &request, .tags = {.reservation = kNever}};
  if (feedback.reservation > qos::Rate{}) {
    entry.tags.reservation = advance_tag(last.reservation, rho, feedback.reservation, {});
    entry.reservation_refund = qos::get_accrual_time(request.cost * client_count, feedback.reservation);
  }
  if (feedback.limit > qos::Rate{}) entry.tags.limit = advance_tag(last.limit, delta, feedback.limit, kLimitCredit);
  entry.tags.weight = last.weight =
      std::max(last.weight + (to_seconds(delta) / qos::clamp_weight(request.feedback.weight)), virtual_time_);
  entries_.push_back(entry);
}

void DmClockScheduler::cancel(qos::Request& request) {
  if (!background_.erase(request))
    std::erase_if(entries_, [&](const Entry& entry) { return entry.request == &request; });
}

qos::Request* DmClockScheduler::dequeue(TimePoint now) {
  const auto first = std::ranges::min_element(entries_, {}, [](const Entry& entry) { return entry.tags.reservation; });
  const TimePoint first_tag = first == entries_.end() ? kNever : first->tags.reservation;
  const bool is_reserved = std::min(first_tag, background_.get_tag()) <= now;
  qos::Request* request = nullptr;
  if (!is_reserved) {
    request = serve_by_weight(now);
    if (request == nullptr && get_background_limit_tag() <= now)
      request = &background_.pop_first_early(now, config_.max_credit);
  } else if (background_.get_tag() < first_tag) {
    request = &background_.pop_first();
  } else {
    request = first->request;
    entries_.erase(first);
  }
  if (request == nullptr) return nullptr;
  if (qos::is_background(request->io_class)) {
    background_limit_tag_ =
        std::max(background_limit_tag_, now - kLimitCredit) + from_seconds(to_seconds(request->cost) / config_.ceiling);
  }
  request->receipt = {.is_reserved = is_reserved};
  return request;
}

qos::Request* DmClockScheduler::serve_by_weight(TimePoint now) {
  auto best = entries_.end();
  for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
    if (entry->tags.limit <= now && (best == entries_.end() || entry->tags.weight < best->tags.weight)) best = entry;
  }
  if (best == entries_.end()) return nullptr;
  qos::Request* request = best->request;
  const Duration refund = best->reservation_refund;
  virtual_time_ = std::max(virtual_time_, best->tags.weight);
  entries_.erase(best);

  // Service by weight does not count against the reservation.
  if (refund == Duration::zero()) return request;
  for (Client& client : clients_[request->feedback.tenant]) {
    if (client.gateway == get_gateway(*request)) client.last_tags.reservation -= refund;
  }
  for (Entry& entry : entries_) {
    if (entry.request->feedback.tenant == request->feedback.tenant &&
        get_gateway(*entry.request) == get_gateway(*request) && entry.tags.reservation != kNever) {
      entry.tags.reservation -= refund;
    }
  }
  return request;
}

TimePoint DmClockScheduler::get_wakeup_time() const {
  TimePoint result = std::min(background_.get_tag(), get_background_limit_tag());
  for (const Entry& entry : entries_) result = std::min({result, entry.tags.reservation, entry.tags.limit});
  return result;
}

Cost DmClockScheduler::estimate_backlog(IoClass /*io_class*/, TimePoint now) const {
  Cost backlog{};
  for (const Entry& entry : entries_) {
    if (entry.tags.limit <= now) backlog += entry.request->cost;
  }
  return background_.get_tag() <= now + backlog ? backlog + background_.get_first_cost() : backlog;
}

class DmClockAdmission::DmClockTicket final : public OpenTicket {
 public:
  DmClockTicket(Runtime& runtime, std::shared_ptr<Tracker> tracker, Cost price)
      : OpenTicket(tracker->policy.tenant), runtime_(runtime), tracker_(std::move(tracker)), price_(price) {}

  // The service elsewhere is reported with the next request that names its disk.
  qos::Feedback get_prefetch_feedback() override { return tracker_->policy; }

  void correct_price(Cost price, bool /*has_more_stripes*/) override {
    if (price > price_)
      reply_time_ = tracker_->pacer.reserve_tokens(price - price_, runtime_.now(), kNever).value_or(kNever);
  }

  Task<Status> confirm_completion(TimePoint deadline) override {
    if (reply_time_ > deadline) co_return absl::UnavailableError("the tenant's limit left no room for the reply");
    if (reply_time_ > runtime_.now()) co_await sleep_until(runtime_, reply_time_);
    co_return absl::OkStatus();
  }

  qos::Feedback get_feedback(DiskId disk, Cost /*cost*/) override {
    const Service completed = tracker_->completed;
    Service& reported = tracker_->reported.try_emplace(get_disk_key(disk), completed).first->second;
    qos::Feedback feedback = tracker_->policy;
    if (feedback.dmclock) {
      feedback.dmclock->reserved_service = completed.reserved - reported.reserved;
      feedback.dmclock->total_service = completed.total - reported.total;
    }
    reported = completed;
    return feedback;
  }

  void record_receipt(DiskId disk, Cost cost, const qos::Receipt& receipt) override {
    for (Service* service : {&tracker_->completed, &tracker_->reported[get_disk_key(disk)]}) {
      service->total += cost;
      if (receipt.is_reserved) service->reserved += cost;
    }
  }

 private:
  Runtime& runtime_;
  std::shared_ptr<Tracker> tracker_;  // Shared, because a ticket may outlive the removal of its tenant.
  Cost price_;
  TimePoint reply_time_ = TimePoint::min();  // When the limit covers the corrected price.
};

void DmClockAdmission::set_tenant(TenantId tenant, const TenantPolicy& policy) {
  std::shared_ptr<Tracker>& tracker = trackers_[tenant];
  if (!tracker) tracker = std::make_shared<Tracker>(LimitPacer(runtime_.now()));
  const double limit = policy.limit.value_or(0);
  if (gateway_count_ && policy.limit) {
    tracker->pacer.set_rate(limit * to_seconds(profile_.get_unit_cost()) / *gateway_count_,
                            from_seconds(get_burst_units(policy, profile_) / limit));
  } else {
    tracker->pacer.set_rate(0, {});
  }
  tracker->policy = {.tenant = tenant,
                     .is_reserved = true,
                     .weight = static_cast<float>(policy.weight),
                     .dmclock = qos::DmClockFeedback{.client = gateway_,
                                                     .reservation = to_disk_rate(profile_, policy.reservation),
                                                     .limit = to_disk_rate(profile_, gateway_count_ ? 0 : limit)}};
}

Task<Result<std::unique_ptr<Ticket>>> DmClockAdmission::admit_request(AdmissionRequest request) {
  const auto position = trackers_.find(request.tenant);
  if (position == trackers_.end()) co_return std::make_unique<OpenTicket>(request.tenant);
  const std::shared_ptr<Tracker> tracker = position->second;
  const TimePoint now = runtime_.now();
  const TimePoint latest_start = request.is_continuation ? request.deadline : now + ((request.deadline - now) / 2);
  const std::optional<TimePoint> start_time = tracker->pacer.reserve_tokens(request.price, now, latest_start);
  if (!start_time) co_return make_busy_status("the tenant is at its limit", kRetryDelay);
  if (*start_time > now) {
    ++queued_count_;
    const absl::Cleanup leave_queue = [this] { --queued_count_; };
    co_await sleep_until(runtime_, *start_time);
  }
  co_return std::make_unique<DmClockTicket>(runtime_, tracker, request.price);
}

}  // namespace tierq::baseline
