#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/checksum.h"
#include "control/client/tenant_table.h"
#include "control/placement/group_quorum.h"
#include "server/node/startup/feed_journal.h"
#include "server/node/startup/rollback_fixture.h"
#include "storage/campaign/operator_mistakes.h"

namespace tierq {
namespace {

using testing::HasSubstr;

TEST_F(RollbackTest, TenantIdIsNotAssignedAgain) {
  const Tenant first = cluster_->add_tenant("first").value();
  expect_ok(write_object(first.id));
  kill_data_path();
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  EXPECT_THAT(get_message(cluster_->add_tenant("second").status()), HasSubstr("have confirmed"));
  restart_data_path();
  EXPECT_TRUE(absl::IsDataLoss(cluster_->add_tenant("second").status()));
  expect_stopped_cluster();
  expect_recovery();
  const Tenant second = cluster_->add_tenant("second").value();
  EXPECT_GT(second.id, first.id);
  EXPECT_TRUE(absl::IsNotFound(head_object(second.id)));
  expect_ok(head_object(first.id));
  EXPECT_EQ(run_task(cluster_->get_admin().get_tenant("first")).value().secret_key, first.secret_key);
}

TEST_F(RollbackTest, OldBackupAndNodesBringBackAGrownCluster) {
  grow_cluster();
  const Epoch epoch = fetch_map().epoch;
  restore_stopped_cluster(snapshot_);
  expect_stopped_cluster();
  const RecoveryResult result = expect_recovery(backup_);
  EXPECT_EQ(result.node_count, 2 * kGroupSize);
  EXPECT_GT(result.epoch, epoch);
  write_all_keys();
  expect_clean(60s);
}

TEST_F(RollbackTest, NodesAloneBringBackALostState) {
  grow_cluster();
  restore_stopped_cluster({});
  expect_stopped_cluster();
  expect_recovery();
  restore_stopped_cluster(snapshot_);  // A recovery can be rolled back too.
  expect_stopped_cluster();
  expect_recovery();
}

TEST_F(RollbackTest, RunningProcessesStopAndARevokedKeyStaysRevoked) {
  const std::string old_key = run_task(cluster_->get_admin().get_tenant("tenant")).value().access_key;
  const std::string new_key = rotate_keys().value().front().access_key;
  run_for(100ms);
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/false);
  EXPECT_TRUE(absl::IsDataLoss(rotate_keys().status()));
  expect_stopped_cluster();
  expect_recovery(backup_);
  EXPECT_EQ(cluster_->get_gateway(0).get_tenants().find_by_access_key(old_key), nullptr);
  expect_ok(rotate_keys().status());
  run_for(1s);
  EXPECT_EQ(cluster_->get_gateway(0).get_tenants().find_by_access_key(new_key), nullptr);
}

TEST_F(RollbackTest, LeaderThatHasNotNoticedARestorationDoesNotCallItsStateCurrent) {
  expect_ok(cluster_->add_tenant("first").status());
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/false);
  expect_recovery(backup_);
}

TEST_F(RollbackTest, RecoveryDirectlyAfterAnotherResumesService) {
  for (Duration delay = 0ms; delay <= 600ms; delay += 50ms) {
    SCOPED_TRACE(to_seconds(delay));
    expect_ok(rotate_keys().status());
    mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
    const Epoch first_epoch = mistakes_->recover_state().value().epoch;
    run_for(delay);
    mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
    EXPECT_GT(mistakes_->recover_state().value().epoch, first_epoch);
    run_for(5s);
    ASSERT_EQ(run_task(cluster_->get_admin().get_status()).status(), absl::OkStatus());
    read_all_keys();
  }
}

TEST_F(RollbackTest, RecoverySkipsTheVersionsOfOneThatOnlyAPausedGatewayHas) {
  expect_ok(rotate_keys().status());
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  expect_ok(mistakes_->recover_state().status());
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, CrashKind::kPowerLoss);
  run_for(5s);
  cluster_->pause_process(cluster_->get_gateway_process(0));
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
  expect_ok(mistakes_->recover_state().status());
  cluster_->resume_process(cluster_->get_gateway_process(0));
  run_for(5s);
  ASSERT_EQ(run_task(cluster_->get_admin().get_status()).status(), absl::OkStatus());
  read_all_keys();
}

TEST_F(RollbackTest, RecoveryWaitsUntilAMajorityHasStoredItsVersions) {
  expect_ok(rotate_keys().status());
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  run_for(5s);
  for (NodeId node = 0; node < 5; ++node)
    cluster_->get_node_disk(node).set_config({.minimum_sync_latency = 30s, .maximum_sync_latency = 30s});
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("nodes 0, 1, 2, 3, 4 have not stored"));
  for (NodeId node = 0; node < 5; ++node) cluster_->get_node_disk(node).set_config({});
  run_for(60s);
  EXPECT_LT(expect_recovery().epoch, 3'000'000) << "each attempt of the failed command has consumed epochs";
}

TEST_F(RollbackTest, RecoveryThatNoNodeHasStoredRevivesNoLaterRevokedKey) {
  expect_ok(rotate_keys().status());
  const campaign::ConsensusSnapshot original = cluster_->get_consensus().get_entries();
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state().status());
  kill_data_path();
  const campaign::ConsensusSnapshot abandoned = cluster_->get_consensus().get_entries();
  mistakes_->restore_consensus(original, /*restart_controllers=*/true);
  restart_data_path();
  run_for(5s);
  expect_ok(mistakes_->recover_state().status());
  expect_ok(cluster_->wait_until_serving());
  const std::string secret_key = rotate_keys().value().front().secret_key;

  restore_stopped_cluster(abandoned);
  run_for(5s);
  expect_recovery();
  EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key);
}

TEST_F(RollbackTest, CurrentStateServesAgainAfterAFailedRecoveryIsRepeated) {
  const campaign::ConsensusSnapshot original = cluster_->get_consensus().get_entries();
  restore_stopped_cluster({});
  run_for(5s);
  for (NodeId node = 0; node < 5; ++node)
    cluster_->get_node_disk(node).set_config({.minimum_sync_latency = 30s, .maximum_sync_latency = 30s});
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("have not stored the new incarnation"));
  for (NodeId node = 0; node < 5; ++node) cluster_->get_node_disk(node).set_config({});
  run_for(60s);

  restore_stopped_cluster(original);
  expect_stopped_cluster();
  expect_recovery();
  kill_data_path();
  restart_data_path();
  expect_ok(cluster_->wait_until_serving());
  read_all_keys();
}

