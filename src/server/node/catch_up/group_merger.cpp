#include "server/node/catch_up/group_merger.h"

#include <absl/container/btree_set.h>

#include "control/placement/salvage.h"
#include "server/node/catch_up/page_calls.h"
#include "server/node/index_prefetch.h"
#include "server/node/service/record_space.h"
#include "storage/protocol/node_health.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// A page holds the event loops of both nodes, which matters less than the round trips while a vote is urgent.
constexpr std::uint32_t kUrgentPageSize = 512;

// Each comparison asks for this multiple of the previous one's recent keys.
constexpr std::uint32_t kHintFactor = 4;

// A member that differs from every source in more than this many recent keys has missed commits. Fewer may be in
// flight.
constexpr std::uint32_t kMaxInFlightCount = 64;

// How often a merge checks whether the running merge of its group has ended.
constexpr Duration kPollInterval = 100ms;

// How long a member's own record must look abandoned before the node restarts.
constexpr Duration kAbandonDelay = 2s;

// Replaces `kStartTimeout` for silent members that are up, and for lost ones if the others are no read quorum.
constexpr Duration kLossTimeout = 10s;

// The other members stop waiting for one whose merges have failed for this long.
constexpr Duration kCatchUpTimeout = 2s;

std::uint32_t get_page_size(const Membership& membership) {
  return membership.is_vote_urgent() ? kUrgentPageSize : kStepSize;
}

Record merge_copies(Record record, const auto& copies) {
  for (const auto& copy : copies) {
    if (copy.record->version != record.version) continue;
    record.add_locations(copy.record->locations);
    record.is_confirmed |= copy.record->is_confirmed;
  }
  return record;
}

// Prefers a confirmed copy of the newest record.
const Record* find_newest(const auto& copies) {
  return std::ranges::max(
             copies, {}, [](const auto& copy) { return std::pair(copy.record->get_rank(), copy.record->is_confirmed); })
      .record;
}

std::size_t count_voting_holders(const auto& copies, Version version) {
  return std::ranges::count_if(copies,
                               [&](const auto& copy) { return copy.is_voter && copy.record->version == version; });
}

// A member that has restarted, or takes `record` from another, learns only here that a commit quorum may lack it.
void mark_if_unfinished(const NodeState& node, const Membership& membership, std::string_view key, const Record& record,
                        const auto& copies, std::size_t source_count) {
  // Before format 4, acknowledged records lack a confirmation too, and must stay readable from five members.
  if (!node.maps.get_map().has_format4() || record.is_confirmed || record.version == Version{} ||
      is_tail_stripe_key(key) || record.version.epoch < node.maps.get_map().tombstone_epoch ||
      count_voting_holders(copies, record.version) >= std::min(source_count, kCommitQuorum) ||
      node.unconfirmed_records.is_unconfirmed(key, record.version))
    return;
  const Result<Record> latest = node.records.get_latest_record(membership.membership_interval, key);
  if (latest.ok() && latest->get_rank() <= record.get_rank())
    node.unconfirmed_records.add_record(Bytes(key), record.get_rank());
}

void update_catch_up_state(Membership& membership, bool has_merged, TimePoint now) {
  membership.catch_up_failure_time = std::min(membership.catch_up_failure_time, now);
  if (has_merged || now - membership.catch_up_failure_time >= kCatchUpTimeout) membership.is_catching_up = false;
  if (!membership.is_catching_up) membership.catch_up_failure_time = kNever;
}

void append_voted_epochs(const std::vector<MergeReply>& replies, auto& voted_epochs) {
  for (const MergeReply& reply : replies) {
    if (reply.state != MemberState::kJoining) voted_epochs.push_back(reply.voted_epochs);
  }
}

bool is_behind(const MergeReply& reply) { return reply.is_catching_up && !reply.has_equal_digest; }

// Empty unless every source differs from the member and has a log.
std::vector<NodeId> list_log_sources(const std::vector<MergeReply>& replies) {
  std::vector<ChangeLogInfo> logs;
  for (const MergeReply& reply : replies) {
    if (!reply.change_log) return {};
    logs.push_back(*reply.change_log);
  }
  std::ranges::sort(logs, std::greater(), [](ChangeLogInfo log) { return std::pair(log.entry_count, log.node); });
  std::vector<NodeId> sources(logs.size());
  std::ranges::transform(logs, sources.begin(), &ChangeLogInfo::node);
  return sources;
}

std::vector<NodeId> list_lost_members(const ClusterMap& map, GroupId group, NodeId self, Duration wait_duration) {
  std::vector<NodeId> nodes;
  for (const DiskId disk : map.groups[group].disks) {
    if (wait_duration >= kLossTimeout && disk.node != self && map.is_disk_lost(disk)) nodes.push_back(disk.node);
  }
  return nodes;
}

bool awaits_replays(const Membership& membership, TimePoint start_time) {
  return membership.state == MemberState::kRestarted && start_time < membership.start_time + kReplayDelay;
}

