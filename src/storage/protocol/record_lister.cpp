#include "storage/protocol/record_lister.h"

#include <absl/container/btree_map.h>

#include <cmath>
#include <map>

#include "control/client/read_barrier.h"
#include "control/placement/topology.h"
#include "net/rpc/call.h"
#include "runtime/concurrent_loop.h"
#include "runtime/storage_keys.h"
#include "storage/protocol/messages.h"
#include "storage/protocol/node_health.h"
#include "storage/protocol/record_reader.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

constexpr Duration kAttemptTimeout = 2s;
constexpr std::size_t kMaxLookupCount = 32;

// Any node may have a key of every common prefix. Visiting this many costs it several times as much as the call itself.
constexpr std::size_t kPrefixKeysPerCall = 128;

using Replies = std::vector<std::optional<ListRecords::Reply>>;  // By node.

bool has_quorum_everywhere(const ClusterMap& map, const Replies& replies) {
  // A node has at most one slot of a group, so the groups need no look while few nodes are impaired.
  std::size_t impaired_count = 0;
  for (std::size_t node = 0; node < replies.size(); ++node) {
    const auto& reply = replies[node];
    const bool is_whole = reply && !reply->lacks_lease && reply->abstaining_groups.empty() &&
                          std::ranges::none_of(map.nodes[node].disks, [](const auto& disk) { return disk.failed; });
    impaired_count += is_whole ? 0 : 1;
  }
  if (impaired_count + kReadQuorum <= kGroupSize) return true;

  for (GroupId group = 0; group < map.groups.size(); ++group) {
    std::size_t vote_count = 0;
    std::size_t unleased_count = 0;
    for (const DiskId disk : map.groups[group].disks) {
      const auto& reply = replies[disk.node];
      if (!reply || map.nodes[disk.node].disks[disk.index].failed ||
          std::ranges::binary_search(reply->abstaining_groups, group)) {
        continue;
      }
      ++vote_count;
      unleased_count += reply->lacks_lease ? 1 : 0;
    }
    if (vote_count < get_read_reply_count(unleased_count)) return false;
  }
  return true;
}

// Whether the members that an `is_quorum_only` request names have all voted, in every group that has enough of them.
bool have_all_voted(const ClusterMap& map, const Replies& replies) {
  for (std::size_t node = 0; node < replies.size(); ++node) {
    const auto& reply = replies[node];
    if (map.nodes[node].up && (!reply || !reply->abstaining_groups.empty())) return false;
  }
  return true;
}

bool has_silent_node(MapClient& maps, const Replies& replies) {
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    if (maps.get_map().nodes[node].up && !replies[node] && !check_node_responsive(maps, node)) return true;
  }
  return false;
}

// What the nodes have reported of one key.
struct Candidate {
  std::string_view key;
  Record* newest = nullptr;
  std::size_t holder_count = 0;  // Without those that await the writer's confirmation.
  bool exists_anywhere = false;  // A node that says so has skipped the rest of the key's common prefix.

  void add_record(Record& record, bool is_unconfirmed) {
    if (newest == nullptr || record.get_rank() > newest->get_rank()) {
      newest = &record;
      holder_count = 0;
    }
    if (record.version == newest->version && !is_unconfirmed) ++holder_count;
    exists_anywhere = exists_anywhere || record.exists;
  }

  // A record from before `tombstone_epoch` has been on all members.
  [[nodiscard]] bool is_confirmed(const ClusterMap& map) const {
    return holder_count >= kReadQuorum || (!newest->exists && newest->version.epoch < map.tombstone_epoch);
  }
};

// The candidates, in order, for which every reply is complete if the existing ones are confirmed.
struct CandidatePage {
  std::vector<Candidate> candidates;
  std::optional<Bytes> next_key;
};