TEST_F(RollbackTest, MapThatHasOvertakenTheNodesEpochIsDetected) {
  restart_node(0);
  expect_whole();
  const Epoch epoch = fetch_map().epoch;
  kill_data_path();
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  while (fetch_map().epoch <= epoch) commit_unconfirmed_change(0, NodeAction::kUndrain);
  restart_data_path();
  expect_stopped_cluster();
  EXPECT_THAT(get_message(run_task(cluster_->get_admin().get_status()).status()), HasSubstr("another map epoch"));
  expect_recovery();
}

TEST_F(RollbackTest, RecoveryWaitsForMissingNodesWhichCanReturnLater) {
  grow_cluster();
  restore_stopped_cluster({});
  for (NodeId node = 2; node < cluster_->get_node_count(); ++node) kill_node(node);
  EXPECT_THAT(get_message(mistakes_->recover_state({}, true).status()), HasSubstr("not a majority"));
  for (NodeId node = 4; node < cluster_->get_node_count(); ++node) restart_node(node);
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("nodes 2, 3 have not answered"));
  expect_recovery({}, /*allow_missing_nodes=*/true);
  for (const NodeId node : {2, 3}) restart_node(node);
  expect_whole();
}

TEST_F(RollbackTest, BackupSuppliesSettingsAndADamagedOneChangesNothing) {
  expect_ok(run_task(cluster_->get_admin().set_maintenance(3, 1h)));
  const Bytes backup = run_task(cluster_->get_admin().fetch_backup()).value();
  EXPECT_FALSE(mistakes_->recover_state(backup_).value().was_needed);
  restore_stopped_cluster({});
  Bytes damaged = backup;
  damaged[damaged.size() / 2] ^= 1;
  EXPECT_TRUE(absl::IsInvalidArgument(mistakes_->recover_state(damaged).status()));
  expect_recovery(backup);
  EXPECT_EQ(run_task(cluster_->get_admin().list_nodes()).value()[3].max_downtime, 1h);
}

TEST_F(RollbackTest, RestoringTheCurrentStateEndsTheStop) {
  expect_ok(cluster_->add_tenant("first").status());
  const campaign::ConsensusSnapshot current = cluster_->get_consensus().get_entries();
  mistakes_->restore_consensus({}, /*restart_controllers=*/false);
  expect_stopped_cluster();
  mistakes_->restore_consensus(current, /*restart_controllers=*/false);
  expect_ok(cluster_->wait_until_serving());
  read_all_keys();
}

TEST_F(RollbackTest, ObjectsOfATenantThatNoTableHasGetANewTenant) {
  const TenantId id = cluster_->add_tenant("first").value().id;
  expect_ok(write_object(id));
  WriteBatch batch;
  batch.erase_range(make_storage_key(KeySpace::kFeedJournal, std::uint8_t{1}),
                    make_storage_key(KeySpace::kFeedJournal, std::uint8_t{2}));
  for (NodeId node = 0; node < kGroupSize; ++node) cluster_->get_node_storage(node).write(batch, [](const Status&) {});
  run_for(100ms);
  restore_stopped_cluster(snapshot_);
  expect_stopped_cluster();
  EXPECT_THAT(expect_recovery().unknown_tenants, testing::ElementsAre("recovered-" + std::to_string(id)));
  expect_ok(head_object(id));
}

// Version 0.3.0 stored no copy of the state.
TEST_F(RollbackTest, StoresWithoutACopyDetectARollbackAndAreLeftIntact) {
  grow_cluster();
  erase_key_space(KeySpace::kFeedJournal);
  restore_stopped_cluster(snapshot_);
  expect_stopped_cluster();
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("restore a newer snapshot"));
}

TEST_F(RollbackTest, StoresHoldNoTenantKeyInTheClear) {
  const Tenant tenant = run_task(cluster_->get_admin().get_tenant("tenant")).value();
  for (const auto& [key, value] : dump_stores()) EXPECT_EQ(value.find(tenant.secret_key), Bytes::npos);
}

TEST_F(RollbackTest, AcknowledgedRevocationSurvivesTheImmediateLossOfAllProcesses) {
  const std::string new_key = rotate_keys().value().front().access_key;
  restore_stopped_cluster({});
  expect_recovery();
  EXPECT_EQ(get_tenant("tenant").value().access_key, new_key);
}

TEST_F(RollbackTest, TenantChangesFailUnlessSevenMembersStoreThem) {
  for (NodeId node = 0; node < 2; ++node) kill_node(node);
  expect_ok(change_tenant({.name = "first"}));
  expect_ok(rotate_keys().status());
  kill_node(4);
  EXPECT_THAT(get_message(rotate_keys().status()), HasSubstr("too few nodes have stored"));
  EXPECT_THAT(get_message(change_tenant({.name = "second"})), HasSubstr("too few nodes have stored"));
  EXPECT_THAT(get_message(change_tenant({.action = TenantAction::kRemove, .name = "first", .deletes_objects = true})),
              HasSubstr("too few nodes have stored"));
  restart_node(4);
  expect_ok(rotate_keys().status());
}

TEST_F(RollbackTest, TenantChangesThatTooFewNodesStoredCanBeRepeated) {
  const TenantChange addition{.action = TenantAction::kAdd, .name = "second"};
  const TenantChange removal{.action = TenantAction::kRemove, .name = "first", .deletes_objects = true};
  expect_ok(change_tenant({.name = "first"}));
  for (NodeId node = 0; node < 5; ++node) kill_node(node);
  for (const TenantChange& change : {addition, removal, addition, removal})
    EXPECT_THAT(get_message(change_tenant(change)), HasSubstr("the change is committed"));
  // The error for an existing name must not pass for a confirmation either.
  EXPECT_THAT(get_message(change_tenant({.action = TenantAction::kAdd, .name = "second", .terms = {.quota_bytes = 1}})),
              HasSubstr("too few nodes have stored"));
  for (const NodeId node : {2, 3, 4}) restart_node(node);
  expect_ok(change_tenant(addition));
  expect_ok(change_tenant(removal));
  EXPECT_TRUE(absl::IsAlreadyExists(change_tenant(addition)));
  EXPECT_TRUE(absl::IsNotFound(change_tenant(removal)));
}

