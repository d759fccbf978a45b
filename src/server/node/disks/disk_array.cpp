#include "server/node/disks/disk_array.h"

#include <fmt/core.h>

#include <ranges>

#include "storage/device/device_disk.h"
#include "storage/device/modeled_disk.h"
#include "storage/device/simulated_device.h"
#include "storage/protocol/space_refusal.h"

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
// as long as it accepts new records. It always accepts an empty one, which the abort of an upload has to write.
constexpr std::uint64_t kMaxMarkSize = 1;

// The reserve of the default `min_free_bytes`. A larger value refuses shards earlier, but no more records or marks.
constexpr std::uint64_t kMaxReserveBytes = 128 * kMiB;

// In rounds of maintenance. One late pass of the event loop must not make the node's disks seem slow.
constexpr double kRepairFractionSmoothing = 8;

// Of the mean weight of the repair I/O at the node's disks. With a lower factor, reads avoid more disks, and their tail
// grows. journal/2403-reads-avoid-the-bottlenecks-of-a-repair.md has the sweep.
constexpr double kBottleneckWeightFactor = 3;

constexpr Duration kScrubTimeout = 24h;
constexpr Duration kProbeTimeout = 2s;
constexpr int kMaxFailedProbeCount = 4;

// A device that ends its I/O with errors after a timeout has not recovered.
constexpr int kRecoveryProbeCount = 2;

// Half of the interval of the node's periodic work, whose CPU time and index writes a probe would otherwise measure.
constexpr Duration kProbeDelay = 125ms;

// A disk fails if its device completes no I/O for this long. A hard disk may retry a sector for 7 s.
constexpr Duration kHangTimeout = 10s;

// Between two reads of a suspect shard that others keep asking for.
constexpr Duration kRecheckInterval = 1s;
constexpr Duration kFirstRecheckDelay = 200ms;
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
                     MonitoredStorage& storage, const Policy& policy, std::vector<LogState> logs)
    : runtime_(runtime),
      storage_(storage),
      min_free_bytes_(config.min_free_bytes),
      test_mode_(config.test_mode),
      has_real_devices_(!config.simulate_disks && !config.simulated_device),
      are_disks_modeled_(config.simulate_disks),
      make_disk_([&config, nominal_profile, &runtime, &policy] {
        return make_disk(config, nominal_profile, runtime, policy);
      }) {
  for (std::uint8_t index = 0; index < config.disk_count; ++index) open_disk(index, logs[index]);
  run_maintenance();
}

// A replaced disk keeps its queue, whose counters only grow, and whose cost model follows the new device.
void DiskArray::open_disk(std::uint8_t disk_index, const LogState& log) {
  if (disk_index == units_.size()) units_.push_back({.disk = make_disk_()});
  Unit& unit = units_[disk_index];
  unit.shards = std::make_unique<ShardStore>(runtime_, storage_, disk_index, log);
  unit.shards->set_stage_handler(
      [this, disk_index](WriteBatch& batch, const Bytes& key) { on_stage_(batch, disk_index, key); });
  unit.failed = false;
  unit.has_hung = log.may_recover;
  unit.failed_probe_count = 0;
}

void DiskArray::detach_disk(std::uint8_t disk_index) {
  Unit& unit = units_[disk_index];
  unit.failed = true;
  unit.has_hung = false;
  for (const IoKind kind : {IoKind::kRead, IoKind::kWrite})
    unit.disk->fail_io(kind, absl::DataLossError("the disk has failed"));
  unit.shards->detach_volume();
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
    submit_unshared_read(disk_index, std::move(id), tags,
                         verify_data ? ShardReadMode::kVerified : ShardReadMode::kUnverified, std::move(callback));
    return;
  }

  ++counters_.read_count;
  SharedRead& read = shared_reads_[read_key];
  read.callbacks.push_back(std::move(callback));
  read.io = &submit_io(disk_index, IoKind::kRead, tags,
                       [this, disk_index, read_key, id = std::move(id)](
                           const Status& status, const qos::Receipt& receipt, Disk::Completion on_complete) {
                         auto finished = shared_reads_.extract(read_key);
                         load_shard(disk_index, id, ShardReadMode::kUnverified, status, receipt, std::move(on_complete),
                                    std::move(finished.mapped().callbacks));
                       });
}

