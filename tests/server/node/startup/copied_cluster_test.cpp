#include <gtest/gtest-spi.h>

#include "base/codec.h"
#include "control/client/map_client.h"
#include "control/client/recovery_messages.h"
#include "server/node/startup/rollback_fixture.h"

namespace tierq {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// A copy of the stopped cluster has a recovery, and the original then continues without it.
class CopiedClusterTest : public RollbackTest {
 protected:
  struct ClusterImage {
    campaign::ConsensusSnapshot consensus;
    std::vector<SimDisk> disks;
  };

  ClusterImage save_image() {
    run_for(1s);
    kill_data_path();
    ClusterImage image{.consensus = cluster_->get_consensus().get_entries()};
    for (NodeId node = 0; node < kGroupSize; ++node) image.disks.push_back(cluster_->get_node_disk(node));
    return image;
  }

  void rotate_keys_repeatedly(int count) {
    for (int index = 0; index < count; ++index) expect_ok(rotate_keys().status());
  }

  // `rotation_count` changes of the copy's tenant table precede its recoveries.
  void recover_copy(int rotation_count = 0, int recovery_count = 1) {
    const ClusterImage original = save_image();
    restart_data_path();
    expect_ok(cluster_->wait_until_serving());
    rotate_keys_repeatedly(rotation_count);
    for (int count = 0; count < recovery_count; ++count) {
      restore_stopped_cluster({});
      expect_recovery();
    }
    for (int count = 0; count < 300; ++count) expect_ok(write_object(tenant_));  // More than the original writes.
    expect_ok(change_tenant({.name = "trial"}));
    expect_ok(change_tenant({.action = TenantAction::kRemove, .name = "trial", .deletes_objects = true}));
    backup_ = fetch_backup().value();
    copy_scope_ = select_current_incarnation();
    copy_ = save_image();
    for (NodeId node = 0; node < kGroupSize; ++node) cluster_->get_node_disk(node) = original.disks[node];
    restore_stopped_cluster(original.consensus);
    if (stopped_node_) {
      kill_node(*stopped_node_);
      run_for(5s);
    } else {
      expect_ok(cluster_->wait_until_serving());
    }
  }

  void change_original() {
    secret_key_ = rotate_keys().value().front().secret_key;
    customer_id_ = cluster_->add_tenant("customer").value().id;
    expect_ok(write_object(customer_id_));
    write_all_keys();
  }

  void expect_original_state() {
    EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key_);
    expect_ok(get_tenant("customer").status());
    run_for(20s);
    expect_ok(head_object(customer_id_));
    expect_whole();
  }

  void mount_copied_volume(NodeId node) {
    kill_node(node);
    own_disks_.emplace(node, std::exchange(cluster_->get_node_disk(node), copy_.disks[node]));
    restart_node(node);
  }

  // Then gives the nodes their own volumes. Only the copy has written an object of that name for `tenant_`.
  void expect_refused_volumes() {
    run_for(20s);
    EXPECT_THAT(run_task(cluster_->get_admin().get_status()).value().refused_volumes,
                testing::SizeIs(own_disks_.size()));
    EXPECT_FALSE(head_object(tenant_).ok());
    for (const auto& [node, disk] : std::exchange(own_disks_, {})) {
      EXPECT_THAT(get_message(adopt_node(node)), HasSubstr("foreign"));
      kill_node(node);
      EXPECT_TRUE(campaign::has_same_data(cluster_->get_node_disk(node), copy_.disks[node]));
      cluster_->get_node_disk(node) = disk;
      restart_node(node);
    }
    expect_original_state();
    read_all_keys();
  }

  void recover_without_stopped_node() {
    restore_stopped_cluster({});
    kill_node(stopped_node_.value_or(0));
    expect_ok(mistakes_->recover_state({}, /*allow_missing_nodes=*/true).status());
    run_for(5s);
  }