bool can_salvage(const Group& group, const Membership& membership, const SourceCount& sources, TimePoint start_time,
                 std::size_t replacement_count) {
  return !awaits_replays(membership, start_time) &&
         is_group_salvageable(group, sources.get_source_count(), replacement_count);
}

// Whether a merge that began at `start_time` need not wait for the silent members. Records when a read quorum first
// answered.
bool check_sources(Membership& membership, const SourceCount& sources, TimePoint start_time, std::size_t lost_count,
                   bool is_silent_member_up) {
  if (sources.has_read_quorum()) membership.quorum_time = std::min(membership.quorum_time, start_time);
  if (sources.is_sufficient()) return true;
  if (awaits_replays(membership, start_time)) return false;
  return sources.is_exhaustive(lost_count) ||
         (sources.has_read_quorum() && sources.has_current_holder() &&
          start_time - membership.quorum_time >= (is_silent_member_up ? kLossTimeout : kStartTimeout));
}

}  // namespace

// Every member has had each live record from before `tombstone_epoch`. A source that has not voted since then was
// rolled back, so it may lack such a record or have a deleted one, and only the others decide.
bool GroupMerger::Answers::is_deleted(const Copies& copies) const {
  const Record& highest = *find_newest(copies);
  if (!highest.exists && highest.version.epoch < purge_epoch) return true;
  if (highest.version.epoch >= tombstone_epoch) return false;
  const auto is_fresh = [&](VotedEpochs epochs) { return epochs.min_write_epoch >= tombstone_epoch; };
  const std::size_t fresh_count = std::ranges::count_if(voted_epochs, is_fresh);
  const std::size_t holder_count = std::ranges::count_if(
      copies, [&](const Copy& copy) { return copy.state != MemberState::kJoining && is_fresh(copy.voted_epochs); });
  return fresh_count > 0 && fresh_count - holder_count >= std::min(fresh_count, sources.get_deletion_quorum());
}

void GroupMerger::Answers::add_member(MemberState state, VotedEpochs epochs, bool has_leased_predecessor) {
  sources.add_member(state);
  if (has_leased_predecessor) sources.mark_leased_predecessor(state);
  if (state == MemberState::kRestarted && epochs.min_write_epoch < tombstone_epoch) sources.mark_rolled_back();
}

// A represented slot counts as restarted, and lacks a record only if both its nodes do.
GroupMerger::Answers::LackingCount GroupMerger::Answers::count_lacking_sources(const Copies& copies,
                                                                               const Record& record) const {
  std::size_t synced_count = sources.get_count(MemberState::kSynced);
  std::size_t restarted_count = sources.get_count(MemberState::kRestarted);
  bool is_slot_undecided = false;
  for (const Copy& copy : copies) {
    if (copy.record->get_rank() < record.get_rank()) continue;
    if (copy.is_voter) --(copy.state == MemberState::kSynced ? synced_count : restarted_count);
    is_slot_undecided = is_slot_undecided || (!copy.is_voter && first_represented_index);
  }
  if (is_slot_undecided) --restarted_count;
  return {.total = synced_count + restarted_count,
          .current = synced_count + restarted_count - std::min(restarted_count, kMaxFaultCount)};
}

std::size_t GroupMerger::Answers::count_opposing_sources(const Copies& copies, Version version) const {
  const auto has_voted = [&](VotedEpochs epochs) { return epochs.outdated_epoch > version.epoch; };
  return std::ranges::count_if(voted_epochs, has_voted) - std::ranges::count_if(copies, [&](const Copy& copy) {
           return copy.state != MemberState::kJoining && copy.record->version == version &&
                  has_voted(copy.voted_epochs);
         });
}

Task<Status> GroupMerger::merge_group(MembershipPtr membership, MergeScope scope) {
  while (std::exchange(membership->is_merging, true)) co_await sleep_for(node_.runtime, kPollInterval);
  const Epoch start_epoch = node_.maps.get_map().epoch;
  const std::uint32_t required_count = membership->required_merge_count;
  const Status status = co_await catch_up(*membership, scope);
  if (status.ok()) {
    membership->merged_epoch = start_epoch;
    membership->served_merge_count = required_count;
  }
  // The purge fence may have moved meanwhile.
  if (status.ok()) (co_await purger_.purge_tombstones(*membership)).IgnoreError();
  membership->is_merging = false;
  membership->voted_keys.clear();
  if (!status.ok()) ++failure_count_;
  update_catch_up_state(*membership, status.ok(), node_.runtime.now());
  co_return status;
}

