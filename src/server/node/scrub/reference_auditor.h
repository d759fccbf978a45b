#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

#include "runtime/signal.h"
#include "server/node/node_state.h"
#include "storage/protocol/shard_reader.h"

namespace tierq {

// Finds the *incomplete* objects: those whose record exists, although that of a tail stripe or a part does not. No
// member lacks a shard of such an object, so repair does not know of it.
//
// The member in slot 0 audits a group after the abandonment of any group, and after each scrub. It repeats the audit
// while the group has an incomplete object.
class ReferenceAuditor {
 public:
  explicit ReferenceAuditor(NodeState node);

  // Call after `MembershipTable::update_memberships`.
  void handle_map_change(const MapChanges& changes);

  void request_full_audit();

  // An import may have restored an object without all of its stripes, so the audits since an abandonment are repeated.
  void handle_import();

  void describe_results(NodeReport& report) const;

 private:
  // Of the last audit of a group that has ended without an error. It is stored.
  struct GroupResult {
    GroupId group = 0;
    Epoch abandonment_epoch = 0;  // The latest in the map when the audit began.
    std::uint32_t incomplete_count = 0;
  };

  [[nodiscard]] GroupResult get_result(GroupId group) const;
  void save_result(GroupResult result);
  Task<> run_audits();

  // Without `is_full`, it looks only for the losses that an abandonment can have caused.
  Task<Status> audit_group(MembershipPtr membership, bool is_full);

  // These fail with kNotFound if a record is missing. `key` includes the tenant.
  Task<Status> check_object(const Bytes& key, const Record& record, bool is_full);
  Task<Status> check_tail_stripes(const Bytes& key, const Record& head, bool is_full);
  Task<Status> check_parts(const Bytes& key, const Record& record, bool is_full);
  Task<Result<Record>> read_record(const Bytes& key);

  NodeState node_;
  ShardReader shards_;
  Epoch abandonment_epoch_ = 0;  // The latest of any group.
  absl::btree_map<GroupId, GroupResult> results_;

  struct Schedule {
    TimePoint due_time = TimePoint::min();
    bool is_full = false;
  };
  absl::btree_map<GroupId, Schedule> schedules_;  // Of the groups that need an audit.

  Signal signal_;
  TaskScope tasks_;
};

}  // namespace tierq
