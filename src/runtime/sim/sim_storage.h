#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <set>

#include "base/task.h"
#include "runtime/runtime.h"
#include "runtime/sim/key_value_table.h"
#include "runtime/sim/sim_volume.h"
#include "runtime/storage.h"

namespace tierq {

struct SimDiskConfig {
  Duration minimum_sync_latency = 100us;  // The latency of each sync is uniform between these two.
  Duration maximum_sync_latency = 300us;
  std::uint64_t size_bytes = 0;  // As `Volume::get_size_bytes`. Other data may leave `capacity_bytes` far below it.
  std::uint64_t capacity_bytes = 1024 * kGiB;  // For keys, values and the content of files.
  double read_miss_probability = 0;            // That a read finishes only after `read_miss_latency`.
  Duration read_miss_latency = 200us;
};

// The durable state behind a `SimStorage`, which survives crashes. A copy is a snapshot, and assigning it back while no
// storage is open rolls the disk back.
class SimDisk {
 public:
  using Entries = absl::btree_map<Bytes, Bytes>;

  explicit SimDisk(const SimDiskConfig& config = {}) : config_(config) {}

  [[nodiscard]] const SimDiskConfig& get_config() const { return config_; }
  void set_config(const SimDiskConfig& config) { config_ = config; }

  // While `failing`, syncs fail with kDataLoss. Reads still succeed.
  void set_write_failure(bool failing) { failing_ = failing; }
  [[nodiscard]] bool has_write_failure() const { return failing_; }

  // The content of the volume of one of the node's disks.
  SimDirectory& get_directory(std::uint8_t disk_index) { return directories_[disk_index]; }

  // Scans that begin at a key with `prefix` fail with `error`, unless that is OK.
  void set_scan_error(Bytes prefix, Status error) {
    scan_error_prefix_ = std::move(prefix);
    scan_error_ = std::move(error);
  }

  // Gets and reads of a key with `prefix` fail with `error`, unless that is OK.
  void set_read_error(Bytes prefix, Status error) {
    read_error_prefix_ = std::move(prefix);
    read_error_ = std::move(error);
  }

  // The same, but only once `evict_range` has covered `prefix`. Until then, the caches have intact copies.
  void set_uncached_read_error(Bytes prefix, Status error) {
    uncached_read_error_ = {std::move(prefix), std::move(error)};
  }

  // Makes `batch` durable at once. Fails without effect if the disk is failing, or if the batch's puts do not fit.
  Status apply_batch(const WriteBatch& batch);

  // Replaces the disk by an empty and working one.
  void wipe_contents() { *this = SimDisk(config_); }

  // The same for the index alone.
  void wipe_index() { table_ = {}; }

  // Returns a copy, for tests.
  [[nodiscard]] Entries get_entries() const;

  // The gets, and the entries that scans have visited.
  [[nodiscard]] std::uint64_t get_read_count() const { return read_count_; }

  // Makes each key that the index has now uncached until it is read. The count is of the gets and scans that reached
  // such a key outside `Storage::run_nonblocking`, and so would have made a real event loop wait for the device.
  void evict_cache();
  [[nodiscard]] std::uint64_t get_blocking_read_count() const { return blocking_read_count_; }

  // Without the directories that have a capacity of their own.
  [[nodiscard]] std::uint64_t get_used_bytes() const;
  [[nodiscard]] std::uint64_t get_free_bytes() const {
    return config_.capacity_bytes - std::min(get_used_bytes(), config_.capacity_bytes);
  }

  // Counting the used bytes visits every file. A disk of the default capacity cannot fill, because it is in memory.
  [[nodiscard]] bool has_space(std::uint64_t byte_count) const {
    return config_.capacity_bytes >= SimDiskConfig{}.capacity_bytes || byte_count <= get_free_bytes();
  }

 private:
  friend class SimStorage;

  SimDiskConfig config_;
  KeyValueTable table_;
  std::map<std::uint8_t, SimDirectory> directories_;
  std::uint64_t read_count_ = 0;
  std::set<Bytes, std::less<>> uncached_keys_;
  std::uint64_t blocking_read_count_ = 0;
  bool failing_ = false;
  Bytes scan_error_prefix_;
  Status scan_error_;
  Bytes read_error_prefix_;
  Status read_error_;
  std::pair<Bytes, Status> uncached_read_error_;
};

class SimProcess;

// One process's view of a `SimDisk`, with group commit: a sync covers the batches written before it started.
class SimStorage final : public Storage {
 public:
  // `runtime` and `disk` outlive the storage.
  SimStorage(Runtime& runtime, SimDisk& disk);

  // Acts as a crash: a random prefix of the unsynced batches, possibly none or all, reaches the disk.
  ~SimStorage() override;

  Result<std::optional<Bytes>> get(std::string_view key) override;
  void read(std::string_view key, bool allows_file_range, ReadCallback on_read) override;
  bool is_cached(std::string_view key) override;
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override;
  void prefetch(const ScanRange& range, PrefetchCallback on_cached) override;
  void evict_range(const Bytes& begin, const Bytes& end, PrefetchCallback on_evicted) override;
  void run_nonblocking(absl::FunctionRef<void()> function) override;
  void read_range(const ScanRange& range, RangeCallback on_read) override;
  void write(WriteBatch batch, WriteCallback on_durable) override;
  std::uint64_t get_free_bytes() override { return disk_.get_free_bytes(); }
  Volume& get_volume(std::uint8_t disk_index) override;
  void reopen_volume(std::uint8_t disk_index, std::optional<std::string> path) override;

  // Aborts if the scans of one pass of `process` visit more than `max_count` keys. Work takes no virtual time, so no
  // other check notices a pass that would stall a real node.
  void set_scan_budget(const SimProcess& process, std::size_t max_count) {
    budgeted_process_ = &process;
    scan_budget_ = max_count;
  }

 private:
  struct PendingWrite {
    WriteBatch batch;
    WriteCallback on_durable;
  };

  bool draw_cache_hit();
  Status load_key(std::string_view key);
  bool load_range(const ScanRange& range);
  void charge_scanned_key();
  Task<> finish_read(absl::AnyInvocable<void()> on_read);
  void start_sync();
  void finish_write();
  void apply_first_batch();

  Runtime& runtime_;
  SimDisk& disk_;
  Random random_;
  Status write_status_;  // The first failure.
  std::deque<PendingWrite> pending_writes_;
  std::size_t syncing_count_ = 0;  // The prefix of `pending_writes_` that the running sync covers.
  Timer sync_timer_;
  std::map<std::uint8_t, SimVolume> volumes_;
  bool is_nonblocking_ = false;
  const SimProcess* budgeted_process_ = nullptr;
  std::size_t scan_budget_ = 0;
  std::uint64_t pass_number_ = 0;
  std::size_t pass_key_count_ = 0;
  TaskScope reads_;
};

}  // namespace tierq
