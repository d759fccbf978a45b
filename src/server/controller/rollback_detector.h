#pragma once

#include <map>
#include <optional>
#include <set>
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
  };

  // `signal` is notified of each suspicion.
  RollbackDetector(ControlState& state, Signal& signal) : state_(state), signal_(signal) {}

  void start_term();

  void check_reader(control::FeedKind kind, const FeedCursor& cursor);

  // Fails if the heartbeat must be ignored.
  Status check_node(const control::Heartbeat& heartbeat);

  // Fails until enough nodes have found nothing missing in this term. A tenant change before that could repeat an id,
  // or be undone by a recovery.
  [[nodiscard]] Status check_confirmed() const;

  [[nodiscard]] bool has_suspicion() const { return !suspicions_.empty(); }
  std::vector<Claim> take_suspicions() { return std::exchange(suspicions_, {}); }

  // Describes the first of `claims` that the state lacks.
  [[nodiscard]] std::optional<std::string> find_evidence(const std::vector<Claim>& claims) const;

  // The addresses of the nodes that have sent a heartbeat in this term, registered or not.
  [[nodiscard]] const std::map<NodeId, std::string>& get_node_addresses() const { return node_addresses_; }

 private:
  [[nodiscard]] std::optional<std::string> find_evidence(const Claim& claim) const;

  // Returns false for a suspicion.
  bool check_claim(Claim claim);

  ControlState& state_;
  Signal& signal_;
  std::vector<Claim> suspicions_;
  std::set<NodeId> confirming_nodes_;
  std::map<NodeId, std::string> node_addresses_;
};

}  // namespace tierq
