#pragma once

#include <cstdint>

#include "tierq/qos/request.h"

namespace tierq::qos {

// A client's unit of admission: work that is admitted or refused as a whole, and may use several disks. The caller
// owns it, and keeps it at a fixed address from `AdmissionQueue::enqueue` to `AdmissionQueue::finish_operation`.
struct Operation {
  TenantId tenant = 0;
  Cost price{};
  Feedback feedback;  // Set on admission. Send it with each of the operation's requests.

  // The fields below belong to the `AdmissionQueue`.
  enum class State : std::uint8_t { kIdle, kQueued, kAdmitted, kSuspended, kResuming };
  State state = State::kIdle;
  std::uint8_t level = kSpareLevel;
  bool has_waited = false;
  TimePoint admission_time;
  Operation* previous = nullptr;
  Operation* next = nullptr;
};

// Gives one client its part of the tenants' rates. With several clients, an implementation divides each tenant's rates
// among them. It must not call the `AdmissionQueue` from these methods.
class TokenSource {
 public:
  struct Reply {
    bool granted = false;
    TimePoint retry_time = kNever;  // If not granted. Call `AdmissionQueue::notify_tokens` to retry earlier.
  };

  struct ClientShare {
    Rate reservation;
    double weight = 1;
    bool is_below_reservation =
        false;  // The tenant asks for less than its reservation, so it waits only for tokens in transit.
  };

  virtual ~TokenSource() = default;

  [[nodiscard]] virtual ClientShare get_share(TenantId tenant) const = 0;

  // May be called again for an operation that holds its tokens. The operation's owner releases them.
  virtual Reply try_acquire_limit(Operation& operation, TimePoint now) = 0;

  virtual Reply try_acquire_reservation(const Operation& operation, TimePoint now) = 0;

  // Returns the tokens of an operation that was withdrawn before its admission.
  virtual void refund_reservation(const Operation& operation) = 0;

  // Reports that the tenant has more in flight than its reservation serves promptly, so it should get no tokens ahead
  // of the rate for a while.
  virtual void suspend_credit(TenantId /*tenant*/) {}

  // Reports the total price of the tenant's queued operations.
  virtual void set_backlog(TenantId tenant, Cost backlog) = 0;

  // Asks for an exchange with the tenant's `SpareLedger` soon: `AdmissionQueue::make_spare_report`, and then
  // `AdmissionQueue::accept_spare_reply`. Only a queue with `AdmissionConfig::has_ledgers` calls it. If `is_urgent`, an
  // operation waits for the reply.
  virtual void request_report(TenantId /*tenant*/, bool /*is_urgent*/) {}
};

}  // namespace tierq::qos
