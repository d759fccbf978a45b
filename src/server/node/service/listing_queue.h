#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "net/rpc/server.h"
#include "server/node/node_state.h"
#include "storage/protocol/messages.h"

namespace tierq {

// Holds a node's listings, each of which costs as much as a hundred lookups. A pass of the event loop handles all other
// messages first, and then listings for a bounded time, with the tenants in turn. A listing whose keys are not cached
// leaves the queue while a worker reads them. The gateways' `ListingWindow`s keep the queue short.
class ListingQueue {
 public:
  // A listing that has waited this long is refused as busy, well before its gateway would repeat it.
  static constexpr Duration kMaxWait = 1s;

  explicit ListingQueue(NodeState node) : node_(node), timer_(node.runtime.get_timers(), [this] { run_pass(); }) {}

  void add_listing(ListRecords request, rpc::Responder<ListRecords> responder);

 private:
  struct Listing {
    ListRecords request;
    rpc::Responder<ListRecords> responder;
    TimePoint arrival_time;
    std::optional<Duration> queue_wait;  // Until its first turn.
    std::optional<Bytes> prefetched_key;
  };

  void enqueue_listing(Listing listing);
  void run_pass();
  void serve_listing(Listing listing, TimePoint now);
  Task<> prefetch_listing(Listing listing, Bytes begin);

  // Up to the first key with a common prefix.
  Task<> prefetch_first_keys(const ListRecords& request);

  NodeState node_;
  absl::flat_hash_map<TenantId, std::deque<Listing>> queues_;  // None is empty.
  std::deque<TenantId> turns_;                                 // The keys of `queues_`.
  std::size_t listing_count_ = 0;                              // Queued or being prefetched.
  Timer timer_;
  TaskScope tasks_;
};

}  // namespace tierq
