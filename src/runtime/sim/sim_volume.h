#pragma once

#include <deque>
#include <map>

#include "base/task.h"
#include "runtime/runtime.h"
#include "runtime/sim/sim_file.h"

namespace tierq {

class SimDisk;

// The durable state behind a `SimVolume`, and its faults.
struct SimDirectory {
  [[nodiscard]] std::uint64_t get_used_bytes() const;

  std::map<std::string, SimFile> files;
  std::map<std::string, SimFile> cached_files;  // A read that may use the page cache prefers the ranges of these.
  Duration next_read_delay{};                   // Added to the next read job, as by a slow sector.
  Duration next_write_delay{};                  // The same for the next write job.
  Status read_error;  // Unless OK, the result of every read of a file whose name has the suffix.
  std::string read_error_suffix;
  Duration read_error_delay{};                  // What each such read adds to its job, if that is a write job.
  Status write_error;                           // Unless OK, the result of every change.
  std::optional<std::uint64_t> capacity_bytes;  // Without a value, the directory shares the space of its `SimDisk`.
  bool can_punch_holes = true;
  bool is_hung = false;  // A write job that starts now never ends.
};

// One process's view of a `SimDirectory`. A write job takes one sync latency of the `SimDisk`, and runs at its end.
// Reads see only what is synced.
class SimVolume final : public Volume {
 public:
  // `runtime`, `disk` and `random` outlive the volume.
  SimVolume(Runtime& runtime, SimDisk& disk, std::uint8_t disk_index, Random& random);

  // Acts as a power loss: the running job stops at a random call, and random sectors of each unsynced write are kept.
  ~SimVolume() override;

  Result<std::unique_ptr<VolumeFile>> open_file(const std::string& name) override;
  Status create_file(const std::string& name, std::string_view content) override;
  Status remove_file(const std::string& name) override;
  Result<absl::btree_map<std::string, std::uint64_t>> list_file_sizes() override;
  Status check_hole_punching() override;
  void submit_write(Job job, Job on_done) override;
  void submit_read(Job job, Job on_done) override;
  std::optional<SharedView> find_cached_range(const std::string& name, std::uint32_t offset,
                                              std::uint32_t size) override;
  [[nodiscard]] std::uint64_t get_progress_count() const override;
  [[nodiscard]] Duration get_failed_read_time() const override;
  std::uint64_t get_free_bytes() override;
  [[nodiscard]] std::uint64_t get_size_bytes() const override;
  [[nodiscard]] std::uint64_t get_file_system_id() const override;
  [[nodiscard]] std::string get_name() const override;

  // Forgets the write jobs and the unsynced changes, so that the directory can be exchanged.
  void drop_writes();

 private:
  class File;

  // Replaces `size` bytes at `offset` by `bytes` and then zeros.
  struct Change {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    Bytes bytes;
    bool is_hole = false;  // It does not extend the file.
  };

  static void apply_change(SimFile& file, Change change);
  void apply_torn_change(SimFile& file, const Change& change);
  [[nodiscard]] SimDirectory& get_directory() const;

  // Called before each change and sync. Fails if the volume does not perform it.
  Status start_change(std::uint64_t byte_count = 0);

  void start_write();
  void finish_write();
  Task<> run_read(Job job, Job on_done);

  Runtime& runtime_;
  SimDisk& disk_;
  std::uint8_t disk_index_;
  Random& random_;
  std::map<std::string, std::vector<Change>> unsynced_changes_;  // By file name.
  bool is_losing_power_ = false;
  bool has_lost_power_ = false;
  std::deque<std::pair<Job, Job>> writes_;
  Timer write_timer_;
  Duration failed_read_time_{};                  // Includes that of the whole current job.
  TimePoint error_end_time_ = TimePoint::min();  // The current job has run, and its failed reads last until then.
  TaskScope reads_;
};

}  // namespace tierq