Task<Status> GroupMerger::catch_up(Membership& membership, MergeScope scope) {
  short_groups_.erase(membership.membership_interval.group);
  Result<Comparison> comparison = Comparison{};
  if (scope == MergeScope::kDifferences)
    comparison = co_await merge_recent_changes(membership, /*stops_if_behind=*/true);
  if (comparison.ok() && !comparison->log_sources.empty())
    comparison = co_await replay_logs(membership, comparison->log_sources);
  if (comparison.ok() && !comparison->log_sources.empty())
    comparison = co_await merge_recent_changes(membership, /*stops_if_behind=*/false);
  if (!comparison.ok()) co_return comparison.status();
  Result<Epoch> settled_epoch = comparison->settled_epoch.value_or(0);
  if (!comparison->settled_epoch) settled_epoch = co_await merge_pages(membership);
  if (!settled_epoch.ok()) co_return settled_epoch.status();

  // The member's own staged records counted as merged, so even an empty batch is awaited.
  RecordStore::Batch batch;
  if (membership.state == MemberState::kJoining) node_.records.stage_sync_marker(batch, membership.membership_interval);
  if (Status status = co_await store_records(membership, std::move(batch)); !status.ok()) co_return status;
  if (!short_groups_.contains(membership.membership_interval.group))
    node_.unconfirmed_records.record_comparison(membership.membership_interval);
  node_.memberships.mark_synced(membership);
  voted_epochs_.record_vote(membership.membership_interval.group);
  disputed_groups_.erase(membership.membership_interval.group);
  lease_wait_starts_.erase(membership.membership_interval.group);
  node_.memberships.raise_swept_epoch(membership, *settled_epoch);
  co_return absl::OkStatus();
}

// If every source has the member's own digest once `keys` are left out, merging those is a merge of all records.
Task<Result<GroupMerger::Comparison>> GroupMerger::merge_recent_changes(Membership& membership, bool stops_if_behind) {
  const RecentChanges& changes = node_.records.get_recent_changes();
  absl::btree_set<Bytes> keys;
  for (std::uint32_t hint_count = kHintFactor;
       hint_count <= kHintFactor * RecentChanges::kMinKeyCount && keys.size() <= RecentChanges::kMinKeyCount;
       hint_count *= kHintFactor) {
    co_await prefetch_records(node_, {keys.begin(), keys.end()});
    if (Status status = co_await purger_.purge_tombstones(membership); !status.ok()) co_return status;
    CompareRecords request{.keys = {keys.begin(), keys.end()}, .hint_count = hint_count};
    const std::optional<RecordDigests> digest =
        node_.records.compute_digest(membership.membership_interval, request.keys);
    if (!digest) break;
    request.digest = digest->versions;
    request.location_digest = digest->locations;
    Result<Answers> answers = co_await ask_members(membership, request);
    if (!answers.ok()) co_return answers.status();

    if (answers->has_equal_digests()) {
      Result<RecordPage> own_page = node_.records.get_records(membership.membership_interval, request.keys);
      if (own_page.ok() && own_page->next_key) break;
      release_change_log(membership, *answers,
                         keys.empty() && node_.records.compute_digest(membership.membership_interval, {}) == digest);
      const Status status = co_await apply_answers(membership, *answers, std::move(own_page), std::nullopt);
      if (!status.ok()) co_return status;
      co_return Comparison{.settled_epoch = answers->settled_epoch};
    }
    // Going on would scan the group for records that the other member is about to have.
    if (membership.is_synced() && std::ranges::any_of(answers->replies, is_behind) &&
        std::ranges::any_of(answers->replies, &MergeReply::has_equal_digest)) {
      membership.is_catching_up = false;
      co_return absl::UnavailableError("another member is catching up");
    }
    if (stops_if_behind && hint_count > kMaxInFlightCount) {
      if (std::vector<NodeId> sources = list_log_sources(answers->replies); !sources.empty())
        co_return Comparison{.log_sources = std::move(sources)};
    }
    const std::vector<Bytes> own_keys = changes.list_keys(membership.membership_interval, hint_count);
    keys.insert(own_keys.begin(), own_keys.end());
    for (const MergeReply& reply : answers->replies) keys.insert(reply.changed_keys.begin(), reply.changed_keys.end());
    if (keys.size() == request.keys.size() && answers->purge_epoch == purger_.get_purge_epoch()) break;
  }
  co_return Comparison{};
}

void GroupMerger::release_change_log(Membership& membership, const Answers& answers, bool is_unchanged) {
  RecentChanges& changes = node_.records.get_recent_changes();
  // All nine agree, and nothing has changed since, so no merge will need the hints or a request.
  const bool is_settled = is_unchanged && answers.replies.size() == kGroupSize - 1;
  if (is_settled) membership.substituted_slots.reset();
  const ClusterMap& map = node_.maps.get_map();
  const auto is_up = [&](DiskId disk) { return map.nodes[disk.node].up; };
  if (answers.is_partial || !std::ranges::all_of(map.groups[membership.membership_interval.group].disks, is_up)) return;
  if (is_settled) {
    changes.clear_membership_interval(membership.membership_interval);
  } else {
    changes.set_retention(membership.membership_interval, 0);
  }
}

