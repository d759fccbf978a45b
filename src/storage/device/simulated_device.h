#pragma once

#include <deque>

#include "runtime/runtime.h"
#include "storage/device/device.h"
#include "storage/device/device_profile.h"

namespace tierq {

// The simulator's device, which has no cache. It serves one I/O at a time in order of arrival, and runs each operation
// at the end of its service time.
class SimulatedDevice final : public Device {
 public:
  SimulatedDevice(Runtime& runtime, const DeviceProfile& profile);

  void start_io(IoKind kind, std::uint64_t modeled_size, Operation operation, Completion on_complete) override;

  // Also applies to the rest of the I/O in service, so a device that hangs can recover.
  bool set_slowdown(double factor) override;

 private:
  struct PendingIo {
    Duration service_time;  // Without the slowdown.
    Operation operation;
    Completion on_complete;
  };

  void start_service(TimePoint time);
  void complete_io();

  Runtime& runtime_;
  DeviceProfile profile_;
  Random random_;
  double slowdown_ = 1;
  std::deque<PendingIo> queue_;
  TimePoint end_time_;  // Of the first I/O in `queue_`.
  Timer timer_;
};

}  // namespace tierq
