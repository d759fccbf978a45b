#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/codec.h"
#include "control/client/controller_link.h"
#include "control/client/messages.h"
#include "control/client/tenant_client.h"
#include "control/placement/map_checks.h"
#include "runtime/signal.h"
#include "server/controller/log/replicated_log.h"
#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

using FailoverTest = ControllerTest;

TEST_F(FailoverTest, ReplacesTwoLeadersWithoutMarkingNodesDown) {
  start_cluster(18);
  const Epoch epoch = get_map().epoch;
  for (int round = 0; round < 2; ++round) {
    kill_controller(wait_for_leader());
    EXPECT_TRUE(wait_until([&] { return find_leader().has_value(); }, 1200ms));
    simulator_.run_for(5s);
  }
  EXPECT_EQ(get_map().epoch, epoch);
  EXPECT_EQ(*simulator_.run_task(admin_.get_leader_address()), access_.controller_addresses[wait_for_leader()]);
}

// Claims the head without a checksum, as version 0.5.0 does, and answers the followers' probes as their leader.
class ObsoleteLeaderTest : public ControllerTest {
 protected:
  void SetUp() override {
    start_cluster(9);
    server_.register_handler<control::FindLeader>([cluster_id = get_map().cluster_id](auto, auto responder) {
      responder.send_reply({.is_leader = true, .cluster_id = cluster_id});
    });
    ASSERT_TRUE(server_.listen("127.0.0.1:0").ok());
  }

  [[nodiscard]] LogHead read_head() const {
    return wire::decode<LogHead>(consensus_.get_entries().at(config_.key_prefix + "head").value).value_or(LogHead());
  }

  void claim_head() {
    const std::string key = config_.key_prefix + "head";
    ASSERT_TRUE(wait_until(
        [&] {
          LogHead head = read_head();
          head.leader_address = server_.get_address();
          ++head.writer_id;
          const Transaction claim{.guard_key = key,
                                  .guard_revision = consensus_.get_entries().at(key).revision,
                                  .writes = {{key, wire::encode(head)}}};
          return simulator_.run_task(store_->commit_transaction(claim, process_.now() + 1s)).ok();
        },
        5s));
  }

  SimProcess& process_ = simulator_.add_process("obsolete-controller");
  rpc::Server server_{process_, config_.cluster_secret};
  std::unique_ptr<ConsensusStore> store_ = consensus_.connect(process_);
};

TEST_F(ObsoleteLeaderTest, IsReplacedAtOnce) {
  const Epoch epoch = get_map().epoch;
  claim_head();
  simulator_.run_for(300ms);
  EXPECT_NE(read_head().leader_address, server_.get_address());
  simulator_.run_for(5s);
  EXPECT_EQ(get_map().epoch, epoch);
}

using KnownIssueObsoleteLeader = ObsoleteLeaderTest;

TEST_F(KnownIssueObsoleteLeader, DoesNotLeadWhileNoOtherControllerRuns) {
  for (const ControllerHost& host : controllers_) host.process->pause();
  simulator_.run_for(1s);
  claim_head();
  simulator_.run_for(5s);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(read_head().leader_address, server_.get_address()), "leader_address");
}

TEST_F(FailoverTest, TellsAClientThatListsOnlyFollowersToListAllControllers) {
  start_cluster(9);
  ClusterAccess access = access_;
  std::erase(access.controller_addresses, access_.controller_addresses[wait_for_leader()]);
  AdminClient admin(simulator_.add_process("operator"), access);
  EXPECT_THAT(simulator_.run_task(admin.get_status()).status().message(),
              testing::HasSubstr("list the addresses of all controllers"));
}

TEST_F(FailoverTest, StartsRepairInTimeWhenTheLeaderDiesWithANode) {
  start_cluster(18);
  kill_controller(wait_for_leader());
  kill_node(nodes_[1]);
  simulator_.run_for(2200ms);
  EXPECT_EQ(count_slots_on_node(nodes_[0].node->get_maps().get_map(), 1), 0);
}

