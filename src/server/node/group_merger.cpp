#include "server/node/group_merger.h"

#include "control/placement/salvage.h"
#include "net/rpc/call.h"
#include "runtime/completion.h"
#include "storage/protocol/node_health.h"

namespace tierq {
namespace {

constexpr Duration kPageTimeout = 1s;

// How often a merge checks whether the running merge of its group has ended.
constexpr Duration kPollInterval = 100ms;

// Nodes that may be lost, or restored from an old copy without anyone knowing.
constexpr std::size_t kMaxFaultCount = 2;

// With a short `out_timeout`, members that are merely slow to start get this long to answer.
constexpr Duration kLossTimeout = 10s;

// The members that have answered a merge, the merging one included.
class SourceCount {
 public:
  void add_member(MemberState state) { ++counts_[static_cast<std::size_t>(state)]; }

  [[nodiscard]] std::size_t get_count(MemberState state) const { return counts_[static_cast<std::size_t>(state)]; }
  [[nodiscard]] std::size_t get_source_count() const {
    return get_count(MemberState::kSynced) + get_count(MemberState::kRestarted);
  }

  // Whether the sources include a holder of every confirmed record, whichever two of them were rolled back.
  [[nodiscard]] bool is_sufficient() const {
    return get_source_count() - std::min(get_count(MemberState::kRestarted), kMaxFaultCount) >= kReadQuorum;
  }

  // Whether waiting can add no source, because the other members are joining or among the `lost_count` that gave no
  // answer and are lost. The sources still include a holder of every acknowledged record, since seven members had it.
  [[nodiscard]] bool is_exhaustive(std::size_t lost_count) const {
    const std::size_t silent_count = kGroupSize - get_source_count() - get_count(MemberState::kJoining);
    return get_source_count() >= kReadQuorum && silent_count <= std::min(lost_count, kMaxFaultCount);
  }

  // Whether all members answered, and the operator has given up the predecessors of the `given_up_count` joining ones
  // that are no sources. The sources include a holder of every acknowledged record unless one was rolled back.
  [[nodiscard]] bool is_salvageable(std::size_t given_up_count) const {
    return get_source_count() >= kMinSurvivorCount && get_source_count() + given_up_count == kGroupSize;
  }

  // How many sources must lack a record that all nine once had to prove that it was deleted: a read quorum, or else
  // all that cannot have been rolled back. Fewer sources than a read quorum prove nothing.
  [[nodiscard]] std::size_t get_deletion_quorum() const {
    if (get_source_count() < kReadQuorum) return get_source_count();
    return is_sufficient() ? kReadQuorum : get_source_count() - kMaxFaultCount;
  }

