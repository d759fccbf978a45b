#include <gmock/gmock.h>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

class ListingIndexTest : public ClusterFixture {
 protected:
  ListingIndexTest() { config_.node_count = kGroupSize; }

  std::size_t count_index_entries(NodeId node) {
    std::size_t count = 0;
    expect_ok(RecordStore(cluster_->get_node_storage(node))
                  .scan_keys(make_tenant_key(tenant_, ""), make_tenant_key(tenant_ + 1, ""),
                             [&](std::string_view /*key*/) { return ++count > 0; }));
    return count;
  }

  std::size_t count_listed_keys() {
    return run_task(get_objects().list_objects(make_context(), {"", "z"}, 1000)).value().objects.size();
  }

  Status change_disk(std::uint8_t disk_index, DiskAction action) {
    return run_task(cluster_->get_admin().change_disk({0, disk_index}, action));
  }
};

TEST_F(ListingIndexTest, ACollectionKeepsTheEntriesOfSlotsThatMovedToADiskWhichHasFailed) {
  start_cluster();
  restart_node(0);  // Its next collection then follows `collection_delay` later.
  run_for(5s);
  expect_ok(change_disk(0, DiskAction::kDrain));
  run_for(2s);
  expect_whole();
  expect_ok(change_disk(0, DiskAction::kDetach));  // The slots would otherwise return to it.
  expect_ok(call_node(0, InjectFault{FaultKind::kFailDisk, 1}).status());
  run_for(config_.node.collection_delay);
  EXPECT_EQ(count_index_entries(0), kKeyCount);
}

TEST_F(ListingIndexTest, TheFirstStartAfterAnEarlierReleaseRestoresLostEntries) {
  start_cluster();
  WriteBatch batch;
  batch.erase_range(make_storage_key(KeySpace::kKeyIndex), get_prefix_end(make_storage_key(KeySpace::kKeyIndex)));
  batch.put(make_storage_key(KeySpace::kUsage), "4");
  for (NodeId node = 0; node < kGroupSize; ++node) expect_ok(cluster_->get_node_disk(node).apply_batch(batch));
  ASSERT_EQ(count_listed_keys(), 0);
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
  expect_ok(cluster_->wait_until_serving());
  run_for(20s);
  EXPECT_EQ(count_listed_keys(), kKeyCount);
  for (NodeId node = 0; node < kGroupSize; ++node) EXPECT_EQ(count_index_entries(node), kKeyCount);
}

}  // namespace
}  // namespace tierq
