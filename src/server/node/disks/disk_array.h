#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <functional>

#include "base/task.h"
#include "scheduling/policy/policy.h"
#include "server/node/cpu_pressure.h"
#include "server/node/disks/monitored_storage.h"
#include "server/node/node_config.h"
#include "storage/device/disk.h"
#include "storage/store/shard_store.h"

namespace tierq {

// A node's disks. Every shard read and write passes through here: through the bounded queues, the disk's scheduler, and
// then the storage. Callbacks may run before the call returns if the I/O is refused.
class DiskArray {
 public:
  using ReadCallback = absl::AnyInvocable<void(const Result<ShardView>&, const qos::Receipt&)>;
  using WriteCallback = absl::AnyInvocable<void(const Status&, const qos::Receipt&)>;

  struct Counters {
    std::uint64_t read_count = 0;
    std::uint64_t merged_read_count = 0;
    std::uint64_t corrupt_shard_count = 0;
  };

  DiskArray(const NodeConfig& config, const DiskProfile& nominal_profile, Runtime& runtime, MonitoredStorage& storage,
            const Policy& policy, std::vector<LogState> logs);

  // `handler` gets the key of a shard that has become suspect or is no longer so, or whose watched write has ended.
  void set_change_handler(std::function<void(const Bytes& key)> handler) { on_change_ = std::move(handler); }

  // `handler` can add writes to each batch that stores a shard of `key` or marks one as suspect.
  using StageHandler = std::function<void(WriteBatch&, std::uint8_t disk_index, const Bytes& key)>;
  void set_stage_handler(StageHandler handler) { on_stage_ = std::move(handler); }

  // Concurrent tenant reads of one shard share one I/O. `verify_data` is as for `ShardCatalog::read_shard`. A shard
  // whose read fails, for any reason, is marked as suspect. A suspect shard that passes `verify_data` is stored again.
  // A read that the real device delays by `DeviceMonitor::kIoTimeout` ends with kUnavailable, and marks nothing.
  void read_shard(std::uint8_t disk_index, ShardId id, const IoTags& tags, bool verify_data, ReadCallback callback);

  // The same in the scrub class and past the page cache. It waits for a slow device until the disk fails, so
  // kUnavailable means that the shard has to be read again. A shard whose read hangs until then becomes suspect.
  void scrub_shard(std::uint8_t disk_index, const CatalogEntry& entry, ReadCallback callback);

  // Reads a suspect shard in the background, unless the disk is busy or has just done so. Returns false once
  // these reads have failed for so long that no drain should wait for the shard.
  bool recheck_shard(std::uint8_t disk_index, const CatalogEntry& entry);

  // As `ShardStore::mark_suspect`.
  bool add_suspect_mark(std::uint8_t disk_index, const ShardId& id);

  // Succeeds once the shard is durable. Fails with kUnavailable if `data` does not match `checksums`.
  void write_shard(std::uint8_t disk_index, ShardId id, std::string_view data, const ShardChecksums& checksums,
                   const IoTags& tags, WriteCallback callback);

  // The same for a verified shard that the disk has, whose earlier copy is then freed. A full index does not refuse it.
  void rewrite_shard(std::uint8_t disk_index, ShardId id, const ShardView& shard, const IoTags& tags,
                     WriteCallback callback);

  // As `ShardCatalog::read_catalog`, but a damaged catalog fails the disk: its shards could be neither scrubbed nor
  // collected.
  Task<Result<std::vector<CatalogEntry>>> scan_catalog(std::uint8_t disk_index, std::optional<ShardId> previous,
                                                       std::size_t max_count);

  // The same for `ShardCatalog::read_log`.
  Task<Result<std::vector<ListedEntry>>> scan_log(std::uint8_t disk_index, LogAddress begin, LogAddress end,
                                                  std::size_t max_count);

  // The same for all shards of `key`.
  Task<Result<std::vector<CatalogEntry>>> list_shards(std::uint8_t disk_index, Bytes key);

