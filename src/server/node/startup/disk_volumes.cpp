#include "server/node/startup/disk_volumes.h"

#include <fmt/format.h>

#include <set>

#include "runtime/completion.h"
#include "server/node/startup/volume_state.h"
#include "storage/store/log/log_recovery.h"
#include "storage/store/log/volume_jobs.h"

namespace tierq {
namespace {

Status make_refusal(Storage& storage, std::uint8_t disk_index, std::string_view cause) {
  return make_volume_refusal(storage.get_volume(disk_index), disk_index, cause);
}

Status make_empty_volume_refusal(Storage& storage, std::uint8_t disk_index) {
  return make_refusal(storage, disk_index,
                      fmt::format("the disk has been used, but this directory is empty. Mount its volume, or, if that "
                                  "is lost for good, create the file {} in the directory",
                                  kEmptyDiskMarkerName));
}

struct Inspection {
  LogState log;
  Status hole_status;  // Of an unused volume.
};

Result<Inspection> inspect_disk(Volume& volume) {
  Result<LogState> log = inspect_volume(volume);
  if (!log.ok()) return log.status();
  Status hole_status = log->superblock ? absl::OkStatus() : volume.check_hole_punching();
  return Inspection{std::move(*log), std::move(hole_status)};
}

class VolumeOpener {
 public:
  VolumeOpener(Runtime& runtime, Storage& storage, const NodeConfig& config, NodeMetadata& metadata)
      : runtime_(runtime), storage_(storage), config_(config), metadata_(metadata), logs_(config.disk_count) {}

  Task<Result<DiskVolumes>> open_volumes() {
    for (std::uint8_t index = 0; index < config_.disk_count; ++index) {
      if (!is_disk_detached(storage_, index)) continue;
      runtime_.get_logger().warn("disk {} is detached, until `tierq disk replace` or `tierq disk attach`", index);
      storage_.reopen_volume(index, std::nullopt);
      logs_[index].failure = absl::DataLossError("the disk is detached");
    }
    co_await run_on_all_disks(&VolumeOpener::check_disk);
    if (!refusal_.ok()) co_return refusal_;
    const bool is_disk_replaced = !replaced_disks_.empty();
    const bool has_log = std::ranges::any_of(logs_, [](const LogState& log) { return log.superblock.has_value(); });
    // A new index does not know which disks were used, but a node formats all of them together. If the index replaces a
    // lost one, every mount may be missing.
    for (std::uint8_t index = 0; metadata_.cluster_id == 0 && index < config_.disk_count; ++index) {
      const LogState& log = logs_[index];
      const bool may_be_used = has_log || (config_.is_declared_empty && is_mount_point(index));
      if (may_be_used && log.failure.ok() && !log.superblock && !log.has_empty_disk_marker)
        co_return make_empty_volume_refusal(storage_, index);
    }
    if (Status status = has_log ? check_added_disks() : absl::OkStatus(); !status.ok()) co_return status;
    if (is_disk_replaced || (has_log && metadata_.format_version < kLogFormatVersion)) {
      metadata_.format_version = std::max(metadata_.format_version, kLogFormatVersion);
      renew_store_ids();
      stage_node_metadata(batch_, metadata_);
      const Status status = co_await await_callback<Status>(
          runtime_, [&](const auto& on_durable) { storage_.write(std::move(batch_), on_durable); });
      if (status.ok() && is_disk_replaced) co_return DiskVolumes{.needs_restart = true};
    }
    if (has_log) co_await run_on_all_disks(&VolumeOpener::recover_disk);
    record_hangs();
    co_return DiskVolumes{std::move(logs_)};
  }

 private:
  using DiskStep = Task<Status> (VolumeOpener::*)(std::uint8_t disk_index);

  [[nodiscard]] bool is_mount_point(std::uint8_t disk_index) const {
    return config_.disk_source && !config_.disk_source->disks[disk_index].path.empty();
  }

  // A disk that passes its probes but hangs in every recovery would restart its node without end.
  void record_hangs() {
    for (std::uint8_t index = 0; config_.disk_source && index < config_.disk_count; ++index) {
      bool& may_recover = logs_[index].may_recover;
      if (std::exchange(config_.disk_source->disks[index].has_hung_at_start, may_recover)) may_recover = false;
    }
  }

  void renew_store_ids() {
    bool has_other_id = false;
    for (std::uint8_t index = 1; index < config_.disk_count; ++index)
      has_other_id = has_other_id || (logs_[index].superblock && !replaced_disks_.contains(index));
    for (const std::uint8_t index : replaced_disks_)
      stage_disk_replacement(batch_, metadata_, index, has_other_id, runtime_.get_random());
  }

  // An added mount point must be declared, as for `tierq disk add`.
  Status check_added_disks() {
    const auto stored = load_node_metadata(storage_);
    if (!stored.ok()) return stored.status();
    for (auto index = static_cast<std::uint8_t>(stored->value_or(NodeMetadata{}).store_ids.size());
         index < config_.disk_count; ++index) {
      const LogState& log = logs_[index];
      if (log.failure.ok() && !log.superblock && !log.has_empty_disk_marker && is_mount_point(index))
        return make_refusal(storage_, index, describe_missing_marker());
    }
    return absl::OkStatus();
  }

  Task<> run_on_all_disks(DiskStep step) {
    TaskScope tasks;
    for (std::uint8_t index = 0; index < config_.disk_count; ++index) tasks.spawn(run_on_disk(step, index));
    while (!tasks.is_empty()) co_await finish_signal_.wait();
  }