 private:
  std::array<std::size_t, 3> counts_{};
};

}  // namespace

Task<Status> GroupMerger::merge_group(MembershipPtr membership, bool check_all_shards) {
  while (std::exchange(membership->is_merging, true)) co_await sleep_for(node_.runtime, kPollInterval);
  const Status status = co_await merge_pages(*membership, check_all_shards);
  membership->is_merging = false;
  if (!status.ok()) ++failure_count_;
  co_return status;
}

Task<Status> GroupMerger::merge_pages(Membership& membership, bool check_all_shards) {
  const bool is_first_inventory = check_all_shards && !membership.is_inventory_complete;
  if (is_first_inventory) membership.has_dropped_missing_key = false;
  if (check_all_shards) membership.dropped_bytes = 0;
  bool is_inventory_deferred = false;
  Epoch settled_epoch = std::numeric_limits<Epoch>::max();
  for (std::optional<Bytes> begin = Bytes(); begin;) {
    const Result<PageSet> pages = co_await fetch_pages(membership, *begin);
    if (!pages.ok()) co_return pages.status();
    settled_epoch = std::min(settled_epoch, pages->settled_epoch);

    std::optional<Bytes> end;
    for (const RecordPage& page : pages->pages) {
      if (page.next_key && (!end || *page.next_key < *end)) end = page.next_key;
    }
    // A vote needs only the records, and checking the shards of a large group takes longer than merging them.
    is_inventory_deferred =
        is_inventory_deferred || (is_first_inventory && end && membership.state == MemberState::kRestarted);
    RecordStore::Batch batch;
    const Result<std::vector<Bytes>> keys =
        stage_merge(batch, membership, *pages, end, check_all_shards && !is_inventory_deferred);
    if (keys.ok() && !end && membership.state == MemberState::kJoining)
      RecordStore::stage_sync_marker(batch, membership.tenure);
    const Status status = co_await await_callback<Status>(
        node_.runtime, [&](const auto& callback) { node_.records.write_batch(std::move(batch), callback); });
    if (!status.ok()) co_return status;
    if (!keys.ok()) co_return keys.status();
    if (!membership.is_current) co_return absl::CancelledError("the node left the group");
    for (const Bytes& key : *keys) node_.memberships.check_key(key);
    begin = std::move(end);
  }
  membership.state = MemberState::kSynced;
  if (check_all_shards && !is_inventory_deferred) membership.unlisted_bytes = membership.dropped_bytes;
  if (is_inventory_deferred) {
    node_.memberships.request_merge(membership.tenure.group);
  } else if (is_first_inventory) {
    membership.is_inventory_complete = !membership.has_dropped_missing_key;
  }
  membership.swept_epoch = std::max(membership.swept_epoch, settled_epoch);
  co_return absl::OkStatus();
}

Task<Result<GroupMerger::PageSet>> GroupMerger::fetch_pages(const Membership& membership, const Bytes& begin) {
  const MemberState own_state = membership.state;
  const ScanRecords request{.group = membership.tenure.group,
                            .group_epoch = membership.group_epoch,
                            .begin = begin,
                            .has_restarted = own_state == MemberState::kRestarted};
  SourceCount sources;
  sources.add_member(own_state);
  PageSet result{.settled_epoch = node_.get_settled_epoch(),
                 .tombstone_epoch = node_.maps.get_map().tombstone_epoch,
                 .purge_epoch = purge_fence_.get_purge_epoch()};

  const ClusterMap& map = node_.maps.get_map();
  const bool has_waited = node_.runtime.now() - membership.start_time >= kLossTimeout;
  std::vector<NodeId> lost_nodes;  // Until they answer.
  std::vector<NodeId> joining_nodes;
  if (own_state == MemberState::kJoining) joining_nodes.push_back(node_.config.id);
  rpc::CallSet<ScanRecords> calls(node_.maps.get_client());
  for (const DiskId disk : map.groups[request.group].disks) {
    if (disk.node == node_.config.id) continue;
    if (has_waited && map.is_disk_lost(disk)) lost_nodes.push_back(disk.node);
    rpc::Peer& peer = node_.maps.get_node_peer(disk.node);
    if (peer.check_responsive(kPageTimeout / 4)) calls.start_call(disk.node, peer, request);
  }
  const TimePoint deadline = node_.runtime.now() + kPageTimeout;
  while (auto outcome = co_await calls.wait_for_outcome(deadline)) {
    if (absl::IsFailedPrecondition(outcome->result.status()))
      node_.maps.synchronize_with(static_cast<NodeId>(outcome->tag));
    if (!outcome->result.ok()) continue;
    std::erase(lost_nodes, outcome->tag);
    sources.add_member(outcome->result->state);
    if (outcome->result->state == MemberState::kJoining) joining_nodes.push_back(static_cast<NodeId>(outcome->tag));
    result.settled_epoch = std::min(result.settled_epoch, outcome->result->settled_epoch);
    result.pages.push_back(std::move(outcome->result->page));

    // A member that cannot vote stops at a sufficient set of sources. Any other waits for every member's records.
    if (own_state != MemberState::kSynced && sources.is_sufficient()) break;
  }
  if (!membership.is_current || membership.group_epoch != request.group_epoch)
    co_return absl::AbortedError("the group changed");
  const Group& group = map.groups[request.group];
  const auto given_up_count = std::ranges::count_if(joining_nodes, [&](NodeId node) {
    return are_earlier_holders_given_up(map, group, group.find_slot(node).value_or(kGroupSize));
  });
  if (!sources.is_sufficient() && !sources.is_exhaustive(lost_nodes.size()) &&
      !sources.is_salvageable(given_up_count)) {
    co_return absl::UnavailableError("too few members answered");
  }

  Result<RecordPage> own_page = node_.records.scan_records(membership.tenure, begin, request.get_page_size());
  if (absl::IsDataLoss(own_page.status()) && !node_.disks.is_failed(membership.disk_index)) {
    // No retry can succeed. The controller gives the slots of a failed disk to other disks at once.
    node_.runtime.get_logger().error("disk {} has failed: the records of group {} are unreadable: {}",
                                     membership.disk_index, request.group, get_message(own_page.status()));
    node_.disks.set_failed(membership.disk_index, true);
  }
  if (!own_page.ok()) co_return own_page.status();
  result.pages.push_back(std::move(*own_page));
  result.max_deleted_holder_count = sources.get_source_count() - sources.get_deletion_quorum();
  if (sources.get_count(MemberState::kSynced) < kGroupSize) result.settled_epoch = 0;
  co_return result;
}

Result<std::vector<Bytes>> GroupMerger::stage_merge(RecordStore::Batch& batch, const Membership& membership,
                                                    const PageSet& pages, const std::optional<Bytes>& end,
                                                    bool check_all_shards) {
  struct Candidate {
    const Record* newest = nullptr;
    Version own_version;
    absl::InlinedVector<Version, kGroupSize> versions;  // Of the sources that have a record.

    [[nodiscard]] std::size_t count_holders(Version version) const { return std::ranges::count(versions, version); }
  };
  absl::btree_map<std::string_view, Candidate> candidates;
  for (const RecordPage& page : pages.pages) {
    const bool is_own = &page == &pages.pages.back();
    for (const auto& [key, record] : page.records) {
      if (end && key >= *end) break;
      Candidate& candidate = candidates[key];
      if (candidate.newest == nullptr || record.get_rank() > candidate.newest->get_rank()) candidate.newest = &record;
      if (is_own) candidate.own_version = record.version;
      if (!is_own || membership.state != MemberState::kJoining) candidate.versions.push_back(record.version);
    }
  }

  std::vector<Bytes> keys;
  for (const auto& [key, candidate] : candidates) {
    const Record& newest = *candidate.newest;
    const bool is_deleted =
        (!newest.exists && newest.version.epoch < pages.purge_epoch) ||
        (newest.version.epoch < pages.tombstone_epoch && candidate.versions.size() <= pages.max_deleted_holder_count);
    const bool differs = is_deleted ? candidate.own_version != Version{} : candidate.own_version != newest.version;
    if (differs || (check_all_shards && newest.exists && !is_deleted)) keys.emplace_back(key);
    if (!differs) continue;
    const Result<Rank> latest = node_.records.get_latest_rank(membership.tenure, key);
    if (!latest.ok()) return latest.status();
    if (is_deleted && *latest <= newest.get_rank()) {
      node_.records.stage_erasure(batch, membership.tenure, key, /*erase_from_index=*/true);
    } else if (*latest < newest.get_rank()) {
      node_.records.stage_record(batch, membership.tenure, key, newest, *latest == Rank{});
      if (!newest.exists && candidate.count_holders(newest.version) >= kReadQuorum)
        RecordStore::stage_unlisting(batch, key);
    }
  }
  return keys;
}

}  // namespace tierq
