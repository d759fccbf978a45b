#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "control/client/messages.h"
#include "server/controller/health/report_table.h"

namespace tierq {

// The running nodes that wait with an older copy of their volume. If they are a majority of a group, no start of
// another node ends their wait: the operator must mount their current volumes, or accept the copies in a recovery.
class OlderCopyTable {
 public:
  // `map` must outlive the table.
  OlderCopyTable(const Runtime& runtime, const ClusterMap& map) : runtime_(runtime), map_(map) {}

  // Requires a heartbeat without a version that `map` lacks.
  void record_heartbeat(const control::Heartbeat& heartbeat, const ReportTable& reports);
  void clear_entries() { entries_.clear(); }

  // Those that are in a group whose majority has older copies.
  [[nodiscard]] std::set<NodeId> list_restored_nodes() const;

  // Whether the other nodes hold fewer than `kMinSurvivorCount` slots of the mean group.
  [[nodiscard]] bool is_cluster_restored() const;

  // Names the nodes and the remedy. No value if none waits.
  [[nodiscard]] std::optional<std::string> describe_copies() const;

 private:
  struct Entry {
    std::uint64_t process_id = 0;
    TimePoint heartbeat_time;
  };

  [[nodiscard]] bool is_waiting(NodeId node) const;

  const Runtime& runtime_;
  const ClusterMap& map_;
  std::map<NodeId, Entry> entries_;
};

}  // namespace tierq
