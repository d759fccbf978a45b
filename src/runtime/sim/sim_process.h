#pragma once

#include <string>

#include "base/task.h"
#include "runtime/runtime.h"
#include "runtime/sim/network_interface.h"
#include "runtime/sim/process_group.h"
#include "runtime/sim/sim_cpu.h"
#include "runtime/sim/sim_network.h"

namespace tierq {

class Simulator;

enum class CrashKind : std::uint8_t {
  kKill,       // Peers see their connections close, and new connections are refused.
  kPowerLoss,  // The host is silent. After `restart`, it resets the old connections on which a frame arrives.
};

// One host and the process on it, through all its restarts. Created by `Simulator::add_process`.
//
// `listen` accepts the process's name, "127.0.0.1" or "0.0.0.0" as the host, and always binds "name:port".
class alignas(kCacheLineSize) SimProcess final : public Runtime {
 public:
  SimProcess(Simulator& simulator, ProcessGroup& group, ProcessIndex index, std::string name);

  // With a CPU, the clock advances as work is charged.
  [[nodiscard]] TimePoint now() const override {
    if (!cpu_) return get_virtual_time() + clock_offset_;
    return std::max(get_virtual_time(), cpu_->busy_until) + cpu_->cpu.get_unpaid_duration() + clock_offset_;
  }
  [[nodiscard]] WallTime get_wall_time() const override;
  TimerQueue& get_timers() override;
  [[nodiscard]] const LoopMeter& get_loop_meter() const override { return loop_meter_; }
  Random& get_random() override { return random_; }
  Bytes generate_secret(std::size_t byte_count) override;
  spdlog::logger& get_logger() override { return *logger_; }
  Result<std::unique_ptr<Listener>> listen(const std::string& address, AcceptHandler on_accept) override;
  std::unique_ptr<Connection> connect(const std::string& address) override;

  // Runs `task` up to its first suspension. It is cancelled by `crash` and by the destruction of the simulator.
  void spawn(Task<> task) { tasks_.spawn(std::move(task)); }
  void cancel_tasks() { tasks_.cancel_all(); }

  // Stops events while the clock advances. After `resume`, waiting frames are delivered before expired timers run.
  // Both do nothing to a crashed process.
  void pause();

  // The same, but the monotonic clock stops too, as when a hypervisor freezes the machine.
  void freeze();
  void resume();

  // Stops events and cuts the connections, so that no destructor can send anything. The caller then destroys all
  // objects that use this runtime. Must not be called from this process's own event.
  void crash(CrashKind kind = CrashKind::kKill);

  // Requires a crashed process without pending timers. Draws a new random seed and monotonic clock offset.
  void restart();

  // Sets the difference between the wall clock and virtual time. It persists across restarts.
  void set_wall_clock_skew(Duration skew) { wall_clock_skew_ = skew; }

  // It persists across restarts.
  void set_isolation(Isolation isolation) { get_host().isolation = isolation; }

  // Applies to the packets that are sent from now on, other than those to or from the supervisor.
  void set_link_fault(const LinkFault& fault) { get_host().link_fault = fault; }

  // Limits the traffic with all others but the supervisor. It persists across restarts. A paused host sends nothing.
  void set_link_capacity(const LinkCapacity& capacity) { interface_.set_link_capacity(capacity); }

  // Without a CPU, which is the default, work takes no time. It persists across restarts.
  void set_cpu(const CpuCosts& costs, double core_fraction) {
    cpu_ = std::make_unique<TimedState>(SimCpu(costs, core_fraction));
  }

  // For work that the costs of the frames do not cover.
  void charge_cpu_time(Duration cost) {
    if (cpu_) cpu_->cpu.charge_time(cost);
  }
  [[nodiscard]] Duration get_cpu_time() const { return cpu_ ? cpu_->cpu.get_total_cost() : Duration::zero(); }

  [[nodiscard]] Isolation get_isolation() const { return get_host().isolation; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] bool is_in_pass() const { return in_pass_; }
  [[nodiscard]] bool is_paused() const { return state_ == State::kPaused; }
  [[nodiscard]] bool is_crashed() const { return state_ == State::kKilled || state_ == State::kPoweredOff; }

 private:
  friend class NetworkInterface;
  friend class ProcessGroup;
  friend class SimNetwork;
  friend class Simulator;

  enum class State : std::uint8_t { kRunning, kPaused, kKilled, kPoweredOff };

  struct TimedState {
    SimCpu cpu;
    TimePoint busy_until{};
    std::optional<TimePoint> input_time;  // Set from the start of a pass until it handles `input`.
    std::vector<Packet> input;
    TimePoint idle_since{};
  };

  [[nodiscard]] TimePoint get_virtual_time() const { return in_pass_ ? pass_time_ : simulator_time_; }
  [[nodiscard]] SimNetwork::Host& get_host() const;
  [[nodiscard]] TimePoint compute_next_event_time() const;
  void set_state(State state);
  void set_wakeup(TimePoint time);
  void schedule_wakeup();
  void request_pass();
  void receive_packet(Packet&& packet);

  // Runs the events before `end`, starting at `wakeup_time_`.
  void run_passes(TimePoint end);
  void run_pass();
  void run_timed_pass(TimedState& state);
  void deliver_packet(Packet packet);
  void run_timers(TimePoint time);

  // Times are virtual.
  TimePoint pass_time_{};
  Duration clock_offset_{};
  std::optional<TimePoint> freeze_time_;  // In virtual time.
  TimePoint wakeup_time_ = kNever;
  ProcessIndex index_;
  State state_ = State::kKilled;
  bool in_pass_ = false;
  PacketQueue inbox_;
  ProcessGroup& group_;
  std::uint32_t member_;  // Within `group_`.
  std::uint64_t trace_hash_ = 0;
  NetworkInterface interface_;
  TimerQueue timers_;
  LoopMeter loop_meter_;
  std::unique_ptr<TimedState> cpu_;
  Random random_{0};
  Simulator& simulator_;
  const TimePoint& simulator_time_;
  Duration wall_clock_skew_{};
  std::string name_;
  std::shared_ptr<spdlog::logger> logger_;
  TaskScope tasks_;
};

}  // namespace tierq
