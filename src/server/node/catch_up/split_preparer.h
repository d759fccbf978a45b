#pragma once

#include <functional>

#include "runtime/signal.h"
#include "server/node/node_state.h"

namespace tierq {

// While the map has a pending split, counts the node's records by the groups that they will have after it.
class SplitPreparer {
 public:
  SplitPreparer(NodeState node, std::function<void()> on_ready);

  void handle_map_change();

  [[nodiscard]] bool is_ready() const { return ready_split_count_ == node_.maps.get_map().split.count; }

 private:
  Task<> run_preparations();

  NodeState node_;
  std::function<void()> on_ready_;
  std::optional<std::uint8_t> ready_split_count_;  // Of the map whose pending split is prepared.
  Signal signal_;
  TaskScope tasks_;
};

}  // namespace tierq
