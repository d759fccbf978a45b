#include "runtime/sim/sim_process.h"

#include <algorithm>
#include <functional>

#include "runtime/sim/simulator.h"

namespace tierq {
namespace {

constexpr WallTime kWallTimeOrigin = std::chrono::sys_days(std::chrono::year(2025) / 1 / 1);

}  // namespace

SimProcess::SimProcess(Simulator& simulator, ProcessGroup& group, ProcessIndex index, std::string name)
    : index_(index),
      group_(group),
      member_(group.add_member(*this)),
      interface_(*this, simulator.network_, simulator.random_.draw_bits()),
      simulator_(simulator),
      simulator_time_(simulator.now_),
      name_(std::move(name)),
      logger_(simulator.logger_.clone(name_)) {
  simulator_.network_.add_host({.process = this, .group = &group_, .member = member_});
  restart();
}

WallTime SimProcess::get_wall_time() const {
  return kWallTimeOrigin + get_virtual_time().time_since_epoch() + wall_clock_skew_;
}

// A caller outside this process's pass is about to add an event, which the current wakeup does not cover.
void SimProcess::request_pass() {
  if (!in_pass_) set_wakeup(simulator_time_);
}

TimerQueue& SimProcess::get_timers() {
  request_pass();
  return timers_;
}

Bytes SimProcess::generate_secret(std::size_t byte_count) {
  Bytes secret(byte_count, '\0');
  for (char& byte : secret) byte = static_cast<char>(random_.draw_bits());
  return secret;
}

Result<std::unique_ptr<Listener>> SimProcess::listen(const std::string& address, AcceptHandler on_accept) {
  return interface_.listen(address, std::move(on_accept));
}

std::unique_ptr<Connection> SimProcess::connect(const std::string& address) { return interface_.connect(address); }

void SimProcess::pause() {
  if (state_ == State::kRunning) set_state(State::kPaused);
}

void SimProcess::freeze() {
  if (state_ == State::kRunning) freeze_time_ = get_virtual_time();
  pause();
}

void SimProcess::resume() {
  if (const auto time = std::exchange(freeze_time_, std::nullopt)) clock_offset_ -= get_virtual_time() - *time;
  if (state_ == State::kPaused) set_state(State::kRunning);
}

void SimProcess::crash(CrashKind kind) {
  check_invariant(!in_pass_, "SimProcess::crash was called from an event of the same process");
  freeze_time_.reset();
  set_state(kind == CrashKind::kKill ? State::kKilled : State::kPoweredOff);
  interface_.disconnect_all(/*notify_peers=*/kind == CrashKind::kKill);
  tasks_.cancel_all();
}

void SimProcess::restart() {
  check_invariant(is_crashed(), "SimProcess::restart requires a crashed process");
  check_invariant(timers_.get_next_expiry() == kNever, "SimProcess::restart: a timer outlived the crash");
  random_ = Random(simulator_.random_.draw_bits());
  if (index_ != kSupervisorIndex)
    clock_offset_ = random_.draw_duration(1s, 1000h) - get_virtual_time().time_since_epoch();
  set_state(State::kRunning);
}

SimNetwork::Host& SimProcess::get_host() const { return simulator_.network_.hosts_[index_]; }

// A crashed process still takes packets from its inbox: its host answers them with resets, or drops them.
TimePoint SimProcess::compute_next_event_time() const {
  TimePoint time = is_paused() ? kNever : std::min(inbox_.get_next_arrival(), interface_.get_next_link_event_time());
  if (const TimePoint expiry = timers_.get_next_expiry(); state_ == State::kRunning && expiry != kNever) {
    // The subtraction could overflow for a timer that is centuries away, hence the clamp.
    time = std::min(time, std::clamp(expiry, now(), now() + 24h) - clock_offset_);
  }
  if (cpu_ && !is_paused()) time = cpu_->input_time ? cpu_->busy_until : std::max(time, cpu_->busy_until);
  return std::max(time, get_virtual_time());
}

void SimProcess::set_state(State state) {
  state_ = state;
  get_host().paused = is_paused();
  schedule_wakeup();
}

void SimProcess::set_wakeup(TimePoint time) {
  if (std::exchange(wakeup_time_, time) != time) group_.set_wakeup(member_, time);
}

void SimProcess::schedule_wakeup() {
  if (!in_pass_) set_wakeup(compute_next_event_time());
}

void SimProcess::receive_packet(Packet&& packet) {
  if (packet.arrival < wakeup_time_ && !in_pass_ && !is_paused()) set_wakeup(packet.arrival);
  interface_.is_limited(packet) ? interface_.receive_limited_packet(std::move(packet))
                                : inbox_.push_packet(std::move(packet));
}

void SimProcess::run_passes(TimePoint end) {
  in_pass_ = true;
  for (pass_time_ = wakeup_time_; pass_time_ < end; pass_time_ = compute_next_event_time()) run_pass();
  in_pass_ = false;
  set_wakeup(pass_time_);
}

void SimProcess::deliver_packet(Packet packet) {
  const auto trace_value = static_cast<std::uint64_t>(pass_time_.time_since_epoch().count());
  trace_hash_ = mix_bits(trace_hash_ + (trace_value ^ std::hash<std::string_view>{}(packet.get_payload())));
  if (state_ != State::kPoweredOff) interface_.deliver_packet(packet);
  group_.get_payload_pool().release_payload(std::move(packet.payload));
}

void SimProcess::run_timers(TimePoint time) {
  if (state_ != State::kRunning || timers_.get_next_expiry() > time) return;
  trace_hash_ = mix_bits(trace_hash_ + static_cast<std::uint64_t>(pass_time_.time_since_epoch().count()));
  timers_.run_expired(time);
}

void SimProcess::run_pass() {
  if (!is_paused()) interface_.advance_link(pass_time_, inbox_);
  if (cpu_) {
    run_timed_pass(*cpu_);
    return;
  }
  while (!is_paused() && inbox_.get_next_arrival() <= pass_time_) deliver_packet(inbox_.pop_packet());
  run_timers(now());
  loop_meter_.record_pass({}, {});
}

// Runs one half of a pass: it takes the input, or handles it.
void SimProcess::run_timed_pass(TimedState& state) {
  if (is_paused() || pass_time_ < state.busy_until) return;
  if (!state.input_time) {
    state.input_time = pass_time_;
    state.cpu.charge_pass();
    while (inbox_.get_next_arrival() <= pass_time_) {
      const Packet& packet = state.input.emplace_back(inbox_.pop_packet());
      state.cpu.charge_frame(packet.target, packet.payload.size());
    }
    state.busy_until = pass_time_ + state.cpu.take_duration();
    return;
  }
  const TimePoint input_time = *std::exchange(state.input_time, std::nullopt);
  for (Packet& packet : state.input) deliver_packet(std::move(packet));
  state.input.clear();
  run_timers(std::min(pass_time_, input_time + kMaxInputAge) + clock_offset_);
  state.busy_until = pass_time_ + state.cpu.take_duration();
  loop_meter_.record_pass(state.busy_until - input_time,
                          input_time - std::exchange(state.idle_since, state.busy_until));
}

}  // namespace tierq
