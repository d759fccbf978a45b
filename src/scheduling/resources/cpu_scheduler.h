#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <coroutine>
#include <optional>

#include "scheduling/resources/resource.h"
#include "scheduling/resources/start_window.h"

namespace tierq {

// Divides the CPU time of one event loop among tenants. A coroutine awaits a turn before each step of its work. One
// pass runs steps that cost `kPassBudget` in all, so the loop keeps arriving its sockets under any load. The other
// steps wait: reserved ones first, by tier and then in proportion to the reservations; spare ones in proportion to the
// weights (start-time fair queueing). Any tenant's new connection is anonymous, so anonymous steps go first up to a
// quarter of the budget, and last beyond it. Another quarter goes to socket steps that have waited for long.
//
// Costs are estimates, not measurements, so the order is deterministic and no tenant pays for a preemption. A wrong
// estimate changes the length of a pass, not the throughput.
class CpuScheduler {
  struct Flow;

 public:
  static constexpr Duration kPassBudget = 1ms;
  static constexpr std::size_t kTierCount = static_cast<std::size_t>(Tier::kMaxValue) + 1;

  enum class Priority : std::uint8_t {
    kReserved,
    kSpare,
    kInherited,  // Of a step that admission has not classified: reserved while `record_reserved_work` covers it.
  };

  struct Step {
    TenantId tenant = kAnonymousTenant;
    Duration cost{};
    Priority priority = Priority::kInherited;

    // A step with a deadline starts a request. It waits behind the tenant's admitted steps, which finish requests,
    // and for room in the `StartWindow`.
    TimePoint deadline = kNever;

    // The part of `cost` that arises in later passes, when replies arrive. Its starts are paced, or short passes would
    // start work that makes a later pass long.
    Duration deferred_cost{};

    // The step accepts a new request, and starts nothing despite its deadline. It waits while the tenant's earlier
    // requests wait to start.
    bool is_arrival = false;

    [[nodiscard]] bool is_start() const { return deadline != kNever && !is_arrival; }
  };

  // Yields false if the step's deadline passed first. Destroying it withdraws the step.
  class [[nodiscard]] Turn : public boost::intrusive::list_base_hook<> {
   public:
    Turn(CpuScheduler& scheduler, const Step& step) : scheduler_(scheduler), step_(step) {}
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;
    ~Turn() {
      if (flow_ != nullptr) scheduler_.remove_turn(*this);
    }

    [[nodiscard]] bool await_ready() {
      Flow& flow = scheduler_.classify_step(step_);
      if (scheduler_.try_run_step(step_, flow)) return true;
      scheduler_.add_turn(*this, flow);
      return false;
    }
    void await_suspend(std::coroutine_handle<> waiter);
    bool await_resume() const { return !is_expired_; }  // NOLINT(modernize-use-nodiscard): true without a deadline.

   private:
    friend class CpuScheduler;

    CpuScheduler& scheduler_;
    Step step_;
    Flow* flow_ = nullptr;  // Set while queued.
    std::coroutine_handle<> waiter_;
    TimePoint enqueue_time_;
    bool is_expired_ = false;
    std::optional<Timer> timeout_;
    boost::intrusive::list_member_hook<> age_hook_;  // For `aging_turns_`.
  };

  explicit CpuScheduler(Runtime& runtime, ShortageListener listener = {});

  // A tenant that was not set has weight 1 and no reservation.
  void set_tenant(TenantId tenant, Tier tier, double reservation, double weight);
  void remove_tenant(TenantId tenant);

  Turn wait_for_turn(const Step& step) { return {*this, step}; }

  // Call when work of `cost` is admitted within the tenant's reservation.
  void record_reserved_work(TenantId tenant, Duration cost);

  // Counts `cost` against the weight of `tenant`, and against no pass. A negative one is ignored.
  void charge_spare_share(TenantId tenant, Duration cost);

  // Whether many requests wait to start, and the first of `tenant`, which has no reservation, for `duration`.
  [[nodiscard]] bool is_backlogged(TenantId tenant, Duration duration) const;

  // The number of nodes. Each costs a pass up to two packets, so more of them need more requests per pass.
  void set_peer_count(std::size_t count);

  // These describe the step that is running. One that starts a request takes its slot before it next suspends.
  [[nodiscard]] bool is_step_spare() const { return step_level_ >= kSpareLevel; }
  StartWindow& get_start_window() { return get_window(step_level_); }