TEST_F(FailoverTest, KeepsTheOutTimeoutOfADownNodeAcrossAFailover) {
  config_.out_timeout = 10s;
  start_cluster(18);
  kill_node(nodes_[1]);
  simulator_.run_for(6s);
  kill_controller(wait_for_leader());
  simulator_.run_for(3500ms);
  EXPECT_FALSE(get_map().nodes[1].out);
  simulator_.run_for(700ms);
  EXPECT_TRUE(get_map().nodes[1].out);
}

TEST_F(FailoverTest, PausedLeaderChangesNothingWhenItWakes) {
  start_cluster(18);
  const Epoch epoch = get_map().epoch;
  ControllerHost& paused = controllers_[wait_for_leader()];
  ASSERT_TRUE(simulator_.run_task(admin_.get_status()).ok());
  paused.process->pause();
  // The first attempt waits in the paused leader's socket, and the second reaches its successor.
  ASSERT_TRUE(simulator_.run_task(admin_.add_tenant("web", {})).ok());
  ASSERT_TRUE(
      simulator_
          .run_task(admin_.change_tenants({{.action = TenantAction::kRemove, .name = "web", .deletes_objects = true}}))
          .ok());
  simulator_.run_for(5s);
  paused.process->resume();
  simulator_.run_for(5s);
  EXPECT_FALSE(paused.controller->is_leader());
  EXPECT_EQ(get_map().epoch, epoch);
  EXPECT_EQ(get_status().tenant_count, 0);
}

TEST_F(FailoverTest, ADeposedLeaderDoesNotTakeItsSuccessorsMapForAnotherHistory) {
  start_cluster(12);
  ControllerHost& deposed = controllers_[wait_for_leader()];
  deposed.process->pause();
  ASSERT_TRUE(simulator_.run_task(admin_.set_rebalance_paused(true)).ok());
  simulator_.run_for(3s);
  deposed.reaches_store = false;
  deposed.process->resume();
  for (std::size_t index = 0; index < kControllerCount; ++index) {
    if (&controllers_[index] != &deposed) kill_controller(index);
  }
  EXPECT_FALSE(wait_until([&] { return absl::IsDataLoss(deposed.controller->get_status().status()); }, 3s));
}

TEST_F(FailoverTest, PauseOfAllControllersOrOfEverythingMarksNobodyDown) {
  start_cluster(18);
  const Epoch epoch = get_map().epoch;
  for (const std::size_t node_count : {0, 18}) {
    for (const ControllerHost& host : controllers_) host.process->pause();
    for (std::size_t id = 0; id < node_count; ++id) nodes_[id].process->pause();
    simulator_.run_for(5s);
    for (const ControllerHost& host : controllers_) host.process->resume();
    simulator_.run_for(100ms);
    for (std::size_t id = 0; id < node_count; ++id) nodes_[id].process->resume();
    simulator_.run_for(5s);
    EXPECT_EQ(get_map().epoch, epoch);
  }
}

TEST_F(FailoverTest, LeaderThatReachesOnlyTheConsensusStoreGivesWay) {
  start_cluster(18);
  const Epoch epoch = get_map().epoch;
  for (const Isolation isolation : {Isolation::kTwoWay, Isolation::kOutgoing}) {
    const std::size_t isolated = wait_for_leader();
    controllers_[isolated].process->set_isolation(isolation);
    simulator_.run_for(10s);
    EXPECT_NE(wait_for_leader(), isolated);
    EXPECT_EQ(get_map().epoch, epoch);
    simulator_.get_network().heal_partitions();
    simulator_.run_for(3s);
  }
}

TEST_F(FailoverTest, SlowConsensusStoreCausesNoFailover) {
  start_cluster(12);
  const std::size_t leader = wait_for_leader();
  consensus_.set_latency(250ms);
  kill_node(nodes_[0]);
  EXPECT_FALSE(wait_until([&] { return find_leader() != leader; }, 10s));
  consensus_.set_latency(900ms);
  kill_node(nodes_[1]);
  simulator_.run_for(30s);
  EXPECT_EQ(get_status().out_node_count, 2);
  EXPECT_TRUE(get_status().is_settled);
}

