#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <utility>

#include "net/rpc/server.h"
#include "runtime/storage.h"
#include "storage/protocol/collection_messages.h"

namespace tierq {

// A durable index of the collection entries among a node's records. It offers those whose gateway has stopped to the
// other gateways, so that none has to list the keys of all tenants to find them.
class CollectionIndex {
 public:
  // The timeouts of the stored entries start again.
  CollectionIndex(Runtime& runtime, Storage& storage, rpc::Server& server);

  // Call with the batch in which `record` replaces `previous`.
  void stage_change(WriteBatch& batch, MembershipInterval membership_interval, std::string_view key,
                    const Record& previous, const Record& record);

 private:
  struct IndexEntry {
    OverdueCollection collection;
    Duration timeout{};
  };

  struct Schedule {
    OverdueCollection collection;
    TimePoint due_time;
  };

  void add_entry(const Bytes& storage_key, IndexEntry entry);
  void remove_entry(const Bytes& storage_key);
  TakeOverdueCollections::Reply take_overdue_collections();

  Runtime& runtime_;
  absl::btree_map<Bytes, Schedule> schedules_;          // By storage key.
  absl::btree_set<std::pair<TimePoint, Bytes>> queue_;  // The due times and keys of `schedules_`.
};

}  // namespace tierq