void DiskArray::scrub_shard(std::uint8_t disk_index, const CatalogEntry& entry, ReadCallback callback) {
  const IoTags tags{.io_class = IoClass::kScrub, .modeled_size = entry.modeled_size, .timeout = kScrubTimeout};
  const Status status = check_acceptable(disk_index, tags);
  status.ok() ? submit_unshared_read(disk_index, entry.id, tags, ShardReadMode::kFromDevice, std::move(callback))
              : callback(status, {});
}

void DiskArray::submit_unshared_read(std::uint8_t disk_index, ShardId id, const IoTags& tags, ShardReadMode mode,
                                     ReadCallback callback) {
  submit_io(disk_index, IoKind::kRead, tags,
            [this, disk_index, mode, id = std::move(id), callback = std::move(callback)](
                const Status& status, const qos::Receipt& receipt, Disk::Completion on_complete) mutable {
              ReadCallbacks callbacks;
              callbacks.push_back(std::move(callback));
              load_shard(disk_index, id, mode, status, receipt, std::move(on_complete), std::move(callbacks));
            });
}

Disk::Io& DiskArray::submit_io(std::uint8_t disk_index, IoKind kind, IoTags tags, Disk::Callback callback) {
  Disk& disk = get_disk(disk_index);
  // A real device would seem slow beside I/O that its scheduler does not know of.
  if (has_real_devices_ && std::exchange(tags.preload, false)) tags.feedback = {.deadline = tags.timeout};
  if (tags.io_class == IoClass::kRepair) {
    update_repair_ceiling(disk);
  } else if (qos::is_background(tags.io_class)) {
    disk.set_class_ceiling(tags.io_class, cpu_pressure_.get_background_fraction());
  }
  return disk.submit_io(kind, tags, std::move(callback));
}

// The share is what the disks of a repair need in order to average the floor.
double DiskArray::get_repair_fraction() const {
  return std::max(cpu_pressure_.get_background_fraction(), repair_share_);
}

// A repair lasts until its busiest disks have finished, and they get only the time that the tenants leave. The node's
// other disks are a sample of the cluster, to which the tenants' reads can move.
void DiskArray::mark_repair_bottlenecks() {
  double total_weight = 0;
  for (const Unit& unit : units_) total_weight += unit.disk->sum_repair_weights();
  const double min_weight = kBottleneckWeightFactor * total_weight / static_cast<double>(units_.size());
  for (Unit& unit : units_) unit.disk->set_repair_bottleneck(unit.disk->sum_repair_weights() > min_weight);
}

// CPU time belongs to the node, so the disks that have repair I/O also get the fractions of those that have none.
void DiskArray::update_repair_ceiling(Disk& disk) {
  const auto active_count = std::ranges::count_if(
      units_, [&](const Unit& unit) { return unit.disk.get() == &disk || unit.disk->get_repair_count() > 0; });
  const double ceiling = get_repair_fraction() * static_cast<double>(units_.size()) / static_cast<double>(active_count);
  disk.set_class_ceiling(IoClass::kRepair, std::min(ceiling, repair_ceiling_));
}

void DiskArray::load_shard(std::uint8_t disk_index, const ShardId& id, ShardReadMode mode, const Status& io_status,
                           const qos::Receipt& receipt, Disk::Completion on_complete, ReadCallbacks callbacks) {
  if (!io_status.ok()) {
    for (ReadCallback& callback : callbacks) callback(io_status, receipt);
    return;
  }
  if (auto cached = mode == ShardReadMode::kUnverified ? get_shards(disk_index).find_cached_shard(id) : std::nullopt) {
    on_complete();
    const Result<ShardView> shard(std::move(*cached));
    for (ReadCallback& callback : callbacks) callback(shard, receipt);
    return;
  }
  ++units_[disk_index].loading_count;
  const std::uint64_t load_id = next_load_id_++;
  loads_.emplace(load_id, Load{storage_.get_device().get_clock(), receipt, std::move(callbacks), disk_index,
                               mode == ShardReadMode::kFromDevice ? std::optional(id) : std::nullopt});
  get_shards(disk_index)
      .start_read(id, mode,
                  [this, disk_index, id, mode, load_id,
                   on_complete = std::move(on_complete)](const Result<ShardView>& shard) mutable {
                    on_complete();
                    --units_[disk_index].loading_count;
                    if (const auto read = device_reads_.extract(load_id))
                      storage_.get_device().finish_read(read.mapped());
                    if (!shard.ok()) {
                      mark_suspect_shard(disk_index, id, shard.status());
                    } else if (mode != ShardReadMode::kUnverified) {
                      restore_suspect_shard(disk_index, id, *shard);
                    }
                    finish_load(load_id, shard);
                  });
  if (are_disks_modeled_ && loads_.contains(load_id))
    device_reads_.emplace(load_id, storage_.get_device().start_read());
}

