#pragma once

#include <map>
#include <vector>

#include "base/task.h"
#include "control/client/map_client.h"
#include "control/client/recovery_messages.h"
#include "runtime/storage.h"
#include "server/node/node_config.h"

namespace tierq {

// Replicates a node's write count to its witnesses, the other members of its first group. They tell an older copy of
// its storage from the current one if the controllers cannot: after writes without a leader, or the loss of etcd.
class WriteCountExchange {
 public:
  // `storage` must not count its writes, or each stored count would cause further ones. `maps` must hold the stored
  // map.
  WriteCountExchange(const NodeConfig& config, Storage& storage, MapClient& maps);

  void register_handlers(rpc::Server& server);

  // Call periodically. A changed `count` starts a round, in which each call sends it to the next witness that is up.
  // Rounds are rare while the heartbeats are answered. `count` must be durable, or a crash would make the current
  // storage an older copy.
  void send_count(const control::StoreWriteCount& count, bool is_answered);

  // Asks the witnesses that have not answered an earlier call, and waits for them for a bounded time, which all calls
  // share. Yields the node's processes for which one has a count above `write_count`.
  Task<std::vector<std::uint64_t>> find_newer_processes(std::uint64_t write_count);

 private:
  void update_witnesses();
  void add_witnesses_to_query();
  std::vector<NodeId> list_unanswered_witnesses();
  void store_count(const control::StoreWriteCount& count);
  void save_counts();

  const NodeConfig& config_;
  Storage& storage_;
  MapClient& maps_;

  std::vector<NodeId> witnesses_;
  Epoch witness_epoch_ = 0;  // Of the map that `witnesses_` is from.
  std::size_t witness_index_;
  TimePoint round_start_time_;
  std::uint64_t round_write_count_ = 0;
  std::size_t remaining_send_count_ = 0;
  bool was_answered_ = true;             // At the previous `send_count`.
  std::map<NodeId, bool> has_answered_;  // For the witnesses of the stored map, and of each that a query has seen.
  std::size_t attempt_count_ = 0;        // Of all calls of `find_newer_processes`.

  std::map<NodeId, control::StoreWriteCount> counts_;  // Of other nodes.
  bool has_unsaved_counts_ = false;
  bool is_saving_ = false;
};

}  // namespace tierq
