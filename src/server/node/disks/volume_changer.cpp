#include "server/node/disks/volume_changer.h"

#include <fmt/format.h>

#include "control/client/controller_link.h"
#include "server/node/startup/volume_state.h"
#include "storage/store/log/log_recovery.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxResultCount = 64;
constexpr Duration kPollInterval = 10ms;

// A write job of a closed volume runs once workers have released its directory, which the operator then unmounts. With
// a hung device that never happens.
constexpr Duration kReleaseTimeout = 1s;

// Lets the reply leave before the restart closes its connection.
constexpr Duration kRestartDelay = 100ms;

// Fails with the cause unless the volume may be formatted as `superblock`. A volume that has been formatted for this
// disk, but has no entries and is not `bound_volume_id`, is the remainder of an interrupted change.
Status check_volume_unused(const LogState& log, const Superblock& superblock, std::uint64_t bound_volume_id,
                           bool needs_marker) {
  const auto refuse = [](const std::string& cause) { return absl::FailedPreconditionError(cause); };
  if (const std::optional<Superblock>& found = log.superblock) {
    if (found->cluster_id != superblock.cluster_id)
      return refuse(fmt::format("it belongs to cluster {:016x}", found->cluster_id));
    if (found->node_id != superblock.node_id || found->disk_index != superblock.disk_index)
      return refuse(fmt::format("it is the volume of disk {} of node {}", found->disk_index, found->node_id));
    if (found->volume_id == bound_volume_id)
      return refuse("it is the disk's own volume. Mount the new one, or use this one again with `tierq disk attach`");
  }
  if (!log.segment_sizes.empty()) return refuse("it has the shards of an earlier disk. Mount an empty volume");
  if (needs_marker && !log.superblock && !log.has_empty_disk_marker) return refuse(describe_missing_marker());
  return absl::OkStatus();
}

Status format_unused_volume(Volume& volume, const Superblock& superblock, std::uint64_t bound_volume_id,
                            bool needs_marker) {
  const Result<LogState> log = inspect_volume(volume);
  Status status = log.ok() ? check_volume_unused(*log, superblock, bound_volume_id, needs_marker) : log.status();
  if (!status.ok()) return status;
  status = volume.check_hole_punching();
  if (!status.ok()) return absl::FailedPreconditionError(describe_hole_failure(status));
  return format_volume(volume, superblock, /*release_number=*/0);
}

Status check_own_volume(Volume& volume, std::uint64_t bound_volume_id) {
  const Result<LogState> log = inspect_volume(volume);
  if (!log.ok() || log->superblock.value_or(Superblock{}).volume_id == bound_volume_id) return log.status();
  return absl::FailedPreconditionError("it is not the disk's own volume. Mount that, or use `tierq disk replace`");
}

// Yields 0 if the disk has no volume.
Result<std::uint64_t> load_bound_volume_id(Storage& storage, std::uint8_t disk_index) {
  const auto binding = ShardCatalog(storage, disk_index).load_binding();
  if (!binding.ok()) return binding.status();
  return binding->value_or(VolumeBinding{}).volume_id;
}

}  // namespace

VolumeChanger::VolumeChanger(NodeState node, NodeMetadata& metadata, rpc::Server& server, Handlers handlers)
    : node_(node),
      metadata_(metadata),
      handlers_(std::move(handlers)),
      restart_timer_(node.runtime.get_timers(), [this] { handlers_.request_restart(); }) {
  server.register_handler<control::ListVolumes>(
      [this](const auto& /*request*/, const auto& responder) { responder.send_reply({list_volumes()}); });
  server.register_handler<control::ChangeVolume>(
      [this](const auto& request, const auto& responder) { tasks_.spawn(serve_change(request, responder)); });
}

std::vector<VolumeStatus> VolumeChanger::list_volumes() {
  std::vector<VolumeStatus> volumes;
  for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index) {
    Volume& volume = node_.storage.get_volume(index);
    volumes.push_back({volume.get_name(), is_disk_detached(node_.storage, index),
                       node_.disks.is_failed(index) ? std::nullopt : std::optional(volume.get_free_bytes())});
  }
  return volumes;
}

