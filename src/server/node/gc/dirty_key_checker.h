#pragma once

#include "server/node/gc/collector.h"
#include "server/node/scrub/auditor.h"
#include "storage/protocol/notice_sender.h"
#include "storage/protocol/record_reader.h"

namespace tierq {

// Compares the shards of the keys in the dirty-key queue with their records. It erases those that are overwritten,
// abandoned or no longer needed here, and lists those that are missing.
class DirtyKeyChecker {
 public:
  DirtyKeyChecker(NodeState node, Collector& collector, Auditor& auditor)
      : node_(node), collector_(collector), auditor_(auditor), notices_(node.maps) {}

  // Starts a generation of the queue, and checks the earlier ones. Calls must not overlap.
  Task<> check_dirty_keys();

 private:
  enum class ShardAction : std::uint8_t { kKeep, kErase, kRelease };

  // Yields false if `key` needs another check.
  Task<bool> check_dirty_key(std::uint8_t disk_index, const Bytes& key);
  bool has_own_shards(std::uint8_t disk_index, const Bytes& key);
  Task<> recheck_orphaned_key(const Bytes& key);

  // Versions below `quorum_base` are known to be overwritten. A lookup sets it, for the key's other versions.
  Task<ShardAction> choose_action(std::uint8_t disk_index, const ShardId& id, Version& quorum_base);

  Task<ShardAction> choose_overwritten_action(const ShardId& id);
  Task<> yield_to_tenants();
  void notify_lacking_member(const ShardId& id, const Lookup& lookup);

  NodeState node_;
  Collector& collector_;
  Auditor& auditor_;
  NoticeSender notices_;
};

}  // namespace tierq
