#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "tierq/qos/units.h"

namespace tierq::qos {

// Service divided by weight. It wraps around, so only differences are meaningful.
using VirtualTime = std::uint64_t;

// The feedback of stock dmClock, which only the baselines use: a tenant's rates, and its service at other disks since
// the client's previous request to this one.
struct DmClockFeedback {
  std::uint64_t client = 0;
  Rate reservation;
  Rate limit;  // Zero means none.
  Cost reserved_service{};
  Cost total_service{};
};

// What a client tells a disk with each request. The tags summarize the tenant's service on all disks, and are relative
// to the request's arrival, so a lost or repeated message affects no other request.
struct Feedback {
  TenantId tenant = 0;
  bool is_reserved = false;   // The request was released under its tenant's reservation.
  bool has_priority = false;  // The request overtakes all that have none, within the tenants or its background class.

  // The request's weight among the same requests. A value that is not positive means 1.
  float weight = 0;

  // The fraction of every disk that is set aside for the request's class. Zero keeps the disk's current value.
  float class_rate = 0;

  std::optional<Duration> deadline;  // The reservation tag. No value means that the feedback was lost.
  Duration limit_delay{};            // The limit tag.
  std::optional<DmClockFeedback> dmclock;

  // Where requests are served in order of arrival, this one counts as having arrived so much earlier.
  Duration head_start{};

  bool is_congested = false;  // Tenants wait at their sequencer, so even a short queue is served by deadline.
  bool is_degraded = false;   // The reservations do not fit the cluster, so scrub and rebalancing are shed.
};

// What a disk tells the client with each completion.
struct Receipt {
  bool is_reserved = false;        // The request was served under its tenant's reservation.
  float relative_speed = 1;        // The disk's measured speed over the nominal one.
  std::uint32_t queue_length = 0;  // The tenants' requests that still waited when this one started.
  Duration lateness{};             // Of the server's event loop. The scheduler leaves it zero.
};

// One I/O. The caller owns it and keeps it at a fixed address while it is queued.
struct Request {
  IoClass io_class = IoClass::kSilver;
  Cost cost{};
  Feedback feedback;
  TimePoint expiry = kNever;  // When its client gives up.
  Receipt receipt;            // Set when the request is dequeued.

  // For a slice of a longer background I/O: the time since its first slice was enqueued, and the cost of later slices.
  Duration earlier_wait{};
  Cost later_cost{};

  // The fields below belong to the scheduler.
  bool is_limited = false;
  std::uint32_t queue_index = 0;
  std::uint32_t timer_index = 0;
  std::uint32_t age_index = 0;
  TimePoint arrival_time;
  TimePoint order_time;  // When the request became eligible, less its head start.

  Request* previous = nullptr;
  Request* next = nullptr;

  // The limit tag. The bound of a century only prevents an overflow.
  [[nodiscard]] TimePoint get_eligible_time(TimePoint enqueue_time) const {
    return enqueue_time + std::min<Duration>(feedback.limit_delay, std::chrono::years(100));
  }
};

}  // namespace tierq::qos
