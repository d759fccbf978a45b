#include "server/node/repair/membership_table.h"

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

constexpr NodeId kOwnId = 3;

// A second table of node `kOwnId`, which follows the map and has no services.
struct TableHost {
  TableHost(SimCluster& cluster, const NodeConfig& config, const Policy& policy)
      : process(cluster.get_simulator().add_process("table")),
        client(process, cluster.get_access().cluster_secret),
        maps(client, cluster.get_access()) {
    cluster.get_simulator().run_for(1s);
    records.emplace(storage, GroupLayout(maps.get_map()));
    EXPECT_TRUE(records->load_usage().ok());
    disks.emplace(config, maps.get_map().disk_profile, process, storage, policy,
                  std::vector<LogState>(config.disk_count));
    table.emplace(kOwnId, maps, *records, *disks,
                  MembershipTable::Handlers{.on_merge_needed = [](const MembershipPtr& /*membership*/) {}});
    for (const DiskInfo& info : maps.get_map().nodes[kOwnId].disks) store_ids.push_back(info.store_id);
    table->update_memberships({.is_replaced = true}, store_ids);
    maps.add_listener([this] { table->update_memberships(maps.get_changes(), store_ids); });
  }

  SimProcess& process;
  rpc::Client client;
  MapClient maps;
  SimDisk disk;
  SimStorage sim_storage{process, disk};
  MonitoredStorage storage{sim_storage, process};
  std::optional<RecordStore> records;
  std::optional<DiskArray> disks;
  std::optional<MembershipTable> table;
  std::vector<std::uint64_t> store_ids;
};

class MembershipTableTest : public ClusterFixture {
 protected:
  MembershipTableTest() { config_.node_count = 24; }

  // The groups that are still listed after a pruning.
  static std::set<GroupId> list_unsettled_groups(MembershipTable& table) {
    table.prune_unsettled_memberships();
    std::set<GroupId> groups;
    for (const MembershipPtr& membership : table.list_unsettled_memberships())
      groups.insert(membership->membership_interval.group);
    return groups;
  }
};

TEST_F(MembershipTableTest, TheStartOfANewClusterSendsNoFramesPerGroup) {
  const auto count_start_frames = [&](std::uint32_t groups_per_disk) {
    SimClusterConfig config = config_;
    config.controller.groups_per_disk = groups_per_disk;
    SimCluster cluster(config, *policy_);
    expect_ok(cluster.start());
    cluster.get_simulator().run_for(3s);
    return cluster.get_simulator().get_network().get_frame_count();
  };
  EXPECT_LT(count_start_frames(100), 2 * count_start_frames(10));
  start_cluster();
}

TEST_F(MembershipTableTest, ListsOnlyTheMembershipsThatHaveWork) {
  start_cluster();
  TableHost host(*cluster_, config_.node, *policy_);
  MembershipTable& table = *host.table;
  const std::vector<MembershipPtr> memberships = table.list_memberships();
  EXPECT_EQ(list_unsettled_groups(table), std::set<GroupId>());

  table.request_merge(memberships[0]->membership_interval.group);
  table.require_merge(*memberships[1]);
  table.mark_substituted_slots(*memberships[2], std::bitset<kGroupSize>().set(), /*has_deficit=*/true);
  std::set<GroupId> expected_groups;
  for (std::size_t index = 0; index < 3; ++index) expected_groups.insert(memberships[index]->membership_interval.group);
  EXPECT_EQ(list_unsettled_groups(table), expected_groups);

  constexpr NodeId kLostId = 7;
  for (const auto& [group, membership] : table.get_memberships()) {
    if (host.maps.get_map().groups[group].find_slot(kLostId)) expected_groups.insert(group);
  }
  ASSERT_LT(expected_groups.size(), memberships.size());
  kill_node(kLostId);
  run_for(1500ms);
  EXPECT_EQ(list_unsettled_groups(table), expected_groups);
}

TEST_F(MembershipTableTest, TheMinSweptEpochRisesWithTheLastMembership) {
  start_cluster();
  TableHost host(*cluster_, config_.node, *policy_);
  Epoch epoch = 5;
  for (const MembershipPtr& membership : host.table->list_memberships()) {
    EXPECT_EQ(host.table->get_min_swept_epoch(), 0U);
    host.table->raise_swept_epoch(*membership, epoch++);
    host.table->raise_swept_epoch(*membership, 1);
  }
  EXPECT_EQ(host.table->get_min_swept_epoch(), 5U);
}

}  // namespace
}  // namespace tierq