TEST_F(FailoverTest, LeaderWhoseWritesAndRepliesAreSlowKeepsItsRole) {
  start_cluster(12);
  const std::size_t leader = wait_for_leader();
  controllers_[leader].process->set_link_fault({.round_trip = 300ms});
  simulator_.run_for(1s);
  controllers_[leader].reaches_store = false;
  simulator_.run_for(1500ms);
  for (std::size_t index = 0; index < kControllerCount; ++index)
    EXPECT_EQ(controllers_[index].controller->is_leader(), index == leader) << index;
}

TEST_F(FailoverTest, ReplacesAPausedLeaderWithin750Milliseconds) {
  start_cluster(12);
  for (int round = 0; round < 10; ++round) {
    simulator_.run_for(3s + round * 20ms);
    SimProcess& process = *controllers_[wait_for_leader()].process;
    process.pause();
    EXPECT_TRUE(wait_until([&] { return find_leader().has_value(); }, 750ms));
    process.resume();
  }
}

TEST_F(FailoverTest, ASearchFindsTheLeaderWithinTwoSecondsOfAPartitionsEnd) {
  start_cluster(12);
  for (int round = 0; round < 40; ++round) {
    SimProcess& process = simulator_.add_process("gateway" + std::to_string(round));
    rpc::Client client(process, access_.cluster_secret);
    const MapClient maps(client, access_);
    simulator_.run_for(1s);
    for (const ControllerHost& host : controllers_) simulator_.get_network().add_partition({&process}, {host.process});
    simulator_.run_for(5s + round * 200ms);
    ASSERT_TRUE(maps.get_controller_link().is_searching());
    simulator_.get_network().heal_partitions();
    const ControllerLink& link = maps.get_controller_link();
    EXPECT_TRUE(wait_until([&] { return !link.is_searching() && link.get_leader_time() != TimePoint::min(); }, 2s))
        << round;
  }
}

TEST_F(FailoverTest, GatewayStartsWhileTheConsensusStoreIsDown) {
  start_cluster(12);
  ASSERT_TRUE(simulator_.run_task(admin_.add_tenant("web", {})).ok());
  const Epoch epoch = get_map().epoch;
  for (std::size_t index = 0; index < kControllerCount; ++index) consensus_.set_member_running(index, false);
  simulator_.run_for(10s);
  rpc::Client client(simulator_.add_process("gateway"), access_.cluster_secret);
  const MapClient maps(client, access_);
  const TenantClient tenants(client, access_, [](TenantId, const Tenant*) {});
  simulator_.run_for(2s);
  EXPECT_EQ(maps.get_map().epoch, epoch);
  EXPECT_TRUE(tenants.is_loaded());
  EXPECT_NE(tenants.find_tenant(1), nullptr);
  EXPECT_TRUE(absl::IsUnavailable(simulator_.run_task(admin_.get_status()).status()));
  for (std::size_t index = 0; index < kControllerCount; ++index) consensus_.set_member_running(index, true);
  simulator_.run_for(10s);
  EXPECT_EQ(get_map().epoch, epoch);
}

TEST_F(FailoverTest, MapSpreadsBetweenPeersWithoutControllers) {
  config_.groups_per_disk = 1000;
  start_cluster(12, 6);
  rpc::Client client(simulator_.add_process("gateway"), access_.cluster_secret);
  MapClient gateway(client, access_);
  for (const ControllerHost& host : controllers_) {
    for (const int id : {1, 2}) simulator_.get_network().block_direction(*host.process, *nodes_[id].process);
  }
  // The resulting deltas exceed what a process retains, so the nodes need a snapshot of several chunks.
  simulator_.run_for(20s);
  const Bytes expected = wire::encode(get_map());
  for (std::size_t index = 0; index < kControllerCount; ++index) kill_controller(index);
  ASSERT_LT(nodes_[1].node->get_maps().get_map().epoch, gateway.get_map().epoch);
  gateway.synchronize_with(1);
  nodes_[2].node->get_maps().synchronize_with(3);
  simulator_.run_for(10ms);
  EXPECT_TRUE(wire::encode(nodes_[1].node->get_maps().get_map()) == expected);
  EXPECT_TRUE(wire::encode(nodes_[2].node->get_maps().get_map()) == expected);
}

