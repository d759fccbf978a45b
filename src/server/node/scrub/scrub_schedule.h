#pragma once

#include "runtime/runtime.h"
#include "server/node/disks/monitored_storage.h"

namespace tierq {

// Decides when a scrub pass begins, so that it ends before any shard has gone unread for `interval`. A shard was last
// verified no earlier than the start of the last complete pass, or else it was written since.
class ScrubSchedule {
 public:
  // `last_end_time` is the wall time at which the last pass ended, or at which the store was formatted.
  ScrubSchedule(Runtime& runtime, MonitoredStorage& storage, Duration interval, Duration last_end_time);

  void record_pass_start();
  void record_pass_end();

  // An upper bound on the time since any shard was last verified.
  [[nodiscard]] Duration get_verification_age() const;

  [[nodiscard]] bool is_pass_due() const;
  [[nodiscard]] bool is_overdue() const;

 private:
  // Wall times since the Unix epoch.
  struct PassTimes {
    Duration complete_start{};
    Duration complete_end{};
    Duration latest_start{};
  };

  [[nodiscard]] Duration get_wall_time() const { return runtime_.get_wall_time().time_since_epoch(); }
  void save_times();

  Runtime& runtime_;
  MonitoredStorage& storage_;
  Duration interval_;
  PassTimes times_;
};

}  // namespace tierq
