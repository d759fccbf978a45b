#pragma once

#include <cstdint>
#include <vector>

#include "server/node/node_state.h"

namespace tierq {

// Decides when a scrub pass begins, so that it ends before any shard has gone unread for `interval`. A shard was last
// verified no earlier than the start of the last pass that completed its disk, or else it was written since.
class ScrubSchedule {
 public:
  // `last_end_time` is the wall time at which the last pass ended, or at which the store was formatted.
  ScrubSchedule(NodeState node, Duration last_end_time);

  void record_pass_start();

  // The disks with the indexes `skipped_disks` keep their age.
  void record_pass_end(const std::vector<std::uint8_t>& skipped_disks);

  // An upper bound on the time since any shard on a working disk was last verified.
  [[nodiscard]] Duration get_verification_age() const;

  [[nodiscard]] bool is_disk_skipped(std::uint8_t disk_index) const;
  [[nodiscard]] bool is_pass_due() const;
  [[nodiscard]] bool is_overdue() const;

 private:
  // Wall times since the Unix epoch.
  struct PassTimes {
    Duration complete_start{};
    Duration complete_end{};
    Duration latest_start{};
  };

  // A disk that the last pass has not completed.
  struct SkippedDisk {
    std::uint8_t index = 0;
    std::uint64_t store_id = 0;  // A replacement has no old shards.
    Duration complete_start{};
  };

  [[nodiscard]] Duration get_wall_time() const { return node_.runtime.get_wall_time().time_since_epoch(); }
  [[nodiscard]] std::uint64_t get_store_id(std::uint8_t disk_index) const;

  // The start of the last pass that completed the disk.
  [[nodiscard]] Duration get_complete_start(std::uint8_t disk_index) const;

  void save_times();

  NodeState node_;
  Duration interval_;
  PassTimes times_;
  std::vector<SkippedDisk> skipped_disks_;
};

}  // namespace tierq
