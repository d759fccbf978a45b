#pragma once

#include <vector>

#include "base/task.h"
#include "control/client/map_client.h"

namespace tierq {

// Requests call a node without slots only once it is needed as a substitute. The stop check relies on such a node
// before that, so `MapClient::list_failing_nodes` must cover it too.
class SpareNodeProber {
 public:
  explicit SpareNodeProber(MapClient& maps) : maps_(maps) {}

  // Calls each node that is up, is not draining and has no slots. A peer keeps the failure of its call.
  void start_probes();

 private:
  void update_spare_nodes();
  Task<> probe_node(NodeId node);

  MapClient& maps_;
  Epoch epoch_ = 0;  // Of `spare_nodes_`.
  std::vector<NodeId> spare_nodes_;
  TaskScope tasks_;
};

}  // namespace tierq
