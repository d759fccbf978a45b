#include <gtest/gtest-spi.h>

#include "server/s3/bucket/orphaned_objects.h"
#include "server/s3/cluster_service_fixture.h"
#include "storage/campaign/operator_mistakes.h"

namespace tierq::s3 {
namespace {

constexpr const char* kRules =
    "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter><Prefix>tmp/</Prefix></Filter>"
    "<Expiration><Date>2000-01-01T00:00:00Z</Date></Expiration></Rule></LifecycleConfiguration>";
constexpr const char* kCorsRules =
    "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule>"
    "</CORSConfiguration>";

// Nodes 7 and 8 miss some requests, and are then the only survivors.
class AbandonedBucketTest : public ClusterServiceTest {
 protected:
  void SetUp() override {
    config_.controller.out_timeout = config_.controller.mass_failure_timeout = 5s;
    ClusterServiceTest::SetUp();
    tenant_.policy.classes.push_back({.name = "anonymous", .limit = ClassRate{100}});
    start_service();
  }

  void start_service() {
    const auto find_tenant = [this](std::string_view /*name_or_key*/) { return &tenant_; };
    service_.emplace(cluster_->get_gateway_process(0), cluster_->get_gateway(0).get_objects(), find_tenant,
                     ServiceOptions{.find_named_tenant = find_tenant});
  }

  void store_configurations() {
    ASSERT_EQ(get_outcome({"PUT", "/bucket?acl=", "", {{"x-amz-acl", "public-read"}}}), "200");
    ASSERT_EQ(get_outcome({"PUT", "/bucket?lifecycle=", kRules}), "200");
    ASSERT_EQ(get_outcome({"PUT", "/bucket?cors=", kCorsRules}), "200");
  }

  void revoke_configurations() {
    ASSERT_EQ(get_outcome({"PUT", "/bucket?acl=", "", {{"x-amz-acl", "private"}}}), "200");
    ASSERT_EQ(get_outcome({"DELETE", "/bucket?lifecycle="}), "204");
    ASSERT_EQ(get_outcome({"DELETE", "/bucket?cors="}), "204");
  }

  // They take effect once the tenant has stored them again.
  void expect_disabled_configurations() {
    EXPECT_EQ(list_anonymously(), "AccessDenied");
    EXPECT_EQ(get_outcome({"GET", "/bucket?cors="}), "NoSuchCORSConfiguration");
    EXPECT_EQ(run_call({"GET", "/bucket?lifecycle="}).get_value("//Status"), "Disabled");
    ASSERT_EQ(get_outcome({"PUT", "/bucket/tmp/key", "data"}), "200");

    store_configurations();
    run_for(5s);
    EXPECT_EQ(list_anonymously(), "200");
    EXPECT_EQ(get_outcome({"GET", "/bucket?cors="}), "200");
    EXPECT_EQ(run_call({"GET", "/bucket?lifecycle="}).get_value("//Status"), "Enabled");
    EXPECT_EQ(get_outcome({"GET", "/bucket/tmp/key"}), "NoSuchKey");
  }

  void stop_survivors() {
    run_for(3s);
    for (const NodeId node : {7, 8}) cluster_->kill_process(cluster_->get_node_process(node));
  }

  void abandon_all_groups() {
    run_for(15s);  // The gateway would commit its last writes again.
    for (NodeId node = 0; node < kGroupSize; ++node) {
      const RestartDisk disk = node < 7 ? RestartDisk::kEmpty : RestartDisk::kSame;
      ASSERT_TRUE(cluster_->restart_process(cluster_->get_node_process(node), disk).ok());
    }
    run_for(30s);
    std::vector<GroupId> ids;
    Simulator& simulator = cluster_->get_simulator();
    const Result<std::vector<LostGroup>> groups = simulator.run_task(cluster_->get_admin().list_lost_groups());
    for (const LostGroup& group : groups.value()) ids.push_back(group.id);
    if (config_.controller.initial_format_version != kCurrentFormatVersion) {
      EXPECT_THAT(get_message(simulator.run_task(cluster_->get_admin().abandon_groups(ids))),
                  testing::HasSubstr("tierq upgrade finalize"));
      ASSERT_TRUE(simulator.run_task(cluster_->get_admin().finalize_upgrade()).ok());
    }
    ASSERT_TRUE(simulator.run_task(cluster_->get_admin().abandon_groups(ids)).ok());
    run_for(20s);
  }

