#pragma once

#include <array>
#include <unordered_map>
#include <vector>

#include "tierq/qos/admission_window.h"
#include "tierq/qos/linked_list.h"
#include "tierq/qos/service_surplus.h"
#include "tierq/qos/shedding_plan.h"
#include "tierq/qos/spare_client.h"
#include "tierq/qos/spare_tag.h"
#include "tierq/qos/tag_heap.h"
#include "tierq/qos/token_source.h"

namespace tierq::qos {

// A tenant's policy over all clients together.
struct TenantConfig {
  Tier tier = Tier::kSilver;
  Rate reservation;
  double weight = 1;

  // The disks delay a tenant that this client admits beyond these, whatever the `TokenSource` grants.
  Rate limit;  // Zero means none.
  Cost burst{};
};

struct AdmissionConfig {
  Cost unit_cost = std::chrono::microseconds(500);     // A small I/O. It scales the queue's time constants.
  Cost max_price = std::chrono::milliseconds(16);      // Of one operation.
  Duration max_limit_delay = std::chrono::seconds(2);  // An operation that its limit would delay longer is refused.
  bool has_ledgers = false;                            // The `TokenSource` implements `request_report`.
  bool has_coordinator = false;                        // The caller uses `make_load_report`.
};

// Decides at one client when the tenants' operations go to the disks. Each tenant's operations start in order of
// arrival. The first one needs limit tokens. With reservation tokens it then competes at its tier's level, in
// proportion to the reservation; without, it competes at the spare level, by weight. Each level has an
// `AdmissionWindow`, which admits everything at once unless the disks are congested at that level.
//
// After every call of a non-const method, call `dequeue` until it returns null, and again at `get_wakeup_time`.
class AdmissionQueue {
 public:
  // `tokens` outlives the queue.
  AdmissionQueue(const AdmissionConfig& config, TokenSource& tokens);

  void set_disk_count(std::size_t disk_count);

  // The queue bound grows with the throughput, from `count` operations on. `count` is positive.
  void set_min_queue_bound(std::size_t count) { min_queue_bound_ = count; }

  // While `is_short`, the queue bound and each tenant's reserved space are halved.
  void set_short_queue(bool is_short) { queue_divisor_ = is_short ? 2 : 1; }

  // Whether `accept_spare_reply` has admitted an operation, which `dequeue` must return before anything can end it.
  [[nodiscard]] bool has_permitted_operation() const { return permitted_.get_first() != nullptr; }

  // Adds a tenant or changes its policy.
  void set_tenant(TenantId tenant, const TenantConfig& config, TimePoint now);

  // Returns the tenant's queued operations, which are no longer queued. Its admitted operations finish as usual.
  std::vector<Operation*> remove_tenant(TenantId tenant);

  [[nodiscard]] bool has_tenant(TenantId tenant) const { return flows_.contains(tenant); }

  // False if a new operation of `tenant` should be refused. Requires `has_tenant`, as do the next three methods.
  [[nodiscard]] bool has_space(TenantId tenant) const;

  // How long a refused client should wait.
  [[nodiscard]] Duration estimate_retry_delay(TenantId tenant) const;

  // Accepts the operation even without `has_space`, for work that must not be refused and is bounded by the caller.
  void enqueue(Operation& operation, TimePoint now);

  // Reports that the `TokenSource` may grant the tenant's tokens before the retry time it gave.
  void notify_tokens(TenantId tenant, TimePoint now);

  // What to send to the tenant's `SpareLedger`, or no value while the spare level is uncongested. Any tenant is
  // allowed.
  [[nodiscard]] std::optional<SpareReport> make_spare_report(TenantId tenant);

  // Applies the reply to the tenant's latest report.
  void accept_spare_reply(TenantId tenant, const SpareReply& reply, TimePoint now);

  // After `dequeue` returned null: what to send to the `SpareCoordinator`, if a report is due.
  [[nodiscard]] std::optional<LoadReport> make_load_report(TimePoint now);

  // Applies the reply to a load report. Replies may be lost, but not reordered.
  void accept_allocation(const SpareAllocation& allocation, TimePoint now);

  // Whether the tenant's next operation is likely to get `Feedback::has_priority`. Any tenant is allowed.
  [[nodiscard]] bool expects_priority(TenantId tenant) const;

  // Whether tokens or a permit are on their way to a queued operation. Withdrawing it now would leave them unused.
  [[nodiscard]] bool is_admission_near(const Operation& operation, TimePoint now) const;

  // Admits one operation, or returns null.
  [[nodiscard]] Operation* dequeue(TimePoint now);

  // After `dequeue` returned null: when to call it again.
  [[nodiscard]] TimePoint get_wakeup_time() const;

  // Reports the receipt of one request of an admitted operation.
  void record_receipt(const Operation& operation, const Receipt& receipt, TimePoint now);

