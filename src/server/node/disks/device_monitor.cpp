#include "server/node/disks/device_monitor.h"

#include <algorithm>

namespace tierq {
namespace {

constexpr Duration kMaxClockStep = DeviceMonitor::kIoTimeout / 2;

// The request and the callbacks that wait for a write.
constexpr std::size_t kWriteOverhead = kKiB;

}  // namespace

void DeviceMonitor::advance_clock(TimePoint now) {
  if (now > update_time_) clock_ += std::min(now - update_time_, kMaxClockStep);
  update_time_ = now;
}

std::uint64_t DeviceMonitor::start_write(std::size_t byte_count) {
  if (writes_.empty()) write_progress_time_ = clock_;
  write_bytes_ += writes_.emplace(next_id_, Write{clock_, byte_count + kWriteOverhead}).first->second.byte_count;
  return next_id_++;
}

void DeviceMonitor::finish_write(std::uint64_t id) {
  write_bytes_ -= writes_.extract(id).mapped().byte_count;
  write_progress_time_ = clock_;
}

std::uint64_t DeviceMonitor::start_read() {
  if (read_start_times_.empty()) read_progress_time_ = clock_;
  read_start_times_.emplace(next_id_, clock_);
  return next_id_++;
}

void DeviceMonitor::finish_read(std::uint64_t id) {
  read_start_times_.erase(id);
  read_progress_time_ = clock_;
}

Duration DeviceMonitor::get_delay() const {
  const Duration delay = clock_ - std::min(writes_.empty() ? clock_ : writes_.begin()->second.start_time,
                                           read_start_times_.empty() ? clock_ : read_start_times_.begin()->second);
  return delay >= kIoTimeout ? delay : Duration{};
}

Duration DeviceMonitor::get_stall_duration() const {
  return clock_ - std::min(writes_.empty() ? clock_ : write_progress_time_,
                           read_start_times_.empty() ? clock_ : read_progress_time_);
}

std::size_t DeviceMonitor::get_late_write_bytes() const {
  return !writes_.empty() && clock_ - writes_.begin()->second.start_time >= kIoTimeout ? write_bytes_ : 0;
}

}  // namespace tierq
