#pragma once

#include <map>
#include <string>
#include <vector>

#include "bench/sim_cluster/sim_cluster.h"
#include "server/node/startup/volume_importer.h"

namespace tierq::campaign {

using ConsensusSnapshot = std::map<std::string, KeyValue>;

// Ignores the keys that every start of a node writes, and those that `left` has gained from the tails of its logs.
bool has_same_data(const SimDisk& left, const SimDisk& right);

// The mistakes that operators make with volumes and with the consensus store, and how they mend them. All are blocking.
class OperatorMistakes {
 public:
  explicit OperatorMistakes(SimCluster& cluster) : cluster_(cluster) {}

  // Restarts `node` on an empty disk, which is declared as a replacement or not, and keeps its own disk aside.
  void unmount_volume(NodeId node, bool is_declared_empty);

  // Restarts each of those nodes on its own disk again.
  void remount_volumes();

  // Imports the disks of those nodes instead, as the latest ones.
  Status import_unmounted_volumes();

  // As `tierq node import`.
  Result<ImportResult> import_volume(SimDisk volume, const ImportOptions& options = {});

  // Imports `volumes` in turn, and repeats those whose result asks for that.
  Status import_volumes(const std::vector<SimDisk>& volumes, const ImportOptions& options = {});

  // Replaces the contents of the consensus store. The controllers restart, or find the change while they run.
  void restore_consensus(ConsensusSnapshot snapshot, bool restart_controllers);

  // As `tierq recover`, with the timeout of the admin client. Adds `--volumes current` if a refusal asks for it.
  Result<RecoveryResult> recover_state(Bytes backup = {}, bool allow_missing_nodes = false, RecoveryScope scope = {});

  // Waits for the heartbeats of the running nodes, and runs `tierq node adopt` for each that the leader refuses.
  Status adopt_refused_nodes();

  // Keeps a snapshot of the consensus store and, if the controllers answer, a backup for `apply_random_mistake`.
  void save_control_state();

  // Makes one mistake on a cluster whose nodes all run or are lost for good, lets it act, and mends it.
  Status apply_random_mistake(Random& random);

 private:
  std::vector<NodeId> shuffle_running_nodes(Random& random);
  Status lose_volumes(Random& random);
  Status lose_control_state(Random& random);

  SimCluster& cluster_;
  std::map<NodeId, SimDisk> volumes_;
  std::vector<ConsensusSnapshot> snapshots_{{}};  // The first is that of a store that has lost its data.
  std::vector<Bytes> backups_{{}};                // The first stands for none.
};

}  // namespace tierq::campaign
