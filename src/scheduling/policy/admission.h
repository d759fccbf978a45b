#pragma once

#include <memory>

#include "base/result.h"
#include "base/task.h"
#include "control/metering/usage_meter.h"
#include "control/placement/cluster_map.h"
#include "control/placement/tenant.h"
#include "scheduling/policy/continuation_delay.h"
#include "scheduling/policy/request_wait.h"
#include "tierq/qos/request.h"

namespace tierq {

class Cancellation;

// Permission for the disk work of one stripe. Destroying it ends the request, whether or not it succeeded.
class Ticket {
 public:
  virtual ~Ticket() = default;

  // Returns the feedback to send with one shard I/O of `cost` to `disk`.
  virtual qos::Feedback get_feedback(DiskId disk, Cost cost) = 0;

  // The same for an I/O that any of several disks may start, also before `correct_price`.
  virtual qos::Feedback get_prefetch_feedback() { return get_feedback({}, {}); }

  // Reports that a shard I/O completed.
  virtual void record_receipt(DiskId disk, Cost cost, const qos::Receipt& receipt) = 0;

  // Reports that a concurrent request has done the I/O of this one, or has replaced its write.
  virtual void record_superseded() {}

  // Reports that a range was decoded, which took `cost` more than reading its own shards.
  virtual void record_reconstruction(Cost /*cost*/) {}

  // Replaces a price that was admitted with `is_price_estimated`. Called once, before any I/O but a prefetch.
  virtual void correct_price(Cost /*price*/, bool /*has_more_stripes*/) {}

  // False if the disks may put the request off in favour of reservations.
  [[nodiscard]] virtual bool is_reserved() const { return true; }

  // Whether the disks are serving other work in preference to this request, or it has spent most of its time waiting
  // for admission. Its timeout then means that it is throttled.
  [[nodiscard]] virtual bool is_shed() const { return false; }

  // The least time after which a late I/O is duplicated. Saturated disks hold requests back on purpose, and a duplicate
  // would only take time from other tenants.
  [[nodiscard]] virtual Duration get_min_hedge_delay() const { return {}; }

  // Reports that the admitted request has waited for its turn at the gateway's CPU.
  virtual void record_cpu_wait(Duration /*wait*/) {}

  // Reports that until its next I/O the request waits for a retry, a commit or another request, and not for a disk.
  virtual void record_blocked() {}

  // Lets other requests use the disks while this one waits for its client. It keeps its tenant's tokens.
  virtual void suspend_request() {}

  // Awaited before a request's first I/O. One that was suspended or stalled waits for room, or is refused as busy.
  virtual Task<Status> resume_request(TimePoint /*deadline*/) { co_return absl::OkStatus(); }

  // Awaited once, directly before the successful reply. Normally returns at once; it waits until the tenant's limit
  // covers the request, and fails at `deadline`, possibly as busy.
  virtual Task<Status> confirm_completion(TimePoint deadline) = 0;

  // Call directly after `confirm_completion` has succeeded, if the reply does not follow at once. The limit then counts
  // the request as completed when the result is destroyed.
  virtual std::shared_ptr<void> defer_reply() { return nullptr; }

  UsageMeter::Probe probe;  // Belongs to the ticket's owner.
};

struct AdmissionRequest {
  TenantId tenant = 0;
  Cost price{};
  TimePoint deadline;

  // A later stripe of an object that is being streamed. It is delayed but not refused before `deadline`.
  bool is_continuation = false;

  // If not null, the admission runs it while the tenant's requests wait for its limit.
  Stopwatch* limit_stopwatch = nullptr;

  // When the gateway accepted the request. A read has looked up its record since.
  TimePoint start_time = kNever;

  // `price` is a minimum: the request has yet to look up its record.
  bool is_price_estimated = false;

  // See `qos::Operation`.
  bool is_requeued = false;
  bool is_overtaking = false;

  ClassIndex traffic_class = 0;
  RequestWait* wait = nullptr;  // If not null, it outlives the ticket, and gets the waits of both.

  // What a write needs between its last I/O and `deadline`.
  Duration commit_time{};

  // See `qos::Operation`.
  bool is_transfer_start = false;
  bool has_more_stripes = false;
  TimePoint request_time = kNever;
  TimePoint client_deadline = kNever;

  const Cancellation* cancellation = nullptr;  // Of the client. If not null, it outlives the ticket.
};

// Decides at one gateway when a tenant's request may go to the disks. It outlives its tickets.
class Admission {
 public:
  virtual ~Admission() = default;

  // Adds a tenant or changes its policy.
  virtual void set_tenant(TenantId tenant, const TenantPolicy& policy) = 0;
  virtual void remove_tenant(TenantId tenant) = 0;

  // Names the version of the tenant table that those calls come from.
  virtual void set_policy_version(std::uint64_t /*version*/) {}

  // Returns a busy status if `admit_request` would refuse any request of the class now. It spares a read the record
  // lookup that determines its price.
  virtual Status check_queue_space(TenantId tenant, ClassIndex traffic_class) = 0;

  // The same, with a larger allowance, for a request that is about to be admitted as a continuation.
  virtual Status check_transfer_space(TenantId /*tenant*/, ClassIndex /*traffic_class*/) { return absl::OkStatus(); }

  [[nodiscard]] virtual ContinuationDelay estimate_continuation_delay(TenantId /*tenant*/,
                                                                      ClassIndex /*traffic_class*/) const {
    return {};
  }

  // Reports the `duration` of a request's successful lookup, which includes the network's queues.
  virtual void record_lookup(Duration /*duration*/) {}

  // How long a reply to a client may wait in those queues.
  [[nodiscard]] virtual Duration get_reply_delay() const { return {}; }

  // Whether the next request of `tenant` is likely to have `qos::Feedback::has_priority`.
  [[nodiscard]] virtual bool expects_priority(TenantId /*tenant*/) const { return false; }

  // Whether requests of `tenant` may have `is_price_estimated`. If not, a read looks up its record before it is
  // admitted.
  [[nodiscard]] virtual bool can_correct_price(TenantId /*tenant*/, ClassIndex /*traffic_class*/) const {
    return false;
  }

  // Waits until the request is admitted, or fails with a busy status by its deadline. Cancelling the task withdraws
  // the request.
  virtual Task<Result<std::unique_ptr<Ticket>>> admit_request(AdmissionRequest request) = 0;

  // The number of requests that wait for admission.
  [[nodiscard]] virtual std::size_t get_queued_count() const = 0;

  // How many more requests the gateway may hold within the bound of its queues. Zero if it has no such bound.
  [[nodiscard]] virtual std::size_t get_free_queue_count() const { return 0; }
};

}  // namespace tierq
