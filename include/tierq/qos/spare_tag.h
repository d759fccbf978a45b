#pragma once

#include <algorithm>
#include <utility>

#include "tierq/qos/spare_ledger.h"
#include "tierq/qos/tags.h"

namespace tierq::qos {

// One tenant's start-time fair queueing tag at one client's spare level. The client advances it with each admission, at
// its part of the tenant's weight, and the replies of the tenant's `SpareLedger` correct it.
class SpareTag {
 public:
  // The state of the spare level.
  struct Clock {
    VirtualTime virtual_time = 0;
    VirtualTime horizon = 0;  // The advance of virtual time in `kSpareHorizon`.
  };

  static constexpr Duration kSpareHorizon = std::chrono::seconds(1);

  // Returns the tag of a tenant that has an operation waiting at `now`. A tenant keeps credit from the times in which
  // it had none, or one that spreads a few operations over several clients would lose its turns at each.
  [[nodiscard]] VirtualTime get_start_tag(Clock clock, TimePoint now) {
    if (std::exchange(waiting_time_, now) < now - kSpareTagLifetime) value_ = get_later(value_, clock.virtual_time);
    return clamp_tag(clock);
  }

  // Charges an admission without a permit. `weight` is this client's part. The ledger learns of it if `is_reported`.
  void charge_service(Cost price, double weight, bool is_reported, Clock clock) {
    if (is_reported) service_nanoseconds_ += price.count();
    const VirtualTime duration = get_virtual_duration(price, weight);
    value_ = clamp_tag(clock) + duration;
    unreported_duration_ += is_reported ? duration : 0;
    step_ = std::max(duration, step_ - (step_ / 16));
  }

  // Whether the ledger lacks enough service to mislead the other clients.
  [[nodiscard]] bool needs_report(Clock clock) const { return unreported_duration_ > clock.horizon / 8; }

  // Returns `SpareReport::service_nanoseconds`.
  std::uint64_t start_report(Clock clock) {
    report_time_ = clock.virtual_time;
    report_tag_ = clamp_tag(clock);
    unreported_duration_ = 0;
    return service_nanoseconds_;
  }

  // Applies the reply to the latest report. `weight` and `reservation` are the tenant's. Without `is_exact` the ledger
  // lacks the other clients' latest service, so the tag moves only part of the way.
  void accept_reply(const SpareReply& reply, double weight, Rate reservation, bool is_exact, Clock clock,
                    TimePoint now) {
    constexpr double kMinSpareFraction = 0.125;
    constexpr double kMaxDistance = 1e17;
    auto lead = static_cast<double>(reply.lead.count());
    if (reply.is_unified) {
      const auto spare =
          static_cast<double>(get_virtual_service(static_cast<std::int64_t>(clock.horizon), weight).count());
      const auto reserved = static_cast<double>(get_accrued_service(reservation, kSpareHorizon).count());
      lead *= std::max(kMinSpareFraction, spare / (spare + reserved + 1));
    }
    const auto distance =
        static_cast<std::int64_t>(std::clamp(lead * kVirtualScale / weight, -kMaxDistance, kMaxDistance));
    const VirtualTime target = report_time_ + static_cast<VirtualTime>(distance);
    value_ = is_exact ? target : clamp_tag(clock) + static_cast<VirtualTime>(get_distance(target, report_tag_) / 2);
    if (is_exact) step_ = std::abs(distance);
    waiting_time_ = now;
  }

 private:
  VirtualTime clamp_tag(Clock clock) {
    const auto bound = static_cast<std::int64_t>((kMaxLeadSeconds * clock.horizon) + (2 * step_));
    return value_ = clock.virtual_time + std::clamp(get_distance(value_, clock.virtual_time), -bound, bound);
  }

  VirtualTime value_ = 0;
  VirtualTime step_ = 0;  // About the largest recent change of `value_`.
  VirtualTime unreported_duration_ = 0;
  std::uint64_t service_nanoseconds_ = 0;
  VirtualTime report_time_ = 0;  // The virtual time of the latest report.
  VirtualTime report_tag_ = 0;   // The tag at that time.
  TimePoint waiting_time_ = TimePoint::min();
};

}  // namespace tierq::qos