Task<> VolumeChanger::serve_change(control::ChangeVolume request, rpc::Responder<control::ChangeVolume> responder) {
  const std::uint64_t request_id = request.change.request_id;
  Status status = absl::UnavailableError("it is still changing a disk");
  if (const auto result = std::ranges::find(results_, request_id, &std::pair<std::uint64_t, Status>::first);
      result != results_.end()) {
    status = result->second;
  } else if (!std::exchange(is_changing_, true)) {
    status = co_await change_volume(request);
    is_changing_ = false;
    if (!is_transient(status)) results_.emplace_back(request_id, status);
    if (results_.size() > kMaxResultCount) results_.pop_front();
  }
  status.ok() ? responder.send_reply({}) : responder.send_error(status);
}

Task<Status> VolumeChanger::change_volume(control::ChangeVolume request) {
  const auto [node, disk_index] = request.change.disk;
  const DiskAction action = request.change.action;
  if (metadata_.format_version < kLogFormatVersion)
    co_return absl::UnavailableError("it has not learned of the upgrade's finalization");
  if (action == DiskAction::kAdd) co_return co_await add_disks();
  if (disk_index >= node_.disks.get_disk_count())
    co_return absl::NotFoundError(fmt::format("node {} runs without disk {}: use `tierq disk add`", node, disk_index));
  if (!node_.disks.is_failed(disk_index)) {
    if (action == DiskAction::kAttach) co_return absl::OkStatus();
    if (!request.is_drained) {
      co_return absl::FailedPreconditionError(
          fmt::format("disk {1} of node {0} is in use: run `tierq disk drain {0} {1}`, and wait until `tierq disk list "
                      "{0}` shows it as drained",
                      node, disk_index));
    }
  }
  if (action == DiskAction::kDetach) co_return co_await detach_disk(disk_index);
  const auto locations = load_locations();
  if (!locations.ok()) co_return locations.status();
  if (Status status = co_await detach_disk(disk_index); !status.ok()) co_return status;
  if (action == DiskAction::kAttach) co_return co_await attach_disk(disk_index, (*locations)[disk_index]);
  co_return co_await install_volume(disk_index, (*locations)[disk_index]);
}

Result<std::vector<DiskLocation>> VolumeChanger::load_locations() {
  const auto refuse = [&](std::string_view cause) {
    return absl::FailedPreconditionError(fmt::format("the configuration of node {} {}", node_.config.id, cause));
  };
  if (!node_.config.disk_source) return refuse("cannot be read again");
  auto locations = node_.config.disk_source->load_disks();
  if (!locations.ok()) return refuse("is invalid: " + get_message(locations.status()));
  if (locations->size() >= node_.disks.get_disk_count()) return locations;
  return refuse(fmt::format("lists {} disks, but the node has {}", locations->size(), node_.disks.get_disk_count()));
}

Task<Status> VolumeChanger::add_disks() {
  const auto locations = load_locations();
  if (!locations.ok()) co_return locations.status();
  if (locations->size() == node_.disks.get_disk_count()) {
    co_return absl::FailedPreconditionError(
        fmt::format("node {} has all {} disks of its configuration: append a [[disk]] table to its file first",
                    node_.config.id, locations->size()));
  }
  Status status;
  for (std::uint8_t index = node_.disks.get_disk_count(); status.ok() && index < locations->size(); ++index)
    status = co_await install_volume(index, (*locations)[index]);
  co_return status;
}

// Afterwards no callback of the index can reach the disk's shard store.
Task<Status> VolumeChanger::detach_disk(std::uint8_t disk_index) {
  const bool was_detached = is_disk_detached(node_.storage, disk_index);
  node_.disks.detach_disk(disk_index);
  VolumeJobs closed_volume(node_.storage.get_volume(disk_index));
  node_.storage.reopen_volume(disk_index, std::nullopt);
  handlers_.on_disk_changed();
  Signal release_signal(node_.runtime);
  closed_volume.submit_write([](Volume& /*volume*/) { return absl::OkStatus(); },
                             [&](const Status& /*status*/) { release_signal.notify(); });
  co_await release_signal.wait_until(node_.runtime.now() + kReleaseTimeout);
  while (node_.disks.has_pending_reads(disk_index)) co_await sleep_for(node_.runtime, kPollInterval);
  WriteBatch batch;
  stage_disk_detachment(batch, disk_index, /*is_detached=*/true);
  const Status status = co_await write_batch(std::move(batch));
  if (status.ok() && !was_detached) node_.runtime.get_logger().info("disk {} is detached", disk_index);
  co_return status;
}

