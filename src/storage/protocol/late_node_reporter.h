#pragma once

#include <map>

#include "base/task.h"
#include "control/client/map_client.h"

namespace tierq {

// Reports the nodes whose links delay writes to the leader, whose status then names them and the unprotected domains.
// Only after that may a write be acknowledged without the shard that such a node would store to protect a domain.
class LateNodeReporter {
 public:
  explicit LateNodeReporter(MapClient& maps) : maps_(maps), runtime_(maps.get_client().get_runtime()) {}

  // Starts a report if one is due. None is sent for a node that answers promptly, because its delay is then that of a
  // disk's queue. Nor is one sent if the other nodes answer late too, as behind this process's own link.
  void start_report(NodeId node);

  // Whether the current leader has recently accepted a report of `node`.
  [[nodiscard]] bool is_reported(NodeId node) const;

 private:
  struct Entry {
    TimePoint expiry = TimePoint::min();
    TimePoint leader_time;                          // `ControllerLink::get_leader_time` at the report.
    TimePoint next_report_time = TimePoint::min();  // `kNever` during a report.
  };

  Task<bool> check_link_slow(NodeId node);
  Task<bool> check_other_links_fast(NodeId late_node);
  Task<> report_node(NodeId node);

  MapClient& maps_;
  Runtime& runtime_;
  std::map<NodeId, Entry> entries_;
  TaskScope tasks_;
};

}  // namespace tierq
