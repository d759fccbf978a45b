#include "server/node/disks/disk_array.h"

#include <fmt/core.h>

#include "storage/device/device_disk.h"
#include "storage/device/modeled_disk.h"
#include "storage/device/simulated_device.h"

namespace tierq {
namespace {

// Bounds on the I/O that is queued or in service. A disk may always hold kMinDiskQueue, so that other disks' backlogs
// cannot lock it out.
constexpr std::size_t kMaxNodeQueue = 960;
constexpr std::size_t kMaxDiskQueue = 256;
constexpr std::size_t kMinDiskQueue = 3;
constexpr std::size_t kMaxWriteQueue = 64;  // For writes that the scheduler would refuse.
constexpr std::size_t kMaxRepairQueue = 40;
constexpr std::size_t kMaxLowPriorityQueue = 16;  // Rebalancing and scrub, which must not take the slots of repair.

// Spare I/O is refused at this percentage of the bounds, which leaves the rest to reservations and background work.
constexpr std::size_t kSparePercentage = 75;

constexpr std::size_t kMaxReadersPerIo = 256;

// A shard this small takes no more space than a tombstone, and DeleteBucket has to write one. A full node accepts it
// as long as it accepts new records.
constexpr std::uint64_t kMaxMarkSize = 1;

// The reserve of the default `min_free_bytes`. A larger value refuses shards earlier, but no more records or marks.
constexpr std::uint64_t kMaxReserveBytes = 128 * kMiB;

constexpr Duration kProbeTimeout = 2s;

// A disk fails if its device completes no I/O for this long. A hard disk may retry a sector for 7 s.
constexpr Duration kHangTimeout = 10s;

// Between two reads of a suspect shard that others keep asking for.
constexpr Duration kRecheckInterval = 1s;
constexpr Duration kRecheckTimeout = 1min;

// A drain waits for a suspect shard until its rechecks have failed for this long.
constexpr Duration kMaxRecoveryDuration = 10min;

// Repair asks for the shards of a lost stripe more often than this, so a shard without a recheck is no longer needed.
constexpr Duration kRecheckFailureLifetime = 1h;

Status make_late_device_status() {
  return absl::UnavailableError("the node's device does not complete its reads in time");
}

bool is_stalled(const Disk& disk) { return disk.get_stall_duration() >= DeviceMonitor::kIoTimeout; }

std::unique_ptr<Disk> make_disk(const NodeConfig& config, const DiskProfile& nominal_profile, Runtime& runtime,
                                const Policy& policy) {
  std::unique_ptr<IoScheduler> scheduler = policy.make_io_scheduler(nominal_profile, runtime);
  if (config.simulate_disks)
    return std::make_unique<ModeledDisk>(runtime, std::move(scheduler), nominal_profile, config.disk_profile);
  std::unique_ptr<Device> device = std::make_unique<FileDevice>();
  if (config.simulated_device) device = std::make_unique<SimulatedDevice>(runtime, *config.simulated_device);
  return std::make_unique<DeviceDisk>(runtime, std::move(scheduler), nominal_profile, std::move(device));
}

}  // namespace

DiskArray::DiskArray(const NodeConfig& config, const DiskProfile& nominal_profile, Runtime& runtime,
                     MonitoredStorage& storage, const Policy& policy)
    : runtime_(runtime), storage_(storage), min_free_bytes_(config.min_free_bytes), test_mode_(config.test_mode) {
  for (std::uint8_t index = 0; index < config.disk_count; ++index)
    units_.push_back(
        {.disk = make_disk(config, nominal_profile, runtime, policy), .shards = ShardStore(storage, index)});
  run_maintenance();
}

void DiskArray::read_shard(std::uint8_t disk_index, ShardId id, const IoTags& tags, bool verify_data,
                           ReadCallback callback) {
  const bool is_shareable = !qos::is_background(tags.io_class) && !tags.preload && !verify_data;
  const ReadKey read_key(id.version.write_id, id.stripe, id.shard_index, disk_index, tags.feedback.is_reserved);
  const auto shared = is_shareable ? shared_reads_.find(read_key) : shared_reads_.end();
  if (shared != shared_reads_.end() && shared->second.callbacks.size() < kMaxReadersPerIo) {
    ++counters_.read_count;
    ++counters_.merged_read_count;
    shared->second.io->expiry = std::max(shared->second.io->expiry, runtime_.now() + tags.timeout);
    shared->second.callbacks.push_back(std::move(callback));
    return;
  }
  if (const Status status = check_acceptable(disk_index, tags); !status.ok()) {
    callback(status, {});
    return;
  }
  if (!is_shareable || shared != shared_reads_.end()) {
    submit_io(disk_index, IoKind::kRead, tags,
              [this, disk_index, verify_data, id = std::move(id), callback = std::move(callback)](
                  const Status& status, const qos::Receipt& receipt, Disk::Completion on_complete) mutable {
                ReadCallbacks callbacks;
                callbacks.push_back(std::move(callback));
                load_shard(disk_index, id, verify_data, status, receipt, std::move(on_complete), std::move(callbacks));
              });
    return;
  }

  ++counters_.read_count;
  SharedRead& read = shared_reads_[read_key];
  read.callbacks.push_back(std::move(callback));
  read.io = &submit_io(disk_index, IoKind::kRead, tags,
                       [this, disk_index, read_key, id = std::move(id)](
                           const Status& status, const qos::Receipt& receipt, Disk::Completion on_complete) {
                         auto finished = shared_reads_.extract(read_key);
                         load_shard(disk_index, id, /*verify_data=*/false, status, receipt, std::move(on_complete),
                                    std::move(finished.mapped().callbacks));
                       });
}

Disk::Io& DiskArray::submit_io(std::uint8_t disk_index, IoKind kind, IoTags tags, Disk::Callback callback) {
  Disk& disk = get_disk(disk_index);
  if (qos::is_background(tags.io_class)) {
    double ceiling = cpu_pressure_.get_background_fraction();
    if (tags.io_class == IoClass::kRepair) {
      // The share is what the disks of a repair need in order to average the floor.
      ceiling = std::min(std::max(ceiling, repair_share_), repair_ceiling_);
    }
    disk.set_class_ceiling(tags.io_class, ceiling);
  }
  return disk.submit_io(kind, tags, std::move(callback));
}

void DiskArray::load_shard(std::uint8_t disk_index, const ShardId& id, bool verify_data, const Status& io_status,
                           const qos::Receipt& receipt, Disk::Completion on_complete, ReadCallbacks callbacks) {
  if (!io_status.ok()) {
    for (ReadCallback& callback : callbacks) callback(io_status, receipt);
    return;
  }
  ++units_[disk_index].loading_count;
  const std::uint64_t load_id = next_load_id_++;
  loads_.emplace(load_id, Load{storage_.get_device().get_clock(), receipt, std::move(callbacks)});
  get_shards(disk_index)
      .start_read(id, verify_data,
                  [this, disk_index, id, verify_data, load_id,
                   on_complete = std::move(on_complete)](const Result<ShardView>& shard) mutable {
                    on_complete();
                    --units_[disk_index].loading_count;
                    if (!shard.ok()) {
                      mark_suspect_shard(disk_index, id, shard.status());
                    } else if (verify_data) {
                      restore_suspect_shard(disk_index, id, *shard);
                    }
                    finish_load(load_id, shard);
                  });
}

void DiskArray::finish_load(std::uint64_t load_id, const Result<ShardView>& shard) {
  const auto entry = loads_.find(load_id);
  if (entry == loads_.end()) return;
  Load load = std::move(entry->second);
  loads_.erase(entry);
  for (ReadCallback& callback : load.callbacks) callback(shard, load.receipt);
}

bool DiskArray::recheck_shard(std::uint8_t disk_index, const CatalogEntry& entry) {
  const ShardId& id = entry.id;
  const ReadKey key(id.version.write_id, id.stripe, id.shard_index, disk_index, false);
  const IoTags tags{.io_class = IoClass::kScrub, .modeled_size = entry.modeled_size, .timeout = kRecheckTimeout};
  if (check_acceptable(disk_index, tags).ok() && recent_rechecks_.insert(key).second) {
    read_shard(disk_index, id, tags, /*verify_data=*/true,
               [this, key](const Result<ShardView>& shard, const qos::Receipt& /*receipt*/) {
                 if (shard.ok()) {
                   recheck_failures_.erase(key);
                 } else if (!is_busy(shard.status()) && !absl::IsDeadlineExceeded(shard.status()) &&
                            shard.status() != make_late_device_status()) {
                   const TimePoint now = runtime_.now();
                   recheck_failures_.try_emplace(key, RecheckFailures{.first_time = now}).first->second.last_time = now;
                 }
               });
  }
  const auto failures = recheck_failures_.find(key);
  return failures == recheck_failures_.end() ||
         failures->second.last_time - failures->second.first_time < kMaxRecoveryDuration;
}

// If the catalog is unreadable too, the mark may name a shard that is not there. The check of its key removes it.
bool DiskArray::stage_suspect_mark(WriteBatch& batch, std::uint8_t disk_index, const ShardId& id) {
  const std::optional<CatalogEntry> entry = get_shards(disk_index).find_entry(id).value_or(CatalogEntry{.id = id});
  if (!entry || entry->is_suspect) return false;
  ++counters_.corrupt_shard_count;
  recheck_failures_.erase({id.version.write_id, id.stripe, id.shard_index, disk_index, false});
  get_shards(disk_index).stage_suspect_mark(batch, *entry);
  on_stage_(batch, disk_index, id.key);
  return true;
}

void DiskArray::mark_suspect_shard(std::uint8_t disk_index, const ShardId& id, const Status& status) {
  WriteBatch batch;
  if (is_failed(disk_index) || !stage_suspect_mark(batch, disk_index, id)) return;
  runtime_.get_logger().error("a shard on disk {} is unreadable, and will be rebuilt: {}", disk_index,
                              get_message(status));
  storage_.write(std::move(batch), [this, key = id.key](const Status& /*status*/) { on_change_(key); });
}

// Removing only the mark could follow an erasure that is not durable yet, and leave a catalog entry without data.
void DiskArray::restore_suspect_shard(std::uint8_t disk_index, const ShardId& id, const ShardView& shard) {
  ShardStore& shards = get_shards(disk_index);
  const std::optional<CatalogEntry> entry = shards.find_entry(id).value_or(std::nullopt);
  if (!entry || !entry->is_suspect || is_failed(disk_index)) return;
  WriteBatch batch;
  shards.stage_shard(batch, *entry, {shard.checksums, ShardStore::copy_shard(shard.data.bytes)});
  on_stage_(batch, disk_index, id.key);
  storage_.write(std::move(batch), [this, key = id.key](const Status& /*status*/) { on_change_(key); });
}

void DiskArray::write_shard(std::uint8_t disk_index, ShardId id, std::string_view data, const ShardChecksums& checksums,
                            const IoTags& tags, WriteCallback callback) {
  const bool lacks_space =
      is_full_ && (tags.modeled_size > kMaxMarkSize || storage_.get_free_bytes() < get_reserve_bytes());
  const Status refusal =
      lacks_space ? absl::OutOfRangeError(fmt::format("a node has less than {} bytes of free space", min_free_bytes_))
                  : check_acceptable(disk_index, tags, /*is_write=*/true);
  if (!refusal.ok()) {
    callback(refusal, {});
    return;
  }
  Shard shard{checksums, ShardStore::copy_shard(data)};
  if (!verify_shard(shard.data, id.shard_index, checksums)) {
    runtime_.get_logger().warn("refusing a shard for disk {} that was corrupted in transit", disk_index);
    callback(absl::UnavailableError("the shard was corrupted in transit"), {});
    return;
  }
  ++pending_writes_[id.version.write_id].shard_count;
  CatalogEntry entry{.id = std::move(id), .modeled_size = tags.modeled_size};
  submit_io(disk_index, IoKind::kWrite, tags,
            [this, disk_index, entry = std::move(entry), shard = std::move(shard), callback = std::move(callback)](
                const Status& io_status, const qos::Receipt& receipt, Disk::Completion on_complete) mutable {
              if (!io_status.ok() || is_failed(disk_index)) {
                on_complete();
                end_pending_write(entry.id);
                callback(io_status.ok() ? absl::DataLossError("the disk has failed") : io_status, receipt);
                return;
              }
              WriteBatch batch;
              get_shards(disk_index).stage_shard(batch, entry, std::move(shard));
              on_stage_(batch, disk_index, entry.id.key);
              storage_.write(std::move(batch),
                             [this, id = std::move(entry.id), receipt, on_complete = std::move(on_complete),
                              callback = std::move(callback)](const Status& status) mutable {
                               on_complete();
                               end_pending_write(id);
                               callback(status, receipt);
                             });
            });
}

Result<std::vector<CatalogEntry>> DiskArray::scan_catalog(std::uint8_t disk_index,
                                                          const std::optional<ShardId>& previous,
                                                          std::size_t max_count) {
  auto entries = get_shards(disk_index).scan_catalog(previous ? &*previous : nullptr, max_count);
  check_catalog_status(disk_index, entries.status());
  return entries;
}

Result<std::vector<CatalogEntry>> DiskArray::list_shards(std::uint8_t disk_index, const Bytes& key) {
  auto entries = get_shards(disk_index)
                     .find_older_shards(key, {.epoch = std::numeric_limits<Epoch>::max()},
                                        std::numeric_limits<std::size_t>::max());
  check_catalog_status(disk_index, entries.status());
  return entries;
}

void DiskArray::check_catalog_status(std::uint8_t disk_index, const Status& status) {
  if (absl::IsDataLoss(status) && !std::exchange(units_[disk_index].failed, true))
    runtime_.get_logger().error("disk {} has failed: its shard catalog is unreadable: {}", disk_index,
                                get_message(status));
}

bool DiskArray::watch_pending_write(Version version) {
  const auto pending = pending_writes_.find(version.write_id);
  if (pending != pending_writes_.end()) pending->second.is_watched = true;
  return pending != pending_writes_.end();
}

void DiskArray::end_pending_write(const ShardId& id) {
  const auto pending = pending_writes_.find(id.version.write_id);
  if (--pending->second.shard_count > 0) return;
  const bool is_watched = pending->second.is_watched;
  pending_writes_.erase(pending);
  if (is_watched) on_change_(id.key);
}

Status DiskArray::check_acceptable(std::uint8_t disk_index, const IoTags& tags, bool is_write) {
  if (disk_index >= units_.size())
    return absl::InvalidArgumentError(fmt::format("the node has no disk {}", disk_index));
  if (is_failed(disk_index)) return absl::DataLossError("the disk has failed");
  if (tags.preload)
    return test_mode_ ? absl::OkStatus() : absl::PermissionDeniedError("preloading needs a test cluster");

  Disk& disk = get_disk(disk_index);
  if (!is_write && tags.io_class != IoClass::kScrub && is_stalled(disk)) return make_late_device_status();
  const std::size_t node_count = get_queued_count();
  const std::size_t percentage =
      qos::is_background(tags.io_class) || tags.feedback.is_reserved ? 100 : kSparePercentage;
  const std::size_t shared_capacity = (kMaxNodeQueue - (kMinDiskQueue * units_.size())) * percentage / 100;
  // A refused read goes to another disk, but a refused write comes back as repair.
  const bool may_queue_write =
      is_write && disk.get_queued_count() < kMaxWriteQueue && disk.estimate_wait(tags.io_class) < tags.timeout / 2;
  bool has_space =
      disk.get_queued_count() < kMaxDiskQueue * percentage / 100 && (may_queue_write || disk.has_space(tags.feedback));
  if (tags.io_class == IoClass::kRepair) {
    has_space = disk.get_repair_count() < kMaxRepairQueue;
  } else if (qos::is_background(tags.io_class)) {
    has_space = disk.get_background_count() - disk.get_repair_count() < kMaxLowPriorityQueue;
  }
  if (units_[disk_index].loading_count >= kMaxDiskQueue * percentage / 100) {
    // Repair waits for a busy source, but must not for a hung one. The scrub has no other source, and waits for both.
    if (tags.io_class != IoClass::kScrub && storage_.get_device().get_stall_duration() >= DeviceMonitor::kIoTimeout)
      return make_late_device_status();
    has_space = false;
  }
  if (is_write && !storage_.accepts_shards()) has_space = false;
  if (!has_space || (node_count >= shared_capacity && disk.get_queued_count() >= kMinDiskQueue)) {
    return make_busy_status("a disk queue is full", disk.estimate_wait(tags.io_class));
  }
  max_queued_count_ = std::max(max_queued_count_, node_count + 1);
  return absl::OkStatus();
}

void DiskArray::run_maintenance() {
  DeviceMonitor& device = storage_.get_device();
  device.advance_clock(runtime_.now());
  while (!loads_.empty() && device.get_clock() - loads_.begin()->second.start_time >= DeviceMonitor::kIoTimeout)
    finish_load(loads_.begin()->first, make_late_device_status());
  for (std::uint8_t index = 0; index < get_disk_count(); ++index) maintain_disk(index);
  if (runtime_.now() >= recheck_reset_time_) {
    recent_rechecks_.clear();
    recheck_reset_time_ = runtime_.now() + kRecheckInterval;
    absl::erase_if(recheck_failures_, [now = runtime_.now()](const auto& entry) {
      return now - entry.second.last_time > kRecheckFailureLifetime;
    });
  }
  is_full_ = storage_.get_free_bytes() < min_free_bytes_;
}

// If the node's own storage hangs too, the node is down as a whole until that recovers, and no disk has to be rebuilt.
void DiskArray::maintain_disk(std::uint8_t disk_index) {
  Unit& unit = units_[disk_index];
  const DeviceMonitor& node_device = storage_.get_device();
  unit.disk->set_device_delay(node_device.get_delay());
  unit.disk->run_maintenance();
  if (!unit.failed && unit.disk->get_stall_duration() >= kHangTimeout && node_device.get_delay() == Duration::zero()) {
    runtime_.get_logger().error("disk {} has failed: its device has completed no I/O for {} s", disk_index,
                                kHangTimeout / 1s);
    unit.failed = unit.has_hung = true;
    unit.disk->fail_io(IoKind::kWrite, absl::DataLossError("the disk has failed"));
  }
  if (is_stalled(*unit.disk)) unit.disk->fail_io(IoKind::kRead, make_late_device_status());
  if (unit.failed || unit.is_probing || !unit.disk->needs_probe()) return;
  unit.is_probing = true;
  unit.disk->submit_io(
      IoKind::kRead, {.io_class = IoClass::kScrub, .modeled_size = 4 * kKiB, .timeout = kProbeTimeout},
      [&unit](const Status& /*status*/, const qos::Receipt& /*receipt*/, Disk::Completion on_complete) {
        unit.is_probing = false;
        on_complete();
      });
}

bool DiskArray::has_recovered_disk() const {
  return std::ranges::any_of(units_, &Unit::has_hung) &&
         std::ranges::none_of(units_, [](const Unit& unit) { return is_stalled(*unit.disk); });
}

std::uint64_t DiskArray::get_reserve_bytes() const { return std::min(min_free_bytes_ / 2, kMaxReserveBytes); }

std::size_t DiskArray::get_queued_count() const {
  std::size_t count = 0;
  for (const Unit& unit : units_) count += unit.disk->get_queued_count();
  return count;
}

}  // namespace tierq
