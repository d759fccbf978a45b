#include <gmock/gmock.h>

#include "server/node/startup/volume_fixture.h"
#include "storage/campaign/operator_mistakes.h"

namespace tierq {
namespace {

using testing::HasSubstr;

class MissingVolumeTest : public VolumeFixture {
 protected:
  void start_nodes(std::size_t node_count) {
    VolumeFixture::start_nodes(node_count);
    mistakes_.emplace(*cluster_);
  }

  // Long enough for every kind of collection to run.
  void unmount_volumes(NodeId node_count, bool is_declared_empty) {
    for (NodeId node = 0; node < node_count; ++node) mistakes_->unmount_volume(node, is_declared_empty);
    run_for(30s);
  }

  void expect_all_data() {
    expect_whole();
    expect_clean(60s);
    read_all_keys();
  }

  std::optional<campaign::OperatorMistakes> mistakes_;
};

TEST_F(MissingVolumeTest, UndeclaredEmptyDiskIsRefusedAndTheStoreReturns) {
  start_nodes(9);
  const ClusterMap before = fetch_map();
  unmount_volumes(5, /*is_declared_empty=*/false);
  for (NodeId node = 0; node < 5; ++node) {
    EXPECT_THAT(get_message(cluster_->get_node(node).get_fatal_error()), HasSubstr("--empty-disk"));
  }
  EXPECT_EQ(fetch_map().groups, before.groups);
  mistakes_->remount_volumes();
  expect_all_data();
}

TEST_F(MissingVolumeTest, DiskThatWasRefusedCanBeDeclared) {
  start_nodes(9);
  unmount_volumes(1, /*is_declared_empty=*/false);
  cluster_->set_disk_declared_empty(0, true);
  restart_node(0);
  expect_whole();
  read_all_keys();
}

TEST_F(MissingVolumeTest, WriteKeepsItsShardsOnDisksThatCannotCatchUp) {
  start_nodes(9);
  const std::string key = campaign::RegisterClient::get_key_name(kKeyCount);
  const auto writer = run_task(get_objects().create_object(make_context(), key, {100, 512 * kKiB})).value();
  for (NodeId node = 0; node < 9; ++node) mistakes_->unmount_volume(node, /*is_declared_empty=*/true);
  run_for(500ms);
  expect_ok(run_task(writer->write_stripe(0, Bytes(100, 'x'), get_deadline())));
  expect_ok(mistakes_->import_unmounted_volumes());
  expect_ok(run_task(writer->commit({}, get_deadline())));
  run_for(1s);
  expect_whole();
}

TEST_F(MissingVolumeTest, RemovedNodeReturnsOnlyWithAnEmptyDisk) {
  start_nodes(10);
  kill_node(0);
  run_for(5s);
  expect_whole();
  expect_ok(run_task(cluster_->get_admin().change_node(0, NodeAction::kRemove)));
  restart_node(0);
  run_for(2s);
  EXPECT_THAT(get_message(cluster_->get_node(0).get_fatal_error()), HasSubstr("was removed"));
  EXPECT_TRUE(fetch_map().nodes[0].is_removed());
  mistakes_->unmount_volume(0, /*is_declared_empty=*/false);
  expect_whole();
}

// The parameters are the number of nodes, and of those whose disks are wrongly declared empty.
class ReplacedVolumeTest : public MissingVolumeTest, public testing::WithParamInterface<std::pair<NodeId, NodeId>> {};

TEST_P(ReplacedVolumeTest, ImportAfterTheReplacementLosesNothing) {
  start_nodes(GetParam().first);
  unmount_volumes(GetParam().second, /*is_declared_empty=*/true);
  expect_ok(mistakes_->import_unmounted_volumes());
  expect_all_data();
}

INSTANTIATE_TEST_SUITE_P(, ReplacedVolumeTest,
                         testing::Values(std::pair(9, 2), std::pair(9, 4), std::pair(9, 5), std::pair(9, 7),
                                         std::pair(9, 9), std::pair(13, 6)));

}  // namespace
}  // namespace tierq
