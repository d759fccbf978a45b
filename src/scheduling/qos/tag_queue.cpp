#include "tierq/qos/tag_queue.h"

#include <algorithm>
#include <utility>

#include "tierq/qos/shedding_plan.h"

namespace tierq::qos {
namespace {

// With more reserved requests than this, the disk cannot be meeting all of them, so higher tiers go first. It is
// below the queue length at which clients shed silver, so that gold keeps a short latency then.
constexpr std::size_t kOverloadLength = 24;

// A disk is uncongested while this fraction of its recent requests left the queue empty, and the queue is this short.
constexpr float kMinDrainFraction = 0.06F;
constexpr std::size_t kMaxUncongestedLength = 8;

// The time constant of the mean queue lengths, in I/O times.
constexpr float kLoadSmoothing = 32;

// How far a reservation tag may precede the arrival, in I/O times.
constexpr int kMaxCredit = 32;

// The largest `Feedback::advance`, in I/O times. It bounds the overtaking of due requests.
constexpr int kMaxAdvance = 512;

// A request that is ahead by this many I/O times keeps its turn on an overloaded disk, whatever its tier.
constexpr int kTierOverrideAdvance = 32;

// How far the weights can put back a request of a congested client, in I/O times.
constexpr int kMaxWeightDelay = 16;

// How long a client's virtual time is passed on to other clients, in I/O times.
constexpr int kClientTimeLifetime = 128;

// Tiers stay in order after the last report of shedding for as long as the shedding has lasted, up to this many I/O
// times. The reports pause while a shed tier's window swings, and end before the tier has caught up.
constexpr int kMaxSheddingMemory = 1024;

// Spare service gives a tenant's windows slack. So a request without feedback is due after this many latency allowances
// times its tenant's fraction of spare requests, or never if that is above `kMaxSpareFraction`.
constexpr double kSlackAllowanceCount = 10;
constexpr double kMaxSpareFraction = 0.5;

std::size_t get_tier(const Request& request) { return static_cast<std::size_t>(request.io_class); }

bool is_far_ahead(const Request& request, Duration io_time) {
  return request.feedback.has_priority || request.feedback.advance >= kTierOverrideAdvance * io_time;
}

// A large tenant's spare request must not delay a lower tier's reservation once it is promoted.
std::size_t get_due_tier(const Request& request, Duration io_time) {
  return request.feedback.reserved || is_far_ahead(request, io_time) ? get_tier(request) : kTierCount - 1;
}

std::size_t get_level(const Request& request) {
  if (!request.feedback.reserved) return kSpareLevel;
  const std::optional<std::uint8_t>& level = request.feedback.shedding_level;
  return level ? std::min<std::size_t>(*level, kTierCount - 1) : get_tier(request);
}

}  // namespace

TagQueue::TagQueue(Duration io_time, std::size_t capacity) : io_time_(io_time), tenants_(capacity) {
  timers_.reserve(capacity);
  preferred_.reserve(capacity);
  for (auto& heap : reserved_) heap.reserve(capacity);
  for (auto& heap : spare_) heap.reserve(capacity);
}

void TagQueue::push(Request& request, TimePoint now) {
  const Feedback& feedback = request.feedback;
  request.timer_index = 0;
  request.reservation_tag = kNever;
  if (feedback.reservation > Rate{}) {
    request.reservation_tag =
        now + std::max(get_accrual_time(feedback.reserved_service, feedback.reservation), -kMaxCredit * io_time_);
  }
  if (feedback.limit > Rate{} && feedback.total_service > Cost{}) {
    request.phase = Request::Phase::kLimited;
    timers_.push(request, to_tag(now + get_accrual_time(feedback.total_service, feedback.limit)));
    return;
  }
  push_eligible(request, now);
}

void TagQueue::push_eligible(Request& request, TimePoint now) {
  backlog_ += request.cost;
  if (request.feedback.has_priority) priority_backlog_ += request.cost;
  eligible_.push_back(request);
  ++eligible_count_;
  ++level_counts_[get_level(request)];
  if (request.feedback.is_missing()) {
    push_without_feedback(request, now);
    return;
  }
  history_.record_feedback(request.feedback);
  push_tagged(request, now);
  if (request.feedback.shedding_level) overcommit_expiry_ = now + (kClientTimeLifetime * io_time_);
  if (request.feedback.virtual_time) {
    auto& [latest, previous] = client_times_[get_level(request)];
    previous = latest;
    latest = {.value = *request.feedback.virtual_time, .expiry = now + (kClientTimeLifetime * io_time_)};
    // A client reports the virtual time of a tier only while it sheds that tier.
    if (request.feedback.reserved && request.io_class != IoClass::kGold &&
        request.feedback.shedding_level != kShedLevel) {
      if (now >= shedding_end_) shedding_start_ = now;
      shedding_end_ =
          now + std::clamp(now - shedding_start_, kClientTimeLifetime * io_time_, kMaxSheddingMemory * io_time_);
    }
  }
}

void TagQueue::push_without_feedback(Request& request, TimePoint now) {
  const FeedbackHistory::Guess guess = history_.record_missing_feedback(request.feedback.tenant);
  if (guess.evidence_count) {
    request.phase = Request::Phase::kPreferred;
    preferred_.push(request,
                    to_tag(now - (kMaxAdvance * io_time_ / (1U << static_cast<unsigned>(*guess.evidence_count)))));
    return;
  }
  feedback_loss_expiry_ = now + (kClientTimeLifetime * io_time_);
  if (guess.spare_fraction <= kMaxSpareFraction) {
    const auto slack = get_latency_allowance(io_time_) * kSlackAllowanceCount * guess.spare_fraction;
    request.reservation_tag = now + io_time_ + std::chrono::duration_cast<Duration>(slack);
  }
  push_tagged(request, now);
}

void TagQueue::push_tagged(Request& request, TimePoint now) {
  if (request.reservation_tag <= now) {
    request.phase = Request::Phase::kReserved;
    const Duration max_advance = kMaxAdvance * io_time_;
    const Duration advance =
        request.feedback.has_priority ? max_advance : std::clamp(request.feedback.advance, {}, max_advance / 2);
    reserved_[get_due_tier(request, io_time_)].push(request, to_tag(request.reservation_tag - advance));
    return;
  }
  request.phase = Request::Phase::kSpare;
  spare_[get_tier(request)].push(request, assign_weight_tag(request, now));
  if (request.reservation_tag != kNever) timers_.push(request, to_tag(request.reservation_tag));
}

VirtualTime TagQueue::assign_weight_tag(const Request& request, TimePoint now) {
  ++virtual_time_;  // Orders otherwise equal tags by arrival.
  TenantTable::Entry& tenant = tenants_.add_request(request.feedback.tenant);
  if (tenant.request_count == 1) {
    tenant.weight = clamp_weight(request.feedback.weight);
    tenant.finish_tag = virtual_time_;
    total_weight_ += tenant.weight;
  }
  const VirtualTime duration = get_virtual_duration(request.cost, tenant.weight);
  VirtualTime start_tag = get_later(tenant.finish_tag, virtual_time_);
  tenant.finish_tag = start_tag + duration;

  // A tenant that is ahead of the others in cluster-wide service yields, by one I/O of its own at most: the client
  // corrects the rest at admission.
  const ClientTime& others = client_times_[kSpareLevel][0];
  if (request.feedback.virtual_time && now < others.expiry) {
    const std::int64_t lead = get_distance(*request.feedback.virtual_time, others.value);
    if (lead > 0) start_tag += std::min(static_cast<VirtualTime>(lead), duration);
  }
  if (!request.feedback.virtual_time) return start_tag;

  // Its client admits by weight. A long wait here would only fill that client's window, and leave other disks idle.
  const VirtualTime latest_tag =
      virtual_time_ + get_virtual_duration(kMaxWeightDelay * io_time_, clamp_weight(total_weight_));
  return get_distance(start_tag, latest_tag) > 0 ? latest_tag : start_tag;
}

void TagQueue::erase(Request& request) {
  timers_.erase(request);
  if (request.phase == Request::Phase::kLimited) return;
  backlog_ -= request.cost;
  if (request.feedback.has_priority) priority_backlog_ -= request.cost;
  eligible_.erase(request);
  --eligible_count_;
  --level_counts_[get_level(request)];
  erase_tagged(request);
}

void TagQueue::erase_tagged(Request& request) {
  if (request.phase == Request::Phase::kReserved) {
    reserved_[get_due_tier(request, io_time_)].erase(request);
    return;
  }
  if (request.phase == Request::Phase::kPreferred) {
    preferred_.erase(request);
    return;
  }
  spare_[get_tier(request)].erase(request);
  total_weight_ -= tenants_.remove_request(request.feedback.tenant);
  if (tenants_.size() == 0) total_weight_ = 0;  // Discards the accumulated rounding error.
}

void TagQueue::promote_requests(TimePoint now) {
  while (get_next_tag_time() <= now) {
    Request& request = timers_.get_first();
    timers_.erase(request);
    if (request.phase == Request::Phase::kLimited) {
      push_eligible(request, now);
    } else {
      erase_tagged(request);
      push_tagged(request, now);
    }
  }
}

// Lost feedback would have told, so a tenant above its reservation that has none counts as congested.
bool TagQueue::are_clients_congested(TimePoint now) const {
  return now < std::max(client_times_[kSpareLevel][0].expiry, feedback_loss_expiry_);
}

bool TagQueue::is_saturated(TimePoint now) const {
  return are_clients_congested(now) || drain_fraction_ < kMinDrainFraction / 8;
}

Request* TagQueue::find_uncontended(TimePoint now) const {
  if (are_clients_congested(now) || drain_fraction_ < kMinDrainFraction || eligible_count_ > kMaxUncongestedLength)
    return nullptr;
  return backlog_ > get_latency_allowance(io_time_) / 2 ? nullptr : eligible_.get_first();
}

Request* TagQueue::find_due(TimePoint now) const {
  Request* reserved = find_reserved(now);
  if (preferred_.empty()) return reserved;
  const bool is_reserved_first =
      reserved != nullptr &&
      get_distance(reserved_[get_due_tier(*reserved, io_time_)].get_first_tag(), preferred_.get_first_tag()) <= 0;
  return is_reserved_first ? reserved : &preferred_.get_first();
}

Request* TagQueue::find_reserved(TimePoint now) const {
  const bool is_shedding = now < shedding_end_;
  const RequestHeap* highest = nullptr;
  const RequestHeap* earliest = nullptr;
  for (const RequestHeap& heap : reserved_) {
    if (heap.empty()) continue;
    if (highest == nullptr) highest = earliest = &heap;
    if (get_distance(heap.get_first_tag(), earliest->get_first_tag()) < 0) earliest = &heap;
  }
  if (highest == nullptr) return nullptr;
  Request& request = earliest->get_first();
  if (now < overcommit_expiry_ && !request.feedback.has_priority) return &highest->get_first();
  const bool is_overloaded = reserved_[0].size() + reserved_[1].size() + reserved_[2].size() > kOverloadLength;
  return is_shedding || (is_overloaded && !is_far_ahead(request, io_time_)) ? &highest->get_first() : &request;
}

void TagQueue::start_request(Request& request, TimePoint now) {
  Receipt& receipt = request.receipt;
  receipt.reserved = request.phase == Request::Phase::kReserved && !request.feedback.is_missing();
  if (request.phase == Request::Phase::kSpare) {
    // Virtual time follows the fluid system. If it only followed the tags served, a stream of new tenants would hold
    // it back and starve every later tag.
    virtual_time_ += get_virtual_duration(request.cost, std::max(total_weight_, 1e-6));
  }
  erase(request);

  measure_load(receipt, now);

  // The latest value may be the request's own, which tells its client nothing.
  const auto& [latest, previous] = client_times_[get_level(request)];
  const ClientTime& peer = latest.value == request.feedback.virtual_time ? previous : latest;
  if (now < peer.expiry) receipt.virtual_time = peer.value;
}

// Means over all requests, because the queue that one request sees depends on its priority: the lowest sees it empty.
void TagQueue::measure_load(Receipt& receipt, TimePoint now) {
  const auto elapsed = static_cast<float>((now - std::exchange(measurement_time_, now)).count());
  const float gain = elapsed / (elapsed + (kLoadSmoothing * static_cast<float>(io_time_.count())));
  constexpr float kTiny = 1e-6F;  // Keeps the means out of the subnormal range, where arithmetic is slow.
  float length = kTiny;
  for (std::size_t level = 0; level < kLevelCount; ++level) {
    length += static_cast<float>(level_counts_[level]);
    mean_lengths_[level] += gain * (length - mean_lengths_[level]);
    receipt.queue_lengths[level] = std::max(mean_lengths_[level], length / 2);  // Reports a sudden rise at once.
  }
  drain_fraction_ += gain / 2 * ((eligible_count_ == 0 ? 1 : kTiny) - drain_fraction_);
  receipt.drain_fraction = drain_fraction_;
}

}  // namespace tierq::qos
