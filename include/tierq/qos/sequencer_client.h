#pragma once

#include <memory>
#include <optional>
#include <span>
#include <unordered_map>
#include <vector>

#include "tierq/qos/client_window.h"
#include "tierq/qos/operation_queue.h"

namespace tierq::qos {

// Queues one client's operations for the tenants of one `Sequencer`. An operation is released by the first of:
//
//   1. an overdraft, if its tenant is under its reservation, or if the cluster is uncongested and it is under its
//   limit;
//   2. a grant;
//   3. while the sequencer is silent, the client's own `FairQueue`, with the client's last share of each tenant.
//
// Every release is reported and charged to the tenant. Times never decrease.
class SequencerClient {
 public:
  // `window` is shared with the client's other instances, and outlives this one.
  SequencerClient(ClientId id, Cost unit_cost, ClientWindow& window)
      : id_(id), unit_cost_(unit_cost), window_(window), fallback_(unit_cost) {}

  // Methods that take a tenant require an earlier call of this one. `classes` is empty, or indexed by `ClassIndex`.
  void set_tenant(TenantId tenant, const TenantRates& rates, std::uint64_t version, TimePoint now,
                  std::span<const ClassRates> classes = {});

  // Returns the tenant's queued operations, which are finished.
  std::vector<Operation*> remove_tenant(TenantId tenant, TimePoint now);

  // Releases `operation` at once, or queues it.
  void enqueue(Operation& operation, TimePoint now);

  // Returns a queued operation that has been released, or null.
  Operation* dequeue(TimePoint now);

  // Replaces the price of a released operation.
  void correct_price(Operation& operation, Cost price, TimePoint now);

  // The same for an estimate, before any I/O. If too low estimates would overdraw the tenant's limit, the operation
  // returns to the front of its queue instead. So does one that has overtaken a transfer, and `has_more_stripes`.
  void correct_estimate(Operation& operation, Cost price, TimePoint now);

  // Returns the feedback for an I/O of a released operation that starts at `now`. The deadline moves up if its tier was
  // shed and fits again. A reserved one counts from the release, so that later rounds of I/O do not each wait for it.
  Feedback make_feedback(Operation& operation, TimePoint now);

  // `kUnused` is a failure before any I/O. `kCancelled` is one in the queue, because the client has gone, and
  // `kAbandoned` one for that reason after I/O has started.
  enum class Outcome : std::uint8_t { kCompleted, kFailed, kUnused, kCancelled, kAbandoned };
  void finish_operation(Operation& operation, Outcome outcome, TimePoint now);

  // For an operation that has finished as completed, but whose reply then fails. Returns whether it was refunded.
  bool try_refund(Operation& operation, TimePoint now);

  // Leaves `timeout` and `other_sequencers` to the caller.
  SequencerReport make_report(TimePoint now);
  void accept_reply(const SequencerReply& reply, TimePoint now);

  // Call before the first report to another sequencer.
  void start_session();

  // The next reply ends the silence.
  void set_silent(TimePoint now);

  // The tenants that have had operations lately, or no value while a sequencer hears this client and all others.
  [[nodiscard]] std::optional<std::vector<TenantDemand>> list_demands(TimePoint now) const;

  // Takes a recent result of `list_demands`, with its sums. Call only if every live client has a current list. They
  // then share each tenant in proportion to their demands, and equally what those leave of the reservation.
  void accept_demands(std::span<const TenantDemand> demands, TimePoint now);

  // When the sequencer should get a report for the sake of waiting operations, or `kNever`.
  [[nodiscard]] TimePoint get_report_time() const;
  [[nodiscard]] bool has_changes() const { return !changed_.empty(); }

  [[nodiscard]] bool is_congested() const { return is_congested_; }
  [[nodiscard]] const Backlog& get_backlog() const { return backlog_; }
  [[nodiscard]] std::size_t get_queued_count() const { return queued_count_; }

  [[nodiscard]] std::size_t get_resuming_count(TenantId tenant) const;

  // As `SequencerReply::excess_waiting_count`. Zero once a silence has outlasted the sequencer's memory of the client.
  [[nodiscard]] std::int32_t get_excess_queued_count() const { return excess_queued_count_; }

