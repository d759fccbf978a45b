#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <iterator>
#include <utility>
#include <vector>

#include "tierq/qos/tags.h"

namespace tierq::qos {

// A fixed-point fraction of what a tenant may complete in one window. Unlike a cost, it needs no agreement on the
// tenant's current policy.
using LimitShare = std::int64_t;
inline constexpr LimitShare kWholeLimitShare = LimitShare{1} << 40U;

inline constexpr std::size_t kProfileSize = 20;
inline constexpr Duration kProfileStep = kPromiseWindow / kProfileSize;

// Element i is an amount in the last `kPromiseWindow - i * kProfileStep`, so it is what remains in the window after i
// steps without completions.
using LimitShareProfile = std::array<LimitShare, kProfileSize>;

// The length of the interval that element `step` of a profile covers.
constexpr Duration get_step_duration(std::size_t step) {
  return kPromiseWindow - (static_cast<int>(step) * kProfileStep);
}

// One client's part of a limit: upper bounds on the profile of its completions.
struct LimitClaim {
  static constexpr LimitShare kMaxFraction = 255;

  LimitShare limit_share = 0;                          // The bound on the whole window.
  std::array<std::uint8_t, kProfileSize> fractions{};  // Of `limit_share`, in units of 1 / `kMaxFraction`.

  // Rounds up. No element of `bounds` exceeds the first.
  static LimitClaim from_profile(const LimitShareProfile& bounds) {
    LimitClaim claim{.limit_share = bounds[0]};
    for (std::size_t step = 0; step < kProfileSize && claim.limit_share > 0; ++step) {
      claim.fractions[step] =
          static_cast<std::uint8_t>(((bounds[step] * kMaxFraction) + claim.limit_share - 1) / claim.limit_share);
    }
    return claim;
  }

  [[nodiscard]] LimitShare get_bound(std::size_t step) const {
    return step == 0 ? limit_share : limit_share * fractions[step] / kMaxFraction;
  }

  // An upper bound on element `step` of the client's profile, `elapsed` after its lease has ended.
  [[nodiscard]] LimitShare get_residual(Duration elapsed, std::size_t step = 0) const {
    if (elapsed > get_step_duration(step)) return 0;
    const auto elapsed_step_count = static_cast<std::size_t>(std::max(elapsed, Duration{}) / kProfileStep);
    return get_bound(std::min(step + elapsed_step_count, kProfileSize - 1));
  }

  friend bool operator==(const LimitClaim&, const LimitClaim&) = default;
};

// Keeps one client's completions within a profile of bounds. New bounds also apply to those already in the window.
// A completion counts in every window from `try_charge` until `record_reply` gives it a time.
class LimitBucket {
 public:
  [[nodiscard]] const LimitShareProfile& get_bounds() const { return bounds_; }

  void set_bounds(const LimitShareProfile& bounds) {
    bounds_ = bounds;
    known_available_ = kUnknown;
  }

  // The completions in the window that ends at `end_time`, which is not in the past.
  [[nodiscard]] LimitShare get_usage(TimePoint end_time) const {
    const auto first = find_first_entry(end_time);
    return unsent_ + (first == history_.end() ? 0 : total_ - first->earlier_total);
  }

  // When the usage next falls, or `kNever`.
  [[nodiscard]] TimePoint get_next_expiry(TimePoint now) const {
    const auto first = find_first_entry(now);
    return first == history_.end() ? kNever : first->time + kPromiseWindow + Duration(1);
  }

  [[nodiscard]] LimitShareProfile compute_profile(TimePoint now) const {
    LimitShareProfile profile{};
    for (LimitShare& amount : profile) amount = get_usage(std::exchange(now, now + kProfileStep));
    return profile;
  }

  // Computes the profile only if completions have used up what it last left above `amount`.
  [[nodiscard]] bool is_available(LimitShare amount, TimePoint now) {
    if (known_available_ >= amount) return true;
    return compute_available(now) >= amount;
  }

  // Negative if the completions exceed the bounds.
  LimitShare compute_available(TimePoint now) {
    const LimitShareProfile profile = compute_profile(now);
    known_available_ = kWholeLimitShare;
    for (std::size_t step = 0; step < kProfileSize; ++step) {
      known_available_ = std::min(known_available_, bounds_[step] - profile[step]);
    }
    return known_available_;
  }

  // Counts a completion of `amount`, which is positive. Returns false if less is available.
  [[nodiscard]] bool try_charge(LimitShare amount, TimePoint now) {
    if (!is_available(amount, now)) return false;
    unsent_ += amount;
    known_available_ -= amount;
    if (history_.size() == history_.capacity()) scale_history(1, now);
    return true;
  }

  // Counts a completion even if it exceeds the bounds.
  void force_charge(LimitShare amount) {
    unsent_ += amount;
    known_available_ -= amount;
  }

  // A completion that was charged as `amount` will not happen.
  void cancel_charge(LimitShare amount) { force_charge(-amount); }

  // A completion that was charged as `amount` happened by `time`. Takes time linear in the distinct later times.
  void record_reply(LimitShare amount, TimePoint time) {
    auto next = history_.end();
    for (; next != history_.begin() && std::prev(next)->time > time; --next) std::prev(next)->earlier_total += amount;
    if (next == history_.begin() || std::prev(next)->time < time)
      history_.insert(next,
                      {.time = time, .earlier_total = next == history_.end() ? total_ : next->earlier_total - amount});
    unsent_ -= amount;
    total_ += amount;
  }

  // Multiplies the recorded completions by `factor`, which is at most 1, and drops those that have left the window.
  void scale_history(double factor, TimePoint now) {
    history_.erase(history_.begin(), find_first_entry(now));
    const LimitShare base = history_.empty() ? total_ : history_.front().earlier_total;
    const auto scale = [&](LimitShare& total) { total = std::llround(static_cast<double>(total - base) * factor); };
    for (Entry& entry : history_) scale(entry.earlier_total);
    scale(total_);
    // A history that is always full would be compacted at every charge.
    if (2 * history_.size() > history_.capacity()) history_.reserve(3 * history_.size());
  }

 private:
  static constexpr LimitShare kUnknown = -(LimitShare{1} << 60U);

  struct Entry {
    TimePoint time;
    LimitShare earlier_total = 0;
  };

  [[nodiscard]] std::vector<Entry>::const_iterator find_first_entry(TimePoint end_time) const {
    return std::ranges::lower_bound(history_, end_time - kPromiseWindow, {}, &Entry::time);
  }

  LimitShare known_available_ = kUnknown;  // A lower bound, because time only frees limit share.
  LimitShare unsent_ = 0;                  // Charged, but not in `history_` yet.
  LimitShare total_ = 0;                   // The sum of `history_`.
  std::vector<Entry> history_;
  LimitShareProfile bounds_{};
};

}  // namespace tierq::qos
