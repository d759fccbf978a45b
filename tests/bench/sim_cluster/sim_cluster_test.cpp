#include "bench/sim_cluster/sim_cluster.h"

#include <gtest/gtest.h>

#include "scheduling/registry/policies.h"

namespace tierq {
namespace {

struct SmallCluster {
  explicit SmallCluster(std::uint64_t seed = 1)
      : cluster({.simulator = {.seed = seed}, .node = {.disk_count = 1}, .controller = {.groups_per_disk = 8}},
                *policy) {}

  const ClusterMap& get_map() { return cluster.get_controller(cluster.find_leader().value()).get_map(); }

  std::unique_ptr<Policy> policy = *make_policy("tierq");
  SimCluster cluster;
};

TEST(SimClusterTest, RestartKeepsTheStoreIdUnlessTheDiskIsEmpty) {
  SmallCluster test;
  SimCluster& cluster = test.cluster;
  ASSERT_EQ(cluster.start(), absl::OkStatus());
  EXPECT_TRUE(absl::IsFailedPrecondition(cluster.restart_process(cluster.get_node_process(3), RestartDisk::kStale)));
  cluster.save_disk_snapshot(3);
  for (const RestartDisk disk : {RestartDisk::kSame, RestartDisk::kStale, RestartDisk::kEmpty}) {
    const NodeInfo before = test.get_map().nodes[3];
    ASSERT_EQ(cluster.restart_process(cluster.get_node_process(3), disk), absl::OkStatus());
    ASSERT_EQ(cluster.wait_until_settled(), absl::OkStatus());
    EXPECT_GT(test.get_map().nodes[3].boot_epoch, before.boot_epoch);
    EXPECT_EQ(test.get_map().nodes[3].disks == before.disks, disk != RestartDisk::kEmpty);
  }
}

TEST(SimClusterTest, ControllerFaultsReachTheConsensusStore) {
  SmallCluster test;
  SimCluster& cluster = test.cluster;
  ASSERT_EQ(cluster.start(), absl::OkStatus());
  cluster.isolate_process(cluster.get_controller_process(0));
  cluster.pause_process(cluster.get_controller_process(1));
  EXPECT_FALSE(cluster.add_tenant("without-majority").ok());
  cluster.resume_process(cluster.get_controller_process(1));
  ASSERT_EQ(cluster.wait_until_serving(), absl::OkStatus());
  EXPECT_EQ(cluster.add_tenant("with-majority").status(), absl::OkStatus());
}

std::uint64_t compute_trace_hash(std::uint64_t seed) {
  SmallCluster test(seed);
  SimCluster& cluster = test.cluster;
  EXPECT_EQ(cluster.start(), absl::OkStatus());
  cluster.get_simulator().get_network().set_config({.loss_probability = 0.01, .reorder_probability = 0.01});
  cluster.kill_process(cluster.get_controller_process(cluster.find_leader().value()), CrashKind::kPowerLoss);
  EXPECT_EQ(cluster.restart_process(cluster.get_gateway_process(0)), absl::OkStatus());
  EXPECT_EQ(cluster.add_node().value_or(0), 11);
  EXPECT_EQ(cluster.wait_until_settled(), absl::OkStatus());
  return cluster.get_simulator().get_trace_hash();
}

TEST(SimClusterTest, SameSeedGivesTheSameTraceUnderFaults) {
  const std::uint64_t hash = compute_trace_hash(1);
  EXPECT_EQ(compute_trace_hash(1), hash);
  EXPECT_NE(compute_trace_hash(2), hash);
}

}  // namespace
}  // namespace tierq