  // Takes an admitted operation that has no request at the disks out of its window. It keeps its tokens.
  void suspend_operation(Operation& operation, TimePoint now);

  // Makes `dequeue` return a suspended operation again, ahead of the queued operations of its level.
  void resume_operation(Operation& operation);

  // Withdraws a queued operation or ends an admitted one. Only a `completed` operation counts against the limit.
  void finish_operation(Operation& operation, bool completed, TimePoint now);

  // Whether the disks are saturated, so that spare operations are admitted by weight.
  [[nodiscard]] bool is_congested() const;

  [[nodiscard]] std::size_t get_queued_count() const { return queued_count_; }

 private:
  // A flow whose spare share is a few operations per second admits each with a permit from the tenant's ledger. From
  // the request for it until the reply, the flow's first operation occupies the spare window.
  enum class PermitState : std::uint8_t { kNone, kUnreported, kReported };

  struct ReservedTag {
    VirtualTime value = 0;
    VirtualTime step = 0;  // The most by which a valid `value` leads, even after a wraparound.
  };

  // One tenant's operations at this client.
  struct Flow {
    TenantId tenant = 0;
    TenantConfig config;
    LinkedList<Operation> operations;
    std::size_t queued_count = 0;
    Cost queued_price{};
    Cost spare_in_flight{};
    Cost reserved_in_flight{};
    Cost mean_price{};
    ServiceSurplus surplus;
    bool had_priority = false;  // At its last admission.

    std::size_t level = kSpareLevel;  // With `weight`, valid while `level_index` is not 0.
    double weight = 1;
    double active_weight = 0;  // Its part of `active_weight_`.
    std::uint32_t level_index = 0;
    std::uint32_t timer_index = 0;
    TimePoint token_time = kNever;                      // When the first operation gets reservation tokens.
    std::array<ReservedTag, kTierCount> reserved_tags;  // By level.
    SheddingPlan::Account fitting_account;
    SpareTag spare_tag;
    PermitState permit_state = PermitState::kNone;
    TimePoint permit_retry_time = TimePoint::min();  // After a timeout, the flow asks for no permit until then.

    TimePoint limit_clock = TimePoint::min();  // When the limit will have accrued all the service admitted so far.
  };

  struct Level {
    AdmissionWindow window;
    TagHeap<Flow, &Flow::level_index> flows;
    VirtualTime virtual_time = 0;
    double total_weight = 0;
    Cost backlog{};  // Of `flows`.
    LinkedList<Operation> resuming;
  };

  [[nodiscard]] TimePoint get_admission_time(const Level& level) const;
  [[nodiscard]] TimePoint get_load_report_time() const;
  [[nodiscard]] double estimate_spare_disk_count() const;
  [[nodiscard]] Cost get_reserved_in_flight() const;
  void set_active_weight(Flow& flow, double weight);
  void update_active_weight(Flow& flow);
  void schedule_flow(Flow& flow, TimePoint now);
  void unschedule_flow(Flow& flow);
  void unlink_operation(Flow& flow, Operation& operation);
  Operation* start_first(Level& level, TimePoint now);
  Operation& admit_operation(Flow& flow, bool has_permit, TimePoint now);
  [[nodiscard]] bool uses_ledgers() const;
  [[nodiscard]] bool needs_permits(const Flow& flow) const;
  void cancel_permit_request(Flow& flow);
  [[nodiscard]] SpareTag::Clock get_spare_clock() const;
  static Operation& readmit_first(Level& level, TimePoint now);
  [[nodiscard]] Cost get_prompt_service(const TokenSource::ClientShare& share) const;
  [[nodiscard]] bool is_inside_reservation(const Flow& flow, const Operation& operation,
                                           const TokenSource::ClientShare& share) const;
  [[nodiscard]] Feedback make_feedback(const Flow& flow, const Operation& operation, bool has_permit,
                                       TimePoint now) const;
  [[nodiscard]] std::size_t get_queue_bound() const;
  void record_throughput(Cost price, TimePoint now);

  AdmissionConfig config_;
  TokenSource& tokens_;
  SheddingPlan shedding_;
  std::unordered_map<TenantId, Flow> flows_;
  std::array<Level, kLevelCount> levels_;
  SpareClient spare_client_;

  // Of the flows that wait at the spare level or have spare operations in flight.
  double active_weight_ = 0;
  std::size_t active_count_ = 0;

  TagHeap<Flow, &Flow::timer_index> timers_;
  LinkedList<Operation> permitted_;  // Admitted, and not yet returned by `dequeue`.
  std::size_t disk_count_ = 1;
  std::size_t min_queue_bound_ = 1024;
  int queue_divisor_ = 1;
  std::size_t queued_count_ = 0;
  std::size_t backlogged_count_ = 0;  // Flows with a queued operation.

  // This client's admitted disk time per second, in disks, over the last whole period.
  double throughput_ = 0;
  Cost period_service_{};
  TimePoint period_start_;
};

}  // namespace tierq::qos
