#pragma once

#include "scheduling/policy/admission.h"
#include "storage/device/io_tags.h"

namespace tierq {

// On whose behalf the shard I/O of one stripe runs.
struct IoContext {
  IoClass io_class = IoClass::kSilver;
  Ticket* ticket = nullptr;  // Null for background work and preloading.
  TimePoint deadline;
  bool preload = false;
  float background_weight = 0;          // `qos::Feedback::weight` of I/O without a ticket.
  Duration head_start{};                // `qos::Feedback::head_start`
  bool retries_refused_writes = false;  // Until `deadline`, as for a stripe of a larger object.

  // `disk` has no value for a prefetch, which any member may start.
  [[nodiscard]] IoTags make_tags(std::optional<DiskId> disk, std::uint64_t modeled_size, Cost cost,
                                 TimePoint now) const {
    IoTags tags{.io_class = io_class,
                .feedback = ticket == nullptr ? qos::Feedback{.weight = background_weight}
                            : disk            ? ticket->get_feedback(*disk, cost)
                                              : ticket->get_prefetch_feedback(),
                .modeled_size = modeled_size,
                .timeout = deadline - now,
                .preload = preload};
    tags.feedback.head_start = head_start;
    return tags;
  }

  [[nodiscard]] Duration get_min_hedge_delay() const {
    return ticket == nullptr ? Duration{} : ticket->get_min_hedge_delay();
  }

  void record_blocked() const {
    if (ticket != nullptr) ticket->record_blocked();
  }

  void record_receipt(DiskId disk, Cost cost, const qos::Receipt& receipt) const {
    if (ticket != nullptr) ticket->record_receipt(disk, cost, receipt);
  }
};

}  // namespace tierq