Task<Result<Epoch>> GroupMerger::merge_pages(Membership& membership) {
  Epoch settled_epoch = std::numeric_limits<Epoch>::max();
  for (std::optional<Bytes> begin = Bytes(); begin;) {
    const std::uint32_t page_size = get_page_size(membership);
    co_await prefetch_record_page(node_, membership.membership_interval, *begin, page_size);
    const Result<RecordPage> sent_page = node_.records.scan_records(membership.membership_interval, *begin, page_size);
    if (!sent_page.ok()) co_return sent_page.status();
    const RecordDigests digests = sent_page->compute_digest();
    const ScanRecords request{
        .begin = *begin, .page_size = page_size, .digest = digests.versions, .location_digest = digests.locations};
    Result<Answers> answers = co_await ask_members(membership, request);
    if (!answers.ok()) co_return answers.status();

    begin = sent_page->next_key;
    if (!answers->has_equal_digests()) {
      Result<std::optional<Bytes>> end =
          co_await apply_pages(membership, *answers, *sent_page,
                               node_.records.scan_records(membership.membership_interval, request.begin, page_size));
      if (!end.ok()) co_return end.status();
      begin = std::move(*end);
    }
    settled_epoch = std::min(settled_epoch, answers->settled_epoch);
    if (begin) co_await wait_for_turn(membership);
  }
  co_return settled_epoch;
}

Task<> GroupMerger::wait_for_turn(const Membership& membership) {
  TimePoint& turn_time = membership.is_vote_urgent() ? urgent_turn_time_ : turn_time_;
  turn_time =
      std::max(turn_time, node_.runtime.now()) + (membership.is_vote_urgent() ? kStepInterval : kSlowStepInterval);
  co_await sleep_until(node_.runtime, turn_time);
}

Task<Status> GroupMerger::copy_page(Membership& membership) {
  std::optional<MergeReply> reply = co_await fetch_copy(membership);
  if (!reply || !membership.is_current || membership.state != MemberState::kJoining) {
    ++failure_count_;
    co_return absl::UnavailableError("no member with records answered");
  }
  Answers answers;
  answers.replies.push_back(std::move(*reply));
  const Status status = co_await apply_answers(membership, answers, RecordPage{}, std::nullopt);
  if (!status.ok()) co_return status;
  const MergeReply& source = answers.replies.front();
  const std::int64_t own_bytes =
      node_.records.get_usage().get_membership_interval_usage(membership.membership_interval).shard_bytes;
  membership.copy_cursor = source.page.next_key;
  membership.uncopied_bytes =
      membership.copy_cursor
          ? static_cast<std::uint64_t>(std::max(source.shard_bytes, own_bytes) - own_bytes) / kGroupSize
          : 0;
  co_return status;
}

// Asks one more member whenever one refuses or is slow, because a member that has just died must not delay the vote.
// Members behind a slow link are asked last.
Task<std::optional<MergeReply>> GroupMerger::fetch_copy(const Membership& membership) {
  ScanRecords request{membership.membership_interval.group, membership.group_epoch,
                      membership.copy_cursor.value_or("")};
  auto disks = node_.maps.get_map().groups[request.group].disks;
  node_.runtime.get_random().shuffle(disks);
  const auto slow_disks = std::ranges::partition(
      disks, [&](DiskId disk) { return node_.maps.get_node_peer(disk.node).get_transfer_time() < kSuspectTimeout; });
  // The first page measures the links.
  request.page_size = request.begin.empty() || !slow_disks.empty() ? kStepSize : get_page_size(membership);
  PageCalls<ScanRecords> calls(node_.maps, request.group);
  for (std::size_t offset = 0; offset < kGroupSize || calls.has_pending_calls(); ++offset) {
    if (offset < kGroupSize) {
      const NodeId node = disks[offset].node;
      if (node == node_.config.id || !node_.maps.get_node_peer(node).check_responsive(kPageTimeout / 4)) continue;
      calls.start_call(node, node, request);
    }
    auto outcome =
        co_await calls.wait_for_outcome(offset < kGroupSize ? kSuspectTimeout : calls.extend_timeout(kPageTimeout));
    if (!outcome && offset >= kGroupSize) break;
    if (!outcome) continue;
    if (absl::IsFailedPrecondition(outcome->result.status()))
      node_.maps.synchronize_with(static_cast<NodeId>(outcome->tag));
    if (outcome->result.ok() && outcome->result->state != MemberState::kJoining) co_return std::move(*outcome->result);
  }
  co_return std::nullopt;
}