template <typename Job>
Task<Status> VolumeChanger::open_volume(std::uint8_t disk_index, DiskLocation location, Job job) {
  node_.storage.reopen_volume(disk_index, location.is_failed ? std::nullopt : std::optional(location.path));
  Volume& volume = node_.storage.get_volume(disk_index);
  Status status = absl::FailedPreconditionError("its [[disk]] table has failed = true");
  if (!location.is_failed) status = co_await await_job(node_.runtime, volume, std::move(job));
  if (status.ok()) co_return status;
  status = make_volume_refusal(volume, disk_index, get_message(status));
  node_.storage.reopen_volume(disk_index, std::nullopt);
  co_return status;
}

Task<Status> VolumeChanger::commit_volume(std::uint8_t disk_index, DiskLocation location, WriteBatch batch) {
  std::vector<DiskLocation>& disks = node_.config.disk_source->disks;
  disks.resize(std::max<std::size_t>(disks.size(), disk_index + 1));
  disks[disk_index] = std::move(location);
  stage_disk_detachment(batch, disk_index, /*is_detached=*/false);
  return write_batch(std::move(batch));
}

// The disk's log needs a recovery, and it has missed writes. So it rejoins its groups as after a restart.
Task<Status> VolumeChanger::attach_disk(std::uint8_t disk_index, DiskLocation location) {
  const Result<std::uint64_t> bound_volume_id = load_bound_volume_id(node_.storage, disk_index);
  if (!bound_volume_id.ok()) co_return bound_volume_id.status();
  auto check_volume = [id = *bound_volume_id](Volume& volume) { return check_own_volume(volume, id); };
  Status status = co_await open_volume(disk_index, location, check_volume);
  if (status.ok()) status = co_await commit_volume(disk_index, std::move(location), {});
  if (status.ok()) restart_timer_.start_at(node_.runtime.now() + kRestartDelay);
  co_return status;
}

// The volume is formatted first, so that the index never describes one that a start would take for a missing mount.
Task<Status> VolumeChanger::install_volume(std::uint8_t disk_index, DiskLocation location) {
  const Result<std::uint64_t> bound_volume_id = load_bound_volume_id(node_.storage, disk_index);
  if (!bound_volume_id.ok()) co_return bound_volume_id.status();
  Random& random = node_.runtime.get_random();
  const bool is_added = disk_index == node_.disks.get_disk_count();
  const Superblock superblock{.cluster_id = metadata_.cluster_id,
                              .node_id = node_.config.id,
                              .disk_index = disk_index,
                              .volume_id = random.draw_bits() | 1U};
  auto format_job = [superblock, id = *bound_volume_id, needs_marker = !is_added || !location.path.empty()](
                        Volume& volume) { return format_unused_volume(volume, superblock, id, needs_marker); };
  if (Status status = co_await open_volume(disk_index, location, format_job); !status.ok()) co_return status;

  const LogState log{.superblock = superblock, .release_mark = 0, .binding = {.volume_id = superblock.volume_id}};
  const ShardCatalog catalog(node_.storage, disk_index);
  WriteBatch batch;
  if (is_added) {
    metadata_.store_ids.push_back(random.draw_bits());
  } else {
    bool has_other_store_id = false;
    for (std::uint8_t index = 1; index < node_.disks.get_disk_count(); ++index) {
      has_other_store_id |= !node_.disks.is_failed(index) && node_.maps.get_map().is_disk_up({node_.config.id, index});
    }
    catalog.stage_unbinding(batch);
    stage_disk_replacement(batch, metadata_, disk_index, has_other_store_id, random);
  }
  catalog.stage_binding(batch, log.binding);
  stage_node_metadata(batch, metadata_);
  const std::uint32_t previous_tag = load_replacement_tag(node_.storage);
  if (Status status = co_await commit_volume(disk_index, std::move(location), std::move(batch)); !status.ok())
    co_return status;
  node_.runtime.get_logger().info("disk {} has the new volume {}", disk_index,
                                  node_.storage.get_volume(disk_index).get_name());
  if (load_replacement_tag(node_.storage) != previous_tag) {
    // The disk keeps its store id and its slots, so only a new boot epoch tells the writers that their shards are gone.
    // The node has no other disk that a restart could interrupt.
    restart_timer_.start_at(node_.runtime.now() + kRestartDelay);
  } else {
    node_.disks.open_disk(disk_index, log);
    handlers_.on_disk_changed();
  }
  co_return absl::OkStatus();
}

Task<Status> VolumeChanger::write_batch(WriteBatch batch) {
  co_return co_await await_callback<Status>(
      node_.runtime, [&](const auto& on_durable) { node_.storage.write(std::move(batch), on_durable); });
}

}  // namespace tierq
