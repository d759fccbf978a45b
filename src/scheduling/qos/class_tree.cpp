#include "tierq/qos/class_tree.h"

#include <algorithm>
#include <cmath>

#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

constexpr auto kRepair = static_cast<std::size_t>(IoClass::kRepair);
constexpr auto kScrub = static_cast<std::size_t>(IoClass::kScrub);
constexpr ClassTree::ClassSet kTiers{0b000111};

// The depth of a bucket as a fraction of the floor window. A deeper bucket waits longer for idle gaps.
constexpr double kDepthFraction = 0.006;

// The floor also holds in a window in which repair waits for only this fraction of the time. Its bucket is shallower by
// the same factor, so that a rate of `kDepthFraction` above the floor makes up for one depth.
constexpr double kMinWaitingFraction = 0.1;

// The depth of repair's own bucket while it waits, in multiples of the others. It catches up after reserved service.
constexpr double kRepairDepth = 4;

// Covers repair I/O that restores nothing, such as the reads of a rebuild that is overtaken by a write.
constexpr double kFloorMargin = 0.002;

// A disk too slow for more than a few I/Os per window still leaves the tenants this much.
constexpr double kMinForegroundRate = 0.5;

// The depth of the foreground bucket, in multiples of the others. It absorbs the variance of reserved arrivals.
constexpr double kForegroundDepth = 4;

}  // namespace

ClassTree::ClassTree(const ClassTreeConfig& config, Cost longest_cost)
    : config_(config),
      depth_(kDepthFraction * static_cast<double>(config.floor_window.count())),
      floor_depth_(kMinWaitingFraction * depth_),
      floor_{.tokens = floor_depth_},
      foreground_{.rate = 1 - config.repair_floor, .tokens = kForegroundDepth * depth_},
      nominal_longest_(static_cast<double>(longest_cost.count())) {
  for (std::size_t leaf = 0; leaf < kIoClassCount; ++leaf) {
    leaves_[leaf].guarantee.rate = config.classes[leaf].rate;
    leaves_[leaf].ceiling.rate = config.classes[leaf].ceiling;
  }
  record_service_time(nominal_longest_);
}

// Repair's service in a window is the bucket's refill less its gain in tokens. The tokens stay between 0 and
// floor_depth_ + rate * longest, and a slice may straddle the window's end, so the rate exceeds the floor by that much.
void ClassTree::record_service_time(double service_time) {
  longest_[0] = std::max(longest_[0], service_time);
  const double slack = depth_ + (1.5 * get_longest());
  const double rate = config_.repair_floor + kFloorMargin + (slack / static_cast<double>(config_.floor_window.count()));
  floor_.rate = std::min(rate, std::max(config_.repair_floor, 1 - kMinForegroundRate));
  background_.rate = floor_.rate;
}

void ClassTree::advance_to(TimePoint now, bool is_repair_active) {
  if (time_ && now <= *time_) return;
  const auto elapsed = static_cast<double>((now - time_.value_or(now)).count());
  time_ = now;
  const auto refill = [elapsed](Bucket& bucket, double capacity) {
    bucket.tokens = std::min(bucket.tokens + (bucket.rate * elapsed), capacity);
  };

  // A full bucket keeps filling while one I/O blocks its class, but not through a pause of the process.
  const double longest = get_longest();
  const double capacity = depth_ + longest;
  // While no repair I/O waits, the floor's bucket gains a lead for the two I/Os that can delay a forced slice.
  const double idle_capacity = std::max(floor_.tokens, floor_depth_ + (2 * floor_.rate * longest));
  refill(floor_, is_repair_active ? floor_depth_ + std::max(1.0, 4 * floor_.rate) * longest : idle_capacity);
  if (is_repair_active)
    floor_deficit_ = std::min(floor_deficit_ + (floor_.rate * elapsed), floor_depth_ + (2 * longest));
  double reserved_rate = 0;
  for (std::size_t tier = 0; tier < kTierCount; ++tier) reserved_rate += leaves_[tier].guarantee.rate;
  const double unreserved_rate = std::max(0.0, 1 - ((1 + (2 * kReservationMargin)) * reserved_rate * slowdown_));
  unreserved_repair_.rate = std::min(leaves_[kRepair].guarantee.rate, unreserved_rate);
  refill(unreserved_repair_, is_repair_active ? kRepairDepth * capacity : capacity);
  refill(background_, capacity);
  refill(foreground_, kForegroundDepth * depth_);
  for (Leaf& leaf : leaves_) {
    refill(leaf.guarantee, is_repair_active && &leaf == &leaves_[kRepair] ? kRepairDepth * capacity : capacity);
    refill(leaf.ceiling, depth_);
  }

  if (now >= longest_expiry_) {
    longest_expiry_ = now + config_.floor_window;
    longest_ = {0, longest_[0]};
    record_service_time(nominal_longest_);
  }
}

