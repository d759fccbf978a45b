#include <gtest/gtest-spi.h>

#include "control/placement/group_quorum.h"
#include "server/node/startup/rollback_fixture.h"

namespace tierq {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// The nodes of these tests reboot. With this scope, only the epochs in a backup show a restore.
const RecoveryScope kIgnoresLocks{.are_volumes_restored = false};

// All volumes are restored from snapshots, etcd is empty, and the operator passes a backup from after the snapshots.
class NewerBackupTest : public RollbackTest {
 protected:
  void save_volumes() {
    run_for(15s);
    for (NodeId node = 0; node < kGroupSize; ++node) volumes_.push_back(cluster_->get_node_disk(node));
  }

  RecoveryResult restore_volumes_and_recover() {
    const Bytes backup = fetch_backup().value();
    kill_data_path();
    for (NodeId node = 0; node < kGroupSize; ++node) cluster_->get_node_disk(node) = volumes_[node];
    restore_stopped_cluster({});
    const RecoveryResult result = expect_recovery(backup, /*allow_missing_nodes=*/false, kIgnoresLocks);
    run_for(30s);
    return result;
  }

  TenantId add_tenant_with_object(const std::string& name) {
    const TenantId id = cluster_->add_tenant(name).value().id;
    expect_ok(write_object(id));
    return id;
  }

  void remove_tenant(const std::string& name) {
    expect_ok(change_tenant({.action = TenantAction::kRemove, .name = name, .deletes_objects = true}));
  }

  std::vector<SimDisk> volumes_;
};

TEST_F(NewerBackupTest, KeepsATenantThatWasRemovedLaterAndTheLaterKeysOfOthers) {
  const TenantId earlier_id = add_tenant_with_object("earlier");
  const TenantId id = add_tenant_with_object("later");
  const std::string access_key = get_tenant("later").value().access_key;
  remove_tenant("earlier");
  save_volumes();
  expect_ok(change_tenant({.action = TenantAction::kRotateKeys, .name = "later"}));
  remove_tenant("later");
  const std::string rotated_key = rotate_keys().value().at(0).access_key;
  EXPECT_THAT(restore_volumes_and_recover().kept_tenants, ElementsAre("later"));
  expect_ok(head_object(id));
  EXPECT_FALSE(head_object(earlier_id).ok());
  EXPECT_NE(get_tenant("later").value().access_key, access_key);
  EXPECT_EQ(get_tenant("tenant").value().access_key, rotated_key);
}

TEST_F(NewerBackupTest, KeepsTheKeysOfATenantWhoseRemovalIsTheOnlyLaterChange) {
  add_tenant_with_object("web");
  const std::string access_key = get_tenant("web").value().access_key;
  save_volumes();
  remove_tenant("web");
  restore_volumes_and_recover();
  EXPECT_EQ(get_tenant("web").value().access_key, access_key);
}

TEST_F(NewerBackupTest, ALaterTenantTableAndOtherLocksShowARestoreWithoutADeclaration) {
  add_tenant_with_object("web");
  save_volumes();
  remove_tenant("web");
  const Bytes backup = fetch_backup().value();
  kill_data_path();
  for (NodeId node = 0; node < kGroupSize; ++node) cluster_->get_node_disk(node) = volumes_[node];
  restore_stopped_cluster({});
  const Result<RecoveryResult> result = run_task(cluster_->get_admin().recover_state(backup, false));
  ASSERT_TRUE(result.ok()) << result.status();
  EXPECT_TRUE(result->has_restored_groups);
  EXPECT_THAT(result->kept_tenants, ElementsAre("web"));
}

using KnownIssueUnstoredTenantChange = NewerBackupTest;

TEST_F(KnownIssueUnstoredTenantChange, DisablesNoConfigurationOfCurrentVolumesUnasked) {
  run_for(15s);
  kill_data_path();
  EXPECT_THAT(get_message(change_tenant({.action = TenantAction::kAddKey, .name = "tenant", .key_nonce = 1})),
              HasSubstr("the change is committed"));
  const Bytes backup = fetch_backup().value();
  restore_stopped_cluster({});
  const Result<RecoveryResult> result = run_task(cluster_->get_admin().recover_state(backup, false));
  const bool are_configurations_disabled = result.ok() && result->has_restored_groups;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(are_configurations_disabled), "are_configurations_disabled");
}

// The volumes are from before a recovery, so the later state cannot be told from that of a recovered copy.
class EarlierIncarnationTest : public NewerBackupTest {
 protected:
  void SetUp() override {
    NewerBackupTest::SetUp();
    for (const char* name : {"removed", "unchanged"}) add_tenant_with_object(name);
    for (const std::uint64_t nonce : {1, 2})
      expect_ok(change_tenant({.action = TenantAction::kAddKey, .name = "tenant", .key_nonce = nonce}));
    earlier_tenants_ = run_task(cluster_->get_admin().list_tenants()).value();
    save_volumes();
    restore_stopped_cluster({});
    expect_recovery();
    later_key_ = rotate_keys().value().at(0).access_key;
    const std::string access_key = earlier_tenants_.at(0).added_keys.at(0).access_key;
    expect_ok(change_tenant({.action = TenantAction::kRemoveKey, .name = "tenant", .access_key = access_key}));
    remove_tenant("removed");
    expect_ok(run_task(cluster_->get_admin().set_maintenance(3, 1h)));
    backup_ = fetch_backup().value();
    kill_data_path();
    for (NodeId node = 0; node < kGroupSize; ++node) cluster_->get_node_disk(node) = volumes_[node];
  }

