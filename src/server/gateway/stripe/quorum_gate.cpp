#include "server/gateway/stripe/quorum_gate.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "storage/protocol/messages.h"
#include "storage/protocol/node_health.h"
#include "storage/store/key_location.h"

namespace tierq {

// The map does not decide, because a node that the controllers have marked down may still answer this gateway.
bool QuorumGate::must_wait(std::string_view key) const {
  const ClusterMap& map = maps_.get_map();
  const auto is_responsive = [&](DiskId member) { return check_node_responsive(maps_, member.node); };
  const auto& members = map.groups[KeyLocation(key, map.groups.size()).get_group()].disks;
  return std::cmp_less(std::ranges::count_if(members, is_responsive), kCommitQuorum) &&
         waiting_count_ < admission_.get_free_queue_count();
}

Task<Status> QuorumGate::wait_for_quorum(std::string_view key, TimePoint deadline) {
  Backoff backoff(maps_.get_client().get_runtime(), deadline);
  while (must_wait(key)) {
    ++waiting_count_;
    const absl::Cleanup restore_count = [this] { --waiting_count_; };
    if (!co_await backoff.wait_for_retry()) {
      co_return absl::UnavailableError(fmt::format("fewer than the {} required members of group {} answer",
                                                   kCommitQuorum,
                                                   KeyLocation(key, maps_.get_map().groups.size()).get_group()));
    }
  }
  co_return absl::OkStatus();
}

}  // namespace tierq
