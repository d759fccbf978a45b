// The part of `GroupMerger` that follows another member's log of changed keys; see spec/change_replay.pml.
#include <ranges>

#include "runtime/concurrent_loop.h"
#include "server/node/catch_up/group_merger.h"
#include "server/node/catch_up/page_calls.h"
#include "server/node/index_prefetch.h"

namespace tierq {
namespace {

// Each chunk holds the event loop for its lookups.
constexpr std::size_t kMaxReplayCount = 16;

// A log has a gap if its member has missed commits too.
constexpr std::size_t kMaxLogCount = 3;

// After a reboot each lookup would make the event loop wait for the device.
Task<> prefetch_records(NodeState node, MembershipInterval membership_interval, const std::vector<Bytes>& keys) {
  return prefetch_index_keys(node, list_record_keys(node, membership_interval, keys));
}

// Removes the keys and records of `changes` that `own_page` has as well.
void remove_equal_records(ChangeList& changes, const RecordPage& own_page) {
  const auto find_digests = [](const RecordPage& page, const Bytes& key) -> std::optional<RecordDigests> {
    if (page.next_key && key >= *page.next_key) return std::nullopt;
    RecordDigests digests;
    const auto entry = std::ranges::lower_bound(page.records, key, {}, &KeyedRecord::key);
    if (entry != page.records.end() && entry->key == key) digests.add_record(key, entry->record);
    return digests;
  };
  std::erase_if(changes.keys, [&](const Bytes& key) {
    const std::optional<RecordDigests> own_digests = find_digests(own_page, key);
    return own_digests && own_digests == find_digests(changes.page, key);
  });
  std::erase_if(changes.page.records,
                [&](const KeyedRecord& entry) { return !std::ranges::binary_search(changes.keys, entry.key); });
  changes.page.next_key.reset();
}

}  // namespace

Task<Result<GroupMerger::Comparison>> GroupMerger::replay_logs(Membership& membership, std::vector<NodeId> sources) {
  membership.is_catching_up = true;
  while (replay_count_ >= kMaxReplayCount) co_await sleep_for(node_.runtime, kSlowStepInterval);
  ++replay_count_;
  Result<Comparison> result = Comparison{};
  for (std::size_t index = 0; index < std::min(sources.size(), kMaxLogCount); ++index) {
    result = co_await replay_log(membership, sources[index]);
    if (!result.ok() || result->settled_epoch || result->log_sources.empty()) break;
  }
  --replay_count_;
  co_return result;
}

// The log is read from its newest end, so the member needs no record of when its outage began.
Task<Result<GroupMerger::Comparison>> GroupMerger::replay_log(Membership& membership, NodeId source) {
  ListChanges request{.group = membership.membership_interval.group, .group_epoch = membership.group_epoch};
  for (bool has_merged_keys = false;; co_await wait_for_turn(membership)) {
    PageCalls<ListChanges> calls(node_.maps, request.group);
    calls.start_call(source, source, request);
    auto outcome = co_await calls.wait_for_outcome(calls.extend_timeout(kPageTimeout));
    if (!outcome || !outcome->result.ok()) break;
    Result<ChangeList>& changes = outcome->result;
    co_await prefetch_records(node_, membership.membership_interval, changes->keys);
    node_.records.reserve_cache_entries(membership.membership_interval, changes->keys.size());
    const Result<RecordPage> own_page = node_.records.get_records(membership.membership_interval, changes->keys);
    if (!own_page.ok()) co_return own_page.status();
    remove_equal_records(*changes, *own_page);
    request.cursor = changes->next_cursor;

    if (!changes->keys.empty()) {
      const Status status = co_await merge_keys(membership, std::move(changes->keys), std::move(changes->page));
      if (!status.ok()) co_return status;
      has_merged_keys = true;
    } else if (request.cursor && std::exchange(has_merged_keys, false)) {
      Result<Comparison> comparison = co_await merge_recent_changes(membership, /*stops_if_behind=*/true);
      if (!comparison.ok() || comparison->log_sources.empty()) co_return comparison;
    }
    if (!request.cursor) break;
  }
  co_return co_await merge_recent_changes(membership, /*stops_if_behind=*/true);
}

// No record is taken on one source's word: it could be abandoned, or deleted and on a rolled-back volume.
Task<Status> GroupMerger::merge_keys(Membership& membership, std::vector<Bytes> keys, RecordPage expected_page) {
  const RecordDigests digests = expected_page.compute_digest();
  FetchRecords request{.keys = std::move(keys), .digest = digests.versions, .location_digest = digests.locations};
  while (!request.keys.empty()) {
    Result<Answers> answers = co_await ask_members(membership, request);
    if (!answers.ok()) co_return answers.status();
    const Result<std::optional<Bytes>> end = co_await apply_pages(
        membership, *answers, expected_page, node_.records.get_records(membership.membership_interval, request.keys));
    if (!end.ok()) co_return end.status();
    const std::optional<Bytes>& next_key = *end;
    std::erase_if(request.keys, [&](const Bytes& key) { return !next_key || key < *next_key; });
  }
  co_return absl::OkStatus();
}

}  // namespace tierq