  // Returns true if a shard of `version` is being written. The change handler then runs when the write ends.
  bool watch_pending_write(Version version);
  [[nodiscard]] bool has_pending_write(Version version) const { return pending_writes_.contains(version.write_id); }

  // Sets the part of each disk's time that repair takes ahead of unreserved traffic.
  void set_repair_share(double share) {
    repair_share_ = share;
    for (Unit& unit : units_) unit.disk->set_repair_share(share);
  }

  // Sets the most that later repair I/O takes of each disk's time, idle gaps included.
  void set_repair_ceiling(double ceiling) { repair_ceiling_ = ceiling; }

  // Drops expired I/O, measures idle disks, fails those that hang and checks the free space. Called a few times per
  // second.
  void run_maintenance();

  // True if a disk that has failed by hanging passes its probes again, and none hangs now. It stays failed in this
  // array.
  [[nodiscard]] bool has_recovered_disk() const;

  // Fails the disk, and ends its I/O without waiting for the device. Reads may still wait for the index.
  void detach_disk(std::uint8_t disk_index);
  [[nodiscard]] bool has_pending_reads(std::uint8_t disk_index) const { return units_[disk_index].loading_count > 0; }

  // Serves the disk from the storage's current volume. It is the next disk, or a detached one without pending reads
  // whose writes of the index have ended.
  void open_disk(std::uint8_t disk_index, const LogState& log);

  // A failed disk refuses all I/O. After a write of the index fails, every disk is failed.
  [[nodiscard]] bool is_failed(std::uint8_t disk_index) const {
    return storage_.has_failed() || units_[disk_index].failed || units_[disk_index].shards->has_failed();
  }
  void set_failed(std::uint8_t disk_index, bool failed) { units_[disk_index].failed = failed; }

  // A volume is full below `NodeConfig::min_free_bytes`. A disk takes no shards if its own or the index's is.
  [[nodiscard]] bool is_index_full() const { return is_index_full_; }
  [[nodiscard]] bool is_volume_full(std::uint8_t disk_index) const { return units_[disk_index].is_volume_full; }
  [[nodiscard]] bool is_full(std::uint8_t disk_index) const { return is_index_full_ || is_volume_full(disk_index); }
  [[nodiscard]] bool has_full_disk() const;

  // The sum over the file systems of the working disks, without `reserve_bytes` of each.
  [[nodiscard]] std::uint64_t get_free_bytes(std::uint64_t reserve_bytes = 0) const;

  // The free space below which a full node also refuses the records of new keys, and DeleteBucket's mark.
  [[nodiscard]] std::uint64_t get_reserve_bytes() const;

  [[nodiscard]] std::uint8_t get_disk_count() const { return static_cast<std::uint8_t>(units_.size()); }
  Disk& get_disk(std::uint8_t disk_index) { return *units_[disk_index].disk; }
  ShardStore& get_shards(std::uint8_t disk_index) { return *units_[disk_index].shards; }

  [[nodiscard]] std::size_t get_queued_count() const;
  std::size_t take_max_queued_count() { return std::exchange(max_queued_count_, get_queued_count()); }
  [[nodiscard]] const Counters& get_counters() const { return counters_; }

  CpuPressure& get_cpu_pressure() { return cpu_pressure_; }

 private:
  struct Unit {
    std::unique_ptr<Disk> disk;
    std::unique_ptr<ShardStore> shards;
    bool failed = false;
    bool has_hung = false;
    bool is_probing = false;
    int failed_probe_count = 0;  // In a row.
    int passed_probe_count = 0;  // In a row, since the disk hung.
    bool is_freeing_space = false;
    bool is_volume_full = false;
    std::size_t loading_count =
        0;  // Reads that have left the scheduler, and writes before it, that wait for the storage.
  };

  // Write id, stripe, shard index, disk index, and whether the read is reserved: it must not wait as long as a spare
  // one.
  using ReadKey = std::tuple<std::uint64_t, std::uint32_t, std::uint8_t, std::uint8_t, bool>;

  using ReadCallbacks = absl::InlinedVector<ReadCallback, 1>;