CandidatePage merge_replies(Replies& replies, const ListRange& range, std::size_t max_count) {
  CandidatePage page;
  absl::btree_map<std::string_view, Candidate> candidates;
  for (auto& reply : replies) {
    if (!reply) continue;
    if (reply->page.next_key && (!page.next_key || *reply->page.next_key < *page.next_key))
      page.next_key = reply->page.next_key;
    for (auto& [key, record] : reply->page.records)
      candidates.try_emplace(key, Candidate{key})
          .first->second.add_record(record, std::ranges::binary_search(reply->unconfirmed_keys, key));
  }
  std::size_t existing_count = 0;
  for (auto position = candidates.begin(); position != candidates.end();) {
    const Candidate& candidate = position->second;
    if (page.next_key && candidate.key >= *page.next_key) break;
    if (existing_count == max_count) {
      page.next_key = Bytes(candidate.key);
      break;
    }
    page.candidates.push_back(candidate);
    existing_count += candidate.exists_anywhere ? 1 : 0;
    ++position;
    if (const std::string_view prefix = range.find_common_prefix(candidate.key);
        candidate.exists_anywhere && !prefix.empty()) {
      const Bytes prefix_end = get_prefix_end(Bytes(prefix));
      position = candidates.lower_bound(prefix_end);
      if (page.next_key) page.next_key = std::max(*page.next_key, prefix_end);
    }
  }
  if (page.next_key >= range.end) page.next_key.reset();
  return page;
}

Task<Status> confirm_candidate(MapClient& maps, const Candidate& candidate, TimePoint deadline) {
  if (candidate.is_confirmed(maps.get_map())) co_return absl::OkStatus();
  const Bytes key(candidate.key);
  Result<Lookup> lookup = co_await look_up_record(maps, key, {.deadline = deadline});
  if (lookup.ok()) *candidate.newest = std::move(lookup->record);
  co_return lookup.status();
}

// The members have missed the notices of these tombstones. No later listing has to step over them.
void send_deletions(MapClient& maps, const std::vector<Candidate>& confirmed) {
  const ClusterMap& map = maps.get_map();
  std::map<NodeId, WriteNotice> notices;
  for (const Candidate& candidate : confirmed) {
    if (candidate.newest->exists) continue;
    for (const DiskId disk : map.groups[KeyLocation(candidate.key, map.groups.size()).get_group()].disks)
      notices[disk.node].deletions.push_back({Bytes(candidate.key), candidate.newest->version});
  }
  for (const auto& [node, notice] : notices) {
    if (map.nodes[node].up) maps.get_node_peer(node).send_one_way(notice);
  }
}

Task<Result<RecordPage>> confirm_page(MapClient& maps, CandidatePage page, const ListRange& range, TimePoint deadline) {
  const Status status = co_await run_concurrently(
      maps.get_client().get_runtime(), page.candidates.size(), kMaxLookupCount,
      [&](std::size_t index) { return confirm_candidate(maps, page.candidates[index], deadline); });
  if (!status.ok()) co_return status;
  send_deletions(maps, page.candidates);

  RecordPage result{.next_key = std::move(page.next_key)};
  for (const Candidate& candidate : page.candidates) {
    const bool exists = candidate.newest->exists;
    const std::string_view prefix = range.find_common_prefix(candidate.key);
    if (exists) result.records.push_back({Bytes(candidate.key), std::move(*candidate.newest)});
    // The lookup has contradicted the replies, so they have skipped keys that count, or counted keys to skip.
    if (exists != candidate.exists_anywhere && (exists || !prefix.empty())) {
      result.next_key = exists && !prefix.empty() ? get_prefix_end(Bytes(prefix)) : get_successor(candidate.key);
      break;
    }
  }
  co_return result;
}

// How many of the first `max_count` results one node may hold. A node that holds more only shortens the page.
std::uint32_t estimate_node_key_count(const ClusterMap& map, const ListRange& range, std::size_t max_count) {
  const double fraction = std::min(1.0, static_cast<double>(kGroupSize) / static_cast<double>(count_member_nodes(map)));
  const double mean = static_cast<double>(max_count) * fraction;
  const std::size_t key_count =
      std::min(max_count, static_cast<std::size_t>(mean + (4 * std::sqrt(mean * (1 - fraction)))) + 2);
  // A node also visits the keys that other members report, before it finds its own one in a common prefix.
  const std::size_t prefix_key_count = range.delimiter.empty() ? 0 : std::min(kPrefixKeysPerCall, 4 * max_count);
  return static_cast<std::uint32_t>(std::max(key_count, prefix_key_count));
}

