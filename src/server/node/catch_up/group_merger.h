#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>

#include "server/node/catch_up/source_count.h"
#include "server/node/gc/tombstone_purger.h"
#include "server/node/node_state.h"
#include "server/node/startup/voted_epoch_table.h"
#include "storage/protocol/merge_messages.h"

namespace tierq {

enum class MergeScope : std::uint8_t {
  kDifferences,
  kEveryRecord,  // Does not rely on the stored digests.
};

// Brings a member's records up to date from the other members, and checks the shards of those that change. This is how
// a member catches up before it votes; see docs/developers/protocol.md.
class GroupMerger {
 public:
  // `request_restart` gives the node a new epoch, which voids its votes. `is_urgent` means that a conditional write of
  // the key has found the record that the node must drop.
  GroupMerger(NodeState node, TombstonePurger& purger, VotedEpochTable& voted_epochs,
              std::function<void(bool is_urgent)> request_restart)
      : node_(node), purger_(purger), voted_epochs_(voted_epochs), request_restart_(std::move(request_restart)) {}

  // Merges once, after any running merge of the group: a slower merge could restore a record that a faster one erased.
  // If all nine members answer, it advances the membership's `swept_epoch`.
  Task<Status> merge_group(MembershipPtr membership, MergeScope scope = MergeScope::kDifferences);

  // Copies the page at the membership's `copy_cursor` from one member. That proves nothing, but leaves the merge only
  // the differences.
  Task<Status> copy_page(Membership& membership);

  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }

 private:
  static constexpr Duration kPageTimeout = 1s;

  // The outcome of comparing the digests of whole groups.
  struct Comparison {
    std::optional<Epoch> settled_epoch;  // Set if the merge is done: the member has every record from before it.
    std::vector<NodeId> log_sources;     // Set if the member differs from every source: those, longest log first.
  };

  // One member's record of a key.
  struct Copy {
    const Record* record;
    MemberState state;
    bool is_voter;  // Neither joining nor a migration source.
    VotedEpochs voted_epochs;
  };
  using Copies = absl::InlinedVector<Copy, kGroupSize>;

  // The answers of a sufficient set of sources.
  struct Answers {
    std::vector<MergeReply> replies;  // Of the other sources, and of the joining members that they represent.
    SourceCount sources;
    absl::InlinedVector<VotedEpochs, kGroupSize> voted_epochs;  // Of each source.
    bool is_partial = false;                                    // A member that is not lost has not answered.
    std::optional<std::size_t> first_represented_index;  // The later `replies` are for the slots of joining members.
    bool has_stopped_early = false;                      // The merge has not waited for every responsive member.
    std::vector<NodeId> joining_voters;                  // The other joining members that have given a last vote.
    bool may_lack_holder = false;  // All sources may have been rolled back, and a member that is down may return.
    TimePoint start_time;
    Epoch settled_epoch = 0;
    // From before the requests were sent: only then does the absence of a record mean that it was collected.
    Epoch tombstone_epoch = 0;
    Epoch purge_epoch = 0;
    const RecordPage* equal_page = nullptr;  // If set, the page of the `replies` that have an equal digest.

    void add_member(MemberState state, VotedEpochs epochs, bool has_leased_predecessor);

    // Whether the key's tombstone has been purged, or is due for that.
    [[nodiscard]] bool is_deleted(const Copies& copies) const;

    // The sources that lack `record` and every higher one, and how many of those cannot have been rolled back.
    struct LackingCount {
      std::size_t total = 0;
      std::size_t current = 0;
    };
    [[nodiscard]] LackingCount count_lacking_sources(const Copies& copies, const Record& record) const;

    // The sources that lack `version`, and have voted since it became outdated.
    [[nodiscard]] std::size_t count_opposing_sources(const Copies& copies, Version version) const;

    [[nodiscard]] const RecordPage& get_page(const MergeReply& reply) const {
      return reply.has_equal_digest && equal_page != nullptr ? *equal_page : reply.page;
    }

    [[nodiscard]] bool has_equal_digests() const { return std::ranges::all_of(replies, &MergeReply::has_equal_digest); }
  };

  // Fails if `copies` show that most sources were rolled back, so that a member which is down may have later writes.
  Status check_rollback_evidence(const Membership& membership, const Answers& answers, const Copies& copies);

  // The copies of one key.
  struct Candidate;
  using Candidates = absl::btree_map<std::string_view, Candidate>;
  static void add_page(Candidates& candidates, const std::optional<Bytes>& end, const RecordPage& page,
                       MemberState state, VotedEpochs voted_epochs, bool is_own, bool is_represented = false);

