#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "tierq/qos/tags.h"

namespace tierq::qos {

// A fixed-point fraction of what a tenant may complete in one window. Unlike a cost, it needs no agreement on the
// tenant's current policy.
using Quota = std::int64_t;
inline constexpr Quota kWholeQuota = Quota{1} << 40U;

inline constexpr std::size_t kProfileSize = 20;
inline constexpr Duration kProfileStep = kPromiseWindow / kProfileSize;

// Element i is an amount in the last `kPromiseWindow - i * kProfileStep`, so it is what remains in the window after i
// steps without completions.
using QuotaProfile = std::array<Quota, kProfileSize>;

// One client's part of a limit: upper bounds on the profile of its completions.
struct QuotaClaim {
  static constexpr Quota kMaxFraction = 255;

  Quota quota = 0;                                     // The bound on the whole window.
  std::array<std::uint8_t, kProfileSize> fractions{};  // Of `quota`, in units of 1 / `kMaxFraction`.

  // Rounds up. No element of `bounds` exceeds the first.
  static QuotaClaim from_profile(const QuotaProfile& bounds) {
    QuotaClaim claim{.quota = bounds[0]};
    for (std::size_t step = 0; step < kProfileSize && claim.quota > 0; ++step) {
      claim.fractions[step] =
          static_cast<std::uint8_t>(((bounds[step] * kMaxFraction) + claim.quota - 1) / claim.quota);
    }
    return claim;
  }

  [[nodiscard]] Quota get_bound(std::size_t step) const {
    return step == 0 ? quota : quota * fractions[step] / kMaxFraction;
  }

  // An upper bound on the client's completions in the window that ends `elapsed` after its lease did.
  [[nodiscard]] Quota get_residual(Duration elapsed) const {
    if (elapsed > kPromiseWindow) return 0;
    return get_bound(std::clamp<std::int64_t>(elapsed / kProfileStep, 0, kProfileSize - 1));
  }

  friend bool operator==(const QuotaClaim&, const QuotaClaim&) = default;
};

// Keeps one client's completions within a profile of bounds. New bounds also apply to those already in the window.
class LimitBucket {
 public:
  [[nodiscard]] const QuotaProfile& get_bounds() const { return bounds_; }

  void set_bounds(const QuotaProfile& bounds) {
    bounds_ = bounds;
    known_available_ = kUnknown;
  }

  // The completions in the window that ends at `now`.
  Quota get_usage(TimePoint now) {
    advance_time(now);
    return completed_;
  }

  // Takes time linear in the history, which has at most 401 entries.
  QuotaProfile compute_profile(TimePoint now) {
    QuotaProfile profile{};
    Quota sum = get_usage(now);
    auto entry = history_.begin();
    TimePoint start_time = now - kPromiseWindow;
    for (Quota& amount : profile) {
      for (; entry != history_.end() && entry->time < start_time; ++entry) sum -= entry->amount;
      amount = sum;
      start_time += kProfileStep;
    }
    return profile;
  }

  // Computes the profile only if completions have used up what it last left above `amount`.
  [[nodiscard]] bool is_available(Quota amount, TimePoint now) {
    if (known_available_ >= amount) return true;
    const QuotaProfile profile = compute_profile(now);
    known_available_ = kWholeQuota;
    for (std::size_t step = 0; step < kProfileSize; ++step) {
      known_available_ = std::min(known_available_, bounds_[step] - profile[step]);
    }
    return known_available_ >= amount;
  }

  // Counts a completion of `amount`, which is positive. Returns false if less is available.
  [[nodiscard]] bool try_charge(Quota amount, TimePoint now) {
    if (!is_available(amount, now)) return false;
    completed_ += amount;
    known_available_ -= amount;
    if (history_.empty() || now >= last_entry_end_) {
      advance_time(now);
      history_.emplace_back();
      last_entry_end_ = now + kEntryLength;
    }
    history_.back() = {.time = now, .amount = history_.back().amount + amount};
    return true;
  }

 private:
  static constexpr Duration kEntryLength = std::chrono::milliseconds(25);
  static constexpr Quota kUnknown = -(Quota{1} << 60U);

  // Nearby completions, all counted at the time of the last, which errs on the safe side.
  struct Entry {
    TimePoint time;
    Quota amount = 0;
  };

  void advance_time(TimePoint now) {
    auto end = history_.begin();
    for (; end != history_.end() && now - end->time > kPromiseWindow; ++end) completed_ -= end->amount;
    history_.erase(history_.begin(), end);
  }

  Quota known_available_ = kUnknown;  // A lower bound, because time only frees quota.

  Quota completed_ = 0;  // The sum of `history_`.
  std::vector<Entry> history_;
  TimePoint last_entry_end_;
  QuotaProfile bounds_{};
};

}  // namespace tierq::qos
