#pragma once

#include <map>
#include <vector>

#include "bench/history/attempt.h"
#include "bench/sim_cluster/sim_cluster.h"
#include "storage/campaign/durability_checker.h"

namespace tierq::campaign {

// Races conditional writes with each other and with plain writes and deletes, on keys of its own.
class ConditionalClient {
 public:
  ConditionalClient(SimCluster& cluster, DurabilityChecker& checker, TenantId tenant, std::uint64_t seed)
      : cluster_(cluster), checker_(checker), tenant_(tenant), random_(seed) {}

  // Sets the normal timeout. `check_history` fails if a request with that timeout does, except by a conflict.
  void require_success(Duration timeout) {
    is_success_required_ = true;
    timeout_ = timeout;
  }

  // Reads a key and then writes it. Run it on the gateway's process.
  Task<> run_step(std::size_t gateway);

  // Blocking. Fails if a key is unreadable.
  Status read_all_keys();

  // Fails unless each key's history is linearizable, with each conditional write directly after the value that it
  // expected.
  [[nodiscard]] Status check_history() const;

 private:
  struct KeyHistory {
    std::vector<history::Attempt> attempts;
    std::map<history::ValueId, history::ValueId> expected_values;  // By the value of a conditional write.
  };

  Task<Result<Record>> read_key(std::size_t gateway, std::uint32_t key, bool by_listing);
  Task<Status> write_key(std::size_t gateway, RequestContext context, std::uint32_t key, history::ValueId value_id);
  std::size_t start_attempt(std::uint32_t key, history::Operation operation, history::ValueId value_id);
  void finish_attempt(std::uint32_t key, std::size_t index, const Status& status);
  void check_success(std::uint32_t key, std::size_t index, const Status& status);
  RequestContext make_context(std::size_t gateway, Duration timeout);
  static Status check_key(std::uint32_t key, const KeyHistory& key_history);

  SimCluster& cluster_;
  DurabilityChecker& checker_;
  TenantId tenant_;
  Random random_;
  Duration timeout_ = 1500ms;
  bool is_success_required_ = false;
  Status first_failure_;
  history::ValueId last_value_id_ = 0;
  std::map<std::uint32_t, KeyHistory> histories_;
};

}  // namespace tierq::campaign
