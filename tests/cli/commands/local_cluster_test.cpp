#include "cli/cluster/local_cluster.h"

#include <gmock/gmock.h>

#include "control/client/admin_client.h"
#include "control/consensus/etcd/etcd_store.h"
#include "runtime/signal.h"
#include "support/temporary_directory.h"

namespace tierq {
namespace {

constexpr ProcessId kNode{ProcessRole::kNode, 2};

class LocalClusterTest : public testing::Test {
 protected:
  void start_cluster(std::uint32_t controller_count) {
    auto started = LocalCluster::start(runtime, directory.get_path(),
                                       {.node_count = 9,
                                        .gateway_count = 1,
                                        .controller_count = controller_count,
                                        .test_mode = true,
                                        .node = {.disk_count = 1},
                                        .controller = {.groups_per_disk = 4}},
                                       {.program = TIERQ_PROGRAM, .die_with_parent = true});
    ASSERT_TRUE(started.ok()) << started.status();
    cluster = std::move(*started);
    admin.emplace(runtime, cluster->get_access(), 60s);
  }

  // Returns the state of `kNode` in the map once it satisfies `condition`.
  NodeInfo wait_for_node(const std::function<bool(const NodeInfo&)>& condition) {
    for (const TimePoint deadline = runtime.now() + 60s; runtime.now() < deadline;) {
      const Result<ClusterMap> map = runtime.run_task(admin->fetch_map());
      if (map.ok() && condition(map->nodes.at(kNode.index))) return map->nodes.at(kNode.index);
      runtime.run_task(sleep_for(runtime, 20ms));
    }
    ADD_FAILURE() << "the node did not reach the expected state";
    return {.disks = {{}}};
  }

  NodeInfo restart_node(RestartData data) {
    const Epoch boot_epoch = wait_for_node(&NodeInfo::up).boot_epoch;
    EXPECT_TRUE(cluster->restart_process(kNode, data).ok());
    return wait_for_node([&](const NodeInfo& node) { return node.boot_epoch > boot_epoch; });
  }

  TemporaryDirectory directory;
  RealRuntime runtime;
  std::unique_ptr<LocalCluster> cluster;
  std::optional<AdminClient> admin;
};

TEST_F(LocalClusterTest, RestartsNodesOnSameEmptyAndStaleDisks) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(1));
  const std::uint64_t store_id = wait_for_node(&NodeInfo::up).disks[0].store_id;
  ASSERT_TRUE(cluster->save_disk_snapshot(kNode).ok());
  const Duration cpu_time = cluster->get_cpu_time(kNode);
  EXPECT_EQ(restart_node(RestartData::kSame).disks[0].store_id, store_id);
  EXPECT_EQ(restart_node(RestartData::kStale).disks[0].store_id, store_id);
  EXPECT_NE(restart_node(RestartData::kEmpty).disks[0].store_id, store_id);
  EXPECT_GT(cluster->get_cpu_time(kNode), cpu_time);
  EXPECT_TRUE(cluster->check_for_crashes().ok());

  cluster.reset();
  const auto processes = LocalCluster::list_processes(directory.get_path());
  EXPECT_THAT(*processes, testing::Each(testing::Field(&ProcessInfo::pid, std::nullopt)));
}

TEST_F(LocalClusterTest, EtcdAnswersOnlyClientsWithTheCertificate) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(1));
  const auto read_state = [&](const TlsFiles& tls) {
    const auto store =
        *make_etcd_store(runtime, runtime.get_io_context(), {cluster->get_address({ProcessRole::kEtcd, 0})}, tls);
    return runtime.run_task(store->read_range({"/", "0"}, 1, runtime.now() + 60s)).status();
  };
  const TlsFiles files = cluster->get_layout().get_tls_files();
  EXPECT_TRUE(read_state(files).ok());
  EXPECT_FALSE(read_state({}).ok());
  EXPECT_FALSE(read_state({.ca_file = files.ca_file}).ok());
}

// The directory of version 0.1.0 has no admin token and no certificate, and its etcd members have plain peer URLs.
TEST_F(LocalClusterTest, UpgradesTheDirectoryOfTheFirstRelease) {
  ClusterLayout layout{
      .directory = directory.get_path(),
      .config = {.node_count = 9, .gateway_count = 1, .controller_count = 3, .node = {.disk_count = 1}},
      .secret = config::generate_secret_text(runtime)};
  PortAllocator ports(runtime.get_random().draw_bits());
  ASSERT_TRUE(layout.add_missing_entries(ports).ok());
  for (ProcessEntry& entry : layout.processes) entry.has_peer_tls = false;
  ASSERT_TRUE(create_private_directory(ClusterLayout::get_state_directory(layout.directory)).ok());
  ASSERT_TRUE(layout.save().ok());
  ASSERT_NO_FATAL_FAILURE(start_cluster(3));

  const ClusterLayout upgraded = *ClusterLayout::load(layout.directory);
  EXPECT_EQ(upgraded.secret, layout.secret);
  EXPECT_EQ(std::ranges::count_if(upgraded.processes, &ProcessEntry::has_peer_tls), 3);
  cluster->kill_process({ProcessRole::kController, 0});
  EXPECT_TRUE(runtime.run_task(admin->add_tenant("web", {})).ok());
}

TEST_F(LocalClusterTest, PartitionedNodeIsMarkedDownAndRejoins) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(1));
  cluster->set_partition(kNode, Partition::kTwoWay);
  wait_for_node([](const NodeInfo& node) { return !node.up; });
  EXPECT_TRUE(cluster->is_running(kNode));
  cluster->set_partition(kNode, Partition::kNone);
  wait_for_node(&NodeInfo::up);
}

TEST_F(LocalClusterTest, StateSurvivesTheLossOfEveryControllersDiskInTurn) {
  ASSERT_NO_FATAL_FAILURE(start_cluster(3));
  for (std::uint32_t index = 0; index < 3; ++index) {
    cluster->kill_process({ProcessRole::kController, index});
    EXPECT_FALSE(cluster->is_running({ProcessRole::kEtcd, index}));
    const Status status = cluster->restart_process({ProcessRole::kController, index}, RestartData::kEmpty);
    ASSERT_TRUE(status.ok()) << status;
    ASSERT_TRUE(cluster->wait_until_listening({ProcessRole::kEtcd, index}).ok());
    ASSERT_TRUE(runtime.run_task(admin->add_tenant("tenant-" + std::to_string(index), {})).ok());
  }
  EXPECT_EQ(runtime.run_task(admin->list_tenants())->size(), 4);
}

}  // namespace
}  // namespace tierq