TEST_F(RollbackTest, DiskThatWasDeclaredInTheAbandonedHistoryCanBeAdopted) {
  const RecoveryScope scope = select_current_incarnation();
  for (NodeId node = kGroupSize; node-- > 0;) {
    restart_node(node);
    run_for(1s);
  }
  kill_data_path();
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  restart_node(0, RestartDisk::kEmpty);
  ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return cluster_->get_node(0).get_stats().ok(); }, 20s));
  run_for(100ms);
  restart_data_path();
  expect_stopped_cluster();
  EXPECT_THAT(mistakes_->recover_state({}, false, scope).value().refused_nodes, testing::ElementsAre(0));
  expect_ok(adopt_node(0));
  expect_whole();
  read_all_keys();
  expect_ok(cluster_->get_node(0).get_stats().status());
}

TEST_F(RollbackTest, UndeclaredDirectoryOfTheAbandonedHistoryIsRefused) {
  constexpr NodeId kAddedNode = kGroupSize;
  const RecoveryScope scope = select_current_incarnation();
  expect_ok(cluster_->add_node().status());
  expect_whole();
  kill_data_path();
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  mistakes_->unmount_volume(kAddedNode, /*is_declared_empty=*/false);
  ASSERT_TRUE(
      cluster_->get_simulator().run_until([&] { return cluster_->get_node(kAddedNode).get_stats().ok(); }, 20s));
  run_for(100ms);
  restart_data_path();
  expect_stopped_cluster();
  expect_ok(mistakes_->recover_state({}, false, scope).status());
  run_for(5s);
  EXPECT_FALSE(cluster_->get_node(kAddedNode).get_stats().ok());
  EXPECT_THAT(run_task(cluster_->get_admin().get_status()).value().refused_volumes,
              testing::ElementsAre(HasSubstr("Mount its current volume")));
  mistakes_->remount_volumes();
  expect_whole();
  read_all_keys();
}

TEST_F(RollbackTest, RemovalInTheBackupOfAnAbandonedHistoryDeletesNothing) {
  kill_data_path();
  change_tenant({.name = "trial", .terms = {.quota_bytes = 1}}).IgnoreError();
  const TenantId id = get_tenant("trial").value().id;
  const Bytes backup_with_quota = fetch_backup().value();
  change_tenant({.action = TenantAction::kRemove, .name = "trial", .deletes_objects = true}).IgnoreError();
  const Bytes backup_with_removal = fetch_backup().value();
  restore_stopped_cluster(snapshot_);
  ASSERT_EQ(cluster_->add_tenant("customer").value().id, id);
  expect_ok(cluster_->wait_until_serving());
  expect_ok(write_object(id));
  for (const Bytes& backup : {backup_with_removal, backup_with_quota}) {
    restore_stopped_cluster({});
    expect_recovery(backup);
    run_for(20s);
    expect_ok(head_object(id));
    EXPECT_THAT(run_task(cluster_->get_admin().list_tenant_terms()).value(), testing::IsEmpty());
  }
}

TEST_F(RollbackTest, RemovalContinuesAfterARecoveryWithoutABackup) {
  expect_ok(write_object(cluster_->add_tenant("first").value().id));
  expect_ok(change_tenant({.action = TenantAction::kRemove, .name = "first", .deletes_objects = true}));
  run_for(10ms);
  ASSERT_EQ(campaign::audit_storage(*cluster_).value().object_count, kKeyCount + 1);
  restore_stopped_cluster({});
  expect_recovery();
  run_for(20s);
  EXPECT_EQ(campaign::audit_storage(*cluster_).value().object_count, kKeyCount);
}

TEST_F(RollbackTest, NodesThatCannotReadTheirTableDetectARollback) {
  const std::string new_key = rotate_keys().value().front().access_key;
  const Bytes backup = fetch_backup().value();
  make_stored_tables_unreadable();
  restore_stopped_cluster(snapshot_);
  expect_stopped_cluster();
  EXPECT_THAT(get_message(mistakes_->recover_state(backup_).status()), HasSubstr("alternate_secret_file"));
  expect_recovery(backup);
  EXPECT_EQ(get_tenant("tenant").value().access_key, new_key);
}

class AddedKeyRollbackTest : public RollbackTest {
 protected:
  // The tenant gets a class and a key, which the returned backup has.
  Bytes add_key_and_fetch_backup() {
    const std::vector<TenantChange> changes = {
        {.action = TenantAction::kSetClass, .name = "tenant", .traffic_class = {.name = "batch", .weight = 3}},
        {.action = TenantAction::kAddKey, .name = "tenant", .key_scope = {.bucket = "logs", .class_name = "batch"}}};
    tenant_before_ = run_task(cluster_->get_admin().change_tenants(changes)).value().back();
    return fetch_backup().value();
  }

  Tenant tenant_before_;
};

TEST_F(AddedKeyRollbackTest, TheNodesRestoreKeysAndClasses) {
  add_key_and_fetch_backup();
  restore_stopped_cluster({});
  expect_recovery();
  EXPECT_EQ(wire::encode(get_tenant("tenant").value()), wire::encode(tenant_before_));
}

TEST_F(AddedKeyRollbackTest, ABackupRestoresKeysAndClasses) {
  const Bytes backup = add_key_and_fetch_backup();
  make_stored_tables_unreadable();
  restore_stopped_cluster(snapshot_);
  expect_stopped_cluster();
  expect_recovery(backup);
  EXPECT_EQ(wire::encode(get_tenant("tenant").value()), wire::encode(tenant_before_));
}

TEST_F(AddedKeyRollbackTest, ReplacedKeysIncludeTheAddedOnes) {
  const Bytes backup = add_key_and_fetch_backup();
  expect_ok(rotate_keys().status());
  make_stored_tables_unreadable();
  restore_stopped_cluster({});
  expect_ok(run_task(cluster_->get_admin().recover_state(backup, /*allow_missing_nodes=*/false, /*replace_keys=*/true,
                                                         {.are_volumes_restored = false}))
                .status());
  expect_ok(cluster_->wait_until_serving());
  const Tenant tenant = get_tenant("tenant").value();
  EXPECT_TRUE(tenant.added_keys.empty());
  EXPECT_EQ(tenant.policy, tenant_before_.policy);
}

