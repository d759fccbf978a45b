#pragma once

#include <absl/functional/function_ref.h>
#include <oneapi/tbb/partitioner.h>
#include <oneapi/tbb/task_arena.h>

#include <deque>
#include <string>
#include <type_traits>

#include "base/check.h"
#include "base/task.h"
#include "runtime/sim/sim_network.h"
#include "runtime/sim/sim_process.h"

namespace tierq {

// Returns the level named by the environment variable TIERQ_SIM_LOG ("debug", "info", "warning"), or `off`.
spdlog::level::level_enum get_default_sim_log_level();

struct SimulatorConfig {
  std::uint64_t seed = 1;
  NetworkConfig network;
  spdlog::level::level_enum log_level = get_default_sim_log_level();

  // With a value, processes run on up to this many threads, in windows as long as `network.latency`. Each process must
  // then be isolated from the others: see `Simulator`. With none, all events run in time order on the calling thread.
  std::optional<std::size_t> thread_count;
};

// Whether a process uses objects that other processes use too.
enum class StateSharing : std::uint8_t { kIsolated, kShared };

// Runs processes on virtual time. Handling an event takes none without `SimProcess::set_cpu`. A run is a function of
// the seed and of the calls made, whatever the thread count. Declare the simulator before everything that uses one of
// its processes.
//
// Code that runs in a process may touch only that process's objects. Code outside the `run_` methods, and code that
// runs in the supervisor, may touch any. With a `thread_count`, further rules apply:
// - Processes that use a common object, such as a test's log, must have `StateSharing::kShared`.
// - The supervisor must call `get_timers` on a process whenever it starts an existing timer of that process.
class Simulator {
 public:
  explicit Simulator(const SimulatorConfig& config = {});
  Simulator(const Simulator&) = delete;
  Simulator& operator=(const Simulator&) = delete;
  ~Simulator();

  // Adds a running process on a host of its own. `name` must be unique, and is the host part of its addresses.
  SimProcess& add_process(std::string name, StateSharing sharing = StateSharing::kIsolated);

  // The process for fault schedules and administration. Its clock equals `now()`, and network faults spare its
  // connections. It never runs beside another process.
  SimProcess& get_supervisor() { return processes_.front(); }

  SimNetwork& get_network() { return network_; }

  // Virtual time, which starts at zero. Each process's clock has its own offset from it. Within a parallel window,
  // this is the window's start.
  [[nodiscard]] TimePoint now() const { return now_; }

  // The `run_` methods must not be called from inside an event.
  void run_for(Duration duration);

  // Evaluates `condition` whenever virtual time is about to advance. Returns false if `timeout` passes first. With a
  // `thread_count`, it does so only after a window or an event of the supervisor.
  [[nodiscard]] bool run_until(absl::FunctionRef<bool()> condition, Duration timeout);

  // Runs until `task` has finished and returns its result. Aborts if that takes longer than `timeout`.
  template <typename T>
  T run_task(Task<T> task, Duration timeout = 1h) {
    std::optional<std::conditional_t<std::is_void_v<T>, bool, T>> result;
    TaskScope scope;
    scope.spawn(store_result(std::move(task), result));
    std::ignore = run_until([&] { return result.has_value(); }, timeout);
    if (!result) abort_process("run_task: the task did not finish within its timeout");
    if constexpr (!std::is_void_v<T>) return std::move(*result);
  }

  // Cancels the tasks given to `SimProcess::spawn`.
  void cancel_all_tasks();

  // Covers the time, receiver and content of every delivered packet, and the time of every expiry of timers.
  [[nodiscard]] std::uint64_t get_trace_hash() const;

 private:
  friend class SimProcess;

  template <typename T, typename Stored>
  static Task<> store_result(Task<T> task, std::optional<Stored>& result) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      result.emplace();
    } else {
      result.emplace(co_await task);
    }
  }

  ProcessGroup& choose_group(StateSharing sharing);
  void schedule_all_processes();
  [[nodiscard]] TimePoint find_next_event_time() const;
  bool run_events(absl::FunctionRef<bool()> condition, TimePoint deadline);
  void run_window(TimePoint deadline);
  void run_groups(TimePoint end);

  TimePoint now_{};
  bool running_ = false;
  Random random_;
  spdlog::logger logger_;  // The prototype of the processes' loggers.
  SimNetwork network_;
  std::optional<tbb::task_arena> arena_;  // With a `thread_count`.
  tbb::affinity_partitioner partitioner_;
  ProcessGroup supervisor_group_{/*keeps_time_order=*/true};
  std::deque<ProcessGroup> groups_;  // The first holds the processes that share state.
  std::deque<SimProcess> processes_;
};

}  // namespace tierq