  // Does not start in the original after `recover_copy`.
  std::optional<NodeId> stopped_node_;
  ClusterImage copy_;
  RecoveryScope copy_scope_;
  std::map<NodeId, SimDisk> own_disks_;
  std::string secret_key_;
  TenantId customer_id_ = 0;
};

TEST_F(CopiedClusterTest, BackupOfTheCopyIsRefusedInRepeatedRecoveries) {
  recover_copy(/*rotation_count=*/10);
  change_original();
  for (int count = 0; count < 3; ++count) {
    restore_stopped_cluster({});
    EXPECT_THAT(get_message(mistakes_->recover_state(backup_).status()), HasSubstr("foreign to the nodes"));
    expect_recovery();
    expect_original_state();
  }
}

TEST_F(CopiedClusterTest, BackupOfACopyWithoutARecoveryReplacesNoTenantTable) {
  secret_key_ = get_tenant("tenant").value().secret_key;
  recover_copy(/*rotation_count=*/1, /*recovery_count=*/0);
  restore_stopped_cluster({});
  expect_recovery(backup_);
  EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key_);
}

TEST_F(CopiedClusterTest, VolumeOfTheCopyStopsNobody) {
  recover_copy();
  change_original();
  mount_copied_volume(3);
  run_for(5s);
  write_all_keys();
  const RecoveryResult result = mistakes_->recover_state().value();
  EXPECT_FALSE(result.was_needed);
  EXPECT_THAT(result.refused_nodes, ElementsAre(3));
  expect_refused_volumes();
}

TEST_F(CopiedClusterTest, VolumeOfACopyWithoutARecoveryStopsNobodyAndSuppliesNoRecord) {
  recover_copy(/*rotation_count=*/0, /*recovery_count=*/0);
  change_original();
  mount_copied_volume(3);
  run_for(5s);
  write_all_keys();
  expect_ok(adopt_node(3));
  expect_original_state();
  EXPECT_TRUE(absl::IsNotFound(head_object(tenant_)));
  EXPECT_EQ(campaign::audit_storage(*cluster_).value().object_count, kKeyCount + 1);
}

TEST_F(CopiedClusterTest, VolumesOfACopyThatWasAheadJoinNoRecovery) {
  recover_copy(/*rotation_count=*/0, /*recovery_count=*/2);
  change_original();
  for (const NodeId volume_count : {1, 3, 4}) {
    const RecoveryScope scope = select_current_incarnation();
    for (NodeId node = 0; node < volume_count; ++node) mount_copied_volume(node);
    restore_stopped_cluster({});
    EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("--incarnation"));
    expect_ok(mistakes_->recover_state({}, false, scope).status());
    expect_refused_volumes();
  }
}

TEST_F(CopiedClusterTest, RecoveryOfTheWrongIncarnationLeavesTheOtherVolumesIntact) {
  recover_copy();
  change_original();
  for (NodeId node = 0; node < 5; ++node) mount_copied_volume(node);
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state({}, false, copy_scope_).status());
  run_for(2min);
  kill_data_path();
  for (const auto& [node, disk] : own_disks_) cluster_->get_node_disk(node) = disk;
  restore_stopped_cluster({});
  expect_recovery();
  expect_original_state();
}

TEST_F(CopiedClusterTest, VolumesFromBeforeARecoveryDoNotOutvoteIt) {
  const ClusterImage earlier = save_image();
  restore_stopped_cluster({});
  const RecoveryScope scope{.incarnation_id = expect_recovery().incarnation_id};
  change_original();
  kill_data_path();
  for (NodeId node = 0; node < 5; ++node) cluster_->get_node_disk(node) = earlier.disks[node];
  restore_stopped_cluster({});
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("--incarnation"));
  expect_ok(mistakes_->recover_state({}, false, scope).status());
  EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key_);
  expect_ok(get_tenant("customer").status());
}