TEST_F(FailoverTest, LaggingNodeReceivesALargeChangeFromOnePeer) {
  constexpr NodeId kNodeCount = 18;
  config_.groups_per_disk = 400;
  start_cluster(kNodeCount);
  SimNetwork& network = simulator_.get_network();
  kill_node(nodes_[0]);
  for (const ControllerHost& host : controllers_) {
    for (const int id : {1, 2, 3}) network.block_direction(*host.process, *nodes_[id].process);
  }
  simulator_.run_for(2500ms);
  for (std::size_t index = 0; index < kControllerCount; ++index) kill_controller(index);
  const auto get_maps = [&](NodeId node) -> MapClient& { return nodes_[node].node->get_maps(); };
  const auto count_exchanged_bytes = [&](NodeId lagging_node, NodeId peer_count, bool pulls) {
    EXPECT_LT(get_maps(lagging_node).get_map().epoch, get_maps(4).get_map().epoch);
    const std::uint64_t byte_count = network.get_byte_count();
    for (NodeId peer = 4; peer < 4 + peer_count; ++peer) {
      pulls ? get_maps(lagging_node).synchronize_with(peer) : get_maps(peer).synchronize_with(lagging_node);
    }
    simulator_.run_for(200ms);
    EXPECT_EQ(get_maps(lagging_node).get_map().epoch, get_maps(4).get_map().epoch);
    return network.get_byte_count() - byte_count;
  };
  const std::uint64_t single_peer_bytes = count_exchanged_bytes(1, 1, /*pulls=*/true);
  EXPECT_LT(count_exchanged_bytes(2, kNodeCount - 4, /*pulls=*/true), 2 * single_peer_bytes);
  EXPECT_LT(count_exchanged_bytes(3, kNodeCount - 4, /*pulls=*/false), 2 * single_peer_bytes);
}

TEST_F(FailoverTest, RestartOfAllControllersRestoresTheStateFromABoundedLog) {
  start_cluster(12);
  for (int index = 0; index < 1100; ++index) {
    ASSERT_TRUE(simulator_.run_task(admin_.add_tenant("tenant-" + std::to_string(index), {})).ok());
  }
  const auto is_checksum = [](const auto& entry) {
    return entry.first.ends_with("/000001") && entry.second.value.size() == 5;
  };
  const auto checksum_count = std::ranges::count_if(consensus_.get_entries(), is_checksum);
  EXPECT_LE(std::ssize(consensus_.get_entries()) - checksum_count, 150);
  EXPECT_LE(2 * checksum_count, std::ssize(consensus_.get_entries()));
  simulator_.run_for(120s);
  EXPECT_LE(consensus_.get_history_length(), 300);
  const Bytes map = wire::encode(get_map());
  const Bytes tenants = wire::encode(*simulator_.run_task(admin_.list_tenants()));
  for (std::size_t index = 0; index < kControllerCount; ++index) kill_controller(index);
  simulator_.run_for(10s);
  for (std::size_t index = 0; index < kControllerCount; ++index) start_controller(index);
  simulator_.run_for(10s);
  EXPECT_TRUE(wire::encode(*simulator_.run_task(admin_.fetch_map())) == map);
  EXPECT_TRUE(wire::encode(*simulator_.run_task(admin_.list_tenants())) == tenants);
}

class RandomFaultTest : public ControllerTest, public testing::WithParamInterface<int> {
 protected:
  RandomFaultTest() : ControllerTest(GetParam()) {}

