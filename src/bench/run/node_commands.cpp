#include "bench/run/node_commands.h"

#include <fmt/format.h>

#include "net/rpc/call.h"

namespace tierq::bench {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kRetryDelay = 10ms;

}  // namespace

void NodeCommands::send_command(NodeId node, const InjectFault& command) {
  std::deque<InjectFault>& queue = queues_[node];
  queue.push_back(command);
  if (queue.size() == 1) tasks_.spawn(deliver_commands(node));
}

Task<> NodeCommands::deliver_commands(NodeId node) {
  Runtime& runtime = maps_.get_client().get_runtime();
  std::deque<InjectFault>& queue = queues_[node];
  while (!queue.empty()) {
    Status status = absl::UnavailableError("");
    if (faults_.is_reachable({Role::kNode, node}) && node < maps_.get_map().nodes.size()) {
      status = (co_await rpc::call(maps_.get_node_peer(node), queue.front(), runtime.now() + kCallTimeout)).status();
    }
    if (absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status)) {
      co_await sleep_for(runtime, kRetryDelay);
      continue;
    }
    if (!status.ok()) {
      status_.Update(absl::InternalError(fmt::format("node {} refused a fault: {}", node, get_message(status))));
    }
    queue.pop_front();
  }
}

}  // namespace tierq::bench
