#include "storage/device/simulated_device.h"

namespace tierq {

SimulatedDevice::SimulatedDevice(Runtime& runtime, const DeviceProfile& profile)
    : runtime_(runtime),
      profile_(profile),
      random_(runtime.get_random().draw_bits()),
      timer_(runtime.get_timers(), [this] { complete_io(); }) {}

void SimulatedDevice::start_io(IoKind kind, std::uint64_t modeled_size, Operation operation, Completion on_complete) {
  const Duration mean_time =
      profile_.speed.get_io_cost(modeled_size) + (kind == IoKind::kWrite ? profile_.sync_time : Duration::zero());
  queue_.push_back({profile_.draw_time(mean_time, random_), std::move(operation), std::move(on_complete)});
  if (queue_.size() == 1) start_service(runtime_.now());
}

bool SimulatedDevice::set_slowdown(double factor) {
  const TimePoint now = runtime_.now();
  if (!queue_.empty() && end_time_ > now) {
    end_time_ = now + scale_duration(end_time_ - now, factor / slowdown_);
    timer_.start_at(end_time_);
  }
  slowdown_ = factor;
  return true;
}

void SimulatedDevice::start_service(TimePoint time) {
  end_time_ = time + scale_duration(queue_.front().service_time, slowdown_);
  timer_.start_at(end_time_);
}

void SimulatedDevice::complete_io() {
  PendingIo io = std::move(queue_.front());
  queue_.pop_front();
  if (!queue_.empty()) start_service(end_time_);
  io.on_complete();
  io.operation([] {});
}

}  // namespace tierq
