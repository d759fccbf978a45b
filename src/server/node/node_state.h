#pragma once

#include "runtime/completion.h"
#include "server/node/repair/membership_table.h"
#include "server/node/service/commit_fences.h"
#include "server/node/service/unconfirmed_records.h"
#include "storage/store/dirty_key_queue.h"

namespace tierq {

// Background work on records and catalog entries takes this many at a time and then pauses, so that it does not hold
// the event loop.
inline constexpr std::size_t kStepSize = 64;
inline constexpr Duration kStepInterval = 2ms;

// For work that grows with what is stored, and that nothing waits for.
inline constexpr Duration kSlowStepInterval = 10ms;

// Missing shards that keep the repair workers of one disk busy.
inline constexpr std::size_t kMinRepairBacklog = 8;

// What the services of a node share. Everything here outlives them.
struct NodeState {
  const NodeConfig& config;
  Runtime& runtime;
  MonitoredStorage& storage;
  MapClient& maps;
  RecordStore& records;
  DirtyKeyQueue& dirty_keys;
  DiskArray& disks;
  MembershipTable& memberships;
  UnconfirmedRecords& unconfirmed_records;
  CommitFences& fences;

  // Ends once `batch`, which may be empty, and all earlier writes are durable.
  [[nodiscard]] Task<Status> write_records(RecordStore::Batch batch) const {
    co_return co_await await_callback<Status>(
        runtime, [&](const auto& callback) { records.write_batch(std::move(batch), callback); });
  }

  // No first commit of a write from before this epoch is in progress here, or will be accepted.
  [[nodiscard]] Epoch get_settled_epoch() const {
    const Epoch fence = maps.get_map().min_write_epoch;
    return std::min(fence, records.get_min_staged_epoch().value_or(fence));
  }
};

}  // namespace tierq
