#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <span>

#include "base/task.h"
#include "control/client/map_client.h"
#include "runtime/signal.h"
#include "storage/protocol/messages.h"

namespace tierq {

// The shards of `previous`, which `record` replaces. If both have one version, it is discarded, and only its shards
// are garbage.
ReplacedShards list_replaced_shards(const ClusterMap& map, std::string_view key, const Record& record,
                                    const Record& previous);

// Batches the write notices for each node, and sends them after the writes have been acknowledged.
class NoticeSender {
 public:
  explicit NoticeSender(MapClient& maps) : maps_(maps), runtime_(maps.get_client().get_runtime()) {}

  // Tells the holders of `shards`, except `informed_nodes`, that `version` has replaced them. Releases may be dropped.
  void release_shards(const Bytes& key, Version version, const ReplacedShards& shards,
                      std::span<const NodeId> informed_nodes = {});

  // Tells the members that a commit quorum holds `record`. The notices may be dropped.
  void confirm_commit(const Bytes& key, const Record& record);

  // Tells the members that store the proposals of `key` the same.
  void confirm_proposal(const Bytes& key, Version version);

  // Tells `node` that it missed a commit in `group`. Retries for as long as it is a member.
  void report_stale_group(NodeId node, GroupId group) { schedule_notice(node).stale_groups.insert(group); }

 private:
  struct PendingNotice {
    explicit PendingNotice(Runtime& runtime) : full_signal(runtime) {}

    std::vector<Release> releases;
    absl::btree_set<GroupId> stale_groups;
    std::vector<Deletion> deletions;
    std::vector<Confirmation> confirmations;
    bool is_sending = false;
    Signal full_signal;
  };

  PendingNotice& schedule_notice(NodeId node);
  Task<> send_notices(NodeId node);

  MapClient& maps_;
  Runtime& runtime_;
  std::map<NodeId, PendingNotice> notices_;
  TaskScope tasks_;
};

}  // namespace tierq
