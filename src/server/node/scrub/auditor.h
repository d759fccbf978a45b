#pragma once

#include <deque>

#include "server/node/catch_up/group_merger.h"

namespace tierq {

// Does what the digests and the dirty-key queue make unnecessary as long as storage loses nothing unnoticed: it
// compares every record with the other members', the listing index and the catalog, and every catalog entry with its
// record. It stores its progress. A disk without any, such as one from storage format 1, gets its catalog audited.
class Auditor {
 public:
  // `on_finished` runs after each disk, whose unneeded shards are then in the dirty-key queue.
  Auditor(NodeState node, GroupMerger& merger, std::function<void()> on_finished);

  // Restarts the audit of every disk that is not being audited.
  void request_full_audit();

  // The same before the auditor exists. It restarts the audits that are in progress.
  static void stage_full_audit(WriteBatch& batch, std::uint8_t disk_count);

  // The catalog of the failed disk is audited once the disk works again.
  void stage_catalog_audit(WriteBatch& batch, std::uint8_t disk_index);

  // Continues the audits that an error has interrupted.
  void resume_audits() { signal_.notify(); }

  // Call when the node has a new disk.
  void add_disks();

 private:
  struct Progress {
    bool is_finished = false;
    std::optional<GroupId> next_group;  // Set while the records are audited.
    std::optional<ShardId> last_shard;
  };

  Task<> run_audits();
  Task<> audit_records(std::uint8_t disk_index);
  Task<> audit_group(MembershipPtr membership);
  Task<Status> check_shards(Membership& membership);
  Task<> audit_catalog(std::uint8_t disk_index);
  void stage_progress(WriteBatch& batch, std::uint8_t disk_index) const;

  NodeState node_;
  GroupMerger& merger_;
  std::function<void()> on_finished_;
  std::deque<Progress> progress_;  // By disk index.
  Signal signal_;
  TaskScope tasks_;
};

}  // namespace tierq
