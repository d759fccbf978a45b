#include "server/node/startup/node_supervisor.h"

#include <gtest/gtest.h>

#include "runtime/sim/sim_storage.h"
#include "runtime/sim/simulator.h"

namespace tierq {
namespace {

struct RejectableNode final : Node {
  [[nodiscard]] std::string get_address() const override { return "address"; }
  [[nodiscard]] Status get_fatal_error() const override { return fatal_error; }
  Result<NodeStats> get_stats() override { return NodeStats{}; }

  Status fatal_error;
};

// The process stops at the error and reads it again for its exit code.
TEST(NodeSupervisor, ARequestedRestartKeepsAFatalError) {
  Simulator simulator;
  SimProcess& process = simulator.add_process("node");
  SimDisk disk;
  SimStorage storage(process, disk);
  RejectableNode* incarnation = nullptr;
  std::function<void()> request_restart;
  const auto start_incarnation = [&](Storage& /*storage*/, std::function<void()> callback) {
    auto node = std::make_unique<RejectableNode>();
    incarnation = node.get();
    request_restart = std::move(callback);
    return Result<std::unique_ptr<Node>>(std::move(node));
  };
  const std::unique_ptr<Node> node = supervise_node(process, storage, start_incarnation).value();

  const Status rejection = absl::FailedPreconditionError("the volume is empty");
  incarnation->fatal_error = rejection;
  request_restart();
  simulator.run_for(1s);
  EXPECT_EQ(node->get_fatal_error(), rejection);
}

}  // namespace
}  // namespace tierq