  void run_for(Duration duration) { cluster_->get_simulator().run_for(duration); }
  std::string get_outcome(Call call) { return run_call(std::move(call)).get_outcome(); }

  std::string list_anonymously() {
    const Call call{"GET", "/tenant:bucket", "", {}, ""};
    return cluster_->get_simulator()
        .run_task(call_service(*service_, cluster_->get_gateway_process(0), "", call))
        .get_outcome();
  }
};

TEST_F(AbandonedBucketTest, ARevokedConfigurationHasNoEffectUntilTheTenantStoresItAgain) {
  store_configurations();
  stop_survivors();
  revoke_configurations();
  abandon_all_groups();
  expect_disabled_configurations();
}

class UnfinalizedAbandonedBucketTest : public AbandonedBucketTest {
 protected:
  UnfinalizedAbandonedBucketTest() { config_.controller.initial_format_version = kAddedFieldsFormatVersion; }
};

TEST_F(UnfinalizedAbandonedBucketTest, ARevokedConfigurationHasNoEffect) {
  store_configurations();
  stop_survivors();
  revoke_configurations();
  abandon_all_groups();
  expect_disabled_configurations();
}

// The parameter is whether the volumes are restored from snapshots. Otherwise only etcd is lost.
class RecoveredBucketTest : public AbandonedBucketTest, public testing::WithParamInterface<bool> {
 protected:
  RecoveredBucketTest() { config_.controller.write_timeout = 20s; }
};
INSTANTIATE_TEST_SUITE_P(, RecoveredBucketTest, testing::Bool());

TEST_P(RecoveredBucketTest, OnlyABackupThatIsNewerThanTheVolumesDisablesTheirConfigurations) {
  store_configurations();
  run_for(1s);
  for (NodeId node = 0; node < kGroupSize; ++node) cluster_->save_disk_snapshot(node);
  run_for(30s);
  if (GetParam()) revoke_configurations();
  const Bytes backup = cluster_->get_simulator().run_task(cluster_->get_admin().fetch_backup()).value();
  for (NodeId node = 0; node < kGroupSize; ++node) cluster_->kill_process(cluster_->get_node_process(node));
  campaign::OperatorMistakes mistakes(*cluster_);
  mistakes.restore_consensus({}, /*restart_controllers=*/true);
  for (NodeId node = 0; node < kGroupSize; ++node) {
    const RestartDisk disk = GetParam() ? RestartDisk::kStale : RestartDisk::kSame;
    ASSERT_TRUE(cluster_->restart_process(cluster_->get_node_process(node), disk).ok());
  }
  ASSERT_TRUE(mistakes.recover_state(backup).ok());
  run_for(20s);
  if (GetParam()) {
    expect_disabled_configurations();
  } else {
    EXPECT_EQ(list_anonymously(), "200");
  }
}

// No backup is later than the snapshots.
class RecoveryWithoutBackupTest : public AbandonedBucketTest {
 protected:
  void SetUp() override {
    AbandonedBucketTest::SetUp();
    store_configurations();
    run_for(1s);
  }

  void save_snapshots_and_revoke() {
    for (NodeId node = 0; node < kGroupSize; ++node) cluster_->save_disk_snapshot(node);
    revoke_configurations();
    run_for(15s);
  }

  void stop_nodes(CrashKind kind) {
    for (NodeId node = 0; node < kGroupSize; ++node) cluster_->kill_process(cluster_->get_node_process(node), kind);
  }

  void start_nodes(RestartDisk disk) {
    for (NodeId node = 0; node < kGroupSize; ++node)
      ASSERT_TRUE(cluster_->restart_process(cluster_->get_node_process(node), disk).ok());
  }

  void erase_etcd() { campaign::OperatorMistakes(*cluster_).restore_consensus({}, /*restart_controllers=*/true); }

  Status request_recovery(RecoveryScope scope) {
    return cluster_->get_simulator()
        .run_task(cluster_->get_admin().recover_state({}, false, false, std::move(scope)))
        .status();
  }

  void recover_state(RecoveryScope scope = {}) {
    ASSERT_TRUE(request_recovery(std::move(scope)).ok());
    run_for(20s);
  }

