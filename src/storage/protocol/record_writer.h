#pragma once

#include <functional>
#include <memory>

#include "scheduling/resources/cancellation.h"
#include "storage/protocol/acknowledged_writes.h"
#include "storage/protocol/commit_round.h"
#include "storage/protocol/notice_sender.h"

namespace tierq {

// Runs a write's `RedundancyCheck`, which may add locations to the write's record.
using ShardRestorer = std::function<Task<Status>()>;

// Checks that a plain write may still replace a conditional write that started later.
using CommitPrecondition = std::function<Task<Status>()>;

// A ballot of a conditional write, and the group epoch in which it has read the key.
struct Fence {
  Version ballot;
  Epoch group_epoch = 0;
};

// Commits new records.
class RecordWriter {
 public:
  // `acknowledged_writes` is null unless the writer answers clients.
  explicit RecordWriter(MapClient& maps, AcknowledgedWrites* acknowledged_writes = nullptr);

  // The version for a write whose lookup found `previous`.
  [[nodiscard]] Version make_version(Version previous) const;

  // Succeeds once a commit quorum holds `record`, confirmed, or a newer one. `previous` is the record that the write
  // replaces. The arguments must outlive the task. `restore_shards` runs before every attempt and after the successful
  // one, since the holders may lose their disks while the commit waits for a quorum. No attempt begins once
  // `cancellation` is requested: the client may have made a conditional write since, which ranks below `record`.
  // `precondition` runs before an attempt that would replace such a write. `fence` is of the ballot that has decided
  // `record`. If a later ballot may replace `record`, the result is kAborted.
  Task<Status> commit_record(const Bytes& key, const Record& record, const Record& previous, TimePoint deadline,
                             const ShardRestorer* restore_shards = nullptr, const Cancellation* cancellation = nullptr,
                             const CommitPrecondition* precondition = nullptr, const Fence* fence = nullptr);

  // Frees the shards of `record`, which must never be committed, and no others.
  void discard_record(const Bytes& key, const Record& record) {
    notices_.release_shards(key, record.version, list_replaced_shards(maps_.get_map(), key, record, record));
  }

  // Has the nodes collect the tail stripes of the head `version` of `key`, which must never be committed. After a
  // failure, they wait for `write_timeout`.
  void discard_tail_stripes(const Bytes& key, Version version) { tasks_.spawn(commit_discard_marker(key, version)); }

 private:
  struct Commit;

  // Repeats the request of `commit` until a commit quorum has voted for it.
  Task<Status> run_rounds(Commit& commit);

  // Succeeds if the commit may be repeated with the later version of `round` as its `known_version`.
  Task<Status> prepare_repetition(const Bytes& key, const CommitRound& round, const CommitPrecondition* precondition,
                                  TimePoint deadline);

  Task<> commit_discard_marker(Bytes key, Version version);
  Task<> watch_remaining_members(std::unique_ptr<CommitRound> round, GroupId group);

  MapClient& maps_;
  Runtime& runtime_;
  AcknowledgedWrites* acknowledged_writes_;
  NoticeSender notices_;
  TaskScope tasks_;
};

}  // namespace tierq