TEST_F(CopiedClusterTest, VolumeOfTheCopyIsRefusedOnANodeThatHasNotStartedSinceTheCopy) {
  stopped_node_ = 3;
  recover_copy();
  change_original();
  mount_copied_volume(3);
  expect_refused_volumes();
}

TEST_F(CopiedClusterTest, VolumeOfTheCopyIsRefusedOnANodeThatMissedAllRecoveries) {
  stopped_node_ = 3;
  recover_copy();
  for (int count = 0; count < 2; ++count) recover_without_stopped_node();
  change_original();
  mount_copied_volume(3);
  expect_refused_volumes();
}

TEST_F(CopiedClusterTest, EtcdOfTheCopyCapturesNoStartingNode) {
  recover_copy();
  change_original();
  restore_stopped_cluster(copy_.consensus);
  expect_stopped_cluster();
  expect_recovery();
  expect_original_state();
}

TEST_F(CopiedClusterTest, EtcdOfTheCopyIsDetectedByNodesThatStartOneByOne) {
  recover_copy();
  change_original();
  kill_data_path();
  mistakes_->restore_consensus(copy_.consensus, /*restart_controllers=*/true);
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  for (NodeId node = 0; node < kGroupSize; ++node) {
    restart_node(node);
    run_for(3s);
  }
  expect_recovery();
  expect_original_state();
}

TEST_F(CopiedClusterTest, EtcdOfTheCopyStopsNoRunningProcess) {
  recover_copy(/*rotation_count=*/10, /*recovery_count=*/2);
  change_original();
  const campaign::ConsensusSnapshot original = cluster_->get_consensus().get_entries();
  mistakes_->restore_consensus(copy_.consensus, /*restart_controllers=*/true);
  run_for(20s);
  EXPECT_THAT(get_message(run_task(cluster_->get_admin().get_status()).status()), HasSubstr("a copy of the cluster"));
  write_all_keys();
  mistakes_->restore_consensus(original, /*restart_controllers=*/true);
  EXPECT_FALSE(mistakes_->recover_state().value().was_needed);
  expect_original_state();
}

TEST_F(CopiedClusterTest, EtcdOfTheCopyIsDetectedByRunningNodes) {
  recover_copy();
  change_original();
  mistakes_->restore_consensus(copy_.consensus, /*restart_controllers=*/true);
  run_for(5s);
  restart_data_path();
  run_for(5s);
  expect_recovery();
  expect_original_state();
}

TEST_F(CopiedClusterTest, NodeAcceptsNoConnectionOfAnotherIncarnation) {
  recover_copy();
  restore_stopped_cluster({});
  const std::uint64_t own_id = expect_recovery().incarnation_id;
  const auto call_as = [&](std::uint64_t incarnation_id) {
    rpc::Peer& peer =
        cluster_->get_rpc_client().get_peer(cluster_->get_node_address(0), get_server_name(0, incarnation_id));
    return run_task(rpc::call(peer, GetNodeStats{}, cluster_->get_simulator().now() + 1s)).status();
  };
  expect_ok(call_as(own_id));
  EXPECT_FALSE(call_as(copy_scope_.incarnation_id.value_or(0)).ok());
}

// The original writes no epoch between the copy and the mount of the copy's volume on `kCopiedNode`.
class IdleOriginalTest : public CopiedClusterTest {
 protected:
  static constexpr NodeId kCopiedNode = 3;

  // Leaves the original's data path stopped, and its state in etcd as it was copied.
  campaign::ConsensusSnapshot run_unrecovered_copy() {
    const ClusterImage original = save_image();
    restore_stopped_cluster(original.consensus);
    expect_ok(cluster_->wait_until_serving());
    expect_ok(write_object(tenant_));
    copy_ = save_image();
    for (NodeId node = 0; node < kGroupSize; ++node) cluster_->get_node_disk(node) = original.disks[node];
    own_disks_.emplace(kCopiedNode, std::exchange(cluster_->get_node_disk(kCopiedNode), copy_.disks[kCopiedNode]));
    return original.consensus;
  }