TEST_F(RollbackTest, ReplacedKeysEndTheRecoveryOfAnUnreadableTable) {
  const std::string revoked_key = get_tenant("tenant").value().access_key;
  expect_ok(rotate_keys().status());
  const TenantId late_id = cluster_->add_tenant("late").value().id;
  expect_ok(write_object(late_id));
  make_stored_tables_unreadable();
  restore_stopped_cluster({});
  const RecoveryResult result =
      run_task(cluster_->get_admin().recover_state(backup_, /*allow_missing_nodes=*/false, /*replace_keys=*/true,
                                                   {.are_volumes_restored = false}))
          .value();
  EXPECT_THAT(result.rekeyed_tenants, testing::ElementsAre("tenant"));
  EXPECT_THAT(result.unknown_tenants, testing::ElementsAre("recovered-" + std::to_string(late_id)));
  expect_ok(cluster_->wait_until_serving());
  EXPECT_EQ(cluster_->get_gateway(0).get_tenants().find_by_access_key(revoked_key), nullptr);
  read_all_keys();
  expect_ok(head_object(late_id));
}

TEST_F(RollbackTest, UploadOfAnotherRequestIsNotUsed) {
  restore_stopped_cluster({});
  run_for(5s);
  rpc::Client admin(cluster_->get_simulator().get_supervisor(), cluster_->get_access().admin_token);
  rpc::Peer& leader = admin.get_peer(cluster_->get_controller(cluster_->find_leader().value()).get_address());
  const TimePoint deadline = cluster_->get_simulator().now() + 10s;
  expect_ok(run_task(rpc::call(leader, control::WriteBackup{0, backup_}, deadline)).status());
  const control::RecoverState request{
      .request_id = 1, .backup_size = backup_.size(), .backup_checksum = compute_crc32c(Bytes(backup_.size(), 'x'))};
  EXPECT_TRUE(absl::IsAborted(run_task(rpc::call(leader, request, deadline)).status()));
}

TEST_F(RollbackTest, IdThatOnlyAGatewayLearnedIsNotAssignedAgain) {
  std::vector<SimProcess*> nodes;
  nodes.reserve(kGroupSize);
  for (NodeId node = 0; node < kGroupSize; ++node) nodes.push_back(&cluster_->get_node_process(node));
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->get_simulator().get_network().add_partition(nodes, {&cluster_->get_controller_process(index)});
  change_tenant({.name = "first"}).IgnoreError();
  const TenantId id = get_tenant("first").value().id;
  expect_ok(write_object(id));
  cluster_->kill_process(cluster_->get_gateway_process(0));
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  cluster_->heal_partitions();
  run_for(5s);
  EXPECT_TRUE(absl::IsDataLoss(change_tenant({.name = "second"})));
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  EXPECT_THAT(expect_recovery().unknown_tenants, testing::ElementsAre("recovered-" + std::to_string(id)));
}

TEST_F(RollbackTest, NodesThatCannotReadTheirTableServeUnderACurrentState) {
  make_stored_tables_unreadable();
  restore_stopped_cluster(cluster_->get_consensus().get_entries());
  expect_ok(cluster_->wait_until_serving());
  expect_ok(rotate_keys().status());
}

TEST_F(RollbackTest, EmptiedStateGivesNoBackupAndAcceptsNoTenant) {
  kill_data_path();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  EXPECT_THAT(get_message(fetch_backup().status()), HasSubstr("has no groups"));
  EXPECT_THAT(get_message(change_tenant({.name = "first"})), HasSubstr("has no groups"));
}

TEST_F(RollbackTest, GatewayThatStartedWithAnEmptiedStateServesAfterTheRecovery) {
  expect_ok(rotate_keys().status());
  kill_data_path();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  run_for(5s);
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
  expect_recovery();
}

TEST_F(RollbackTest, GatewayOfAnEarlierClusterDoesNotStopANewOne) {
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node);
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  run_for(5s);
  EXPECT_FALSE(cluster_->get_gateway(0).is_ready());
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node, RestartDisk::kEmpty);
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  expect_ok(cluster_->wait_until_serving());
}

TEST_F(RollbackTest, LossOfASettingIsDetectedAndTheNewerBackupSuppliesIt) {
  expect_ok(run_task(cluster_->get_admin().set_maintenance(3, 1h)));
  const Bytes backup = fetch_backup().value();
  run_for(100ms);
  restore_stopped_cluster(snapshot_);
  expect_stopped_cluster();
  expect_recovery(backup);
  EXPECT_EQ(run_task(cluster_->get_admin().list_nodes()).value()[3].max_downtime, 1h);
}

TEST_F(RollbackTest, BackupWithNewerQuotasOutranksARestoredStateWithAHigherEpoch) {
  expect_ok(change_tenant({.action = TenantAction::kSet, .name = "tenant", .terms = {.quota_bytes = 1U << 30U}}));
  const Bytes backup = fetch_backup().value();
  run_for(100ms);
  kill_data_path();
  mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
  for (int count = 0; count < 20; ++count) commit_unconfirmed_change(0, NodeAction::kUndrain);
  restart_data_path();
  expect_recovery(backup);
  EXPECT_EQ(run_task(cluster_->get_admin().list_tenant_terms()).value()[tenant_].quota_bytes, 1U << 30U);
}

TEST_F(RollbackTest, RecoveryWithoutABackupKeepsTheQuotas) {
  expect_ok(change_tenant({.action = TenantAction::kSet, .name = "tenant", .terms = {.quota_bytes = kGiB}}));
  for (int recovery_count = 0; recovery_count < 2; ++recovery_count) {
    restore_stopped_cluster({});
    expect_recovery();
    EXPECT_EQ(run_task(cluster_->get_admin().list_tenant_terms()).value()[tenant_].quota_bytes, kGiB);
  }
}

TEST_F(RollbackTest, RecoveryKeepsTheChangesOfQuotasSinceItsBackup) {
  expect_ok(change_tenant({.name = "raised", .terms = {.quota_bytes = kMiB}}));
  expect_ok(change_tenant({.name = "removed", .terms = {.quota_bytes = kMiB}}));
  const Bytes backup = fetch_backup().value();
  expect_ok(change_tenant({.action = TenantAction::kSet, .name = "raised", .terms = {.quota_bytes = kGiB}}));
  expect_ok(change_tenant({.action = TenantAction::kSet, .name = "removed", .remove_quota = true}));
  expect_ok(change_tenant({.name = "added", .terms = {.quota_bytes = kKiB}}));
  restore_stopped_cluster({});
  expect_recovery(backup);
  auto terms = run_task(cluster_->get_admin().list_tenant_terms()).value();
  EXPECT_EQ(terms[get_tenant("raised").value().id].quota_bytes, kGiB);
  EXPECT_EQ(terms[get_tenant("removed").value().id].quota_bytes, std::nullopt);
  EXPECT_EQ(terms[get_tenant("added").value().id].quota_bytes, kKiB);
}

