#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/client/messages.h"
#include "control/client/recovery_messages.h"
#include "runtime/signal.h"
#include "server/controller/log/control_state.h"
#include "server/controller/membership/map_manager.h"
#include "server/controller/recovery/older_copy_table.h"

namespace tierq {

// Compares what other processes have seen with the leader's state. A version that the state lacks is only a suspicion
// until the leader has proved that it leads. It then refuses a process of another incarnation, and a volume that the
// cluster has gone on without. Any other such version is evidence of a rollback.
class RollbackDetector {
 public:
  struct RefusedVolume {
    FeedCursor map_cursor;
    FeedCursor tenant_cursor;
    bool is_ancestor = false;  // It has only missed a recovery of its own history.
    bool is_replaced = false;  // The state expects other storage for the node, or none.
    std::string reason;
    TimePoint heartbeat_time;
  };

  // What one process has seen.
  struct Claim {
    std::string process_name;
    FeedCursor map_cursor;
    FeedCursor tenant_cursor;
    TenantId max_tenant_id = 0;
    PreparedIncarnation prepared;
    std::uint64_t reserved_epoch = 0;  // What a node of version 0.6.0 has in place of `prepared`.

    // Set if the cluster has gone on without the node's volume. The claim is then no evidence of a rollback.
    std::optional<std::pair<NodeId, RefusedVolume>> refusal;
  };

  struct Reader {
    control::FeedKind kind = control::FeedKind::kMap;
    bool is_gateway = false;
    std::optional<std::uint64_t> expected_incarnation_id;
  };

  // `signal` is notified of each suspicion.
  RollbackDetector(Runtime& runtime, ControlState& state, Signal& signal)
      : runtime_(runtime), state_(state), signal_(signal) {}

  // Call after a recovery too. `maps` lasts until the term ends.
  void start_term(const MapManager& maps);

  // Fails if the poll at `cursor` must be refused. Rewinds `cursor` if the reader may replace its copy by this state's.
  Status admit_reader(const Reader& reader, bool is_leader, FeedCursor& cursor);

  // Fails if the heartbeat must be ignored.
  Status check_node(const control::Heartbeat& heartbeat);

  // kDataLoss after a rollback, and while refused volumes hold a majority of the slots.
  [[nodiscard]] Status check_current() const;

  // Fails until a majority of every group has found nothing missing in this term. The state then has every version of
  // the tenant table that a majority of any group has stored. A tenant change before that could repeat an id.
  [[nodiscard]] Status check_confirmed() const;

  // Whether the volume of `node` is refused only because it has missed a recovery of its own history, whose state a
  // majority of every group has confirmed. Such nodes count for it if they were given up. The leader may then prepare
  // it.
  [[nodiscard]] bool is_late_member(NodeId node) const;

  // Fails unless `node` has a refused volume of this or an earlier incarnation, whose records its groups do not need.
  [[nodiscard]] Status check_adoptable(NodeId node) const;

  // Describes the refused volumes if they are a majority of a group, or outnumber the others, and the older copies if
  // they are a majority of a group.
  [[nodiscard]] std::optional<std::string> find_recovery_reason() const;

  // The nodes whose older copies a recovery accepts. Empty unless an operator has stopped the cluster for those.
  [[nodiscard]] std::set<NodeId> list_accepted_copies() const;

  // By node, the last epoch that it has reported as durable in this term, or 0.
  [[nodiscard]] std::vector<Epoch> list_stored_epochs() const;

  // The last epoch that a voting majority of every group has stored, or 0 if a group has no such majority.
  [[nodiscard]] Epoch find_served_epoch() const;

  // Counts the groups of which `quorum` members have reported in this term that `version` of the tenant table, or a
  // later one, is durable.
  [[nodiscard]] std::size_t count_storing_groups(std::uint64_t version, std::size_t quorum) const;

  [[nodiscard]] bool has_suspicion() const { return !suspicions_.empty(); }
  std::vector<Claim> take_suspicions() { return std::exchange(suspicions_, {}); }

  // Call once the leader has proved that it still led after `claims` arrived. Of those that the state lacks, refuses
  // the ones with a `refusal`, and describes the first other one.
  std::optional<std::string> judge_claims(const std::vector<Claim>& claims);

  // Of the nodes that have sent a heartbeat in this term, registered or not.
  [[nodiscard]] const std::map<NodeId, std::string>& get_node_addresses() const { return node_addresses_; }
  [[nodiscard]] const std::map<NodeId, std::uint64_t>& get_process_ids() const { return process_ids_; }
  [[nodiscard]] const std::map<NodeId, RefusedVolume>& get_refused_volumes() const { return refused_volumes_; }
  [[nodiscard]] const OlderCopyTable& get_older_copies() const { return older_copies_; }

 private:
  [[nodiscard]] std::optional<std::string> find_evidence(const Claim& claim) const;
  void add_suspicion(Claim claim);
  [[nodiscard]] bool has_other_history(const control::Heartbeat& heartbeat) const;
  [[nodiscard]] RefusedVolume describe_refusal(const control::Heartbeat& heartbeat) const;
  [[nodiscard]] bool is_confirmed_with_lost_nodes() const;
  void count_refused_slots();
  [[nodiscard]] bool is_dissenting(NodeId node) const;
  [[nodiscard]] std::string describe_refused_volumes() const;

  Runtime& runtime_;
  ControlState& state_;
  Signal& signal_;
  const MapManager* maps_ = nullptr;
  std::vector<Claim> suspicions_;
  absl::flat_hash_set<NodeId> confirming_nodes_;
  std::map<NodeId, RefusedVolume> refused_volumes_;
  std::size_t refused_slot_count_ = 0;          // Of the dissenting nodes.
  std::vector<std::uint64_t> stored_versions_;  // Of the tenant table, by node id.
  std::map<NodeId, std::string> node_addresses_;
  std::map<NodeId, std::uint64_t> process_ids_;
  OlderCopyTable older_copies_{runtime_, state_.get_map()};
};

}  // namespace tierq