  void start_and_expect_stop() {
    restore_stopped_cluster(run_unrecovered_copy());
    run_for(30s);
    EXPECT_THAT(get_message(run_task(cluster_->get_admin().get_status()).status()),
                testing::AllOf(HasSubstr("node 3 has seen"), HasSubstr("tierq recover")));
    EXPECT_TRUE(absl::IsUnavailable(head_object(tenant_)));
    EXPECT_TRUE(campaign::has_same_data(cluster_->get_node_disk(kCopiedNode), copy_.disks[kCopiedNode]));
  }
};

TEST_F(IdleOriginalTest, ServesNothingUntilARecoveryWithoutTheVolumeKeepsTheOriginal) {
  start_and_expect_stop();
  kill_node(kCopiedNode);
  expect_ok(mistakes_->recover_state({}, /*allow_missing_nodes=*/true).status());
  restart_node(kCopiedNode);
  run_for(15s);
  EXPECT_THAT(mistakes_->recover_state().value().refused_nodes, ElementsAre(kCopiedNode));
  EXPECT_TRUE(absl::IsNotFound(head_object(tenant_)));
  read_all_keys();
}

// The same state results if the copy is the cluster itself, and etcd and eight volumes were restored from snapshots.
TEST_F(IdleOriginalTest, RecoveryWithTheVolumeServesNothingAndCanBeRepeatedWithoutIt) {
  const RecoveryScope scope = select_current_incarnation();
  start_and_expect_stop();
  expect_ok(mistakes_->recover_state().status());
  run_for(1min);
  EXPECT_TRUE(absl::IsUnavailable(head_object(tenant_)));
  kill_node(kCopiedNode);
  cluster_->get_node_disk(kCopiedNode) = own_disks_.at(kCopiedNode);
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state({}, false, scope).status());
  expect_ok(mistakes_->adopt_refused_nodes());
  ASSERT_TRUE(cluster_->wait_until_serving().ok());
  EXPECT_TRUE(absl::IsNotFound(head_object(tenant_)));
  read_all_keys();
}

TEST_F(IdleOriginalTest, RefusesTheVolumeOnceTheOtherNodesServe) {
  restore_stopped_cluster(run_unrecovered_copy());
  kill_node(kCopiedNode);
  run_for(15s);
  restart_node(kCopiedNode);
  run_for(15s);
  EXPECT_THAT(mistakes_->recover_state().value().refused_nodes, ElementsAre(kCopiedNode));
  EXPECT_TRUE(absl::IsNotFound(head_object(tenant_)));
  write_all_keys();
}

class RefusedCopiedVolumeTest : public IdleOriginalTest {
 protected:
  // With the default `write_timeout`, an idle map gets no epoch.
  void SetUp() override {
    config_.node_count = kGroupSize;
    config_.controller.out_timeout = 30s;
    start_cluster();
    mistakes_.emplace(*cluster_);
  }

  // Every group serves without `kCopiedNode`, whose volume is then refused. Returns the status after the other nodes
  // have restarted together.
  Status restart_beside_refused_volume() {
    restore_stopped_cluster(run_unrecovered_copy());
    kill_node(kCopiedNode);
    run_for(15s);
    read_all_keys();
    restart_node(kCopiedNode);
    run_for(5s);
    EXPECT_THAT(run_task(cluster_->get_admin().get_status()).value().refused_volumes, testing::SizeIs(1));
    for (NodeId node = 0; node < kGroupSize; ++node) {
      if (node != kCopiedNode) restart_node(node);
    }
    run_for(15s);
    return run_task(cluster_->get_admin().get_status()).status();
  }
};

TEST_F(RefusedCopiedVolumeTest, OfANodeThatWasDownStopsNobodyAfterARestart) {
  expect_ok(restart_beside_refused_volume());
}

