#include "server/node/usage/usage_measurement.h"

#include <gtest/gtest.h>

#include <ctime>
#include <deque>

#include "control/client/feed.h"
#include "control/placement/map_delta.h"
#include "runtime/sim/simulator.h"

namespace tierq {
namespace {

constexpr NodeId kNodeCount = 600;
constexpr GroupId kGroupCount = 80'000;
constexpr TenantId kTenantCount = 3000;

// Every tenant has one byte in each group of this node.
class FakeNode {
 public:
  FakeNode(SimProcess& process, NodeId id) : server_(process, "secret", get_server_name(id)) {
    server_.register_handler<control::ListGroupBytes>(
        [this](const auto& /*request*/, const auto& responder) { responder.send_reply(groups); });
    server_.register_handler<control::SumTenantBytes>([](const auto& request, const auto& responder) {
      control::SumTenantBytes::Reply reply;
      for (TenantId tenant = 1; tenant <= kTenantCount; ++tenant)
        reply.tenants.push_back({tenant, std::ssize(request.groups)});
      responder.send_reply(reply);
    });
    server_.register_handler<control::StoreUsageLedger>([this](const auto& request, const auto& /*responder*/) {
      last_tenant_bytes = request.ledger.value().get_byte_count(kTenantCount);
    });
    EXPECT_TRUE(server_.listen(process.get_name() + ":7000").ok());
  }

  control::ListGroupBytes::Reply groups{.ledger = control::LedgerState()};
  std::int64_t last_tenant_bytes = 0;

 private:
  rpc::Server server_;
};

TEST(UsageMeasurementTest, ReachesAllNodesOfTheLargestClusterWithinItsInterval) {
  Simulator simulator;
  ClusterMap map{.cluster_id = 1, .epoch = 1, .creation_epoch = 1};
  std::deque<FakeNode> nodes;
  for (NodeId node = 0; node < kNodeCount; ++node) {
    nodes.emplace_back(simulator.add_process(get_server_name(node)), node);
    map.nodes.push_back({.address = get_server_name(node) + ":7000", .up = true, .disks = {DiskInfo()}});
  }
  Random random(1);
  for (GroupId id = 0; id < kGroupCount; ++id) {
    auto node = static_cast<NodeId>(random.draw_below(kNodeCount));
    for (DiskId& disk : map.groups.emplace_back().disks) {
      disk.node = node = static_cast<NodeId>((node + 1 + random.draw_below(kNodeCount / kGroupSize)) % kNodeCount);
      nodes[node].groups.groups.push_back({id, kTenantCount});
    }
  }
  rpc::Client client(simulator.add_process("keeper"), "secret");
  MapClient maps(client, {{"controller:7000"}, "secret"});
  const Bytes snapshot = encode_map(map);
  maps.apply_update({.cluster_id = 1, .latest_version = 1, .chunk = SnapshotChunk{1, snapshot.size(), 0, snapshot}});
  ASSERT_EQ(maps.get_map().groups.size(), kGroupCount);

  const TimePoint start_time = simulator.now();
  const std::clock_t start_clock = std::clock();
  EXPECT_EQ(simulator.run_task(update_usage_ledger(0, maps, {}, {})), absl::OkStatus());
  simulator.run_for(10ms);
  fmt::print("{:.2f} s of virtual time, {:.2f} s of CPU time in all processes\n",
             to_seconds(simulator.now() - start_time),
             static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC);
  EXPECT_LT(simulator.now() - start_time, 1s);
  for (const FakeNode& node : nodes) ASSERT_EQ(node.last_tenant_bytes, kGroupCount);
}

}  // namespace
}  // namespace tierq