  // Merges if the members differ only in keys that changed recently. With `stops_if_behind`, it gives up early where a
  // replay is cheaper.
  Task<Result<Comparison>> merge_recent_changes(Membership& membership, bool stops_if_behind);

  // Merge the keys in the logs of `sources`, until `merge_recent_changes` finds the member no longer behind.
  Task<Result<Comparison>> replay_logs(Membership& membership, std::vector<NodeId> sources);
  Task<Result<Comparison>> replay_log(Membership& membership, NodeId source);

  // `keys` is sorted. A source that has exactly `expected_page` for them sends no records.
  Task<Status> merge_keys(Membership& membership, std::vector<Bytes> keys, RecordPage expected_page);

  // Yields the epoch before which the member now has every record.
  Task<Result<Epoch>> merge_pages(Membership& membership);

  // Call when the digests of all `answers` are equal. `is_unchanged` means that this took no hints.
  void release_change_log(Membership& membership, const Answers& answers, bool is_unchanged);

  Task<Status> catch_up(Membership& membership, MergeScope scope);

  // Spaces out the pages of all merges. Those whose votes are urgent do not wait for the others.
  Task<> wait_for_turn(const Membership& membership);

  Task<std::optional<MergeReply>> fetch_copy(const Membership& membership);

  template <typename Request>
  Task<Result<Answers>> ask_members(Membership& membership, Request request);

  // Whether a merge that lacks a read quorum can go on all the same. `silent_up_count` members are up and have not
  // answered.
  bool accepts_short_merge(const Membership& membership, const Answers& answers,
                           const std::vector<NodeId>& joining_nodes, std::size_t silent_up_count);

  // Fills in the epochs of `answers`, and notes a round without a commit quorum.
  void finish_answers(const Membership& membership, Answers& answers);

  // If every holder among the sources may have been rolled back, adds the records of those `answers.joining_voters`
  // that are in `joining_nodes`. Fails unless all of them answer.
  template <typename Request>
  Task<Status> ask_joining_voters(Request request, MemberState own_state, const std::vector<NodeId>& joining_nodes,
                                  Answers& answers);

  // Adds the migration sources that represent the slots of `joining_nodes` to `answers`, and removes those nodes. Their
  // own records are added too, because they may have voted.
  template <typename Request>
  Task<> ask_migration_sources(Request request, std::vector<NodeId>& joining_nodes, Answers& answers);

  // Stores the newest record of each key before `end` that is not abandoned. Clears `answers.settled_epoch` if one is.
  Task<Status> apply_answers(Membership& membership, Answers& answers, Result<RecordPage> own_page,
                             std::optional<Bytes> end);

  // The same for the keys that all pages cover. Yields the first key after those.
  Task<Result<std::optional<Bytes>>> apply_pages(Membership& membership, Answers& answers, const RecordPage& equal_page,
                                                 Result<RecordPage> own_page);

  Status stage_merge(RecordStore::Batch& batch, const Membership& membership, Answers& answers,
                     const RecordPage& own_page, const std::optional<Bytes>& end);

  // The record that the member should have. `copies` are all that are known of `key`.
  Result<const Record*> select_record(const Membership& membership, Answers& answers, std::string_view key,
                                      const Copies& copies);

  // A member that has voted for a record can give it up only in a new epoch.
  void handle_abandoned_record(GroupId group, std::string_view key, Version version, TimePoint merge_time);
  Task<> check_again(GroupId group, Version version);

  // Writes `batch`, and then checks the shards of its keys.
  Task<Status> store_records(const Membership& membership, RecordStore::Batch batch);

  NodeState node_;
  TombstonePurger& purger_;
  VotedEpochTable& voted_epochs_;
  std::function<void(bool)> request_restart_;
  absl::btree_set<GroupId> disputed_groups_;           // Their merges wait for every member that answers.
  absl::btree_set<GroupId> short_groups_;              // A round of their last merge had less than a commit quorum.
  absl::btree_map<Version, TimePoint> abandon_times_;  // When the node's own records first looked abandoned.

  // By group: the group epoch and the time of its first merge in which the members that did not answer were down.
  absl::btree_map<GroupId, std::pair<Epoch, TimePoint>> lease_wait_starts_;

  TimePoint turn_time_ = TimePoint::min();
  TimePoint urgent_turn_time_ = TimePoint::min();
  std::size_t replay_count_ = 0;
  std::uint64_t failure_count_ = 0;
  TaskScope tasks_;
};

}  // namespace tierq