TEST_F(RollbackTest, RecoveryKeepsOnlyTheTextsOfRatesThatHaveNotChanged) {
  expect_ok(change_tenant(
      {.name = "web", .reservation = 10, .limit = 900, .terms = {.reservation_text = "10/s", .limit_text = "900/s"}}));
  const Bytes backup = fetch_backup().value();
  expect_ok(change_tenant({.action = TenantAction::kSet, .name = "web", .reservation = 20}));
  restore_stopped_cluster({});
  expect_recovery(backup);
  const TenantTerms terms = run_task(cluster_->get_admin().list_tenant_terms()).value()[get_tenant("web").value().id];
  EXPECT_EQ(terms.reservation_text, "");
  EXPECT_EQ(terms.limit_text, "900/s");
}

TEST_F(RollbackTest, RecoveryUsesTheSurvivorsOfAGroupOnceItsLostDisksAreDeclared) {
  kill_data_path();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  for (NodeId node = 0; node < 5; ++node) mistakes_->unmount_volume(node, /*is_declared_empty=*/false);
  restart_data_path();
  EXPECT_THAT(get_message(mistakes_->recover_state({}, true).status()), HasSubstr("not a majority"));
  for (NodeId node = 0; node < 5; ++node) restart_node(node, RestartDisk::kEmpty);
  ASSERT_TRUE(mistakes_->recover_state().ok());
  expect_ok(cluster_->wait_until_serving());
  expect_ok(write_object(tenant_));
  expect_ok(head_object(tenant_));
  expect_ok(rotate_keys().status());
}

TEST_F(RollbackTest, RecoveryOutranksTheReturnedVolumesThatItDeclaredLost) {
  kill_data_path();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  for (NodeId node = 0; node < 5; ++node) mistakes_->unmount_volume(node, /*is_declared_empty=*/true);
  restart_data_path();
  expect_ok(mistakes_->recover_state().status());
  expect_ok(cluster_->wait_until_serving());
  const std::string secret_key = rotate_keys().value().front().secret_key;
  const RecoveryScope scope = select_current_incarnation();
  restore_stopped_cluster({});
  mistakes_->remount_volumes();
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("--incarnation"));
  expect_ok(mistakes_->recover_state({}, false, scope).status());
  EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key);
}

TEST_F(RollbackTest, MoreNodesThatMissedARecoveryDoNotOutvoteIt) {
  restore_stopped_cluster({});
  for (NodeId node = 0; node < 4; ++node) kill_node(node);
  const RecoveryScope scope{.incarnation_id = mistakes_->recover_state({}, true).value().incarnation_id};
  run_for(5s);
  rotate_keys().IgnoreError();
  const std::string secret_key = get_tenant("tenant").value().secret_key;
  restore_stopped_cluster({});
  for (const NodeId node : {4, 5}) restart_node(node, RestartDisk::kEmpty);
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("--incarnation"));
  expect_ok(mistakes_->recover_state({}, false, scope).status());
  EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key);
}

TEST_F(RollbackTest, GroupsCanBeAbandonedWhileTheNodesThatARecoveryGaveUpHoldMostSlots) {
  for (NodeId node = 0; node < 2; ++node) expect_ok(cluster_->add_node().status());
  expect_whole();
  const std::vector<NodeId> lost_nodes = {0, 1, 2, 3, 4, 5, 6, 7};
  for (const NodeId node : lost_nodes) kill_node(node);
  expect_ok(mistakes_->recover_state({}, false, {.lost_nodes = lost_nodes}).status());
  for (int count = 0; count < 6; ++count) expect_ok(cluster_->add_node().status());
  run_for(30s);
  ASSERT_FALSE(has_slot_majority(fetch_map()));
  std::vector<GroupId> ids;
  const std::vector<LostGroup> groups = run_task(cluster_->get_admin().list_lost_groups()).value();
  std::ranges::transform(groups, std::back_inserter(ids), &LostGroup::id);
  expect_ok(run_task(cluster_->get_admin().abandon_groups(ids)));
  expect_ok(cluster_->wait_until_serving(3min));
  expect_ok(run_task(get_objects().list_objects(make_context(), {"", "z"}, kKeyCount)).status());
}

TEST_F(RollbackTest, NodesThatARecoveryGaveUpReturnToGroupsWithTooFewSurvivors) {
  for (NodeId node = 0; node < 2; ++node) expect_ok(cluster_->add_node().status());
  expect_whole();
  const std::vector<NodeId> lost_nodes = {0, 1, 2, 3, 4, 5, 6, 7};
  for (const NodeId node : lost_nodes) kill_node(node);
  expect_ok(mistakes_->recover_state({}, false, {.lost_nodes = lost_nodes}).status());
  run_for(30s);
  ASSERT_FALSE(run_task(cluster_->get_admin().list_lost_groups()).value().empty());
  for (const NodeId node : lost_nodes) restart_node(node);
  expect_ok(cluster_->wait_until_serving());
  read_all_keys();
}

TEST_F(RollbackTest, RecoveryWithLostNodesSalvagesAMinority) {
  const std::string secret_key = rotate_keys().value().front().secret_key;
  const auto recover_without = [&](std::vector<NodeId> nodes) {
    return mistakes_->recover_state({}, false, {.lost_nodes = std::move(nodes)}).status();
  };
  kill_node(0);
  EXPECT_THAT(get_message(recover_without({0})), HasSubstr("hold a majority"));
  for (NodeId node = 1; node < 5; ++node) kill_node(node);
  EXPECT_THAT(get_message(recover_without({0, 1, 2, 3, 4, 5})), HasSubstr("node 5, which is up"));
  EXPECT_THAT(get_message(recover_without({0, 1, 2, 3})), HasSubstr("--lost does not name"));
  EXPECT_THAT(get_message(recover_without({0, 1, 2, 3, 4, 99})), HasSubstr("node 99 does not exist"));
  expect_ok(cluster_->get_node(5).get_stats().status());
  expect_ok(recover_without({0, 1, 2, 3, 4}));
  for (int count = 0; count < 5; ++count) expect_ok(cluster_->add_node().status());
  expect_ok(cluster_->wait_until_serving(3min));
  expect_ok(write_object(tenant_));
  expect_ok(head_object(tenant_));
  EXPECT_EQ(get_tenant("tenant").value().secret_key, secret_key);
}

// Real recoveries after which a current volume has a higher epoch than its node's registration in the recovered map.
class CurrentVolumeTest : public RollbackTest {
 protected:
  static constexpr NodeId kMinoritySize = kGroupSize - kGroupMajority;

