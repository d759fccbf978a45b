#include "storage/protocol/record_lister.h"

#include <absl/container/btree_map.h>

#include "net/rpc/call.h"
#include "storage/protocol/messages.h"
#include "storage/protocol/node_health.h"
#include "storage/protocol/record_reader.h"

namespace tierq {
namespace {

constexpr Duration kAttemptTimeout = 2s;

using Replies = std::vector<std::optional<ListRecords::Reply>>;  // By node.

bool has_quorum_everywhere(const ClusterMap& map, const Replies& replies) {
  for (GroupId group = 0; group < map.groups.size(); ++group) {
    const auto vote_count = std::ranges::count_if(map.groups[group].disks, [&](DiskId disk) {
      const auto& reply = replies[disk.node];
      return reply && !map.nodes[disk.node].disks[disk.index].failed &&
             !std::ranges::binary_search(reply->abstaining_groups, group);
    });
    if (static_cast<std::size_t>(vote_count) < kReadQuorum) return false;
  }
  return true;
}

struct NewestRecord {
  Record* record = nullptr;
  std::size_t holder_count = 0;

  void add_record(Record& other) {
    if (record == nullptr || other.get_rank() > record->get_rank()) *this = {&other};
    if (other.version == record->version) ++holder_count;
  }

  // A record from before `tombstone_epoch` has been on all members.
  [[nodiscard]] bool is_confirmed(const ClusterMap& map) const {
    return holder_count >= kReadQuorum || (!record->exists && record->version.epoch < map.tombstone_epoch);
  }
};

Task<Result<RecordPage>> merge_replies(MapClient& maps, Replies& replies, std::size_t max_count, TimePoint deadline) {
  RecordPage result;
  absl::btree_map<std::string_view, NewestRecord> newest;
  for (auto& reply : replies) {
    if (!reply) continue;
    if (reply->page.next_key && (!result.next_key || *reply->page.next_key < *result.next_key))
      result.next_key = reply->page.next_key;
    for (auto& [key, record] : reply->page.records) newest[key].add_record(record);
  }
  for (const auto& [key, entry] : newest) {
    if (result.next_key && key >= *result.next_key) break;
    if (!entry.is_confirmed(maps.get_map())) {
      const Bytes lookup_key(key);
      Result<Lookup> lookup = co_await look_up_record(maps, lookup_key, {.deadline = deadline});
      if (!lookup.ok()) co_return lookup.status();
      *entry.record = std::move(lookup->record);
    }
    if (!entry.record->exists) continue;
    if (result.records.size() == max_count) {
      result.next_key = Bytes(key);
      break;
    }
    result.records.push_back({Bytes(key), std::move(*entry.record)});
  }
  co_return result;
}

Task<Result<RecordPage>> list_once(MapClient& maps, ListRecords request, std::uint32_t max_count, TimePoint deadline) {
  const ClusterMap& map = maps.get_map();
  Runtime& runtime = maps.get_client().get_runtime();
  // A node holds 9 / node count of the keys. A quarter more covers most of the variance.
  request.map_epoch = map.epoch;
  request.max_count = static_cast<std::uint32_t>((std::size_t{max_count} * kGroupSize * 5 / 4 / map.nodes.size()) + 16);

  rpc::CallSet<ListRecords> calls(maps.get_client());
  for (std::uint32_t node = 0; node < map.nodes.size(); ++node) {
    if (map.nodes[node].address.empty()) continue;
    rpc::Peer& peer = maps.get_node_peer(static_cast<NodeId>(node));
    if (peer.check_responsive(get_suspect_timeout(maps))) calls.start_call(node, peer, request);
  }
  Replies replies(map.nodes.size());
  const TimePoint attempt_deadline = std::min(deadline, runtime.now() + kAttemptTimeout);
  while (true) {
    auto outcome =
        co_await calls.wait_for_outcome(std::min(attempt_deadline, runtime.now() + get_health_check_interval(maps)));
    if (map.epoch != request.map_epoch) co_return absl::UnavailableError("the cluster map changed during the listing");
    if (outcome) {
      if (absl::IsFailedPrecondition(outcome->result.status()))
        maps.synchronize_with(static_cast<NodeId>(outcome->tag));
      if (outcome->result.ok()) replies[outcome->tag] = std::move(*outcome->result);
    } else if (has_quorum_everywhere(map, replies)) {
      co_return co_await merge_replies(maps, replies, max_count, deadline);
    } else if (calls.get_pending_count() == 0 || runtime.now() >= attempt_deadline) {
      co_return absl::UnavailableError("too few members of a group answered the listing");
    }
  }
}

}  // namespace

Task<Result<RecordPage>> list_records(MapClient& maps, Bytes begin, Bytes end, std::uint32_t max_count,
                                      TimePoint deadline) {
  const ListRecords request{.begin = std::move(begin), .end = std::move(end)};
  Backoff backoff(maps.get_client().get_runtime(), deadline);
  while (true) {
    Result<RecordPage> page = co_await list_once(maps, request, max_count, deadline);
    if (page.ok() || !co_await backoff.wait_for_retry()) co_return page;
  }
}

}  // namespace tierq
