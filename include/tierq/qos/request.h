#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "tierq/qos/units.h"

namespace tierq::qos {

// Service divided by weight. It wraps around, so only differences are meaningful.
using VirtualTime = std::uint64_t;

// A client admits an operation at one of four levels: under a reservation, with its tier as the level, or as spare.
inline constexpr std::size_t kSpareLevel = kTierCount;
inline constexpr std::size_t kLevelCount = kTierCount + 1;

// What a client tells a disk with each request. Every field is a total, never a change since the previous request, so
// a lost or repeated message affects no other request. A default-constructed value grants no reservation.
struct Feedback {
  TenantId tenant = 0;

  // The client holds reservation tokens for this request. A full queue should refuse other requests first. For
  // background I/O: it completes work that other disks have already done, and goes first in its class.
  bool reserved = false;

  // The tenant's weight, or that of a background I/O within its class. A value that is not positive means 1.
  float weight = 0;

  // The fraction of every disk that is set aside for the request's class. Zero keeps the disk's current value.
  float class_rate = 0;

  // The service that the reservation has to cover before this request, less what it has accrued. The request is due
  // after `reserved_service / reservation`, which is negative for a tenant that stays inside its reservation.
  Rate reservation;
  Cost reserved_service{};

  // Once due, the request is ordered as if it had been due this much earlier.
  Duration advance{};

  // The tenant stays inside its reservation while others saturate the disks. The request has the largest advance.
  bool has_priority = false;

  // Replaces the tier as the level of a `reserved` request while reservations do not fit: see `SheddingPlan`.
  std::optional<std::uint8_t> shedding_level;

  // The service admitted on all disks, less the accrued limit and the burst allowance. The request may start after
  // `total_service / limit`. A `limit` of zero means none.
  Rate limit;
  Cost total_service{};

  // The virtual time of the level that admitted the request. Present only while that level is congested.
  std::optional<VirtualTime> virtual_time;

  // The reservation tag, counted from the request's arrival. No value means that the feedback was lost.
  std::optional<Duration> deadline;

  // The limit tag, counted from the request's arrival.
  Duration limit_delay{};

  [[nodiscard]] bool is_missing() const { return !(weight > 0) && reservation == Rate{}; }
};

// What a disk tells the client with each completion.
struct Receipt {
  bool reserved = false;  // The request was served under its tenant's reservation.
  Duration queue_delay{};
  float relative_speed = 1;  // The disk's measured speed over the nominal one.

  // The disk's recent load. Element i is the mean number of queued requests of levels 0 to i.
  std::array<float, kLevelCount> queue_lengths{};
  float drain_fraction = 1;  // Of the recent requests that left the queue empty.

  // The `Feedback::virtual_time` of a recent request of the same level, usually from another client.
  std::optional<VirtualTime> virtual_time;

  std::uint32_t queue_length = 0;  // The tenants' requests that still waited when this one started.
  Duration lateness{};             // Of the server's event loop. The scheduler leaves it zero.
};

// One I/O. The caller owns it and keeps it at a fixed address while it is queued.
struct Request {
  IoClass io_class = IoClass::kSilver;
  Cost cost{};
  Feedback feedback;
  Receipt receipt;  // Set when the request is dequeued.

  // For a slice of a longer background I/O: the time since its first slice was enqueued, and the cost of later slices.
  Duration earlier_wait{};
  Cost later_cost{};

  // The fields below belong to the scheduler.
  enum class Phase : std::uint8_t { kLimited, kSpare, kPreferred, kReserved };
  Phase phase = Phase::kSpare;
  bool is_limited = false;
  std::uint32_t queue_index = 0;
  std::uint32_t timer_index = 0;
  TimePoint arrival_time;
  TimePoint reservation_tag;
  Request* previous = nullptr;
  Request* next = nullptr;
};

}  // namespace tierq::qos