template <typename Request>
Task<Result<GroupMerger::Answers>> GroupMerger::ask_members(Membership& membership, Request request) {
  const MemberState own_state = membership.state;
  request.group = membership.membership_interval.group;
  request.group_epoch = membership.group_epoch;
  Answers result{.start_time = node_.runtime.now(),
                 .settled_epoch = node_.get_settled_epoch(),
                 .tombstone_epoch = node_.maps.get_map().tombstone_epoch,
                 .purge_epoch = purger_.get_purge_epoch()};
  SourceCount& sources = result.sources;
  result.add_member(own_state, voted_epochs_.get_epochs(request.group, own_state), node_.maps.has_leased_predecessor());

  const ClusterMap& map = node_.maps.get_map();
  const Duration wait_duration = node_.runtime.now() - membership.start_time;
  // Both until they answer.
  std::vector<NodeId> lost_nodes = list_lost_members(map, request.group, node_.config.id, wait_duration);
  std::vector<NodeId> up_nodes;
  const auto has_enough_sources = [&] {
    return check_sources(membership, sources, result.start_time, lost_nodes.size(), !up_nodes.empty());
  };
  std::vector<NodeId> joining_nodes;
  if (own_state == MemberState::kJoining) joining_nodes.push_back(node_.config.id);
  PageCalls<Request> calls(node_.maps, request.group);
  for (const DiskId disk : map.groups[request.group].disks) {
    if (disk.node == node_.config.id) continue;
    if (map.is_disk_up(disk)) up_nodes.push_back(disk.node);
    if (node_.maps.get_node_peer(disk.node).check_responsive(kPageTimeout / 4))
      calls.start_call(disk.node, disk.node, request);
  }
  // A member that cannot vote stops at a sufficient set of sources. Any other waits for every member's records.
  const auto may_stop = [&] {
    return own_state != MemberState::kSynced && sources.is_sufficient() && !sources.may_have_earlier_quorum() &&
           !disputed_groups_.contains(request.group);
  };
  const auto add_reply = [&](NodeId node, MergeReply reply) {
    std::erase(lost_nodes, node);
    std::erase(up_nodes, node);
    result.add_member(reply.state, reply.voted_epochs, reply.has_leased_predecessor);
    result.settled_epoch = std::min(result.settled_epoch, reply.settled_epoch);
    purger_.adopt_purge_epoch(reply.purge_epoch, reply.tombstone_epoch);
    if (reply.state == MemberState::kJoining) {
      joining_nodes.push_back(node);
      if (reply.has_voted) result.joining_voters.push_back(node);
    } else {
      result.replies.push_back(std::move(reply));
    }
  };
  // A source that is catching up itself counts as the last to answer, since a scan would have to find what it lacks.
  std::vector<std::pair<NodeId, MergeReply>> deferred_replies;
  while (auto outcome = co_await calls.wait_for_outcome(calls.extend_timeout(kPageTimeout))) {
    const auto node = static_cast<NodeId>(outcome->tag);
    if (absl::IsFailedPrecondition(outcome->result.status())) node_.maps.synchronize_with(node);
    if (!outcome->result.ok()) continue;
    if (is_behind(*outcome->result)) {
      deferred_replies.emplace_back(node, std::move(*outcome->result));
      continue;
    }
    add_reply(node, std::move(*outcome->result));
    if (may_stop()) break;
  }
  for (auto& [node, reply] : deferred_replies) {
    if (!may_stop()) add_reply(node, std::move(reply));
  }
  result.has_stopped_early = may_stop();
  membership.has_tracking_voters =
      result.replies.size() >= kReadQuorum - 1 && std::ranges::all_of(result.replies, &MergeReply::tracks_substitutes);
  if (!has_enough_sources()) co_await ask_migration_sources(request, joining_nodes, result);
  if (Status status = co_await ask_joining_voters(request, own_state, joining_nodes, result); !status.ok())
    co_return status;
  if (!membership.is_current || membership.group_epoch != request.group_epoch || membership.state != own_state)
    co_return absl::AbortedError("the group changed");
  const Group& group = map.groups[request.group];
  const auto replacement_count = std::ranges::count_if(
      joining_nodes, [&](NodeId node) { return group.has_backfill(group.find_slot(node).value_or(kGroupSize)); });
  const bool is_short =
      !has_enough_sources() && !can_salvage(group, membership, sources, result.start_time, replacement_count);
  if (is_short && !sources.has_read_quorum()) membership.quorum_time = kNever;
  if (is_short && !accepts_short_merge(membership, result, joining_nodes, up_nodes.size()))
    co_return absl::UnavailableError("too few members answered");
  if (own_state != MemberState::kSynced && sources.may_have_earlier_quorum())
    co_return absl::UnavailableError("earlier processes of the members may still serve reads");
  result.is_partial = is_short || sources.get_source_count() + joining_nodes.size() + lost_nodes.size() < kGroupSize;
  finish_answers(membership, result);
  co_return result;
}

template Task<Result<GroupMerger::Answers>> GroupMerger::ask_members(Membership& membership, FetchRecords request);

void GroupMerger::finish_answers(const Membership& membership, Answers& answers) {
  const GroupId group = membership.membership_interval.group;
  const SourceCount& sources = answers.sources;
  if (sources.get_source_count() + (membership.state == MemberState::kJoining ? 1 : 0) < kCommitQuorum)
    short_groups_.insert(group);
  if (membership.state != MemberState::kJoining)
    answers.voted_epochs.push_back(voted_epochs_.get_epochs(group, membership.state));
  append_voted_epochs(answers.replies, answers.voted_epochs);
  const ClusterMap& map = node_.maps.get_map();
  const auto may_return = [&](DiskId disk) {
    return disk.node != node_.config.id && !map.nodes[disk.node].up && !map.nodes[disk.node].is_declared_lost;
  };
  answers.may_lack_holder = !sources.has_synced_holder() && std::ranges::any_of(map.groups[group].disks, may_return);
  if (sources.get_count(MemberState::kSynced) < kGroupSize) answers.settled_epoch = 0;
}