  // Only the first `kMinoritySize` nodes store the maps that register their next processes. Leaves all nodes stopped.
  void register_minority(int start_count = 2, Duration run_time = 3s) {
    kill_data_path();
    for (int count = 0; count < start_count; ++count) {
      for (NodeId node = 0; node < kMinoritySize; ++node) restart_node(node);
      run_for(run_time);
    }
    for (NodeId node = 0; node < kMinoritySize; ++node) expect_ok(cluster_->get_node(node).get_stats().status());
  }

  // Call with the nodes stopped.
  void erase_minority_metadata(std::initializer_list<std::string_view> names) {
    WriteBatch batch;
    for (const std::string_view name : names) batch.erase(make_storage_key(KeySpace::kNodeMetadata, name));
    for (NodeId node = 0; node < kMinoritySize; ++node) expect_ok(cluster_->get_node_disk(node).apply_batch(batch));
  }

  // Starts and kills the first `kMinoritySize` nodes `start_count` times.
  void start_minority_without_leader(int start_count) {
    for (std::size_t index = 0; index < config_.controller_count; ++index)
      cluster_->pause_process(cluster_->get_controller_process(index));
    for (int count = 0; count < start_count; ++count) {
      for (NodeId node = 0; node < kMinoritySize; ++node) restart_node(node);
      run_for(20ms);
    }
    for (NodeId node = 0; node < kMinoritySize; ++node) kill_node(node);
    for (std::size_t index = 0; index < config_.controller_count; ++index)
      cluster_->resume_process(cluster_->get_controller_process(index));
    run_for(10s);
  }

  // Kills a process of node 0 after its registration, before it stores that map.
  void interrupt_registration() {
    const auto get_boot_epoch = [&] {
      return cluster_->get_controller(cluster_->find_leader().value()).get_map().nodes[0].boot_epoch;
    };
    const Epoch boot_epoch = get_boot_epoch();
    restart_node(0);
    ASSERT_TRUE(cluster_->get_simulator().run_until([&] { return get_boot_epoch() > boot_epoch; }, 15s));
    kill_node(0, CrashKind::kPowerLoss);
  }

  void recover_without_minority() {
    mistakes_->restore_consensus({}, /*restart_controllers=*/true);
    for (NodeId node = kMinoritySize; node < kGroupSize; ++node) restart_node(node);
    expect_ok(mistakes_->recover_state({}, /*allow_missing_nodes=*/true).status());
    run_for(5s);
  }

  // The minority's volumes have epochs that the recovery has not seen, so they may be of a copy of the cluster.
  void expect_adoption_without_repair(NodeId node_count = kMinoritySize) {
    run_for(5s);
    for (NodeId node = 0; node < node_count; ++node) {
      EXPECT_FALSE(cluster_->get_node(node).get_stats().ok());
      expect_ok(adopt_node(node));
    }
    expect_whole();
    read_all_keys();
    EXPECT_EQ(sum_node_stats(&NodeStats::repaired_bytes), 0);
  }

  void expect_initial_membership_intervals() {
    expect_whole();
    const ClusterMap map = fetch_map();
    for (const Group& group : map.groups) EXPECT_THAT(group.join_epochs, testing::Each(map.creation_epoch));
    read_all_keys();
  }
};

TEST_F(CurrentVolumeTest, VolumesThatOnlyMissedRecoveriesKeepTheirRecords) {
  for (int count = 0; count < 2; ++count) {
    kill_data_path();
    recover_without_minority();
  }
  restart_data_path();
  expect_initial_membership_intervals();
}

TEST_F(CurrentVolumeTest, VolumesWhoseRegistrationsWereLostKeepTheirShards) {
  register_minority();
  kill_data_path();
  recover_without_minority();
  restart_data_path();
  expect_adoption_without_repair();
}

TEST_F(CurrentVolumeTest, VolumesThatAloneStoredAnEarlierRecoveryKeepTheirShards) {
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state().status());
  register_minority();
  kill_data_path();
  recover_without_minority();
  restart_data_path();
  expect_adoption_without_repair();
}

TEST_F(CurrentVolumeTest, PreparedVolumesCountForTheRecoveryThatOnlyOthersHaveStored) {
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state().status());
  register_minority();
  restore_stopped_cluster({});
  expect_recovery();
  expect_initial_membership_intervals();
}

TEST_F(CurrentVolumeTest, TwoVolumesThatAloneStoredAnInterruptedRecoveryKeepTheirShards) {
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state().status());
  kill_data_path();
  for (const NodeId node : {0, 1}) restart_node(node);
  run_for(15s);
  kill_data_path();
  recover_without_minority();
  const RecoveryScope scope = select_current_incarnation();
  restore_stopped_cluster({});
  expect_ok(mistakes_->recover_state({}, false, scope).status());
  expect_adoption_without_repair(/*node_count=*/2);
}

TEST_F(CurrentVolumeTest, SevenVolumesFromBeforeARecoveryDoNotOutvoteTwo) {
  run_for(1s);
  kill_data_path();
  std::vector<SimDisk> disks;
  disks.reserve(kGroupSize);
  for (NodeId node = 0; node < kGroupSize; ++node) disks.push_back(cluster_->get_node_disk(node));
  restore_stopped_cluster({});
  expect_recovery();
  kill_data_path();
  for (NodeId node = 2; node < kGroupSize; ++node) std::swap(cluster_->get_node_disk(node), disks[node]);
  restore_stopped_cluster({});
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("; nodes 0, 1 have incarnation"));
  kill_data_path();
  for (NodeId node = 2; node < kGroupSize; ++node) cluster_->get_node_disk(node) = disks[node];
  restart_data_path();
  expect_recovery();
  expect_initial_membership_intervals();
}

TEST_F(CurrentVolumeTest, ProcessesThatWerePausedDuringTheRecoveryCanBeAdopted) {
  register_minority();
  for (NodeId node = 0; node < kMinoritySize; ++node) cluster_->pause_process(cluster_->get_node_process(node));
  recover_without_minority();
  for (NodeId node = 0; node < kMinoritySize; ++node) cluster_->resume_process(cluster_->get_node_process(node));
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  expect_adoption_without_repair();
}

TEST_F(CurrentVolumeTest, AdoptionSurvivesAPowerLossAtAnyStep) {
  register_minority();
  kill_data_path();
  recover_without_minority();
  restart_data_path();
  run_for(5s);
  for (NodeId node = 0; node < kMinoritySize; ++node) {
    expect_ok(adopt_node(node));
    for (Duration delay = 0us; delay < 2ms; delay += 100us) {
      kill_node(node, CrashKind::kPowerLoss);
      restart_node(node);
      run_for(delay);
    }
  }
  expect_whole();
  read_all_keys();
}