Task<Result<RecordPage>> list_once(MapClient& maps, const ListRange& range, std::size_t max_count, bool is_quorum_only,
                                   TimePoint deadline, Duration& queue_wait, bool* is_partial = nullptr) {
  if (ReadBarrier* barrier = maps.get_read_barrier()) {
    const Status status = co_await barrier->try_pass(std::nullopt, deadline);
    if (!status.ok() && is_partial == nullptr) co_return status;
    if (!status.ok()) *is_partial = true;
  }
  const ClusterMap& map = maps.get_map();
  Runtime& runtime = maps.get_client().get_runtime();
  const ListRecords request{map.epoch, range, estimate_node_key_count(map, range, max_count), is_quorum_only};

  Replies replies(map.nodes.size());
  if (is_quorum_only && has_silent_node(maps, replies)) co_return absl::UnavailableError("a node is not responsive");
  rpc::CallSet<ListRecords> calls(maps.get_client());
  for (std::size_t index = 0; index < replies.size(); ++index) {
    const auto node = static_cast<NodeId>(index);
    if (map.nodes[node].address.empty() || (is_quorum_only && !map.nodes[node].up)) continue;
    if (check_node_responsive(maps, node)) calls.start_call(node, maps.get_node_peer(node), request);
  }
  const TimePoint attempt_deadline =
      std::min(deadline, runtime.now() + maps.get_retry_budget().extend_timeout(kAttemptTimeout));
  Status failure = absl::UnavailableError("too few members of a group answered the listing");
  while (true) {
    auto outcome =
        co_await calls.wait_for_outcome(std::min(attempt_deadline, runtime.now() + get_health_check_interval(maps)));
    if (map.epoch != request.map_epoch) co_return absl::UnavailableError("the cluster map changed during the listing");
    if (outcome) {
      if (absl::IsFailedPrecondition(outcome->result.status()))
        maps.synchronize_with(static_cast<NodeId>(outcome->tag));
      if (is_busy(outcome->result.status())) failure = outcome->result.status();
      if (!outcome->result.ok()) continue;
      queue_wait = std::max(queue_wait, outcome->result->queue_wait);
      maps.record_node_time(static_cast<NodeId>(outcome->tag), outcome->result->node_time);
      outcome->result->lacks_lease |= !maps.trusts_lease(static_cast<NodeId>(outcome->tag));
      replies[outcome->tag] = std::move(*outcome->result);
    } else if (has_quorum_everywhere(map, replies) && (!is_quorum_only || have_all_voted(map, replies))) {
      co_return co_await confirm_page(maps, merge_replies(replies, range, max_count), range, deadline);
    } else if ((is_quorum_only && has_silent_node(maps, replies)) || calls.get_pending_count() == 0 ||
               runtime.now() >= attempt_deadline) {
      queue_wait = std::max(queue_wait, get_retry_delay(failure));
      if (is_partial == nullptr) co_return failure;
      *is_partial = true;
      CandidatePage page = merge_replies(replies, range, max_count);
      std::erase_if(page.candidates, [&](const Candidate& candidate) { return !candidate.is_confirmed(map); });
      co_return co_await confirm_page(maps, std::move(page), range, deadline);
    }
  }
}

}  // namespace

Task<Result<RecordPage>> list_records(MapClient& maps, ListRange range, std::uint32_t max_count, TimePoint deadline,
                                      bool* is_partial, Duration* queue_wait) {
  Duration unused_wait{};
  Duration& max_wait = queue_wait != nullptr ? *queue_wait : unused_wait;
  // The first attempt reads five copies of each record instead of nine, but needs every node that is up.
  if (Result<RecordPage> page = co_await list_once(maps, range, max_count, /*is_quorum_only=*/true, deadline, max_wait);
      page.ok())
    co_return page;
  Backoff backoff(maps.get_client().get_runtime(), deadline);
  while (true) {
    Result<RecordPage> page =
        co_await list_once(maps, range, max_count, /*is_quorum_only=*/false, deadline, max_wait, is_partial);
    if (page.ok() || !co_await backoff.wait_for_retry()) co_return page;
  }
}

}  // namespace tierq