  struct SharedRead {
    Disk::Io* io = nullptr;
    ReadCallbacks callbacks;
  };

  // A read that has left the scheduler and waits for the storage.
  struct Load {
    Duration start_time;  // On the clock of the `DeviceMonitor`.
    qos::Receipt receipt;
    ReadCallbacks callbacks;
    std::uint8_t disk_index = 0;
    std::optional<ShardId> scrubbed_id;  // Set for a read of the scrub, which has no timeout.
  };

  // The failed rechecks of one suspect shard.
  struct RecheckFailures {
    TimePoint first_time;
    TimePoint last_time;
  };

  struct PendingWrite {
    std::uint32_t shard_count = 0;
    bool is_watched = false;
  };

  Status check_acceptable(std::uint8_t disk_index, const IoTags& tags, bool is_write = false);
  Disk::Io& submit_io(std::uint8_t disk_index, IoKind kind, IoTags tags, Disk::Callback callback);
  void load_shard(std::uint8_t disk_index, const ShardId& id, ShardReadMode mode, const Status& io_status,
                  const qos::Receipt& receipt, Disk::Completion on_complete, ReadCallbacks callbacks);
  void submit_unshared_read(std::uint8_t disk_index, ShardId id, const IoTags& tags, ShardReadMode mode,
                            ReadCallback callback);
  void expire_loads();
  void submit_write(std::uint8_t disk_index, CatalogEntry entry, Shard shard, const IoTags& tags,
                    WriteCallback callback);
  void queue_write(std::uint8_t disk_index, CatalogEntry entry, Shard shard, const IoTags& tags,
                   WriteCallback callback);
  [[nodiscard]] double get_repair_fraction() const;
  void mark_repair_bottlenecks();
  void update_repair_ceiling(Disk& disk);
  void maintain_disk(std::uint8_t disk_index);
  void start_probe(std::uint8_t disk_index);
  void finish_probe(std::uint8_t disk_index, const Status& status);
  void free_space(std::uint8_t disk_index);
  void finish_load(std::uint64_t load_id, const Result<ShardView>& shard);
  void mark_suspect_shard(std::uint8_t disk_index, const ShardId& id, const Status& status);
  void restore_suspect_shard(std::uint8_t disk_index, const ShardId& id, const ShardView& shard);
  void check_catalog_status(std::uint8_t disk_index, const Status& status);
  void end_pending_write(const ShardId& id);

  Runtime& runtime_;
  CpuPressure cpu_pressure_{runtime_};
  MonitoredStorage& storage_;
  std::uint64_t min_free_bytes_;
  bool test_mode_;
  bool has_real_devices_;

  // Modeled disks share the index's device, so its `DeviceMonitor` tracks their real I/O. A `DeviceDisk` tracks its
  // own.
  bool are_disks_modeled_;

  std::function<std::unique_ptr<Disk>()> make_disk_;
  StageHandler on_stage_ = [](WriteBatch& /*batch*/, std::uint8_t /*disk_index*/, const Bytes& /*key*/) {};
  std::deque<Unit> units_;
  absl::flat_hash_map<ReadKey, SharedRead> shared_reads_;
  absl::btree_map<std::uint64_t, Load> loads_;  // By id, and so by age. Excludes those that have timed out.
  absl::flat_hash_map<std::uint64_t, std::uint64_t> device_reads_;  // The `DeviceMonitor`'s id, by that of the load.
  std::uint64_t next_load_id_ = 0;
  absl::flat_hash_map<std::uint64_t, PendingWrite> pending_writes_;  // By write id.
  absl::flat_hash_set<ReadKey> recent_rechecks_;
  absl::flat_hash_map<ReadKey, RecheckFailures> recheck_failures_;
  TimePoint recheck_reset_time_ = TimePoint::min();
  std::function<void(const Bytes&)> on_change_;
  bool is_index_full_ = false;
  double repair_share_ = 0;
  double repair_ceiling_ = 1;
  double mean_repair_fraction_ = 1;
  std::size_t max_queued_count_ = 0;
  Counters counters_;
};

}  // namespace tierq