using KnownIssueCopiedVolume = RefusedCopiedVolumeTest;

TEST_F(KnownIssueCopiedVolume, OfANodeThatWasOutStopsNobodyAfterARestart) {
  kill_node(kCopiedNode);
  run_for(config_.controller.out_timeout + 5s);
  const Status status = restart_beside_refused_volume();
  EXPECT_NONFATAL_FAILURE(expect_ok(status), "tierq recover");
}

// Five volumes are of an unrecovered copy, and etcd is lost.
class CopiedMajorityTest : public IdleOriginalTest {
 protected:
  void mount_copied_majority() {
    kill_data_path();
    for (NodeId node = 0; node < 5; ++node) cluster_->get_node_disk(node) = copy_.disks[node];
    restore_stopped_cluster({});
  }
};

TEST_F(CopiedMajorityTest, RecoveryIsRefusedOnceTheOriginalHasRun) {
  recover_copy(/*rotation_count=*/0, /*recovery_count=*/0);
  write_all_keys();
  mount_copied_majority();
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("several histories"));
}

using KnownIssueCopiedMajority = CopiedMajorityTest;

TEST_F(KnownIssueCopiedMajority, RecoveryOfAnIdleOriginalTakesNoWriteOfTheCopy) {
  run_unrecovered_copy();
  mount_copied_majority();
  expect_ok(mistakes_->recover_state().status());
  run_for(30s);
  const Status status = head_object(tenant_);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.ok()), "status.ok()");
}

// The copy is of running nodes, which then take a write without any epoch.
TEST_F(KnownIssueCopiedMajority, RecoveryIsRefusedOnceTheOriginalHasWrittenWithoutAnEpoch) {
  ClusterImage image{.consensus = cluster_->get_consensus().get_entries()};
  for (NodeId node = 0; node < kGroupSize; ++node) image.disks.push_back(cluster_->get_node_disk(node));
  const auto swap_volumes = [&] {
    for (NodeId node = 0; node < kGroupSize; ++node) std::swap(cluster_->get_node_disk(node), image.disks[node]);
  };
  const Epoch epoch = fetch_map().epoch;
  expect_ok(write_object(tenant_));
  ASSERT_EQ(fetch_map().epoch, epoch);
  kill_data_path();
  swap_volumes();
  restore_stopped_cluster(image.consensus);
  expect_ok(cluster_->wait_until_serving());
  copy_ = save_image();
  swap_volumes();
  mount_copied_majority();
  const Status status = mistakes_->recover_state().status();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.ok()), "status.ok()");
}

class UnfinalizedCopyTest : public CopiedClusterTest {
 protected:
  UnfinalizedCopyTest() { config_.controller.initial_format_version = kPreviousFormatVersion; }
};

TEST_F(UnfinalizedCopyTest, RecoveryStoresNoAddedFieldAndKeepsTheHistoriesApart) {
  recover_copy();
  change_original();
  restore_stopped_cluster(copy_.consensus);
  expect_stopped_cluster();
  const std::uint64_t incarnation_id = expect_recovery().incarnation_id;
  EXPECT_FALSE(fetch_map().has_format4());
  for (const control::FeedKind kind : {control::FeedKind::kMap, control::FeedKind::kTenants})
    EXPECT_FALSE(wire::needs_format4(call_node(0, control::ReadReplica{.kind = kind}).value()));

  mount_copied_volume(3);
  run_for(5s);
  EXPECT_THAT(mistakes_->recover_state().value().refused_nodes, ElementsAre(3));
  expect_ok(run_task(cluster_->get_admin().finalize_upgrade()));
  EXPECT_EQ(select_current_incarnation().incarnation_id, incarnation_id);
  EXPECT_TRUE(campaign::has_same_data(cluster_->get_node_disk(3), copy_.disks[3]));
  EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key_);
  read_all_keys();
}

}  // namespace
}  // namespace tierq