  void expect_revoked_keys(const RecoveryResult& result) {
    EXPECT_THAT(result.rekeyed_tenants, ElementsAre("tenant", "removed"));
    EXPECT_TRUE(result.has_restored_groups);
    const Tenant tenant = get_tenant("tenant").value();
    EXPECT_THAT(tenant.access_key, testing::Not(testing::AnyOf(earlier_tenants_[0].access_key, later_key_)));
    EXPECT_THAT(tenant.added_keys,
                ElementsAre(testing::Field(&AddedKey::access_key, earlier_tenants_[0].added_keys.at(1).access_key)));
    EXPECT_NE(get_tenant("removed").value().access_key, earlier_tenants_[1].access_key);
    expect_ok(head_object(earlier_tenants_[1].id));
    EXPECT_EQ(get_tenant("unchanged").value().secret_key, earlier_tenants_[2].secret_key);
  }

  std::vector<Tenant> earlier_tenants_;
  std::string later_key_;
};

TEST_F(EarlierIncarnationTest, KeysThatTheStateInEtcdHasRevokedStayRevoked) {
  restore_stopped_cluster(cluster_->get_consensus().get_entries());
  run_for(5s);
  expect_revoked_keys(expect_recovery());
}

TEST_F(EarlierIncarnationTest, KeysThatABackupHasRevokedStayRevoked) {
  restore_stopped_cluster({});
  EXPECT_THAT(get_message(mistakes_->recover_state(backup_).status()), HasSubstr("--volumes restored"));
  expect_revoked_keys(expect_recovery(backup_, /*allow_missing_nodes=*/false, {.are_volumes_restored = true}));
  EXPECT_EQ(run_task(cluster_->get_admin().list_nodes()).value()[3].max_downtime, 1h);
}

TEST_F(EarlierIncarnationTest, EtcdOfACopyRevokesNoKeyOfCurrentVolumes) {
  restore_stopped_cluster(cluster_->get_consensus().get_entries());
  run_for(5s);
  EXPECT_FALSE(expect_recovery({}, /*allow_missing_nodes=*/false, {.are_volumes_restored = false}).has_restored_groups);
  EXPECT_EQ(get_tenant("tenant").value().access_key, earlier_tenants_[0].access_key);
}

// The parameter is whether a recovery precedes the revocation.
class RestartedSnapshotTest : public NewerBackupTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(, RestartedSnapshotTest, testing::Bool());

TEST_P(RestartedSnapshotTest, AKeyStaysRevokedAlthoughTheSnapshotsHaveServedBeforeTheirRecovery) {
  const std::string access_key = get_tenant("tenant").value().access_key;
  save_volumes();
  const campaign::ConsensusSnapshot consensus = cluster_->get_consensus().get_entries();
  restore_stopped_cluster(GetParam() ? campaign::ConsensusSnapshot() : consensus);
  if (GetParam()) expect_recovery();
  expect_ok(cluster_->wait_until_serving());
  expect_ok(rotate_keys().status());
  const Bytes backup = fetch_backup().value();
  kill_data_path();
  for (NodeId node = 0; node < kGroupSize; ++node) cluster_->get_node_disk(node) = volumes_[node];
  restore_stopped_cluster(consensus);
  expect_ok(cluster_->wait_until_serving());
  expect_recovery(backup, /*allow_missing_nodes=*/false, {.are_volumes_restored = true});
  EXPECT_NE(get_tenant("tenant").value().access_key, access_key);
}

TEST_F(NewerBackupTest, KeepsATenantWhoseRemovalOneLaterSnapshotHas) {
  const TenantId id = add_tenant_with_object("web");
  save_volumes();
  remove_tenant("web");
  run_for(100ms);
  volumes_[0] = cluster_->get_node_disk(0);
  EXPECT_THAT(restore_volumes_and_recover().kept_tenants, ElementsAre("web"));
  expect_ok(head_object(id));
}

TEST_F(NewerBackupTest, RenamesAKeptTenantWhoseNameHasAnotherOwner) {
  const TenantId id = add_tenant_with_object("web");
  save_volumes();
  remove_tenant("web");
  const TenantId later_id = cluster_->add_tenant("web").value().id;
  EXPECT_THAT(restore_volumes_and_recover().kept_tenants, ElementsAre("recovered-" + std::to_string(id)));
  expect_ok(head_object(id));
  EXPECT_EQ(get_tenant("web").value().id, later_id);
}

