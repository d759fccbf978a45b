#pragma once

#include "tierq/qos/linked_list.h"
#include "tierq/qos/sequencer_messages.h"

namespace tierq::qos {

// What a `ClientWindow` holds of one tenant's released operations.
struct FlowLoad {
  Cost in_flight{};
  std::size_t resuming_count = 0;
};

// One request of a tenant at a client. The caller owns it, and keeps it at a fixed address until it is finished.
struct Operation {
  enum class State : std::uint8_t {
    kFinished,
    kQueued,     // It waits for its release.
    kActive,     // It counts in the window.
    kSuspended,  // It is released, but waits for something other than the disks.
    kResuming,   // It waits to be active again.
  };

  TenantId tenant = 0;
  Cost price{};
  TimePoint expiry = kNever;     // When its client gives up.
  bool is_continuation = false;  // It belongs to a request that has already been served in part.
  bool is_price_estimated = false;
  bool is_requeued = false;    // A continuation whose request has passed the queue already. It precedes the others.
  bool is_overtaking = false;  // With `is_requeued`: its request passed the queue as no continuation.
  bool is_blocked = false;     // It waits for a retry, a commit or another operation, and not for a disk.
  State state = State::kFinished;
  Feedback feedback;  // Set at the release.
  ClassIndex traffic_class = 0;
  bool is_transfer_start = false;   // With `is_continuation`: its request has had no service yet, but waits like one.
  bool has_more_stripes = false;    // Continuations will follow this first operation of a request.
  TimePoint request_time = kNever;  // When its request arrived. The default is when it is enqueued.
  TimePoint client_deadline = kNever;  // Of the whole request, if its client has announced one.

  // The fields below belong to the scheduler.
  bool has_overtaken = false;  // It was released ahead of a continuation whose client leaves earlier.
  bool is_resumed = false;
  bool is_shed = false;  // Its deadline is that of a tier that did not fit.
  TimePoint release_time;
  TimePoint time;  // Orders the queue; then the time at which it became active.
  FlowLoad* flow_load = nullptr;
  Operation* previous = nullptr;
  Operation* next = nullptr;
};

// A moving average of latencies. No sample counts for much more than a few times the mean.
struct Latency {
  Duration mean{};
  Duration deviation{};
  TimePoint time;  // Of the latest sample.

  void add_sample(Duration latency, TimePoint now);

  // Few samples exceed it.
  [[nodiscard]] Duration get_bound() const { return mean + (4 * deviation); }
};

// One client's released operations, and its measurements of the disks. An operation that takes far longer than the
// others is stuck at a hot disk or a paused server, and stops counting, so it cannot keep work from the other disks.
class ClientWindow {
 public:
  explicit ClientWindow(Cost unit_cost)
      : unit_cost_(unit_cost), meter_(unit_cost), latency_{unit_cost}, reserved_latency_{unit_cost} {}

  void start_operation(Operation& operation, TimePoint now);
  void set_price(Operation& operation, Cost price);
  void raise_priority(Operation& operation);  // Gives an active operation `Feedback::has_priority`.
  void suspend_operation(Operation& operation);

  // Suspends the stuck operations with `is_blocked` if no completion does, because they fill the window. A sequencer
  // has been replying since `silence_end`, so the cause is no stall of the whole cluster.
  void suspend_blocked_operations(TimePoint silence_end, TimePoint now);

  // Call before a released operation's first I/O. Returns false if it has to wait for `dequeue_resumed`. Operations
  // that a stall has held up thus reach the disks one window at a time.
  bool try_resume(Operation& operation, TimePoint now);
  void defer_operation(Operation& operation);  // Makes it wait in any case.
  Operation* dequeue_resumed(TimePoint now);

  void finish_operation(Operation& operation, bool is_completed, TimePoint now);
  void record_receipt(Cost cost, const Receipt& receipt, Duration client_lateness, TimePoint now);
  void record_shared_write(Cost price) { shared_price_ += price; }

  // As `ReceiptTotals::reconstruction_cost`.
  void record_reconstruction(Cost cost) { receipts_.reconstruction_cost += to_double(cost); }

  [[nodiscard]] Cost get_in_flight() const { return in_flight_; }
  [[nodiscard]] Cost get_priority_price() const { return priority_price_; }  // A part of the cost in flight.
  [[nodiscard]] const Latency& get_latency() const { return latency_; }
  [[nodiscard]] const Latency& get_reserved_latency() const { return reserved_latency_; }
  [[nodiscard]] std::size_t get_resuming_count() const { return resuming_count_; }
  [[nodiscard]] const ReceiptTotals& get_receipts() const { return receipts_; }
  [[nodiscard]] const LoadMeter& get_meter() const { return meter_; }

  // This client's part of the window of an idle cluster.
  [[nodiscard]] Cost get_base_window() const;
  [[nodiscard]] Cost get_size() const { return size.value_or(get_base_window()); }

  ClusterLoad cluster;
  bool are_disks_stopped = false;  // Too few are up to serve any operation.
  std::optional<Cost> size;        // As last granted.

 private:
  LinkedList<Operation>& get_resuming_queue(const Operation& operation);
  void add_price(const Operation& operation, Cost price);
  [[nodiscard]] bool is_stuck(const Operation& operation, TimePoint now) const;
  [[nodiscard]] bool is_stalled(TimePoint start_time, TimePoint now) const;

  Cost unit_cost_;
  LoadMeter meter_;
  ReceiptTotals receipts_;
  Latency latency_;           // From release to completion.
  Latency reserved_latency_;  // The same for reserved operations.
  TimePoint completion_time_;
  TimePoint stall_end_;  // The latencies of operations that were released earlier say nothing about the disks.
  Cost in_flight_{};
  Cost priority_price_{};
  Cost resumed_price_{};
  Cost shared_price_{};  // Since the last receipt.
  LinkedList<Operation> active_;
  LinkedList<Operation> resuming_reserved_;
  LinkedList<Operation> resuming_spare_;
  std::size_t resuming_count_ = 0;
};

}  // namespace tierq::qos