// In a finalized cluster, a read returns only records that a commit quorum has had. See spec/catch_up.pml, and
// spec/read_quorum.pml for the leases.
bool GroupMerger::accepts_short_merge(const Membership& membership, const Answers& answers,
                                      const std::vector<NodeId>& joining_nodes, std::size_t silent_up_count) {
  const SourceCount& sources = answers.sources;
  if (!node_.maps.get_map().is_upgrade_finalized() || membership.is_synced() || !sources.has_synced_holder())
    return false;
  if (sources.get_source_count() >= kCommitQuorum - 1) return true;
  // Beside two absent members, the merge waits for their loss, unless a write has relied on a joining member.
  const ClusterMap& map = node_.maps.get_map();
  const Group& group = map.groups[membership.membership_interval.group];
  const std::size_t replaced_count = std::ranges::count_if(group.backfills, [&](const Backfill& backfill) {
    return !map.is_disk_up(backfill.source) && std::ranges::count(joining_nodes, group.disks[backfill.slot].node) > 0;
  });
  const bool has_joining_voter = !answers.joining_voters.empty() ||
                                 (membership.state == MemberState::kJoining &&
                                  node_.records.has_vote_marker(membership.membership_interval).value_or(false));
  const std::size_t silent_count = sources.get_silent_count();
  if (silent_count == 0 || (silent_count + replaced_count <= kMaxFaultCount && !has_joining_voter)) return false;
  // The five other members of an earlier group epoch can serve reads until the lease of one has ended.
  if (sources.get_count(MemberState::kSynced) < kReadQuorum - 1 || silent_up_count > 0) return false;
  auto& [group_epoch, start_time] = lease_wait_starts_[membership.membership_interval.group];
  if (std::exchange(group_epoch, membership.group_epoch) != membership.group_epoch) start_time = node_.runtime.now();
  return answers.start_time - start_time >= kLeaseWaitTime;
}

template <typename Request>
Task<Status> GroupMerger::ask_joining_voters(Request request, MemberState own_state,
                                             const std::vector<NodeId>& joining_nodes, Answers& answers) {
  if (own_state == MemberState::kSynced || answers.sources.has_synced_holder()) co_return absl::OkStatus();
  PageCalls<Request> calls(node_.maps, request.group);
  request.accepts_joining = true;
  for (const NodeId node : answers.joining_voters) {
    if (std::ranges::count(joining_nodes, node) > 0) calls.start_call(node, node, request);
  }
  while (calls.has_pending_calls()) {
    auto outcome = co_await calls.wait_for_outcome(calls.extend_timeout(kPageTimeout));
    if (!outcome || !outcome->result.ok())
      co_return absl::UnavailableError("a joining member that has voted did not send its records");
    answers.replies.emplace_back(std::move(*outcome->result)).state = MemberState::kJoining;
  }
  co_return absl::OkStatus();
}

template <typename Request>
Task<> GroupMerger::ask_migration_sources(Request request, std::vector<NodeId>& joining_nodes, Answers& answers) {
  const ClusterMap& map = node_.maps.get_map();
  const Group& group = map.groups[request.group];
  PageCalls<Request> calls(node_.maps, request.group);
  request.accepts_joining = true;
  // By slot: the reply of the migration source, and then that of the joining member.
  std::array<std::optional<MergeReply>, 2 * kGroupSize> replies;
  const auto members = group.disks;
  for (const Backfill& backfill : group.backfills) {
    const NodeId member = members[backfill.slot].node;
    if (!can_represent_slot(map, group, backfill) || std::ranges::count(joining_nodes, member) == 0) continue;
    calls.start_call(backfill.slot, backfill.source.node, request);
    if (member != node_.config.id) calls.start_call(kGroupSize + backfill.slot, member, request);
  }
  while (auto outcome = co_await calls.wait_for_outcome(calls.extend_timeout(kPageTimeout))) {
    if (outcome->result.ok()) replies[outcome->tag] = std::move(*outcome->result);
  }
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    std::optional<MergeReply>& earlier_reply = replies[slot];
    std::optional<MergeReply>& member_reply = replies[kGroupSize + slot];
    if (!earlier_reply || (!member_reply && members[slot].node != node_.config.id)) continue;
    std::erase(joining_nodes, members[slot].node);
    answers.sources.replace_joining_member();
    if (earlier_reply->has_leased_predecessor) answers.sources.mark_leased_predecessor(MemberState::kRestarted);
    if (!answers.first_represented_index) answers.first_represented_index = answers.replies.size();
    answers.replies.push_back(std::move(*earlier_reply));
    if (member_reply) answers.replies.emplace_back(std::move(*member_reply)).state = MemberState::kJoining;
  }
}

Task<Status> GroupMerger::apply_answers(Membership& membership, Answers& answers, Result<RecordPage> own_page,
                                        std::optional<Bytes> end) {
  if (!own_page.ok()) co_return own_page.status();
  RecordStore::Batch batch;
  Status status = stage_merge(batch, membership, answers, *own_page, end);
  if (!batch.is_empty()) status.Update(co_await store_records(membership, std::move(batch)));
  co_return status;
}

