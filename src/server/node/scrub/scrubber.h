#pragma once

#include "runtime/signal.h"
#include "server/node/node_state.h"
#include "server/node/scrub/scrub_schedule.h"

namespace tierq {

// Reads every shard from its device, one at a time per disk and in the order of its log. The read path marks an
// unreadable shard as suspect, which starts its repair. It stores its progress, so that a node that restarts often
// still reaches its last shards.
class Scrubber {
 public:
  // Resumes a pass that a restart interrupted. Marks the shards that the storage has reported as damaged, and then
  // starts a pass. `on_finished` runs after each pass over all disks.
  Scrubber(NodeState node, Duration last_end_time, std::function<void()> on_finished);

  // If a pass is running, another follows it.
  void start_pass();

  [[nodiscard]] const ScrubSchedule& get_schedule() const { return schedule_; }
  [[nodiscard]] bool is_running() const { return running_disk_count_ > 0; }

 private:
  // The shards that are values of the index come first, by name, and then those of the log.
  struct Cursor {
    ShardId last_value;
    wire::Format4Marker marker;
    std::optional<LogAddress> next_address;
  };

  Task<> apply_damage_reports();

  // With `is_retry`, it leaves out the suspect shards, because the read of one may have made the disk fail.
  Task<> scrub_disk(std::uint8_t disk_index, Cursor cursor, bool is_retry);

  // Returns the next shards to read, and moves `cursor` behind them. Yields no value at the end.
  Task<Result<std::optional<std::vector<CatalogEntry>>>> scan_page(std::uint8_t disk_index, Cursor& cursor,
                                                                   LogAddress end);

  std::optional<Cursor> load_cursor(std::uint8_t disk_index);
  void save_cursor(std::uint8_t disk_index, const Cursor& cursor);

  NodeState node_;
  ScrubSchedule schedule_;
  std::function<void()> on_finished_;
  std::size_t running_disk_count_ = 0;
  std::vector<std::uint8_t> skipped_disks_;  // They had failed before the running pass reached their last shards.
  bool is_repeat_requested_ = false;
  TaskScope tasks_;
};

}  // namespace tierq
