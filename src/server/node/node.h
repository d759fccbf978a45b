#pragma once

#include <memory>

#include "runtime/runtime.h"
#include "runtime/storage.h"
#include "scheduling/policy/policy.h"
#include "server/node/node_config.h"
#include "storage/protocol/test_messages.h"

namespace tierq {

// The storage node role. It runs until it is destroyed.
class Node {
 public:
  // `runtime`, `storage` and `policy` outlive the node. Fails if the address cannot be bound, or if `storage` belongs
  // to another node or cluster or has an unknown format.
  static Result<std::unique_ptr<Node>> start(const NodeConfig& config, Runtime& runtime, Storage& storage,
                                             const Policy& policy);

  virtual ~Node() = default;

  [[nodiscard]] virtual std::string get_address() const = 0;

  // An error once the node can never serve with its storage. Its process should then exit.
  [[nodiscard]] virtual Status get_fatal_error() const = 0;

  // Leaves `max_queued_count` at zero. Fails with kUnavailable unless the node serves.
  virtual Result<NodeStats> get_stats() = 0;
};

}  // namespace tierq