Task<Result<std::optional<Bytes>>> GroupMerger::apply_pages(Membership& membership, Answers& answers,
                                                            const RecordPage& equal_page, Result<RecordPage> own_page) {
  answers.equal_page = &equal_page;
  std::optional<Bytes> end = own_page.ok() ? own_page->next_key : std::nullopt;
  for (const MergeReply& reply : answers.replies) {
    const std::optional<Bytes>& next_key = answers.get_page(reply).next_key;
    if (next_key && (!end || *next_key < *end)) end = next_key;
  }
  const Status status = co_await apply_answers(membership, answers, std::move(own_page), end);
  if (!status.ok()) co_return status;
  co_return end;
}

Task<Status> GroupMerger::store_records(const Membership& membership, RecordStore::Batch batch) {
  const std::vector<Bytes> keys = batch.list_keys();
  if (Status status = co_await node_.write_records(std::move(batch)); !status.ok()) co_return status;
  co_await prefetch_key_checks(node_, keys);
  // After a split, the keys belong to the memberships that have replaced this one.
  for (const Bytes& key : keys) node_.memberships.check_key(key);
  if (!membership.is_current) co_return absl::CancelledError("the node left the group");
  co_return absl::OkStatus();
}

// A record that was acknowledged or read is lacking on at most two members, and on those that were rolled back.
Result<const Record*> GroupMerger::select_record(const Membership& membership, Answers& answers, std::string_view key,
                                                 const Copies& copies) {
  static const Record kAbsent;
  const ClusterMap& map = node_.maps.get_map();
  const Record* highest = find_newest(copies);
  // A copy of one source's page leaves the records below a fence to the merge.
  if (answers.sources.get_source_count() == 0) {
    const bool is_fenced =
        membership.has_set_fence && node_.fences.get_fence(map, Bytes(key), *highest) > highest->version;
    return is_fenced ? &kAbsent : highest;
  }
  if (Status status = check_rollback_evidence(membership, answers, copies); !status.ok()) return status;
  if (count_voting_holders(copies, highest->version) > kMaxFaultCount) return highest;
  const Result<Version> own_version = node_.records.get_latest_version(membership.membership_interval, key);
  if (!own_version.ok()) return own_version.status();
  Version highest_version = *own_version;
  for (const Copy& copy : copies) highest_version = std::max(highest_version, copy.record->version);
  for (Copies remaining = copies; !remaining.empty();) {
    const Record* newest = find_newest(remaining);
    const Version version = newest->version;
    // A fence keeps the member from taking a record. It is no reason to give one up.
    const Version fence = version == *own_version ? Version{} : node_.fences.get_fence(map, Bytes(key), *newest);
    const Version later_version = std::max(highest_version, fence);
    if (!may_be_abandoned(map, key, *newest, count_voting_holders(copies, version), later_version)) return newest;
    const Answers::LackingCount lacking = answers.count_lacking_sources(copies, *newest);
    const bool is_unproven = lacking.current <= kMaxFaultCount;
    // No quorum has treated the record as outdated, and the sources that lack it may all have been rolled back.
    const bool is_unopposed =
        later_version <= version && answers.count_opposing_sources(remaining, version) <= kMaxFaultCount;
    if (answers.is_partial &&
        (is_unproven || is_unopposed || (answers.has_stopped_early && lacking.total < kReadQuorum))) {
      disputed_groups_.insert(membership.membership_interval.group);
      return absl::UnavailableError("too few members answered to tell whether a record is abandoned");
    }
    // No further member can answer. Any three have a confirmed copy of an acknowledged write, and `newest` has none.
    const bool undoes_confirmed_write = std::ranges::any_of(
        remaining, [&](const Copy& copy) { return copy.record->is_confirmed && copy.record->version > version; });
    if ((is_unproven && !undoes_confirmed_write) || is_unopposed) return newest;
    answers.settled_epoch = 0;
    const auto holders = std::ranges::remove(remaining, version, [](Copy copy) { return copy.record->version; });
    remaining.erase(holders.begin(), holders.end());
  }
  return &kAbsent;
}

// Seven members had a confirmed record. No member copies it while this fails, so the evidence lasts. An operator has
// accepted the loss of the writes before an abandonment or a restore.
Status GroupMerger::check_rollback_evidence(const Membership& membership, const Answers& answers,
                                            const Copies& copies) {
  if (!answers.may_lack_holder || membership.is_synced()) return absl::OkStatus();
  const GroupId group = membership.membership_interval.group;
  const Record& newest = *find_newest(copies);
  const Epoch min_epoch = std::max(answers.tombstone_epoch, node_.maps.get_map().groups[group].abandonment_epoch);
  if (!newest.is_confirmed || newest.version.epoch < min_epoch ||
      answers.count_lacking_sources(copies, newest).current <= kMaxFaultCount)
    return absl::OkStatus();
  if (disputed_groups_.insert(group).second) {
    node_.runtime.get_logger().warn(
        "most volumes of group {} are snapshots, so it waits for its members that are down: start them, or run `tierq "
        "node declare-lost`",
        group);
  }
  return absl::UnavailableError("a member that is down may have later writes than the others");
}

