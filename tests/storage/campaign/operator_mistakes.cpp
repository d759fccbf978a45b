#include "storage/campaign/operator_mistakes.h"

#include <sstream>

#include <fmt/core.h>

#include "runtime/storage_keys.h"

namespace tierq::campaign {

bool has_same_data(const SimDisk& left, const SimDisk& right) {
  const auto load_entries = [](const SimDisk& disk) {
    SimDisk::Entries entries = disk.get_entries();
    for (const std::string_view name : {"processes", "writes", "peers"})
      entries.erase(make_storage_key(KeySpace::kNodeMetadata, name));
    return entries;
  };
  SimDisk::Entries entries = load_entries(left);
  SimDisk::Entries expected = load_entries(right);
  // Every start lets the index take the tails of the node's own logs, which adds keys and moves the segments' ends.
  constexpr std::array kReplayedSpaces{KeySpace::kShardCatalog, KeySpace::kLogEntry, KeySpace::kErasedExtent,
                                       KeySpace::kDirtyKeyQueue};
  const auto is_segment_end = [](const auto& entry) { return KeySpace{entry.first.front()} == KeySpace::kLogSegment; };
  absl::erase_if(expected, is_segment_end);
  absl::erase_if(entries, [&](const auto& entry) {
    return is_segment_end(entry) ||
           (!expected.contains(entry.first) && std::ranges::count(kReplayedSpaces, KeySpace{entry.first.front()}) > 0);
  });
  return entries == expected;
}

void OperatorMistakes::unmount_volume(NodeId node, bool is_declared_empty) {
  SimProcess& process = cluster_.get_node_process(node);
  process.get_logger().info("fault: unmount the volume{}", is_declared_empty ? ", and declare the disk empty" : "");
  cluster_.kill_process(process, CrashKind::kPowerLoss);
  volumes_.try_emplace(node, cluster_.get_node_disk(node));
  cluster_.get_node_disk(node).wipe_contents();
  cluster_.set_disk_declared_empty(node, is_declared_empty);
  check_invariant(cluster_.restart_process(process).ok(), "a node did not restart without its volume");
}

void OperatorMistakes::remount_volumes() {
  for (auto& [node, disk] : std::exchange(volumes_, {})) {
    SimProcess& process = cluster_.get_node_process(node);
    process.get_logger().info("fault: remount the volume");
    cluster_.kill_process(process);
    cluster_.get_node_disk(node) = std::move(disk);
    check_invariant(cluster_.restart_process(process).ok(), "a node did not restart with its volume");
  }
}

Status OperatorMistakes::import_unmounted_volumes() {
  std::vector<SimDisk> volumes;
  for (auto& [node, disk] : std::exchange(volumes_, {})) volumes.push_back(std::move(disk));
  return import_volumes(volumes, {.is_latest = true});
}

Result<ImportResult> OperatorMistakes::import_volume(SimDisk volume, const ImportOptions& options) {
  Runtime& runtime = cluster_.get_simulator().get_supervisor();
  SimStorage storage(runtime, volume);
  return cluster_.get_simulator().run_task(tierq::import_volume(runtime, cluster_.get_access(), storage, options));
}

Status OperatorMistakes::import_volumes(const std::vector<SimDisk>& volumes, const ImportOptions& options) {
  constexpr int kMaxPassCount = 10;
  Status status;
  for (int pass = 0; pass < kMaxPassCount; ++pass) {
    status = absl::OkStatus();
    for (const SimDisk& volume : volumes) {
      const Result<ImportResult> result = import_volume(volume, options);
      if (!result.ok()) return result.status();
      // After a failure, a record of one volume can be what those of another depend on.
      if (result->is_complete() && (pass == 0 || result->record_count == 0)) continue;
      status.Update(absl::UnavailableError(fmt::format("an import left {} groups and {} items: {}",
                                                       result->unavailable_group_count, result->failed_count,
                                                       get_message(result->first_error))));
    }
    if (status.ok()) return status;
    cluster_.get_simulator().run_for(3s);
  }
  return status;
}

void OperatorMistakes::restore_consensus(ConsensusSnapshot snapshot, bool restart_controllers) {
  cluster_.get_simulator().get_supervisor().get_logger().info("fault: restore {} keys of the consensus store",
                                                              snapshot.size());
  cluster_.get_consensus().replace_entries(std::move(snapshot));
  for (std::size_t index = 0; restart_controllers && index < cluster_.get_controller_count(); ++index) {
    check_invariant(cluster_.restart_process(cluster_.get_controller_process(index)).ok(),
                    "a controller did not restart");
  }
}

Result<RecoveryResult> OperatorMistakes::recover_state(Bytes backup, bool allow_missing_nodes, RecoveryScope scope) {
  const auto run_recovery = [&] {
    return cluster_.get_simulator().run_task(
        cluster_.get_admin().recover_state(backup, allow_missing_nodes, /*replace_keys=*/false, scope));
  };
  Result<RecoveryResult> result = run_recovery();
  if (get_message(result.status()).find("--volumes current") == std::string::npos) return result;
  scope.are_volumes_restored = false;
  return run_recovery();
}

Status OperatorMistakes::adopt_refused_nodes() {
  cluster_.get_simulator().run_for(4s);
  const Result<RecoveryResult> result = recover_state();
  Status status = result.status();
  for (const NodeId node : result.value_or(RecoveryResult()).refused_nodes)
    status.Update(cluster_.get_simulator().run_task(cluster_.get_admin().adopt_node(node)));
  return status;
}

void OperatorMistakes::save_control_state() {
  snapshots_.push_back(cluster_.get_consensus().get_entries());
  const Result<Bytes> backup = cluster_.get_simulator().run_task(cluster_.get_admin().fetch_backup());
  if (backup.ok()) backups_.push_back(*backup);
}

Status OperatorMistakes::apply_random_mistake(Random& random) {
  return random.draw_bool(0.5) ? lose_volumes(random) : lose_control_state(random);
}

std::vector<NodeId> OperatorMistakes::shuffle_running_nodes(Random& random) {
  std::vector<NodeId> nodes;
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
    if (!cluster_.get_node_process(node).is_crashed()) nodes.push_back(node);
  }
  random.shuffle(nodes);
  return nodes;
}

