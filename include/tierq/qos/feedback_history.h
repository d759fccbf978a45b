#pragma once

#include <array>
#include <cstdint>

#include "tierq/qos/request.h"

namespace tierq::qos {

// What one disk remembers of earlier feedback, to order the requests whose feedback is lost. It has a fixed size, so
// tenants may share an entry. A wrong guess changes the order at the disk, and not what the clients admit.
class FeedbackHistory {
 public:
  struct Guess {
    // Has a value if the tenant probably asks for less than its reservation: either recent feedback said so, or the
    // disk has hardly seen the tenant. It counts the requests that speak against that.
    std::optional<int> evidence_count;

    // Of the tenant's recent requests with feedback. It is 1 if there were none.
    double spare_fraction = 1;
  };

  // Requires `feedback` not to be missing.
  void record_feedback(const Feedback& feedback) {
    Entry& entry = entries_[feedback.tenant % entries_.size()];
    if (feedback.reserved_service < Cost{}) {
      entry.count = 0;
      entry.was_inside_reservation = true;
    } else if (entry.count < kMaxCount) {
      ++entry.count;
    }
    entry.has_feedback = true;
    entry.spare_fraction += ((feedback.reserved ? 0 : kWholeFraction) - entry.spare_fraction) / kSmoothing;
  }

  Guess record_missing_feedback(TenantId tenant) {
    if (++missing_count_ % kHalvingInterval == 0) {
      for (Entry& entry : entries_) entry.count = entry.has_feedback ? entry.count : entry.count / 2;
    }
    Entry& entry = entries_[tenant % entries_.size()];
    if (entry.count < 2 * kMaxCount && !entry.was_inside_reservation) ++entry.count;
    Guess guess;
    if (entry.count < kMaxCount) guess.evidence_count = int{entry.count};
    if (entry.has_feedback) guess.spare_fraction = static_cast<double>(entry.spare_fraction) / kWholeFraction;
    return guess;
  }

 private:
  // A tenant that saturates is never inside its reservation, and one just below it is in one of a few requests.
  static constexpr std::uint8_t kMaxCount = 12;

  // In requests without feedback. A tenant that has never had any reaches `kMaxCount` only with about 5% of those.
  static constexpr std::uint32_t kHalvingInterval = 128;

  static constexpr int kWholeFraction = UINT16_MAX;
  static constexpr int kSmoothing = 16;  // In requests.

  struct Entry {
    std::uint8_t count : 6 = 0;  // Of the requests since the last one that was inside the reservation.
    bool was_inside_reservation : 1 = false;
    bool has_feedback : 1 = false;
    std::uint16_t spare_fraction = 0;  // In units of 1 / `kWholeFraction`.
  };

  std::array<Entry, 1024> entries_{};
  std::uint32_t missing_count_ = 0;
};

}  // namespace tierq::qos
