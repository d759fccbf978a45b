#pragma once

#include "storage/campaign/campaign.h"

namespace tierq::campaign {

// What the snapshots lack.
enum class SnapshotAge : std::uint8_t {
  kLastWrites,  // Writes that were acknowledged just before the nodes stopped, so that their confirmations are lost.
  kConfirmed,   // Confirmed writes.
  kCollected,   // Writes from before `tombstone_epoch`, and deletes whose tombstones have been purged.
  kMixed,       // Each snapshot has one of these ages.
};

enum class StartOrder : std::uint8_t {
  kTogether,
  kSnapshotsFirst,
  kSnapshotsLast,
  kOthersStayUp,
};

// The nodes are ordered at random. The first are rolled back, and the last are silent.
struct RollbackCase {
  std::uint64_t seed = 1;
  std::size_t node_count = kGroupSize;
  std::size_t rolled_back_count = 0;
  std::size_t silent_count = 0;
  SnapshotAge age = SnapshotAge::kConfirmed;
  StartOrder order = StartOrder::kTogether;
  bool is_detected = false;           // The controllers know that the snapshots lack writes.
  bool has_load = false;              // Clients write while the nodes start and the volumes are imported.
  bool has_late_holders = false;      // With `kSnapshotsFirst`, the other nodes start after `kStartTimeout`.
  bool has_replaced_holders = false;  // New nodes take the slots of the late holders before those start.
};

// Overwrites, creates and deletes keys, and restarts nodes on snapshots from before that. Every read must return the
// current value or fail. Then the silent nodes start, the current volumes are imported, and every read must succeed.
//
// With `has_late_holders`, undetectable snapshots may serve old values from `kStartTimeout` until the other nodes
// start.
//
// Without `is_detected`, every group needs a member that is neither rolled back nor silent.
CampaignResult run_rollback_case(const RollbackCase& rollback);

// Runs a random `RollbackCase`.
CampaignResult run_volume_campaign(std::uint64_t seed);

}  // namespace tierq::campaign