double ClassTree::get_max_wait() const {
  return (1 - config_.repair_floor) * kMinWaitingFraction * to_double(config_.floor_window);
}

bool ClassTree::is_repair_behind() const {
  return unreserved_repair_.tokens >= depth_ && unreserved_repair_.rate > floor_.rate &&
         !is_at_ceiling(IoClass::kRepair);
}

bool ClassTree::can_defer_repair() const {
  return floor_deficit_ <= floor_.rate * (get_max_wait() - get_longest()) &&
         floor_.tokens <= (depth_ / 2) + (floor_.rate * get_longest());
}

bool ClassTree::is_backlog_overdue(Cost backlog, Cost cost) const {
  const double delay = slowdown_ * static_cast<double>(cost.count());
  const double service = slowdown_ * static_cast<double>(backlog.count());
  return floor_deficit_ + (floor_.rate * (delay + service)) > floor_depth_ + service;
}

void ClassTree::set_class_ceiling(IoClass io_class, double ceiling) {
  const auto leaf = static_cast<std::size_t>(io_class);
  if (ceiling > 0) leaves_[leaf].ceiling.rate = std::min(config_.classes[leaf].ceiling, ceiling);
}

void ClassTree::set_class_rate(IoClass io_class, double rate) {
  const auto leaf = static_cast<std::size_t>(io_class);
  leaves_[leaf].guarantee.rate = std::max(config_.classes[leaf].rate, std::min(rate, 1.0));
}

// While reservations take more than the foreground's rate, scrub and then rebalance run in idle gaps only.
bool ClassTree::is_shed(std::size_t leaf) const {
  return leaf != kRepair && (is_degraded_ || foreground_.tokens < (leaf == kScrub ? 2 * depth_ : depth_));
}

ClassTree::ClassSet ClassTree::select_classes(ClassSet waiting) const {
  ClassSet within_rate;
  ClassSet within_parent_rate;
  for (std::size_t leaf = 0; leaf < kIoClassCount; ++leaf) {
    if (!waiting[leaf]) continue;
    const Leaf& state = leaves_[leaf];
    if (is_at_ceiling(static_cast<IoClass>(leaf))) {
      waiting[leaf] = false;
    } else if (kTiers[leaf]) {
      within_rate[leaf] = state.guarantee.tokens > 0;
    } else if (!is_shed(leaf)) {
      within_rate[leaf] = state.guarantee.tokens >= depth_;
      within_parent_rate[leaf] = background_.tokens >= depth_;
    }
  }
  if ((within_rate & ~kTiers).any()) return select_by_weight(within_rate);
  if (within_parent_rate.any()) return select_by_weight(within_parent_rate);
  if (within_rate.any()) return within_rate;
  if ((waiting & kTiers).any()) return waiting & kTiers;
  return select_by_weight(waiting);
}

