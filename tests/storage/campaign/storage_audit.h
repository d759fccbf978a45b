#pragma once

#include "bench/sim_cluster/sim_cluster.h"

namespace tierq::campaign {

// What the nodes' storage holds, judged from outside the nodes. A dead node holds nothing.
struct StorageAudit {
  std::size_t object_count = 0;
  std::size_t divergent_record_count = 0;  // Copies of a record that are absent or older than the newest.
  std::size_t missing_shard_count = 0;     // Absent or corrupt on the member that they belong to.
  std::size_t critical_stripe_count = 0;   // Stripes with two or more missing shards.
  std::size_t garbage_shard_count = 0;
  std::size_t garbage_record_count = 0;     // Tombstones, and records outside the current membership intervals.
  std::size_t tail_stripe_trace_count = 0;  // The tombstones of collected tail stripes, and segment checks.

  [[nodiscard]] bool is_whole() const { return divergent_record_count == 0 && missing_shard_count == 0; }
  [[nodiscard]] bool is_clean() const { return is_clean_except_tail_stripe_traces() && tail_stripe_trace_count == 0; }

  // Overwriting a large object leaves tombstones, which last until the purge fence has passed them.
  [[nodiscard]] bool is_clean_except_tail_stripe_traces() const {
    return is_whole() && garbage_shard_count == 0 && garbage_record_count == 0;
  }
  [[nodiscard]] std::string describe() const;
};

// Blocking.
Result<StorageAudit> audit_storage(SimCluster& cluster);

// Blocking. Audits every 500 ms until `condition` holds. The error describes the last audit.
Status wait_for_audit(SimCluster& cluster, bool (StorageAudit::*condition)() const, Duration timeout);

}  // namespace tierq::campaign
