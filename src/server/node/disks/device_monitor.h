#pragma once

#include <absl/container/btree_map.h>

#include "base/types.h"

namespace tierq {

// Tracks the real I/O that a node's storage has not completed. Its clock stands still while the process is paused, so a
// pause is not taken for a stall of the device.
class DeviceMonitor {
 public:
  // Real I/O that has waited this long is late.
  static constexpr Duration kIoTimeout = 1s;

  // A device counts as slow once an I/O has waited this long, and as hung if it has completed none meanwhile.
  static constexpr Duration kStallTimeout = 5s;

  // Call a few times per second.
  void advance_clock(TimePoint now);
  [[nodiscard]] Duration get_clock() const { return clock_; }

  // Returns the id for `finish_write`.
  std::uint64_t start_write(std::size_t byte_count);
  void finish_write(std::uint64_t id);

  // Only for reads that wait for the device. Returns the id for `finish_read`.
  std::uint64_t start_read();
  void finish_read(std::uint64_t id);

  // The age of the oldest outstanding I/O, or zero if that is not late.
  [[nodiscard]] Duration get_delay() const;

  // For how long reads, or writes, have been outstanding without any of them completing.
  [[nodiscard]] Duration get_stall_duration() const;

  // The memory that the outstanding writes hold, or zero if none is late.
  [[nodiscard]] std::size_t get_late_write_bytes() const;

 private:
  struct Write {
    Duration start_time;
    std::size_t byte_count = 0;
  };

  TimePoint update_time_ = kNever;
  Duration clock_{};
  absl::btree_map<std::uint64_t, Write> writes_;  // By id.
  std::size_t write_bytes_ = 0;
  Duration write_progress_time_{};
  absl::btree_map<std::uint64_t, Duration> read_start_times_;  // By id.
  std::uint64_t next_id_ = 0;
  Duration read_progress_time_{};
};

}  // namespace tierq