  // Since the previous call, by `Tier`: for how long reserved steps were overdue.
  std::array<Duration, kTierCount> take_overdue_times() { return std::exchange(overdue_times_, {}); }

  // The number of waiting steps that start a request.
  [[nodiscard]] std::size_t get_queued_count() const { return queued_start_count_; }

 private:
  static constexpr std::size_t kSpareLevel = kTierCount;
  static constexpr std::size_t kAnonymousLevel = kSpareLevel + 1;

  // The reserved or the spare steps of one tenant.
  struct Flow : boost::intrusive::set_base_hook<> {
    boost::intrusive::list<Turn>& get_queue(const Step& step);
    [[nodiscard]] bool may_accept() const;
    [[nodiscard]] bool has_only_starts() const { return finishing.empty() && (arriving.empty() || !may_accept()); }
    friend bool operator<(const Flow& left, const Flow& right) { return left.tag < right.tag; }

    std::size_t level = kSpareLevel;
    double weight = 1;
    double tag = 0;  // The virtual time at which its next step starts.
    TimePoint report_time;
    std::size_t set_index = 0;      // While linked: 1 if `has_only_starts`.
    std::uint64_t accept_pass = 0;  // Of the latest arrival that had waited.
    boost::intrusive::list<Turn> finishing;
    boost::intrusive::list<Turn> starting;
    boost::intrusive::list<Turn> arriving;
  };

  struct TenantState {
    Flow reserved;
    Flow spare;
    Duration credit{};  // For steps with `Priority::kInherited`.
    double reservation = 0;
    TimePoint credit_time;
  };

  // The arguments of the last `set_tenant` of a tenant that has had no step. Its state is much larger.
  struct IdleTenant {
    Tier tier{};
    double reservation = 0;
    double weight = 1;
    TimePoint time;
  };

  struct Level {
    double virtual_time = 0;
    TimePoint report_time;
    std::array<boost::intrusive::multiset<Flow>, 2> flows;  // Those with waiting steps, by `set_index`.
  };

  TenantState& find_or_add_state(TenantId tenant);
  [[nodiscard]] bool has_budget(const Step& step, std::size_t level);
  void update_pass();
  [[nodiscard]] bool is_paced(const Step& step, std::size_t level) const;
  StartWindow& get_window(std::size_t level) { return level < kSpareLevel ? reserved_window_ : spare_window_; }
  Flow& classify_step(const Step& step);
  void charge_step(const Step& step, std::size_t level);
  bool try_run_step(const Step& step, const Flow& flow);
  void add_turn(Turn& turn, Flow& flow);
  void remove_turn(Turn& turn);
  void resume_turn(Turn& turn);
  void link_flow(Flow& flow);
  void unlink_flow(Flow& flow);
  void relink_flow(Flow& flow);
  Flow* find_next_flow();
  Turn& select_turn(Flow& flow);
  [[nodiscard]] bool should_accept_before(const Flow& flow, const Turn& other) const;
  void schedule_run(TimePoint time);
  void run_turn(Turn& turn);
  void run_aged_steps();
  void run_steps();

  Runtime& runtime_;
  const LoopMeter& loop_meter_;
  ShortageListener listener_;
  absl::node_hash_map<TenantId, TenantState> tenants_;
  absl::flat_hash_map<TenantId, IdleTenant> idle_tenants_;
  std::array<Level, kAnonymousLevel + 1> levels_;

  // The waiting socket steps that are not reserved, oldest first.
  boost::intrusive::list<Turn,
                         boost::intrusive::member_hook<Turn, boost::intrusive::list_member_hook<>, &Turn::age_hook_>>
      aging_turns_;
  std::size_t queued_count_ = 0;
  std::size_t queued_start_count_ = 0;
  std::uint64_t pass_ = 0;
  std::size_t step_level_ = kSpareLevel;
  Duration start_budget_ = kPassBudget;         // For the starts of small requests.
  bool is_batch_due_ = false;                   // The spare window has reopened.
  TimePoint reserved_time_ = TimePoint::min();  // Of the latest reserved step.
  Duration pass_cost_{};
  Duration anonymous_pass_cost_{};
  TimePoint pacing_time_ = TimePoint::min();  // No spare step with a deferred cost runs before it.
  std::array<Duration, kTierCount> overdue_times_{};
  TimePoint run_time_ = kNever;  // Of `timer_`.
  Timer timer_;
  StartWindow reserved_window_;
  StartWindow spare_window_;
};

}  // namespace tierq