// A commit that is still in progress looks the same for a moment.
void GroupMerger::handle_abandoned_record(GroupId group, std::string_view key, Version version, TimePoint merge_time) {
  const auto [entry, is_new] = abandon_times_.try_emplace(version, node_.runtime.now());
  if (is_new) tasks_.spawn(check_again(group, version));
  if (merge_time - entry->second >= kAbandonDelay) request_restart_(node_.fences.get_fence(Bytes(key)) > version);
}

Task<> GroupMerger::check_again(GroupId group, Version version) {
  co_await sleep_for(node_.runtime, kAbandonDelay);
  node_.memberships.request_merge(group);
  co_await sleep_for(node_.runtime, node_.config.sweep_interval + kAbandonDelay);
  abandon_times_.erase(version);
}

struct GroupMerger::Candidate {
  Copies copies;
  Rank own_rank;
  std::size_t own_location_count = 0;

  // Among the sources.
  [[nodiscard]] std::size_t count_holders(Version version) const {
    return std::ranges::count_if(copies, [&](const Copy& copy) {
      return copy.state != MemberState::kJoining && copy.record->version == version;
    });
  }
};

void GroupMerger::add_page(Candidates& candidates, const std::optional<Bytes>& end, const RecordPage& page,
                           MemberState state, VotedEpochs voted_epochs, bool is_own, bool is_represented) {
  for (const auto& [key, record] : page.records) {
    if (end && key >= *end) break;
    Candidate& candidate = candidates[key];
    candidate.copies.push_back({&record, state, state != MemberState::kJoining && !is_represented, voted_epochs});
    if (!is_own) continue;
    candidate.own_rank = record.get_rank();
    candidate.own_location_count = record.locations.size();
  }
}

Status GroupMerger::stage_merge(RecordStore::Batch& batch, const Membership& membership, Answers& answers,
                                const RecordPage& own_page, const std::optional<Bytes>& end) {
  Candidates candidates;
  for (std::size_t index = 0; index < answers.replies.size(); ++index) {
    const MergeReply& reply = answers.replies[index];
    add_page(candidates, end, answers.get_page(reply), reply.state, reply.voted_epochs, /*is_own=*/false,
             index >= answers.first_represented_index.value_or(answers.replies.size()));
  }
  add_page(candidates, end, own_page, membership.state,
           voted_epochs_.get_epochs(membership.membership_interval.group, membership.state), /*is_own=*/true);

  RecordSpace space(node_);
  for (const auto& [key, candidate] : candidates) {
    const Record& highest = *find_newest(candidate.copies);
    const bool is_deleted = answers.is_deleted(candidate.copies);
    const Result<const Record*> selected =
        is_deleted ? &highest : select_record(membership, answers, key, candidate.copies);
    if (!selected.ok()) return selected.status();
    const Record& newest = **selected;
    const Version own_version = candidate.own_rank.version;
    const Record merged = merge_copies(newest, candidate.copies);
    const bool is_equal = own_version == newest.version && candidate.own_location_count == merged.locations.size();
    mark_if_unfinished(node_, membership, key, merged, candidate.copies, answers.sources.get_source_count());
    if (is_deleted ? own_version == Version{} : is_equal) continue;
    Result<Record> latest_record = node_.records.get_latest_record(membership.membership_interval, key);
    if (!latest_record.ok()) return latest_record.status();
    const Rank latest = latest_record->get_rank();
    const bool is_abandoned = latest == candidate.own_rank && latest > newest.get_rank();
    if (is_abandoned && membership.voted_keys.contains(Bytes(key)))
      return absl::AbortedError("the member has voted for a record that its sources did not have yet");
    if (is_abandoned && membership.is_synced()) {
      handle_abandoned_record(membership.membership_interval.group, key, own_version, answers.start_time);
    } else if (is_deleted ? latest <= newest.get_rank() : is_abandoned && newest.version == Version{}) {
      node_.records.stage_erasure(batch, membership.membership_interval, key, /*erase_from_index=*/true);
    } else if (latest == newest.get_rank()) {
      if (latest_record->add_locations(merged.locations))
        node_.records.stage_record(batch, membership.membership_interval, key, *latest_record, /*is_new_key=*/false);
    } else if (is_abandoned || latest < newest.get_rank()) {
      // A member that does not vote yet needs every record before it can serve deletes.
      if (latest == Rank{} && !space.try_add_record(key, merged, /*is_urgent=*/!membership.is_synced())) continue;
      node_.records.stage_record(batch, membership.membership_interval, key, merged, latest == Rank{});
      const auto is_unlisted = [&](const MergeReply& reply) {
        return std::ranges::binary_search(reply.unlisted_keys, key);
      };
      if (!newest.exists &&
          (candidate.count_holders(newest.version) >= kReadQuorum || std::ranges::any_of(answers.replies, is_unlisted)))
        RecordStore::stage_unlisting(batch, key);
    }
  }
  return space.get_status();
}

}  // namespace tierq
