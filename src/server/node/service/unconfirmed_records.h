#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <list>
#include <string_view>

#include "base/task.h"
#include "runtime/signal.h"
#include "server/node/repair/membership_table.h"

namespace tierq {

// The node's records that a commit quorum is not known to hold. A read must not return one on fewer votes, because the
// members that survive a salvage might all lack it. If the writer sends no confirmation, the node finishes the commit.
class UnconfirmedRecords {
 public:
  using ConfirmationHandler = std::function<void(MembershipInterval, const Bytes& key, Version)>;

  UnconfirmedRecords(MapClient& maps, MembershipTable& memberships, ConfirmationHandler store_confirmation);

  // `rank` is that of the node's new record of `key`.
  void add_record(const Bytes& key, Rank rank);

  // Does nothing if the node's record of `key` has another version.
  void confirm_record(const Bytes& key, Version version);

  // The same if the caller stores the confirmation.
  void erase_entry(std::string_view key, Version version);

  [[nodiscard]] bool is_unconfirmed(std::string_view key, Version version) const;

  // The same for the node's stored `record`, which may also be from before the node's start. Such a record has no entry
  // until a merge has found a member that lacks it.
  [[nodiscard]] bool may_lack_commit_quorum(std::string_view key, const Record& record) const;

  // A merge has compared all records with those of a commit quorum, and has added the ones that a member lacks.
  void record_comparison(MembershipInterval membership_interval) {
    compared_join_epochs_[membership_interval.group] = membership_interval.join_epoch;
  }

 private:
  struct Entry {
    Bytes key;
    Rank rank;
    TimePoint due_time;
  };

  void erase_entry(std::list<Entry>::iterator entry);
  Task<> run_commits();
  Task<Status> finish_commit(const Entry& entry);

  MapClient& maps_;
  Runtime& runtime_;
  MembershipTable& memberships_;
  ConfirmationHandler store_confirmation_;
  std::list<Entry> entries_;  // By `due_time`.
  absl::flat_hash_map<std::string_view, std::list<Entry>::iterator> by_key_;
  absl::flat_hash_map<GroupId, Epoch> compared_join_epochs_;
  std::size_t byte_count_ = 0;
  Signal entry_signal_;
  TaskScope tasks_;
};

}  // namespace tierq