  Task<> run_on_disk(DiskStep step, std::uint8_t disk_index) {
    if (!logs_[disk_index].failure.ok()) co_return;
    const Status status = co_await (this->*step)(disk_index);
    if (absl::IsFailedPrecondition(status)) {
      refusal_.Update(status);
    } else if (!status.ok()) {
      runtime_.get_logger().error("disk {} has failed: {}: {}", disk_index, storage_.get_volume(disk_index).get_name(),
                                  get_message(status));
      logs_[disk_index].failure = absl::DataLossError(status.message());
      logs_[disk_index].may_recover = absl::IsDeadlineExceeded(status);
    }
    finish_signal_.notify();
  }

  Task<Status> check_disk(std::uint8_t disk_index) {
    auto inspection = co_await await_job(runtime_, storage_.get_volume(disk_index), &inspect_disk);
    if (absl::IsFailedPrecondition(inspection.status()) || absl::IsNotFound(inspection.status()) ||
        absl::IsPermissionDenied(inspection.status()))
      co_return make_refusal(storage_, disk_index, get_message(inspection.status()));
    if (!inspection.ok()) co_return inspection.status();
    const auto binding = ShardCatalog(storage_, disk_index).load_binding();
    if (!binding.ok()) co_return binding.status();
    LogState& log = logs_[disk_index] = std::move(inspection->log);
    log.binding = binding->value_or(VolumeBinding{});
    co_return log.superblock ? check_used_volume(disk_index, *log.superblock)
                             : check_unused_volume(disk_index, inspection->hole_status);
  }

  Status check_used_volume(std::uint8_t disk_index, const Superblock& superblock) {
    const auto refuse = [&](std::string_view cause) { return make_refusal(storage_, disk_index, cause); };
    const LogState& log = logs_[disk_index];
    if (superblock.volume_id != log.binding.volume_id && metadata_.cluster_id != 0) {
      if (Status status = check_volume_cluster(storage_, disk_index, log, metadata_.cluster_id); !status.ok())
        return status;
    }
    if (superblock.node_id != config_.id || superblock.disk_index != disk_index)
      return refuse(fmt::format("it is the volume of disk {} of node {}", superblock.disk_index, superblock.node_id));
    if (log.binding.volume_id != 0 && superblock.volume_id != log.binding.volume_id)
      return refuse(
          "it is another volume than the one that the node's index describes. Mount the disk's current volume");
    if (metadata_.cluster_id == 0 && !config_.is_declared_empty) {
      return refuse(
          "it has been used, but the node's index is empty. Mount the index's volume, or, if that is lost for good, "
          "start "
          "the node with --empty-disk, which rebuilds the index and keeps the shards");
    }
    return absl::OkStatus();
  }

  Status check_unused_volume(std::uint8_t disk_index, const Status& hole_status) {
    const auto refuse = [&](std::string_view cause) { return make_refusal(storage_, disk_index, cause); };
    const LogState& log = logs_[disk_index];
    if (!log.segment_sizes.empty()) return absl::DataLossError(fmt::format("its file {} is missing", kSuperblockName));
    if (log.binding.volume_id != 0 && !log.has_empty_disk_marker)
      return make_empty_volume_refusal(storage_, disk_index);
    if (absl::IsPermissionDenied(hole_status)) return refuse(describe_hole_failure(hole_status));
    if (absl::IsUnimplemented(hole_status)) {
      const std::string cause = describe_hole_failure(hole_status);
      // A store of an earlier version must open.
      if (metadata_.cluster_id == 0 || log.has_empty_disk_marker) return refuse(cause);
      runtime_.get_logger().error("{}: {}", storage_.get_volume(disk_index).get_name(), cause);
    }
    if (log.binding.volume_id != 0) {
      runtime_.get_logger().info("disk {} was replaced by an empty one", disk_index);
      ShardCatalog(storage_, disk_index).stage_unbinding(batch_);
      replaced_disks_.insert(disk_index);
    }
    return absl::OkStatus();
  }

  Task<Status> recover_disk(std::uint8_t disk_index) {
    if (!logs_[disk_index].superblock) co_return absl::OkStatus();
    co_return co_await recover_log(runtime_, storage_, disk_index, logs_[disk_index]);
  }

  Runtime& runtime_;
  Storage& storage_;
  const NodeConfig& config_;
  NodeMetadata& metadata_;
  std::vector<LogState> logs_;
  std::set<std::uint8_t> replaced_disks_;
  WriteBatch batch_;  // Unbinds the replaced disks.
  Status refusal_;
  Signal finish_signal_{runtime_};
};

}  // namespace

Task<Result<DiskVolumes>> open_disk_volumes(Runtime& runtime, Storage& storage, const NodeConfig& config,
                                            NodeMetadata& metadata) {
  VolumeOpener opener(runtime, storage, config, metadata);
  co_return co_await opener.open_volumes();
}

Status check_volume_cluster(Storage& storage, std::uint8_t disk_index, const LogState& log, std::uint64_t cluster_id) {
  if (!log.superblock || log.superblock->cluster_id == cluster_id) return absl::OkStatus();
  return make_refusal(
      storage, disk_index,
      fmt::format("it belongs to cluster {:016x}, but the node's is {:016x}", log.superblock->cluster_id, cluster_id));
}

}  // namespace tierq
