#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/client/messages.h"
#include "control/client/recovery_messages.h"
#include "runtime/signal.h"
#include "server/controller/control_state.h"

namespace tierq {

// Compares what other processes have seen with the leader's state. A version that the state lacks is a suspicion, and
// evidence of a rollback if it still lacks it once the leader has proved that it leads.
class RollbackDetector {
 public:
  // What one process has seen.
  struct Claim {
    std::string process_name;
    FeedCursor map_cursor;
    FeedCursor tenant_cursor;
    TenantId max_tenant_id = 0;
    std::uint64_t reserved_epoch = 0;
    std::uint64_t missed_epoch = 0;  // The first of a recovery that a majority of one of its groups has missed.
  };

  // `signal` is notified of each suspicion.
  RollbackDetector(ControlState& state, Signal& signal) : state_(state), signal_(signal) {}

  void start_term();

  void check_reader(control::FeedKind kind, const FeedCursor& cursor);

  // Fails if the heartbeat must be ignored.
  Status check_node(const control::Heartbeat& heartbeat);

  // Fails until a majority of every group has found nothing missing in this term. The state then has every version of
  // the tenant table that a majority of any group has stored. A tenant change before that could repeat an id.
  [[nodiscard]] Status check_confirmed() const;

  // Counts the groups of which `quorum` members have reported in this term that `version` of the tenant table, or a
  // later one, is durable.
  [[nodiscard]] std::size_t count_storing_groups(std::uint64_t version, std::size_t quorum) const;

  [[nodiscard]] bool has_suspicion() const { return !suspicions_.empty(); }
  std::vector<Claim> take_suspicions() { return std::exchange(suspicions_, {}); }

  // Describes the first of `claims` that the state lacks.
  [[nodiscard]] std::optional<std::string> find_evidence(const std::vector<Claim>& claims) const;

  // The addresses of the nodes that have sent a heartbeat in this term, registered or not.
  [[nodiscard]] const std::map<NodeId, std::string>& get_node_addresses() const { return node_addresses_; }

 private:
  [[nodiscard]] std::optional<std::string> find_evidence(const Claim& claim) const;

  // Fails while the node has gone on without the state's recovery, and too few nodes have confirmed the state. Its
  // registration would overwrite the evidence that the recovery was made on a copy of the cluster.
  Status check_missed_recovery(const control::Heartbeat& heartbeat);

  // Returns false for a suspicion.
  bool check_claim(Claim claim);

  ControlState& state_;
  Signal& signal_;
  std::vector<Claim> suspicions_;
  absl::flat_hash_set<NodeId> confirming_nodes_;
  std::map<NodeId, std::uint64_t> missed_epochs_;  // Of the recovery that each waiting node has missed.
  std::vector<std::uint64_t> stored_versions_;     // Of the tenant table, by node id.
  std::map<NodeId, std::string> node_addresses_;
};

}  // namespace tierq
