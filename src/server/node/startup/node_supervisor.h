#pragma once

#include <functional>
#include <memory>

#include "server/node/node.h"

namespace tierq {

// Starts one incarnation of a node on `storage`. It may call `request_restart` from any event.
using NodeFactory =
    std::function<Result<std::unique_ptr<Node>>(Storage& storage, std::function<void()> request_restart)>;

// Returns a node that replaces its incarnation on request, as a restart of the process would: all tasks and connections
// end, and the next incarnation starts once the writes of the last are durable.
Result<std::unique_ptr<Node>> supervise_node(Runtime& runtime, Storage& storage, NodeFactory start_incarnation);

}  // namespace tierq