TEST_F(NewerBackupTest, TakesNoRemovalForCertainIfTheVolumesTablesAreUnreadable) {
  const TenantId id = add_tenant_with_object("web");
  save_volumes();
  WriteBatch batch;
  batch.put(make_storage_key(KeySpace::kFeedJournal, std::uint8_t{1}, std::uint32_t{0}), Bytes(100, 'x'));
  for (SimDisk& volume : volumes_) expect_ok(volume.apply_batch(batch));
  remove_tenant("web");
  EXPECT_THAT(restore_volumes_and_recover().unknown_tenants, ElementsAre("recovered-" + std::to_string(id)));
  expect_ok(head_object(id));
}

TEST_F(NewerBackupTest, ServesFromVolumesWhoseNodesRestartedBeforeTheBackup) {
  save_volumes();
  for (int round = 0; round < 2; ++round) {
    kill_data_path();
    restart_data_path();
    expect_ok(cluster_->wait_until_serving());
  }
  restore_volumes_and_recover();
  expect_whole();
}

TEST_F(NewerBackupTest, KeepsTheLaterKeysAndTenantsOfABackupWithALaterMap) {
  save_volumes();
  restart_node(0);
  expect_ok(cluster_->wait_until_serving());
  const std::string rotated_key = rotate_keys().value().at(0).access_key;
  expect_ok(cluster_->add_tenant("later").status());
  restore_volumes_and_recover();
  EXPECT_EQ(get_tenant("tenant").value().access_key, rotated_key);
  expect_ok(get_tenant("later").status());
  EXPECT_GT(fetch_map().groups[0].abandonment_epoch, 0);
}

TEST_F(NewerBackupTest, ServesFromSnapshotsThatWereTakenOneStoppedNodeAtATime) {
  for (NodeId node = 0; node < kGroupSize; ++node) {
    kill_node(node);
    volumes_.push_back(cluster_->get_node_disk(node));
    restart_node(node);
    expect_whole();
  }
  restore_volumes_and_recover();
  expect_whole();
}

TEST_F(NewerBackupTest, ShowsTheRestoreAlthoughTheGroupsLackedAMajority) {
  save_volumes();
  for (NodeId node = 0; node < kGroupMajority; ++node) kill_node(node);
  run_for(3s);
  EXPECT_TRUE(restore_volumes_and_recover().has_restored_groups);
}

TEST_F(NewerBackupTest, ShowsTheRestoreBesideOneCurrentVolume) {
  save_volumes();
  run_for(15s);
  volumes_[0] = cluster_->get_node_disk(0);
  EXPECT_TRUE(restore_volumes_and_recover().has_restored_groups);
}

TEST_F(NewerBackupTest, TwoSnapshotsDisableNothing) {
  save_volumes();
  run_for(15s);
  const Bytes backup = fetch_backup().value();
  kill_data_path();
  for (NodeId node = 0; node < 2; ++node) cluster_->get_node_disk(node) = volumes_[node];
  restore_stopped_cluster({});
  EXPECT_FALSE(expect_recovery(backup, /*allow_missing_nodes=*/false, kIgnoresLocks).has_restored_groups);
}

TEST_F(RollbackTest, EpochsOfABackupThatNoNodeHasStoredShowNoRestore) {
  kill_data_path();
  run_for(20s);
  const Bytes backup = fetch_backup().value();
  restore_stopped_cluster({});
  expect_recovery(backup, /*allow_missing_nodes=*/false, kIgnoresLocks);
  EXPECT_EQ(fetch_map().groups[0].abandonment_epoch, 0);
}

// The last nodes to stop have stored epochs that the others lack.
TEST_F(RollbackTest, NodesThatWereDownDuringTheBackupAreCurrentBesideOneRebootedNode) {
  for (NodeId node = 0; node < kGroupSize; ++node) {
    kill_node(node, node == 0 ? CrashKind::kPowerLoss : CrashKind::kKill);
    run_for(2s);
  }
  const Bytes backup = fetch_backup().value();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
  const Result<RecoveryResult> result = run_task(cluster_->get_admin().recover_state(backup, false));
  ASSERT_TRUE(result.ok()) << result.status();
  EXPECT_FALSE(result->has_restored_groups);
}

TEST_F(RollbackTest, ALaterRecoveryReplacesARunningOneWithItsOwnBackup) {
  expect_ok(run_task(cluster_->get_admin().set_maintenance(3, 1h)));
  const Bytes backup = fetch_backup().value();
  restore_stopped_cluster({});
  run_for(5s);
  cluster_->pause_process(cluster_->get_node_process(8));
  AdminClient first_admin(cluster_->get_simulator().get_supervisor(), cluster_->get_access(), 10s);
  Status first_status;
  const auto run_first = [&]() -> Task<> {
    first_status =
        (co_await first_admin.recover_state({}, /*allow_missing_nodes=*/true, /*replace_keys=*/false, {})).status();
  };
  TaskScope tasks;
  tasks.spawn(run_first());
  run_for(500ms);
  EXPECT_TRUE(mistakes_->recover_state(backup, /*allow_missing_nodes=*/true).value().was_needed);
  EXPECT_THAT(get_message(first_status), HasSubstr("has replaced this one"));
  EXPECT_EQ(run_task(cluster_->get_admin().list_nodes()).value()[3].max_downtime, 1h);
}

}  // namespace
}  // namespace tierq
