#include "storage/protocol/unstored_writes.h"

#include <algorithm>
#include <utility>

#include "net/rpc/call.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

constexpr Duration kMemberTimeout = 2s;

}  // namespace

Task<WriteEvidence> find_write_evidence(MapClient& maps, Bytes key, std::vector<Rank> writes, TimePoint deadline) {
  const ClusterMap& map = maps.get_map();
  const GroupId group = KeyLocation(key, map.groups.size()).get_group();
  const CheckUnstoredWrites request{std::move(key), map.get_group_epoch(group), std::move(writes)};
  // A member's memory begins with its process and its tenure.
  bool is_unstored = std::ranges::all_of(request.writes,
                                         [&](const Rank& write) { return write.version.epoch >= request.group_epoch; });
  rpc::CallSet<CheckUnstoredWrites> calls(maps.get_client());
  for (std::uint32_t slot = 0; slot < kGroupSize; ++slot)
    calls.start_call(slot, maps.get_node_peer(map.groups[group].disks[slot].node), request);
  deadline = std::min(deadline, maps.get_client().get_runtime().now() + kMemberTimeout);
  while (calls.get_pending_count() > 0) {
    const auto outcome = co_await calls.wait_for_outcome(deadline);
    if (!outcome) co_return WriteEvidence::kUnknown;
    const CheckUnstoredWrites::Reply reply = outcome->result.value_or(CheckUnstoredWrites::Reply{});
    if (reply.is_stored) co_return WriteEvidence::kStored;
    is_unstored = is_unstored && reply.is_unstored;
  }
  co_return is_unstored ? WriteEvidence::kUnstored : WriteEvidence::kUnknown;
}

}  // namespace tierq
