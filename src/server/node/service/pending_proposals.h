#pragma once

#include <absl/container/btree_map.h>

#include <vector>

#include "server/node/node_state.h"
#include "storage/protocol/conditional_writer.h"

namespace tierq {

// The proposals that the node has accepted, and does not know to be committed. No read sees a proposal, so the key's
// next conditional write would commit it however late. If the writer sends no confirmation, the node commits it
// instead. The entries are durable, because a power loss stops the writer and the members together.
class PendingProposals {
 public:
  explicit PendingProposals(NodeState node);

  // `batch` stores `record` under `key`, which need not be the key of a proposal.
  void stage_record(WriteBatch& batch, std::string_view key, const Record& record);

  // A commit quorum holds `version` of the object `key`, or a newer record.
  void confirm_commit(const Bytes& key, Version version);

 private:
  struct Entry {
    Rank rank;  // Of the proposed record.
    TimePoint due_time;
    Duration retry_delay;
  };

  void add_entry(Bytes key, Rank rank);
  void erase_stored_entries();
  Task<> run_commits();
  Task<Status> finish_proposal(const Bytes& key, Rank rank);

  NodeState node_;
  ShardReader shard_reader_{node_.maps};
  ShardWriter shard_writer_{node_.maps};
  RecordWriter record_writer_{node_.maps};
  StripeRestorer restorer_{node_.maps, shard_reader_, shard_writer_, record_writer_};
  ConditionalWriter conditional_writer_{node_.maps, record_writer_, restorer_};
  absl::btree_map<Bytes, Entry> entries_;  // By the key of the object.
  std::vector<Bytes> settled_keys_;        // Their entries are still stored.
  Signal entry_signal_;
  TaskScope tasks_;
};

}  // namespace tierq