ClassTree::ClassSet ClassTree::select_by_weight(ClassSet waiting) const {
  std::optional<std::size_t> best;
  for (std::size_t leaf = kRepair; leaf < kIoClassCount; ++leaf) {
    if (waiting[leaf] && (!best || get_distance(leaves_[leaf].weight_tag, leaves_[*best].weight_tag) < 0)) best = leaf;
  }
  return best ? ClassSet().set(*best) : ClassSet();
}

// Background work passes a tenant's request only while one of these buckets is at its depth.
Cost ClassTree::estimate_background_service(Cost foreground_cost) const {
  double rate = 0;
  double credit = floor_deficit_;
  const auto add_bucket = [&](const Bucket& bucket, double depth) {
    rate += bucket.rate;
    credit += std::max(0.0, bucket.tokens - depth) + get_longest();
  };
  add_bucket(floor_, floor_depth_);
  add_bucket(background_, depth_);
  for (std::size_t leaf = kRepair; leaf < kIoClassCount; ++leaf) add_bucket(leaves_[leaf].guarantee, depth_);
  if (rate >= 1) return Cost::max();
  const double service = (credit + (rate * (to_double(foreground_cost) + get_longest()))) / (1 - rate);
  return Cost(static_cast<std::int64_t>(std::min(service, 1e18)));
}

TimePoint ClassTree::get_ceiling_time(ClassSet waiting) const {
  const auto get_fill_time = [this](const Bucket& bucket, double tokens) {
    const double delay = std::ceil((tokens - bucket.tokens) / bucket.rate) + 1;
    return time_.value_or(TimePoint{}) + Duration(static_cast<std::int64_t>(std::min(delay, 1e15)));
  };
  TimePoint result = waiting[kRepair] ? get_fill_time(floor_, floor_depth_) : kNever;
  for (std::size_t leaf = 0; leaf < kIoClassCount; ++leaf) {
    if (waiting[leaf]) result = std::min(result, get_fill_time(leaves_[leaf].ceiling, 0));
  }
  return result;
}

void ClassTree::charge_service(const Request& request, Duration service_time) {
  const auto cost = static_cast<double>(service_time.count());
  if (cost > longest_[0]) record_service_time(cost);
  if (cost > 0 && request.cost > Cost{}) slowdown_ = cost / static_cast<double>(request.cost.count());
  const auto charge = [cost](Bucket& bucket, double minimum) {
    bucket.tokens = std::max(bucket.tokens - cost, minimum);
  };

  // An I/O longer than the depth leaves a debt. Without it, a slow disk would refill the bucket during that one I/O.
  const double minimum = std::min(0.0, depth_ - cost);
  const auto index = static_cast<std::size_t>(request.io_class);
  Leaf& leaf = leaves_[index];
  if (leaf.ceiling.rate < 1) charge(leaf.ceiling, -depth_ - cost);
  if (!is_background(request.io_class)) {
    charge(leaf.guarantee, -depth_);
    if (request.feedback.is_reserved) charge(foreground_, 0);
    return;
  }
  charge(leaf.guarantee, minimum);
  charge(background_, minimum);
  if (index == kRepair) {
    // Repair may stop waiting at any time, so a window can hold nothing but the wait for one debt and one more I/O.
    // The slice's price is always charged, because the reservations were admitted for the rest of the disk's time.
    const double max_debt = floor_.rate * std::max(get_max_wait() - get_longest(), get_longest() / 2);
    charge(floor_, std::min(0.0, floor_depth_ - std::min(cost, std::max(max_debt, to_double(request.cost)))));
    floor_deficit_ = std::max(floor_deficit_ - cost, 0.0);
    charge(unreserved_repair_, minimum);
  }

  // An idle class keeps no credit, and a class served within its rate no more debt than one request.
  const VirtualTime duration = get_virtual_duration(service_time, clamp_weight(config_.classes[index].weight));
  background_time_ = get_later(background_time_, leaf.weight_tag);
  leaf.weight_tag = background_time_ + duration;
  for (Leaf& other : leaves_) other.weight_tag = get_later(other.weight_tag, background_time_);
}

}  // namespace tierq::qos
