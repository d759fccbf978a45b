#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <vector>

#include "runtime/runtime.h"
#include "storage/store/log/log_state.h"
#include "storage/store/log/volume_jobs.h"

namespace tierq {

// The segment files of one log. It returns the space of erased entries to the file system: as holes, or by removing a
// segment that has no entry left. The last segment is never removed, so that no segment number is used twice.
class LogSpace {
 public:
  LogSpace(Runtime& runtime, Storage& storage, std::uint8_t disk_index, const LogState& state);

  // Call when an entry is durable in the log, and then, in the same order, when it is durable in the index.
  void handle_append(LogAddress address);
  void handle_indexing() { unindexed_entries_.pop_front(); }

  // No durable state of the index with at least `release_number` lists an entry in `extent`. One of size 0 only has its
  // segment checked for entries.
  void add_erased_extent(LogAddress extent, std::uint64_t release_number = 0);

  // Stages the erasure of all segments up to `last_segment`. Returns their extents.
  std::vector<LogAddress> stage_wipe(WriteBatch& batch, std::uint32_t last_segment);

  // Extents wait for a short time, so that several share the syncs of a step.
  [[nodiscard]] bool is_step_due() const;

  // Frees a bounded number of extents. Requires `is_step_due`. `is_appending` says that a write of the log has not
  // ended.
  void start_step(bool is_appending, Storage::WriteCallback on_done);

  // Checks a bounded number of segment files, in turn. Calls `on_loss` if one is missing or short.
  void check_next_files(absl::AnyInvocable<void(const std::string& path)> on_loss);

  void cancel_jobs() { jobs_.cancel_jobs(); }

 private:
  struct Step;

  void count_appended_entry(LogAddress address);

  // Returns true if the block is known to have another entry. Only the index can show that it has none.
  bool count_erased_entry(LogAddress address);

  Step plan_step(bool is_appending);
  [[nodiscard]] bool is_last_block(LogAddress block) const;
  [[nodiscard]] bool is_block_in_use(LogAddress block);
  [[nodiscard]] bool is_removable(std::uint32_t segment);
  Task<> search_block(LogAddress extent);
  Task<> search_segment(std::uint32_t segment);
  void finish_step(const Step& step);

  Runtime& runtime_;
  Storage& storage_;
  ShardCatalog catalog_;
  VolumeJobs jobs_;
  absl::btree_map<std::uint32_t, std::uint32_t> segment_sizes_;  // As in `LogState`.
  std::deque<LogAddress> unindexed_entries_;                     // In ascending order.
  absl::btree_set<LogAddress> erased_extents_;
  absl::btree_set<LogAddress> covered_extents_;       // Those of them whose block had another entry at their erasure.
  absl::btree_set<std::uint32_t> retained_segments_;  // Possibly empty, but none was written after them.

  // For the last segments that this process has written, the entries of each shared block that are not erased.
  absl::btree_map<std::uint32_t, std::vector<std::uint8_t>> entry_counts_;

  std::uint64_t release_number_;  // Covers `erased_extents_`.
  std::optional<std::uint64_t> release_mark_;
  TimePoint step_time_;
  bool is_stepping_ = false;
  bool is_checking_ = false;
  std::uint32_t next_checked_segment_ = 0;

  // The segments that `search_segment` works on, with whether they may have changed since its read began, and those
  // that it has found empty.
  absl::btree_map<std::uint32_t, bool> searched_segments_;
  absl::btree_set<std::uint32_t> empty_segments_;
  std::size_t block_search_count_ = 0;
  TaskScope tasks_;
};

}  // namespace tierq
