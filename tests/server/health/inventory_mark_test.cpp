#include "base/codec.h"
#include "server/health/health_fixture.h"

namespace tierq {
namespace {

// Ten nodes, so a slot that moves has one possible destination.
class InventoryMarkTest : public HealthFixture {
 protected:
  InventoryMarkTest() {
    config_.node_count = 10;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 1;
    config_.controller.out_timeout = 2s;
    config_.controller.mass_failure_timeout = 2s;
    shorten_collection();
    start_cluster();
    expect_ok(run_task(cluster_->get_admin().set_rebalance_paused(true)));
    run_for(4 * config_.node.sweep_interval);  // Empties the dirty-key queues.
  }

  Group fetch_group() { return fetch_map().groups[0]; }
};

TEST_F(InventoryMarkTest, ReplacedVolumeResumesNoMembershipIntervalInAnotherSlot) {
  const Group group = fetch_group();
  const NodeId node = group.disks[0].node;
  cluster_->save_disk_snapshot(node);
  for (const std::size_t slot : {0, 1}) {
    replace_disks(group.disks[slot].node);
    expect_whole();
  }
  ASSERT_EQ(fetch_group().disks[1].node, node);

  // The old volume returns while too few members can be caught up from.
  for (std::size_t slot = 2; slot < kGroupSize; ++slot) kill_node(group.disks[slot].node);
  run_for(5s);
  kill_node(node);
  const SimDisk current_volume = cluster_->get_node_disk(node);
  restart_node(node, RestartDisk::kStale);
  ASSERT_FALSE(wait_until([&] { return fetch_group().join_epochs[1] == group.join_epochs[0]; }, 5s));
  kill_node(node);
  cluster_->get_node_disk(node) = current_volume;
  restart_node(node);
  for (std::size_t slot = 2; slot < kGroupSize; ++slot) restart_node(group.disks[slot].node);
  expect_whole();
}

TEST_F(InventoryMarkTest, MarkOfVersion050HidesNoMissingShard) {
  const auto [disk, id] = find_shards(0).front();
  WriteBatch batch;
  ShardCatalog(cluster_->get_node_storage(disk.node), disk.index).stage_erasure(batch, id);
  const ClusterMap map = fetch_map();
  batch.put(make_storage_key(KeySpace::kInventoryMark, KeyLocation(id.key, map.groups.size()).get_group()),
            wire::encode(map.creation_epoch));
  cluster_->get_node_storage(disk.node).write(std::move(batch), expect_ok);
  run_for(1s);
  ASSERT_EQ(campaign::audit_storage(*cluster_).value().missing_shard_count, 1);
  restart_node(disk.node);
  expect_whole();
}

}  // namespace
}  // namespace tierq
