#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "control/client/map_client.h"
#include "net/rpc/call.h"
#include "storage/protocol/node_health.h"

namespace tierq {

// Calls whose replies are pages of records. A page may take longer than any fixed timeout to cross a slow link, and
// another request for it would only delay it further.
template <typename Request>
class PageCalls {
 public:
  using Outcome = rpc::CallSet<Request>::Outcome;

  PageCalls(MapClient& maps, GroupId group) : maps_(maps), group_(group), calls_(maps.get_client()) {}

  void start_call(std::uint32_t tag, NodeId node, const Request& request) {
    start_time_ = maps_.get_client().get_runtime().now();
    pending_calls_.emplace_back(tag, node);
    calls_.start_call(tag, maps_.get_node_peer(node), request);
  }

  [[nodiscard]] bool has_pending_calls() const { return !pending_calls_.empty(); }

  // See `rpc::Peer::extend_timeout`.
  [[nodiscard]] Duration extend_timeout(Duration timeout) const { return calls_.extend_timeout(timeout); }

  // Yields no value if no call is pending, or once `timeout` has passed since the last `start_call` and no page is in
  // transit.
  Task<std::optional<Outcome>> wait_for_outcome(Duration timeout) {
    Runtime& runtime = maps_.get_client().get_runtime();
    std::optional<Outcome> outcome = co_await calls_.wait_for_outcome(start_time_ + timeout);
    while (!outcome && is_page_in_transit(runtime.now(), timeout))
      outcome = co_await calls_.wait_for_outcome(runtime.now() + kSuspectTimeout);
    if (outcome) pending_calls_.erase(std::ranges::find(pending_calls_, outcome->tag, &PendingCall::first));
    co_return outcome;
  }

 private:
  using PendingCall = std::pair<std::uint32_t, NodeId>;  // The tag and the callee.

  // A page can wait behind one page for each disk and merge worker of the node.
  static constexpr int kMaxQueuedPageCount = 16;

  // Any member's frames show a slow link of this node, even before the first byte of the page.
  bool is_page_in_transit(TimePoint now, Duration timeout) {
    Duration transfer_time{};
    for (const DiskId disk : maps_.get_map().groups[group_].disks)
      transfer_time = std::max(transfer_time, maps_.get_node_peer(disk.node).get_transfer_time());
    const auto is_responsive = [&](const PendingCall& call) {
      return maps_.get_node_peer(call.second).check_responsive(std::max(timeout, 2 * transfer_time));
    };
    return now - start_time_ < kMaxQueuedPageCount * transfer_time &&
           std::ranges::any_of(pending_calls_, is_responsive);
  }

  MapClient& maps_;
  GroupId group_;
  TimePoint start_time_;
  absl::InlinedVector<PendingCall, kGroupSize> pending_calls_;
  rpc::CallSet<Request> calls_;
};

}  // namespace tierq
