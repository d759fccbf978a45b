#pragma once

#include <gtest/gtest.h>

#include <deque>

#include "control/client/admin_client.h"
#include "control/client/heartbeat_sender.h"
#include "control/consensus/memory_consensus.h"
#include "runtime/sim/simulator.h"
#include "server/controller/controller.h"

namespace tierq {

// The control-plane side of a node. It stores nothing, and reports a joined group as complete after `copy_time`.
class FakeNode {
 public:
  FakeNode(SimProcess& process, const ClusterAccess& access, NodeIdentity identity, const NodeReport& report,
           const Duration& copy_time);

  MapClient& get_maps() { return maps_; }
  [[nodiscard]] bool is_registered() const { return heartbeats_.is_registered(); }

  // Heartbeats go on, but no process can connect to this one.
  void close_port() { server_.shut_down(); }

 private:
  NodeIdentity start_server(NodeIdentity identity);
  void track_joins();
  [[nodiscard]] NodeReport make_report() const;

  SimProcess& process_;
  NodeId id_;
  const NodeReport& report_;
  const Duration& copy_time_;
  std::map<GroupId, std::pair<Epoch, TimePoint>> joins_;  // The join epoch, and when this process first saw it.
  rpc::Client client_;
  rpc::Server server_;
  MapClient maps_;
  HeartbeatSender heartbeats_;
};

// Real controllers and fake nodes in the simulator.
class ControllerTest : public testing::Test {
 protected:
  struct ControllerHost {
    SimProcess* process = nullptr;
    std::unique_ptr<ConsensusStore> store;
    std::unique_ptr<Controller> controller;
    bool reaches_store = true;
  };

  struct NodeHost {
    SimProcess* process = nullptr;
    NodeIdentity identity;
    NodeReport report;  // Sent with the node's epoch and groups filled in.
    std::unique_ptr<FakeNode> node;
  };

  static constexpr std::size_t kControllerCount = 5;

  explicit ControllerTest(std::uint64_t seed = 1);

  // Starts the controllers with `config_`, and returns once the groups serve.
  void start_cluster(std::size_t node_count, std::size_t disk_count = 4);

  NodeHost& add_node(NodeId id, std::size_t disk_count = 4);
  void start_node(NodeHost& host);
  static void kill_node(NodeHost& host, CrashKind kind = CrashKind::kKill);

  // These take the controller's member of the consensus store with it.
  void start_controller(std::size_t index);
  void kill_controller(std::size_t index);

  // The running, unpaused leader with the newest map.
  [[nodiscard]] std::optional<std::size_t> find_leader() const;
  std::size_t wait_for_leader();
  const ClusterMap& get_map() { return controllers_[wait_for_leader()].controller->get_map(); }
  ClusterStatus get_status() { return *controllers_[wait_for_leader()].controller->get_status(); }

  // Checks `condition` every 10 ms.
  [[nodiscard]] bool wait_until(absl::FunctionRef<bool()> condition, Duration timeout);
  [[nodiscard]] bool wait_until_settled(Duration timeout = 60s);

  // True if every slot is still in the membership interval that it was created with.
  bool has_initial_placement();

  Simulator simulator_;
  MemoryConsensus consensus_{{.member_count = kControllerCount}};
  ControllerConfig config_;
  ClusterAccess access_;
  Duration copy_time_ = 500ms;
  std::deque<ControllerHost> controllers_;
  std::deque<NodeHost> nodes_;
  AdminClient admin_;
};

}  // namespace tierq