  void expect_refusal_without_declaration() {
    const Status status = request_recovery({});
    EXPECT_TRUE(absl::IsFailedPrecondition(status)) << status;
    EXPECT_THAT(get_message(status),
                testing::AllOf(testing::HasSubstr("--volumes current"), testing::HasSubstr("--volumes restored")));
    run_for(20s);
    EXPECT_EQ(list_anonymously(), "ServiceUnavailable");
  }
};

TEST_F(RecoveryWithoutBackupTest, DisablesTheConfigurationsOfVolumesUnderOtherLocks) {
  save_snapshots_and_revoke();
  stop_nodes(CrashKind::kPowerLoss);
  erase_etcd();
  start_nodes(RestartDisk::kStale);
  expect_refusal_without_declaration();
  recover_state({.are_volumes_restored = true});
  expect_disabled_configurations();
}

// The simulated rollback hides the write counts, so nothing asks for a recovery.
TEST_F(RecoveryWithoutBackupTest, DisablesTheConfigurationsOfVolumesThatAreDeclaredRestored) {
  save_snapshots_and_revoke();
  stop_nodes(CrashKind::kKill);
  start_nodes(RestartDisk::kStale);
  run_for(20s);
  recover_state({.are_volumes_restored = true});
  expect_disabled_configurations();
}

TEST_F(RecoveryWithoutBackupTest, KeepsTheConfigurationsOfVolumesThatAreDeclaredCurrent) {
  stop_nodes(CrashKind::kPowerLoss);
  erase_etcd();
  start_nodes(RestartDisk::kSame);
  expect_refusal_without_declaration();
  recover_state({.are_volumes_restored = false});
  EXPECT_EQ(list_anonymously(), "200");
}

TEST_F(RecoveryWithoutBackupTest, KeepsTheConfigurationsOfRunningNodes) {
  erase_etcd();
  recover_state();
  EXPECT_EQ(list_anonymously(), "200");
}

class UnfinalizedSnapshotTest : public RecoveryWithoutBackupTest {
 protected:
  UnfinalizedSnapshotTest() { config_.controller.initial_format_version = kAddedFieldsFormatVersion; }
};

TEST_F(UnfinalizedSnapshotTest, ARecoveryKeepsTheFinalizationOfItsBackupAndDisablesTheConfigurations) {
  save_snapshots_and_revoke();
  Simulator& simulator = cluster_->get_simulator();
  ASSERT_TRUE(simulator.run_task(cluster_->get_admin().finalize_upgrade()).ok());
  run_for(1s);
  const Bytes backup = simulator.run_task(cluster_->get_admin().fetch_backup()).value();
  stop_nodes(CrashKind::kKill);
  erase_etcd();
  start_nodes(RestartDisk::kStale);
  ASSERT_TRUE(campaign::OperatorMistakes(*cluster_).recover_state(backup).ok());
  run_for(20s);
  expect_disabled_configurations();
}

// CreateBucket succeeds without a write if the bucket exists, so nothing shows that the tenant wants it again.
TEST_F(AbandonedBucketTest, AnImportDeletesNoBucketThatWasCreatedAgainAfterARollback) {
  run_for(1s);
  for (NodeId node = 0; node < kGroupSize; ++node) cluster_->save_disk_snapshot(node);
  ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  run_for(15s);
  const SimDisk volume = cluster_->get_node_disk(0);
  for (NodeId node = 0; node < kGroupSize; ++node)
    ASSERT_TRUE(cluster_->restart_process(cluster_->get_node_process(node), RestartDisk::kStale).ok());
  run_for(20s);
  ASSERT_EQ(get_outcome({"HEAD", "/bucket"}), "200");
  ASSERT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  ASSERT_TRUE(campaign::OperatorMistakes(*cluster_).import_volumes({volume}).ok());
  run_for(1s);
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "data"}), "200");
}

class LateImportTest : public AbandonedBucketTest {
 protected:
  LateImportTest() {
    node_count_ = 26;
    config_.controller.scatter_width = 12;
    config_.controller.write_timeout = 20s;
    config_.node.sweep_interval = 5s;
  }
};

