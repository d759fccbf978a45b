#include "server/node/startup/rollback_fixture.h"

namespace tierq {
namespace {

using testing::HasSubstr;

// The whole cluster is restored, and the snapshot of etcd is newer than those of the volumes.
class NewerEtcdTest : public RollbackTest {
 protected:
  void save_volumes() {
    run_for(15s);
    for (NodeId node = 0; node < kGroupSize; ++node) volumes_.push_back(cluster_->get_node_disk(node));
  }

  void write_later_objects() {
    for (int index = 0; index < 10; ++index) expect_ok(write_object(tenant_, "later-" + std::to_string(index)));
    run_for(2s);
  }

  // The other nodes keep their current volumes.
  void restore_volumes(NodeId node_count = kGroupSize) {
    const campaign::ConsensusSnapshot snapshot = cluster_->get_consensus().get_entries();
    kill_data_path();
    for (NodeId node = 0; node < node_count; ++node) std::swap(cluster_->get_node_disk(node), volumes_[node]);
    restore_stopped_cluster(snapshot);
    run_for(15s);
  }

  std::string get_status_error() { return get_message(run_task(cluster_->get_admin().get_status()).status()); }

  std::vector<SimDisk> volumes_;
};

TEST_F(NewerEtcdTest, TheStatusAsksForARecoveryWhichAcceptsTheVolumes) {
  save_volumes();
  write_later_objects();
  restore_volumes();
  EXPECT_THAT(get_status_error(), HasSubstr("tierq recover"));
  expect_recovery();
  expect_whole();
  EXPECT_GT(fetch_map().groups[0].abandonment_epoch, 0);
}

TEST_F(NewerEtcdTest, TheRecoveryKeepsTheVolumesMapAndTheLaterKeys) {
  save_volumes();
  kill_data_path();
  restart_data_path();
  grow_cluster();
  const std::string access_key = rotate_keys().value().at(0).access_key;
  client_ = std::make_unique<campaign::RegisterClient>(*cluster_, tenant_, kKeyCount, 1);
  restore_volumes();
  for (NodeId node = kGroupSize; node < cluster_->get_node_count(); ++node) kill_node(node);
  run_for(5s);
  EXPECT_EQ(mistakes_->recover_state().value().node_count, kGroupSize);
  expect_ok(cluster_->wait_until_serving());
  expect_ok(run_task(get_objects().head_object(make_context(), campaign::RegisterClient::get_key_name(0))).status());
  EXPECT_EQ(get_tenant("tenant").value().access_key, access_key);
}

TEST_F(NewerEtcdTest, TheRecoveryAcceptsSnapshotsFromBeforeARestartBesideLaterOnes) {
  save_volumes();
  kill_data_path();
  restart_data_path();
  expect_ok(cluster_->wait_until_serving());
  write_later_objects();
  restore_volumes(6);
  expect_recovery();
  expect_ok(run_task(get_objects().head_object(make_context(), "later-9")).status());
}

TEST_F(NewerEtcdTest, SilentMembersDoNotCountAsCurrent) {
  save_volumes();
  write_later_objects();
  restore_volumes();
  for (NodeId node = 6; node < kGroupSize; ++node) kill_node(node);
  run_for(5s);
  EXPECT_TRUE(mistakes_->recover_state({}, /*allow_missing_nodes=*/true).value().has_restored_groups);
}

TEST_F(NewerEtcdTest, EmptiedMembersDoNotCountAsCurrent) {
  save_volumes();
  write_later_objects();
  restore_volumes();
  for (NodeId node = 6; node < kGroupSize; ++node) restart_node(node, RestartDisk::kEmpty);
  run_for(5s);
  EXPECT_TRUE(mistakes_->recover_state().value().has_restored_groups);
}

TEST_F(NewerEtcdTest, ARecoveryFromARollbackOfEtcdAcceptsNoOlderCopy) {
  save_volumes();
  write_later_objects();
  const campaign::ConsensusSnapshot snapshot = cluster_->get_consensus().get_entries();
  expect_ok(run_task(cluster_->get_admin().set_rebalance_paused(true)));
  kill_data_path();
  for (NodeId node = 0; node < 7; ++node) cluster_->get_node_disk(node) = volumes_[node];
  restore_stopped_cluster(snapshot);
  run_for(5s);
  ASSERT_THAT(get_status_error(), HasSubstr("has seen"));
  EXPECT_TRUE(mistakes_->recover_state().value().was_needed);
  run_for(15s);
  EXPECT_THAT(get_status_error(), HasSubstr("hold older copies"));
}

TEST_F(NewerEtcdTest, TheCurrentVolumesServeAgainWithoutARecovery) {
  save_volumes();
  write_all_keys();
  run_for(2s);
  restore_volumes();
  restore_volumes();
  expect_ok(cluster_->wait_until_serving());
  EXPECT_FALSE(mistakes_->recover_state().value().was_needed);
  read_all_keys();
  expect_whole();
}

TEST_F(NewerEtcdTest, FourOlderCopiesWaitForCurrentMembersAndNoRecoveryAcceptsThem) {
  save_volumes();
  write_later_objects();
  kill_data_path();
  for (NodeId node = 0; node < 4; ++node) cluster_->get_node_disk(node) = volumes_[node];
  mistakes_->restore_consensus(cluster_->get_consensus().get_entries(), /*restart_controllers=*/true);
  for (NodeId node = 0; node < 8; ++node) restart_node(node);
  run_for(15s);
  EXPECT_THAT(run_task(cluster_->get_admin().get_status()).value().refused_volumes,
              testing::ElementsAre(HasSubstr("nodes 0, 1, 2, 3 hold older copies")));
  EXPECT_FALSE(mistakes_->recover_state().value().was_needed);
  restart_data_path();
  expect_ok(cluster_->wait_until_serving());
  read_all_keys();
  expect_ok(run_task(get_objects().head_object(make_context(), "later-9")).status());
}

}  // namespace
}  // namespace tierq