void DiskArray::finish_load(std::uint64_t load_id, const Result<ShardView>& shard) {
  const auto entry = loads_.find(load_id);
  if (entry == loads_.end()) return;
  Load load = std::move(entry->second);
  loads_.erase(entry);
  for (ReadCallback& callback : load.callbacks) callback(shard, load.receipt);
}

// The page cache may still have a shard that the scrub has found damaged on the device, which is then stored again.
bool DiskArray::recheck_shard(std::uint8_t disk_index, const CatalogEntry& entry) {
  const ShardId& id = entry.id;
  const ReadKey key(id.version.write_id, id.stripe, id.shard_index, disk_index, false);
  const IoTags tags{.io_class = IoClass::kScrub, .modeled_size = entry.modeled_size, .timeout = kRecheckTimeout};
  // A repair that succeeds asks only once, and a read of the shard may hang the disk.
  const TimePoint request_time = runtime_.now();
  const TimePoint first_time =
      recheck_failures_.try_emplace(key, RecheckFailures{request_time, request_time}).first->second.first_time;
  if (request_time - first_time >= kFirstRecheckDelay && check_acceptable(disk_index, tags).ok() &&
      recent_rechecks_.insert(key).second) {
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

bool DiskArray::add_suspect_mark(std::uint8_t disk_index, const ShardId& id) {
  if (!get_shards(disk_index).mark_suspect(id)) return false;
  ++counters_.corrupt_shard_count;
  recheck_failures_.erase({id.version.write_id, id.stripe, id.shard_index, disk_index, false});
  return true;
}

// If the shard's entry in the catalog is unreadable too, it counts as missing without a mark.
void DiskArray::mark_suspect_shard(std::uint8_t disk_index, const ShardId& id, const Status& status) {
  if (is_failed(disk_index) || (!add_suspect_mark(disk_index, id) && get_shards(disk_index).find_entry(id).ok()))
    return;
  runtime_.get_logger().error("a shard on disk {} is unreadable, and will be rebuilt: {}", disk_index,
                              get_message(status));
  storage_.write({}, [this, key = id.key](const Status& /*status*/) { on_change_(key); });
}

// It is written again, because the place that has failed once may fail again.
void DiskArray::restore_suspect_shard(std::uint8_t disk_index, const ShardId& id, const ShardView& shard) {
  const std::optional<CatalogEntry> entry = get_shards(disk_index).find_entry(id).value_or(std::nullopt);
  if (!entry || !entry->is_suspect || is_failed(disk_index)) return;
  get_shards(disk_index)
      .start_write(*entry, {shard.checksums, Bytes(shard.data.bytes)},
                   [this, key = id.key](const Status& /*status*/) { on_change_(key); });
}

void DiskArray::write_shard(std::uint8_t disk_index, ShardId id, std::string_view data, const ShardChecksums& checksums,
                            const IoTags& tags, WriteCallback callback) {
  const auto lacks_space = [&](std::uint8_t index) {
    return tags.modeled_size > 0 && is_full(index) &&
           (tags.modeled_size > kMaxMarkSize ||
            std::min(storage_.get_free_bytes(), get_shards(index).get_free_bytes()) < get_reserve_bytes());
  };
  const auto refuses_shard = [&](std::uint8_t index) { return is_failed(index) || lacks_space(index); };
  const Status refusal =
      disk_index < units_.size() && !is_failed(disk_index) && lacks_space(disk_index)
          ? make_space_refusal(min_free_bytes_,
                               std::ranges::all_of(std::views::iota(std::uint8_t{0}, get_disk_count()), refuses_shard))
          : check_acceptable(disk_index, tags, /*is_write=*/true);
  if (!refusal.ok()) {
    callback(refusal, {});
    return;
  }
  Shard shard{checksums, Bytes(data)};
  if (!verify_shard(shard.data, id.shard_index, checksums)) {
    runtime_.get_logger().warn("refusing a shard for disk {} that was corrupted in transit", disk_index);
    callback(absl::UnavailableError("the shard was corrupted in transit"), {});
    return;
  }
  submit_write(disk_index, {.id = std::move(id), .modeled_size = tags.modeled_size}, std::move(shard), tags,
               std::move(callback));
}

void DiskArray::rewrite_shard(std::uint8_t disk_index, ShardId id, const ShardView& shard, const IoTags& tags,
                              WriteCallback callback) {
  if (const Status status = check_acceptable(disk_index, tags, /*is_write=*/true); !status.ok()) {
    callback(status, {});
    return;
  }
  submit_write(disk_index, {.id = std::move(id), .modeled_size = tags.modeled_size},
               {shard.checksums, Bytes(shard.data.bytes)}, tags, std::move(callback));
}

void DiskArray::submit_write(std::uint8_t disk_index, CatalogEntry entry, Shard shard, const IoTags& tags,
                             WriteCallback callback) {
  ++pending_writes_[entry.id.version.write_id].shard_count;
  // The end of the write looks up an earlier copy of the shard.
  const Bytes key = get_shards(disk_index).get_catalog().make_catalog_key(entry.id);
  if (storage_.is_cached(key)) {
    queue_write(disk_index, std::move(entry), std::move(shard), tags, std::move(callback));
    return;
  }
  ++units_[disk_index].loading_count;
  storage_.read(key, /*allows_file_range=*/false,
                [this, disk_index, entry = std::move(entry), shard = std::move(shard), tags,
                 callback = std::move(callback)](const auto& /*value*/) mutable {
                  --units_[disk_index].loading_count;
                  queue_write(disk_index, std::move(entry), std::move(shard), tags, std::move(callback));
                });
}

void DiskArray::queue_write(std::uint8_t disk_index, CatalogEntry entry, Shard shard, const IoTags& tags,
                            WriteCallback callback) {
  if (is_failed(disk_index)) {
    end_pending_write(entry.id);
    callback(absl::DataLossError("the disk has failed"), {});
    return;
  }
  submit_io(disk_index, IoKind::kWrite, tags,
            [this, disk_index, entry = std::move(entry), shard = std::move(shard), callback = std::move(callback)](
                const Status& io_status, const qos::Receipt& receipt, Disk::Completion on_complete) mutable {
              if (!io_status.ok() || is_failed(disk_index)) {
                on_complete();
                end_pending_write(entry.id);
                callback(io_status.ok() ? absl::DataLossError("the disk has failed") : io_status, receipt);
                return;
              }
              std::optional<std::uint64_t> write_id;
              if (are_disks_modeled_) write_id = storage_.get_device().start_write(shard.data.size());
              auto on_durable = [this, id = entry.id, write_id, receipt, on_complete = std::move(on_complete),
                                 callback = std::move(callback)](const Status& status) mutable {
                if (write_id) storage_.get_device().finish_write(*write_id);
                on_complete();
                end_pending_write(id);
                callback(status, receipt);
              };
              get_shards(disk_index).start_write(std::move(entry), std::move(shard), std::move(on_durable));
            });
}

Task<Result<std::vector<ListedEntry>>> DiskArray::scan_log(std::uint8_t disk_index, LogAddress begin, LogAddress end,
                                                           std::size_t max_count) {
  auto entries = co_await get_shards(disk_index).get_catalog().read_log(runtime_, begin, end, max_count);
  check_catalog_status(disk_index, entries.status());
  co_return entries;
}

Task<Result<std::vector<CatalogEntry>>> DiskArray::scan_catalog(std::uint8_t disk_index,
                                                                std::optional<ShardId> previous,
                                                                std::size_t max_count) {
  const ShardId* previous_id = previous ? &*previous : nullptr;
  auto entries = co_await get_shards(disk_index).get_catalog().read_catalog(runtime_, previous_id, max_count);
  check_catalog_status(disk_index, entries.status());
  co_return entries;
}

Task<Result<std::vector<CatalogEntry>>> DiskArray::list_shards(std::uint8_t disk_index, Bytes key) {
  auto entries = co_await get_shards(disk_index)
                     .get_catalog()
                     .read_older_shards(runtime_, key, {.epoch = std::numeric_limits<Epoch>::max()}, std::nullopt,
                                        std::numeric_limits<std::size_t>::max());
  check_catalog_status(disk_index, entries.status());
  co_return entries;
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

void DiskArray::expire_loads() {
  const Duration max_start_time = storage_.get_device().get_clock() - DeviceMonitor::kIoTimeout;
  for (auto load = loads_.begin(); load != loads_.end() && load->second.start_time <= max_start_time;) {
    const std::uint64_t load_id = load->first;
    if (!load->second.scrubbed_id || is_failed(load->second.disk_index))
      finish_load(load_id, make_late_device_status());
    load = loads_.upper_bound(load_id);
  }
}

void DiskArray::run_maintenance() {
  storage_.get_device().advance_clock(runtime_.now());
  expire_loads();
  mark_repair_bottlenecks();
  mean_repair_fraction_ += (get_repair_fraction() - mean_repair_fraction_) / kRepairFractionSmoothing;
  for (std::uint8_t index = 0; index < get_disk_count(); ++index) maintain_disk(index);
  if (runtime_.now() >= recheck_reset_time_) {
    recent_rechecks_.clear();
    recheck_reset_time_ = runtime_.now() + kRecheckInterval;
    absl::erase_if(recheck_failures_, [now = runtime_.now()](const auto& entry) {
      return now - entry.second.last_time > kRecheckFailureLifetime;
    });
  }
  is_index_full_ = storage_.get_free_bytes() < min_free_bytes_;
}

// If the node's own storage hangs too, the node is down as a whole until that recovers, and no disk has to be rebuilt.
void DiskArray::maintain_disk(std::uint8_t disk_index) {
  Unit& unit = units_[disk_index];
  const DeviceMonitor& node_device = storage_.get_device();
  unit.disk->set_device_delay(node_device.get_delay());
  unit.disk->set_cpu_fraction(mean_repair_fraction_);
  if (unit.disk->get_repair_count() > 0) update_repair_ceiling(*unit.disk);
  unit.disk->run_maintenance();
  if (!unit.failed && unit.disk->get_stall_duration() >= kHangTimeout && node_device.get_delay() == Duration::zero()) {
    runtime_.get_logger().error("disk {} has failed: its device has completed no I/O for {} s", disk_index,
                                kHangTimeout / 1s);
    for (const auto& [load_id, load] : loads_) {
      if (load.disk_index == disk_index && load.scrubbed_id)
        mark_suspect_shard(disk_index, *load.scrubbed_id, make_late_device_status());
    }
    unit.failed = unit.has_hung = true;
    unit.disk->fail_io(IoKind::kWrite, absl::DataLossError("the disk has failed"));
  }
  if (is_stalled(*unit.disk)) {
    unit.disk->fail_io(IoKind::kRead, make_late_device_status());
    unit.passed_probe_count = 0;
  } else if (unit.has_hung) {
    start_probe(disk_index);
  }
  if (is_failed(disk_index)) return;
  unit.is_volume_full = unit.shards->get_free_bytes() < min_free_bytes_;
  free_space(disk_index);
  if (unit.disk->needs_probe()) start_probe(disk_index);
}

void DiskArray::start_probe(std::uint8_t disk_index) {
  Unit& unit = units_[disk_index];
  if (std::exchange(unit.is_probing, true)) return;
  const qos::Feedback feedback{.limit_delay = are_disks_modeled_ ? Duration::zero() : kProbeDelay};
  unit.disk->submit_io(
      IoKind::kRead,
      {.io_class = IoClass::kScrub, .feedback = feedback, .modeled_size = 4 * kKiB, .timeout = kProbeTimeout},
      [this, &unit, disk_index](const Status& status, const qos::Receipt& /*receipt*/, Disk::Completion on_complete) {
        auto on_done = [this, disk_index, on_complete = std::move(on_complete)](const Status& result) mutable {
          on_complete();
          finish_probe(disk_index, result);
        };
        // A recovery of the log would wait behind a write job that still hangs.
        status.ok() && (!are_disks_modeled_ || unit.has_hung)
            ? unit.shards->start_probe(std::move(on_done), /*waits_for_writes=*/unit.has_hung)
            : on_done(status);
      });
}

// A failed write fails its disk, but an idle disk would keep its slots until then.
void DiskArray::finish_probe(std::uint8_t disk_index, const Status& status) {
  Unit& unit = units_[disk_index];
  unit.is_probing = false;
  if (unit.has_hung) {
    unit.passed_probe_count = status.ok() ? std::min(unit.passed_probe_count + 1, kRecoveryProbeCount) : 0;
    return;
  }
  if (status.ok()) unit.failed_probe_count = 0;
  if (!absl::IsDataLoss(status) || ++unit.failed_probe_count < kMaxFailedProbeCount) return;
  unit.failed_probe_count = 0;
  unit.failed = true;
  runtime_.get_logger().error("disk {} has failed: {} reads of random blocks in a row have failed: {}", disk_index,
                              kMaxFailedProbeCount, get_message(status));
}

// The model has no cost for it. A disk that is nearly full must not wait for the tenants' load to fall.
void DiskArray::free_space(std::uint8_t disk_index) {
  Unit& unit = units_[disk_index];
  if (unit.is_freeing_space || is_failed(disk_index) || !unit.shards->is_maintenance_due()) return;
  unit.is_freeing_space = true;
  const IoTags tags{
      .io_class = unit.shards->get_free_bytes() < 2 * min_free_bytes_ ? IoClass::kRepair : IoClass::kScrub,
      .modeled_size = kVolumeBlockSize,
      .timeout = kProbeTimeout,
      .preload = are_disks_modeled_};
  submit_io(
      disk_index, IoKind::kWrite, tags,
      [this, &unit, disk_index](const Status& status, const qos::Receipt& /*receipt*/, Disk::Completion on_complete) {
        auto on_done = [this, &unit, disk_index, on_complete = std::move(on_complete)](const Status& result) mutable {
          on_complete();
          unit.is_freeing_space = false;
          if (result.ok()) free_space(disk_index);
        };
        status.ok() ? unit.shards->start_maintenance(std::move(on_done)) : on_done(status);
      });
}

bool DiskArray::has_full_disk() const { return is_index_full_ || std::ranges::any_of(units_, &Unit::is_volume_full); }

std::uint64_t DiskArray::get_free_bytes(std::uint64_t reserve_bytes) const {
  absl::btree_map<std::uint64_t, std::uint64_t> free_bytes;  // By file system.
  for (const Unit& unit : units_) {
    if (!unit.failed && !unit.shards->has_failed())
      free_bytes[unit.shards->get_volume().get_file_system_id()] = unit.shards->get_volume().get_free_bytes();
  }
  std::uint64_t sum = 0;
  for (const auto& [id, byte_count] : free_bytes) sum += byte_count - std::min(byte_count, reserve_bytes);
  return sum;
}

bool DiskArray::has_recovered_disk() const {
  const auto has_recovered = [](const Unit& unit) {
    return unit.has_hung && unit.passed_probe_count == kRecoveryProbeCount;
  };
  return std::ranges::any_of(units_, has_recovered) &&
         std::ranges::none_of(units_, [](const Unit& unit) { return is_stalled(*unit.disk); });
}

std::uint64_t DiskArray::get_reserve_bytes() const { return std::min(min_free_bytes_ / 2, kMaxReserveBytes); }

std::size_t DiskArray::get_queued_count() const {
  std::size_t count = 0;
  for (const Unit& unit : units_) count += unit.disk->get_queued_count();
  return count;
}

}  // namespace tierq