  // Has the next reply update the tenant's `FlowStatus`.
  void refresh_flow_status(TenantId tenant);

  struct QueueStatus {
    std::size_t queued_count = 0;
    Cost queued_price{};
    Cost continuation_price{};  // The continuations' part of `queued_price`.
  };

  struct ClassStatus : QueueStatus {
    bool is_at_limit = false;  // Its own.
  };

  struct FlowStatus : QueueStatus {
    double share = 0;
    bool is_under_reservation = false;
    bool is_under_limit = true;
    bool is_at_limit = false;    // The limit itself delays the tenant, and not only a queue that exceeds its tokens.
    bool is_backlogged = false;  // Of the tenant, over all clients.
    std::uint32_t tenant_queued_count = 0;  // The same.
  };
  [[nodiscard]] const FlowStatus& get_flow_status(TenantId tenant) const;

  // By `ClassIndex`. Empty if the tenant has never had classes.
  [[nodiscard]] std::span<const ClassStatus> get_class_statuses(TenantId tenant) const;

 private:
  struct ClassFlow {
    OperationQueue queue;
    GrantCounts received;
    Cost service{};
  };

  // A flow keeps them once it has them, because their counts are totals of the session.
  struct Classes {
    explicit Classes(TimePoint now) : scheduler(now) {}

    ClassScheduler scheduler;  // For the fallback.
    std::vector<ClassRates> rates;
    std::size_t count = 1;  // The most that the tenant has had.
    std::array<ClassFlow, kClassIndexCount> flows;
    std::array<ClassStatus, kClassIndexCount> statuses;
  };

  struct Flow : FairQueue::Account {
    TenantId tenant = 0;
    std::uint64_t policy_version = 0;
    FlowStatus status;
    OperationQueue queue;  // Unused if it has `classes`.
    std::unique_ptr<Classes> classes;
    std::uint32_t class_timer_index = 0;

    // What its requests need beyond the usual latency, for later stripes, hot disks or the limit. Failures raise it.
    Duration extra_time{};
    TimePoint extra_raise_time = TimePoint::min();  // When `extra_time` last rose.
    FlowLoad load;
    Cost refund_credit{};

    double underestimate = 0;  // What recent prices have exceeded their estimates by, at `correction_time`.
    TimePoint correction_time;
    double limit_overdraft = 0;  // What it may use beyond its part of the limit's tokens.
    GrantCounts received;
    Service service;
    TimePoint release_time = kNever;  // When the tenant's whole rate has paid for the flow's latest release.
    bool has_continuations = false;
    std::optional<float> granted_share;        // From a sequencer.
    std::optional<float> active_share;         // As `FlowReport::active_share`.
    TimePoint active_time = TimePoint::min();  // Of the latest arrival or release.
    double recent_price = 0;                   // Of the arrivals until `arrival_time`. It decays with their age.
    TimePoint arrival_time;
    bool is_opened = false;           // In `opened_`.
    bool is_policy_known = false;     // To the sequencer.
    bool is_changed = false;          // In `changed_`.
    std::uint64_t sent_sequence = 0;  // Of the first report with its latest change, or 0.

    OperationQueue& get_queue(ClassIndex index) { return classes ? classes->flows[index].queue : queue; }
  };

  // The arguments of the last `set_tenant` of a tenant that has had no operation. A flow is much larger.
  struct IdleTenant {
    TenantRates rates;
    std::uint64_t policy_version = 0;
    TimePoint time;
    std::vector<ClassRates> classes;
  };

