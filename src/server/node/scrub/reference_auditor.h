#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <vector>

#include "net/rpc/server.h"
#include "runtime/signal.h"
#include "server/node/node_state.h"
#include "storage/protocol/shard_reader.h"

namespace tierq {

// Asks a node for the groups in which its final audit after an abandonment has found no incomplete object.
struct ListCompleteGroups {
  static constexpr MessageType kType = MessageType::kListCompleteGroups;
  struct Reply {
    std::vector<GroupId> groups;
  };

  Epoch abandonment_epoch = 0;
  std::uint8_t split_count = 0;
};

// Finds the *incomplete* objects: those whose record exists, although that of a tail stripe or a part does not. No
// member lacks a shard of such an object, so repair does not know of it.
//
// The member in slot 0 audits a group after the abandonment of any group, and after each scrub. It repeats the audit
// while the group has an incomplete object. The audit after an abandonment is *final* if it began when no import could
// add a lost key any more. Once no final audit finds an incomplete object, each auditor collects the orphaned stripes
// of its groups.
class ReferenceAuditor {
 public:
  ReferenceAuditor(NodeState node, rpc::Server& server);

  // Call after `MembershipTable::update_memberships`.
  void handle_map_change(const MapChanges& changes);

  void request_full_audit();
  void describe_results(NodeReport& report) const;

 private:
  // Of the last audit of a group that has ended without an error. It is stored.
  struct GroupResult {
    GroupId group = 0;
    Epoch abandonment_epoch = 0;  // The latest in the map when the audit began.
    std::uint32_t incomplete_count = 0;
    bool is_final = false;
    bool is_collected = false;  // Its orphaned stripes.

    friend bool operator==(const GroupResult&, const GroupResult&) = default;
  };

  [[nodiscard]] GroupResult get_result(GroupId group) const;
  void save_result(GroupResult result);
  [[nodiscard]] bool has_import_period_ended() const;
  [[nodiscard]] bool needs_audit(const GroupResult& result) const;
  Task<> run_audits();
  Task<> run_collections();

  // Ends once every group is complete, or fails after a later abandonment or a split.
  Task<Status> wait_for_complete_groups();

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
  Signal collection_signal_;
  TaskScope tasks_;
};

}  // namespace tierq