// One of two cells is lost. Some buckets are in the other, and have lost their only object.
TEST_F(LateImportTest, RevivesNoObjectOfABucketThatWasDeletedSince) {
  Simulator& simulator = cluster_->get_simulator();
  std::vector<std::string> paths;
  for (int index = 0; index < 16; ++index) {
    paths.push_back("/bucket" + std::to_string(index));
    ASSERT_EQ(get_outcome({"PUT", paths.back()}), "200");
    ASSERT_EQ(get_outcome({"PUT", paths.back() + "/key", "data"}), "200");
  }
  run_for(90s);
  const ClusterMap map = simulator.run_task(cluster_->get_admin().fetch_map()).value();
  std::vector<SimDisk> volumes;
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    if (map.nodes[node].cell != 0) continue;
    volumes.push_back(cluster_->get_node_disk(node));
    ASSERT_TRUE(cluster_->restart_process(cluster_->get_node_process(node), RestartDisk::kEmpty).ok());
  }
  run_for(30s);
  std::vector<GroupId> ids;
  const auto groups = simulator.run_task(cluster_->get_admin().list_lost_groups());
  for (const LostGroup& group : groups.value()) ids.push_back(group.id);
  ASSERT_TRUE(simulator.run_task(cluster_->get_admin().abandon_groups(ids)).ok());
  run_for(20s);
  std::erase_if(paths, [&](const std::string& path) { return get_outcome({"DELETE", path}) != "204"; });
  ASSERT_FALSE(paths.empty());
  run_for(3min);
  ObjectService& objects = cluster_->get_gateway(0).get_objects();
  TenantStore store(cluster_->get_gateway_process(0), objects, tenant_.id);
  ASSERT_TRUE(simulator.run_task(collect_deleted_buckets(store, objects.get_write_epochs().settled)).ok());
  run_for(2min);
  for (const std::string& path : paths) ASSERT_EQ(get_outcome({"PUT", path}), "200");
  campaign::OperatorMistakes(*cluster_).import_volumes(volumes, {.is_latest = true}).IgnoreError();
  for (const std::string& path : paths) EXPECT_EQ(get_outcome({"GET", path + "/key"}), "NoSuchKey");
}

// The bucket is empty most of the time, and the gateway has a lease on it. The parameter delays the import.
class BucketImportTest : public AbandonedBucketTest, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, BucketImportTest, testing::Range(0, 300, 50));

TEST_P(BucketImportTest, DeletesNoBucketUnderAnAcknowledgedPut) {
  run_for(1s);
  for (NodeId node = 0; node < kGroupSize; ++node) cluster_->save_disk_snapshot(node);
  ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  run_for(15s);
  const SimDisk volume = cluster_->get_node_disk(0);
  for (NodeId node = 0; node < kGroupSize; ++node)
    ASSERT_TRUE(cluster_->restart_process(cluster_->get_node_process(node), RestartDisk::kStale).ok());
  run_for(20s);
  int put_count = 0;
  const auto write_objects = [&]() -> Task<> {
    const Call put{"PUT", "/bucket/key", "data"};
    const Call head{"HEAD", "/bucket"};
    const Call deletion{"DELETE", "/bucket/key"};
    for (; (co_await send_call(put)).status == 200; ++put_count) {
      const Reply bucket = co_await send_call(head);
      EXPECT_EQ(bucket.status, 200);
      co_await send_call(deletion);
      co_await sleep_for(cluster_->get_gateway_process(0), 90ms);
    }
  };
  TaskScope writes;
  writes.spawn(write_objects());
  run_for(1s + std::chrono::milliseconds(GetParam()));
  ASSERT_TRUE(campaign::OperatorMistakes(*cluster_).import_volumes({volume}).ok());
  run_for(1s);
  EXPECT_GT(put_count, 5);
}

using KnownIssueRestoredBucket = AbandonedBucketTest;

// The simulated rollback hides the write counts, as the restore of etcd together with the volumes does.
TEST_F(KnownIssueRestoredBucket, StaysPrivateWithoutARecovery) {
  store_configurations();
  run_for(1s);
  for (NodeId node = 0; node < kGroupSize; ++node) cluster_->save_disk_snapshot(node);
  revoke_configurations();
  run_for(15s);
  for (NodeId node = 0; node < kGroupSize; ++node)
    ASSERT_TRUE(cluster_->restart_process(cluster_->get_node_process(node), RestartDisk::kStale).ok());
  run_for(20s);
  const std::string outcome = list_anonymously();
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(outcome, "200"), "outcome");
}

}  // namespace
}  // namespace tierq::s3