  Flow& find_or_add_flow(TenantId tenant);
  void update_flow(Flow& flow, TimePoint now);
  [[nodiscard]] double get_granted_share(const Flow& flow) const;
  [[nodiscard]] static bool is_active(const Flow& flow, TimePoint now);
  [[nodiscard]] static double get_recent_price(const Flow& flow, TimePoint now);
  [[nodiscard]] bool needs_client_counts(TimePoint now) const;
  void set_active_share(Flow& flow, std::optional<float> share, TimePoint now);
  void clear_active_shares(TimePoint now);
  void record_change(Flow& flow);
  void add_queued(Flow& flow, Operation& operation);
  [[nodiscard]] Duration get_required_time(const Flow& flow, bool is_reserved) const;
  [[nodiscard]] bool needs_more_time(const Flow& flow, const Operation& operation, TimePoint now) const;
  [[nodiscard]] Operation& select_operation(Flow& flow, ClassIndex index, bool is_reserved, TimePoint now) const;
  [[nodiscard]] std::optional<WaitingSlack> find_slack(Flow& flow, TimePoint now) const;
  void remove_queued(Flow& flow, Operation& operation);
  [[nodiscard]] bool has_priority(const Flow& flow, const Operation& operation) const;
  [[nodiscard]] Duration get_deadline(const Flow& flow, const Operation& operation, bool is_reserved,
                                      TimePoint now) const;
  [[nodiscard]] bool is_reserved(const Flow& flow) const;
  [[nodiscard]] bool is_shed(const Flow& flow) const;
  [[nodiscard]] bool has_room() const;
  void release_operation(Flow& flow, Operation& operation, bool is_reserved, TimePoint now);
  void charge_service(Flow& flow, const Operation& operation, Cost price);
  [[nodiscard]] bool has_priority_room(const Flow& flow, const Operation& operation, double rate) const;
  void schedule_fallback(Flow& flow);
  FairQueue::Account* select_fallback_account(TimePoint now);
  void accept_grant(const FlowGrant& grant, TimePoint now);
  Operation& release_granted(Flow& flow, ClassIndex index, bool is_reserved_grant, const FlowGrant& grant,
                             TimePoint now);

  // sequencer_client_classes.cpp
  static void set_classes(Flow& flow, std::span<const ClassRates> rates, TimePoint now);
  static void count_class_operation(Flow& flow, const Operation& operation, int sign);
  static void report_classes(const Flow& flow, FlowReport& report);
  void accept_class_grants(Flow& flow, const FlowGrant& grant, GrantCounts counts, TimePoint now);
  void set_class_priority(const Flow& flow, Operation& operation);
  ClassScheduler::Plan plan_classes(Flow& flow);
  bool schedule_classes(Flow& flow);
  Operation& release_planned(Flow& flow, ClassIndex index, const ClassScheduler::Plan& plan, TimePoint now);
  Operation* dequeue_early(TimePoint now);

  ClientId id_;
  Cost unit_cost_;
  ClientWindow& window_;
  FairQueue fallback_;

  // Never iterated. A removed tenant's entry stays, because its operations in flight refer to it.
  std::unordered_map<TenantId, Flow> flows_;
  std::unordered_map<TenantId, IdleTenant> idle_tenants_;  // Never iterated.
  std::vector<Flow*> opened_;                              // Those that have had an operation.
  std::vector<Flow*> changed_;
  std::vector<Operation*> granted_;                       // In reverse order.
  TagHeap<Flow, &Flow::class_timer_index> class_timers_;  // Only while the sequencer is silent.
  std::size_t queued_count_ = 0;
  std::int32_t excess_queued_count_ = 0;

  std::uint64_t session_start_ = 1;
  std::uint64_t sequence_ = 0;
  std::uint64_t acknowledged_sequence_ = 0;
  bool is_silent_ = false;
  bool is_congested_ = true;
  bool lacks_clients_ = false;  // As in the latest reply, like the next.
  double reconstruction_load_ = 0;

  // Even with the empty disks. If only the filled ones are too few, the disks must not shed the rebalancing.
  bool is_overcommitted_ = false;
  bool has_unreported_arrival_ = false;

  Backlog backlog_;
  std::optional<double> virtual_rate_;
  VirtualTime paced_virtual_time_ = 0;  // Where that rate has taken the fallback by `pace_time_`.
  TimePoint pace_time_;
  TimePoint silence_time_;  // When the silence began.
  TimePoint silence_end_;
  TimePoint active_share_expiry_ = kNever;
  TimePoint poll_time_ = TimePoint::min();
  TimePoint refresh_time_ = TimePoint::min();
};

}  // namespace tierq::qos