TEST_F(CurrentVolumeTest, VolumeThatDidNotStoreItsRegistrationKeepsItsRecordsAfterStartsWithoutALeader) {
  interrupt_registration();
  start_minority_without_leader(/*start_count=*/200);
  restart_data_path();
  expect_initial_membership_intervals();
}

TEST_F(CurrentVolumeTest, VolumeThatDidNotStoreItsRegistrationKeepsItsRecordsBetweenStartsWithoutALeader) {
  start_minority_without_leader(/*start_count=*/70);
  interrupt_registration();
  start_minority_without_leader(/*start_count=*/70);
  restart_data_path();
  expect_whole();
  const ClusterMap map = fetch_map();
  const Group& group = map.groups.front();
  const Epoch join_epoch = group.join_epochs.at(group.find_slot(0).value_or(kGroupSize));
  EXPECT_EQ(join_epoch, map.creation_epoch);
}

TEST_F(CurrentVolumeTest, AdoptionWaitsUntilThreeMembersOfEachGroupHaveStarted) {
  register_minority();
  kill_data_path();
  recover_without_minority();
  kill_data_path();
  mistakes_->restore_consensus(cluster_->get_consensus().get_entries(), /*restart_controllers=*/true);
  for (NodeId node = 0; node < kMinoritySize + 2; ++node) restart_node(node);
  EXPECT_THAT(get_message(adopt_node(0)), HasSubstr("fewer than 3 members"));
  EXPECT_THAT(get_message(adopt_node(kMinoritySize)), HasSubstr("does not wait for an adoption"));
  restart_data_path();
  expect_adoption_without_repair();
}

TEST_F(CurrentVolumeTest, AdoptionWaitsIfTheOtherMembersHaveStoppedSinceTheyConfirmed) {
  register_minority();
  kill_data_path();
  recover_without_minority();
  for (NodeId node = 0; node < kMinoritySize; ++node) restart_node(node);
  run_for(5s);
  for (NodeId node = kMinoritySize; node < kGroupSize; ++node) kill_node(node);
  run_for(1min);
  for (NodeId node = 0; node < kMinoritySize; ++node)
    EXPECT_THAT(get_message(adopt_node(node)), HasSubstr("fewer than 3 members")) << "node " << node;
}

// The parameter is whether the operator tries to adopt the remaining volumes before the salvage.
class LostMajorityTest : public CurrentVolumeTest, public testing::WithParamInterface<bool> {};

TEST_P(LostMajorityTest, TheRefusedVolumesKeepTheLastRecords) {
  expect_ok(write_object(tenant_));
  register_minority();
  kill_data_path();
  recover_without_minority();
  for (NodeId node = 0; node < kMinoritySize; ++node) restart_node(node);
  run_for(5s);
  for (NodeId node = kMinoritySize; node < kGroupSize; ++node) kill_node(node);
  run_for(1min);
  for (NodeId node = 0; GetParam() && node < kMinoritySize; ++node) adopt_node(node).IgnoreError();
  run_for(5s);
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  run_for(5s);
  expect_ok(mistakes_->recover_state({}, false, {.lost_nodes = {4, 5, 6, 7, 8}}).status());
  for (int count = 0; count < 5; ++count) expect_ok(cluster_->add_node().status());
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  expect_ok(cluster_->wait_until_serving(3min));
  expect_ok(head_object(tenant_));
}

INSTANTIATE_TEST_SUITE_P(, LostMajorityTest, testing::Bool());

TEST_F(CurrentVolumeTest, VolumesFromBeforeTheRetainedTermsAreNoRollback) {
  restore_stopped_cluster({});
  expect_recovery();
  std::vector<SimDisk> disks;
  disks.reserve(kGroupMajority);
  for (NodeId node = 0; node < kGroupMajority; ++node) disks.push_back(cluster_->get_node_disk(node));
  // Each change of a node is a term of the lineage.
  for (int count = 0; count < 300; ++count)
    expect_ok(run_task(cluster_->get_admin().change_node(0, NodeAction::kUndrain)));
  run_for(60s);
  kill_data_path();
  mistakes_->restore_consensus(cluster_->get_consensus().get_entries(), /*restart_controllers=*/true);
  for (NodeId node = 0; node < kGroupMajority; ++node) {
    cluster_->get_node_disk(node) = disks[node];
    restart_node(node);
  }
  run_for(5s);
  expect_ok(run_task(cluster_->get_admin().get_status()).status());
}

TEST_F(CurrentVolumeTest, NewerVolumesThatTheRecoveryDeclaredLostAreNoRollback) {
  register_minority();
  restart_node(kMinoritySize);
  run_for(3s);
  kill_data_path();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  for (NodeId node = 0; node < kGroupMajority; ++node) mistakes_->unmount_volume(node, /*is_declared_empty=*/true);
  restart_data_path();
  expect_ok(mistakes_->recover_state().status());
  expect_ok(cluster_->wait_until_serving());
  kill_data_path();
  mistakes_->restore_consensus(cluster_->get_consensus().get_entries(), /*restart_controllers=*/true);
  mistakes_->remount_volumes();
  run_for(5s);
  expect_ok(run_task(cluster_->get_admin().get_status()).status());
}

TEST_F(RollbackTest, VolumesThatWereDeclaredLostAcknowledgeNoRevocation) {
  expect_ok(rotate_keys().status());
  kill_data_path();
  const campaign::ConsensusSnapshot original = cluster_->get_consensus().get_entries();
  mistakes_->restore_consensus({}, /*restart_controllers=*/true);
  for (NodeId node = 0; node < 5; ++node) mistakes_->unmount_volume(node, /*is_declared_empty=*/true);
  restart_data_path();
  expect_ok(mistakes_->recover_state().status());
  expect_ok(cluster_->wait_until_serving());
  kill_data_path();
  mistakes_->restore_consensus(original, /*restart_controllers=*/true);
  mistakes_->remount_volumes();
  run_for(5s);
  EXPECT_THAT(get_message(rotate_keys().status()), HasSubstr("too few nodes have stored"));
}

// Two cells, of the even and of the odd nodes, each of which can serve its groups without the other.
class CellRollbackTest : public RollbackTest {
 protected:
  static constexpr NodeId kNodeCount = 22;