Status OperatorMistakes::lose_volumes(Random& random) {
  const bool is_declared_empty = random.draw_bool(0.5);
  std::vector<NodeId> nodes = shuffle_running_nodes(random);
  if (random.draw_bool(0.6)) nodes.resize(1 + random.draw_below(nodes.size()));
  for (const NodeId node : nodes) unmount_volume(node, is_declared_empty);
  cluster_.get_simulator().run_for(random.draw_duration(0s, 6s));
  for (const NodeId node : nodes) {
    if (!is_declared_empty && cluster_.get_node(node).get_stats().ok()) {
      return absl::InternalError(fmt::format("node {} serves with an undeclared empty disk", node));
    }
  }
  if (is_declared_empty) {
    // Until then, the map still has the old volumes.
    const auto is_serving = [&](NodeId node) { return cluster_.get_node(node).get_stats().ok(); };
    if (!cluster_.get_simulator().run_until([&] { return std::ranges::all_of(nodes, is_serving); }, 30s))
      return absl::UnavailableError("a node does not serve with its declared disk");
    return import_unmounted_volumes();
  }
  remount_volumes();
  return absl::OkStatus();
}

Status OperatorMistakes::lose_control_state(Random& random) {
  // These nodes are down during the restoration, so the controllers may run for a while before they learn of it.
  std::vector<NodeId> nodes = shuffle_running_nodes(random);
  if (random.draw_bool(0.6)) nodes.resize(random.draw_below(nodes.size()));
  for (const NodeId node : nodes) cluster_.kill_process(cluster_.get_node_process(node), CrashKind::kPowerLoss);
  restore_consensus(snapshots_[random.draw_below(snapshots_.size())], random.draw_bool(0.7));
  for (const NodeId node : nodes) {
    cluster_.get_simulator().run_for(random.draw_duration(0s, 500ms));
    if (Status status = cluster_.restart_process(cluster_.get_node_process(node)); !status.ok()) return status;
  }
  cluster_.get_simulator().run_for(random.draw_duration(0s, 3s));
  const Bytes& backup = backups_[random.draw_below(backups_.size())];
  Status status = recover_state(backup, random.draw_bool(0.3)).status();

  // A node that is lost for good, but not out yet, rightly stops a recovery that was not told to do without it.
  const std::string message = get_message(status);
  const std::size_t list_end = message.find(" have not answered");
  if (list_end == std::string::npos) return status;
  const std::size_t list_begin = message.rfind("nodes ", list_end) + std::string_view("nodes ").size();
  std::istringstream missing_nodes(message.substr(list_begin, list_end - list_begin));
  for (NodeId node = 0; missing_nodes >> node; missing_nodes.ignore()) {
    if (!cluster_.get_node_process(node).is_crashed()) return status;
  }
  return recover_state(backup, /*allow_missing_nodes=*/true).status();
}

}  // namespace tierq::campaign