  void inject_fault(Random& random) {
    const std::size_t controller =
        random.draw_bool(0.5) ? find_leader().value_or(0) : random.draw_below(kControllerCount);
    SimProcess& process = *controllers_[controller].process;
    NodeHost& host = nodes_[random.draw_below(nodes_.size())];
    switch (random.draw_below(7)) {
      case 0:
        process.is_crashed() ? start_controller(controller) : kill_controller(controller);
        break;
      case 1:
        process.is_paused() ? process.resume() : process.pause();
        break;
      case 2:
        process.set_isolation(static_cast<Isolation>(random.draw_below(3)));
        break;
      case 3:
        host.node ? kill_node(host, static_cast<CrashKind>(random.draw_below(2))) : start_node(host);
        break;
      case 4:
        host.report.disks[0].info = {random.draw_bits(), random.draw_bool(0.3)};
        break;
      case 5:
        host.process->pause();
        break;
      default:
        end_faults();
        break;
    }
  }

  void end_faults() {
    simulator_.get_network().heal_partitions();
    for (std::size_t index = 0; index < kControllerCount; ++index) {
      controllers_[index].controller ? controllers_[index].process->resume() : start_controller(index);
    }
    for (NodeHost& host : nodes_) host.node ? host.process->resume() : start_node(host);
  }

  // Every process must have the same map for one epoch.
  void check_maps() {
    const auto check_map = [&](const ClusterMap& map) {
      const std::size_t hash = std::hash<Bytes>()(wire::encode(map));
      EXPECT_EQ(hashes_.try_emplace(map.epoch, hash).first->second, hash) << "epoch " << map.epoch;
      EXPECT_TRUE(has_distinct_nodes(map));
    };
    for (const ControllerHost& host : controllers_) {
      if (host.controller) check_map(host.controller->get_map());
    }
    for (const NodeHost& host : nodes_) {
      if (host.node) check_map(host.node->get_maps().get_map());
    }
  }

  Task<> add_tenants() {
    for (int index = 0;; ++index) {
      const Result<Tenant> tenant = co_await admin_.add_tenant("tenant-" + std::to_string(index), {});
      EXPECT_TRUE(tenant.ok() || absl::IsUnavailable(tenant.status())) << tenant.status();
      if (tenant.ok()) acknowledged_.push_back(*tenant);
      co_await sleep_for(simulator_.get_supervisor(), 50ms);
    }
  }

  std::map<Epoch, std::size_t> hashes_;
  std::vector<Tenant> acknowledged_;
};

TEST_P(RandomFaultTest, HasOneHistoryAndConverges) {
  start_cluster(14, 2);
  Random random(GetParam());
  simulator_.get_network().set_config(
      {.loss_probability = 0.02, .reorder_probability = 0.05, .reset_probability = 0.002});
  consensus_.set_loss_probability(0.03);
  TaskScope scope;
  scope.spawn(add_tenants());
  for (int step = 0; step < 60; ++step) {
    inject_fault(random);
    simulator_.run_for(random.draw_duration(0s, 3s));
    check_maps();
  }
  scope.cancel_all();
  end_faults();
  simulator_.get_network().set_config({});
  consensus_.set_loss_probability(0);
  for (NodeHost& host : nodes_) host.report.disks[0].info.failed = false;
  simulator_.run_for(10s);
  ASSERT_TRUE(wait_until_settled());
  check_maps();
  EXPECT_LE(get_spread(count_disk_slots(get_map())), 2);
  for (const NodeHost& host : nodes_) {
    EXPECT_TRUE(host.node->is_registered());
    EXPECT_EQ(host.node->get_maps().get_map().epoch, get_map().epoch);
  }
  EXPECT_FALSE(acknowledged_.empty());
  for (const Tenant& tenant : acknowledged_) {
    const Result<Tenant> stored = simulator_.run_task(admin_.get_tenant(tenant.name));
    ASSERT_TRUE(stored.ok()) << stored.status();
    EXPECT_EQ(stored->secret_key, tenant.secret_key);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultTest, testing::Range(1, 9));

}  // namespace
}  // namespace tierq
