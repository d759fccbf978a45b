#include "server/gateway/stripe/quorum_gate.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "storage/protocol/messages.h"
#include "storage/protocol/node_health.h"
#include "storage/store/key_location.h"

namespace tierq {

namespace {

// A migration source can answer for its slot.
bool may_have_read_quorum(const ClusterMap& map, const Group& group) {
  const auto is_up = [&](DiskId disk) { return map.is_disk_up(disk); };
  return std::cmp_greater_equal(std::ranges::count_if(group.disks, is_up), kReadQuorum) ||
         std::ranges::any_of(group.backfills, is_up, &Backfill::source);
}

}  // namespace

// The map alone holds no request back, because a node that the controllers have marked down may still answer this
// gateway. It spares most reads the check of nine connections.
bool QuorumGate::must_wait(std::string_view key, std::size_t quorum) const {
  const ClusterMap& map = maps_.get_map();
  const Group& group = map.groups[KeyLocation(key, map.groups.size()).get_group()];
  if (quorum == kReadQuorum && may_have_read_quorum(map, group)) return false;
  const auto is_responsive = [&](DiskId member) { return check_node_responsive(maps_, member.node); };
  return std::cmp_less(std::ranges::count_if(group.disks, is_responsive), quorum) &&
         waiting_count_ < admission_.get_free_queue_count();
}

Task<Status> QuorumGate::wait_for_quorum(std::string_view key, std::size_t quorum, TimePoint deadline) {
  Backoff backoff(maps_.get_client().get_runtime(), deadline);
  while (must_wait(key, quorum)) {
    ++waiting_count_;
    const absl::Cleanup restore_count = [this] { --waiting_count_; };
    if (!co_await backoff.wait_for_retry()) {
      co_return absl::UnavailableError(fmt::format("fewer than the {} required members of group {} answer", quorum,
                                                   KeyLocation(key, maps_.get_map().groups.size()).get_group()));
    }
  }
  co_return absl::OkStatus();
}

}  // namespace tierq
