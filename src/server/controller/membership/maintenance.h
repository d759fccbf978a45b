#pragma once

#include <optional>
#include <vector>

#include "control/placement/cluster_map.h"

namespace tierq {

// The nodes whose outages an operator has announced. It is stored in the replicated log.
struct MaintenanceTable {
  struct Entry {
    NodeId node = 0;
    Duration max_downtime{};  // Replaces a shorter `out_timeout`.

    wire::Format4Marker format4_marker;
    std::uint64_t owner_id = 0;  // Of a rollout, or 0 for an operator. A node has at most one entry per owner.
  };

  // The longest of all owners.
  [[nodiscard]] std::optional<Duration> find_max_downtime(NodeId node) const;

  // Returns a copy with the entry of `node` and `owner_id` replaced, or removed if `max_downtime` has no value. A
  // removal by an operator covers all owners.
  [[nodiscard]] MaintenanceTable replace_entry(NodeId node, std::optional<Duration> max_downtime,
                                               std::uint64_t owner_id = 0) const;

  // Version 0.6.0 stored the drain of a node that was down as a further entry with a negative `max_downtime`. Such a
  // node is only draining now, because that version granted no leases to wait out.
  void erase_drain_entries();

  std::vector<Entry> entries;
};

}  // namespace tierq
