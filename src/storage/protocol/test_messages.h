#pragma once

#include <vector>

#include "control/placement/cluster_map.h"
#include "net/rpc/message_type.h"
#include "storage/device/disk_stats.h"

// Statistics and fault injection. Counters are cumulative since the start of the process.
namespace tierq {

struct NodeStats {
  std::uint64_t boot_id = 0;  // Changes when the counters restart from zero.
  Duration uptime{};          // The time at which the counters were read.
  Epoch map_epoch = 0;
  std::vector<DiskStats> disks;
  std::uint32_t queued_count = 0;
  std::uint32_t max_queued_count = 0;  // The peak since the previous request for statistics.
  std::uint32_t unsynced_group_count = 0;
  std::uint32_t incomplete_group_count = 0;  // Groups in which the node may lack records or shards.
  std::uint64_t repair_backlog_bytes = 0;    // Modeled, like the next three.
  std::uint64_t rebalance_backlog_bytes = 0;
  std::uint64_t repaired_bytes = 0;  // Shards rebuilt on this node.
  std::uint64_t rebalanced_bytes = 0;
  std::uint64_t read_count = 0;           // Tenants' shard reads.
  std::uint64_t merged_read_count = 0;    // Those that shared the I/O of a concurrent read.
  std::uint64_t corrupt_shard_count = 0;  // Detected.
  std::uint64_t failed_merge_count = 0;
  bool is_scrubbing = false;
};

struct GetNodeStats {
  static constexpr MessageType kType = MessageType::kGetNodeStats;
  using Reply = NodeStats;
};

struct GatewayStats {
  bool ready = false;
  Epoch map_epoch = 0;
  std::uint32_t queued_count = 0;  // Requests that wait for admission.
  std::uint64_t call_count = 0;    // Requests sent to other processes, one-way messages included.
};

struct GetGatewayStats {
  static constexpr MessageType kType = MessageType::kGetGatewayStats;
  using Reply = GatewayStats;
};

enum class FaultKind : std::uint8_t {
  kSlowDisk,       // Multiplies the service time of `disk_index` by `amount`; 1 restores it.
  kFailDisk,       // `disk_index` returns errors.
  kReplaceDisk,    // `disk_index` is replaced by an empty disk.
  kCorruptShards,  // Flips a bit in each of `amount` stored shards.
  kDropFeedback,   // Feedback and share updates are lost with probability `amount`.
  kSweep,          // Starts a sweep of all groups now: merge, collection and scrub.
  kMaxValue = kSweep,
};

// Served by the nodes of a test cluster only.
struct InjectFault {
  static constexpr MessageType kType = MessageType::kInjectFault;
  using Reply = EmptyReply;

  FaultKind kind = FaultKind::kSlowDisk;
  std::uint8_t disk_index = 0;
  double amount = 0;
};

}  // namespace tierq
