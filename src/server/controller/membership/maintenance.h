#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/result.h"
#include "control/placement/cluster_map.h"

namespace tierq {

// The nodes whose outages an operator has announced. It is stored in the replicated log.
struct MaintenanceTable {
  struct Entry {
    NodeId node = 0;
    Duration max_downtime{};  // Replaces a shorter `out_timeout`.
  };

  [[nodiscard]] std::optional<Duration> find_max_downtime(NodeId node) const;

  // Returns a copy with the entry of `node` replaced, or removed if `max_downtime` has no value.
  [[nodiscard]] MaintenanceTable replace_entry(NodeId node, std::optional<Duration> max_downtime) const;

  // Fails if stopping `node` and the other nodes in maintenance would stop the writes of a group.
  [[nodiscard]] Status check_quorums(const ClusterMap& map, NodeId node) const;

  // The log stores a given-up node as a further entry with a negative `max_downtime`. Controllers of version 0.5.0
  // could not decode a new field, and to them such an entry delays nothing.
  [[nodiscard]] MaintenanceTable append_declared_lost_nodes(const std::set<NodeId>& nodes) const;
  std::set<NodeId> extract_declared_lost_nodes();

  std::vector<Entry> entries;
};

}  // namespace tierq