  void SetUp() override {
    config_.node_count = kNodeCount;
    config_.node.disk_count = 1;
    config_.controller.scatter_width = 8;
    config_.controller.groups_per_disk = 9;
    start_and_save_state();
  }

  void kill_cell(NodeId cell) {
    for (NodeId node = cell; node < kNodeCount; node += 2) kill_node(node);
  }

  void restore_state_for_even_cell() {
    kill_data_path();
    mistakes_->restore_consensus(snapshot_, /*restart_controllers=*/true);
    for (NodeId node = 0; node < kNodeCount; node += 2) restart_node(node);
    run_for(5s);
  }

  // Replaces the stored table of the odd nodes by a successor that no other node has, as version 0.5.0 could.
  void store_diverged_table(FeedHistory history, TenantDelta table) {
    table.version = ++history.version;
    history.lineage.add_version(history.version, /*term_id=*/7);
    for (NodeId node = 1; node < kNodeCount; node += 2) {
      SimProcess& process = cluster_->get_node_process(node);
      FeedSource source(process, [&] { return wire::encode(table); });
      source.reset_to_version(history.cluster_id, history.version);
      source.set_lineage(history.lineage);
      FeedJournal journal(control::FeedKind::kTenants, cluster_->get_access(), process,
                          cluster_->get_node_storage(node));
      expect_ok(journal.load_updates([](const FeedUpdate& /*update*/) {}));
      journal.save_updates(source);
    }
    run_for(100ms);
  }

  Result<Tenant> add_tenant(std::string name) {
    return run_task(cluster_->get_admin().add_tenant(std::move(name), {}));
  }

  ClusterMap drain_node(NodeId node) {
    commit_unconfirmed_change(node, NodeAction::kDrain);
    run_for(60s);
    ClusterMap map = fetch_map();
    EXPECT_TRUE(
        std::ranges::none_of(map.groups, [&](const Group& group) { return group.find_slot(node).has_value(); }));
    return map;
  }
};

TEST_F(CellRollbackTest, CellThatMissedATenantCannotAssignItsIdAgain) {
  kill_cell(0);
  add_tenant("first").IgnoreError();
  const Tenant first = get_tenant("first").value();
  restore_state_for_even_cell();
  EXPECT_THAT(get_message(add_tenant("second").status()), HasSubstr("have confirmed"));
  restart_data_path();
  expect_recovery();
  EXPECT_EQ(get_tenant("first").value_or(Tenant()).secret_key, first.secret_key);
  EXPECT_GT(add_tenant("second").value_or(Tenant()).id, first.id);
}

// The other cell may serve the old key, or follow a leader with a copy of etcd that assigns the same id.
TEST_F(CellRollbackTest, TenantChangesFailWithoutTheOtherCell) {
  kill_cell(0);
  EXPECT_THAT(get_message(add_tenant("first").status()), HasSubstr("too few nodes have stored"));
  EXPECT_THAT(get_message(rotate_keys().status()), HasSubstr("too few nodes have stored"));
}

TEST_F(CellRollbackTest, GatewayThatReachesOnlyOneCellLearnsOfEachRevocationWithinASecond) {
  std::vector<SimProcess*> unreachable;
  for (NodeId node = 0; node < kNodeCount; node += 2) unreachable.push_back(&cluster_->get_node_process(node));
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    unreachable.push_back(&cluster_->get_controller_process(index));
  cluster_->get_simulator().get_network().add_partition({&cluster_->get_gateway_process(0)}, unreachable);
  run_for(2s);
  for (int count = 0; count < 50; ++count) {
    const std::string key = rotate_keys().value().front().access_key;
    run_for(1s);
    ASSERT_NE(cluster_->get_gateway(0).get_tenants().find_by_access_key(key), nullptr) << "rotation " << count;
  }
}

TEST_F(CellRollbackTest, DivergedTablesGiveNoTenantTheObjectsOrRevokedKeysOfTheOther) {
  const Tenant rotated = add_tenant("rotated").value();
  const Tenant tenant = get_tenant("tenant").value();
  run_for(100ms);
  const FeedUpdate fork = call_node(1, control::ReadReplica{.kind = control::FeedKind::kTenants}).value();
  const Tenant first = cluster_->add_tenant("first").value();
  expect_ok(write_object(first.id));
  expect_ok(change_tenant({.action = TenantAction::kRotateKeys, .name = "rotated"}));
  const Tenant only_even = add_tenant("only-even").value();
  run_for(100ms);
  const Tenant second{.id = first.id, .name = "second", .access_key = "access", .secret_key = "secret"};
  store_diverged_table({fork.cluster_id, fork.latest_version, fork.lineage},
                       {.last_id = second.id, .changed = {tenant, rotated, second}});
  restore_stopped_cluster({});
  const std::string placeholder = "recovered-" + std::to_string(first.id);
  EXPECT_THAT(get_message(mistakes_->recover_state().status()), HasSubstr("--replace-keys"));
  const RecoveryResult result =
      run_task(cluster_->get_admin().recover_state({}, /*allow_missing_nodes=*/false, /*replace_keys=*/true,
                                                   {.are_volumes_restored = false}))
          .value();
  EXPECT_THAT(result.unknown_tenants, testing::ElementsAre(placeholder));
  expect_ok(cluster_->wait_until_serving());
  read_all_keys();
  EXPECT_TRUE(absl::IsNotFound(get_tenant("second").status()));
  EXPECT_NE(get_tenant("rotated").value().access_key, rotated.access_key);
  EXPECT_EQ(get_tenant("tenant").value().id, tenant.id);
  EXPECT_EQ(get_tenant("only-even").value_or(Tenant()).id, only_even.id);
  run_for(20s);
  expect_ok(head_object(first.id));
}

TEST_F(CellRollbackTest, EachGroupKeepsTheMapUnderWhichItServed) {
  kill_cell(0);
  const ClusterMap odd_map = drain_node(1);
  restore_state_for_even_cell();
  const ClusterMap even_map = drain_node(0);
  restart_data_path();
  expect_ok(mistakes_->recover_state().status());
  const ClusterMap map = fetch_map();
  for (GroupId id = 0; id < map.groups.size(); ++id) {
    const ClusterMap& expected = map.groups[id].disks[0].node % 2 == 0 ? even_map : odd_map;
    EXPECT_EQ(map.groups[id].join_epochs, expected.groups[id].join_epochs) << "group " << id;
  }
  expect_whole();
  read_all_keys();
}

}  // namespace
}  // namespace tierq
