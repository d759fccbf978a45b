#include <gmock/gmock.h>

#include <tuple>

#include <gtest/gtest-spi.h>

#include "runtime/concurrent_loop.h"
#include "server/node/catch_up/source_count.h"
#include "server/node/startup/volume_fixture.h"
#include "storage/campaign/operator_mistakes.h"
#include "storage/campaign/volume_campaign.h"
#include "storage/protocol/acknowledged_writes.h"
#include "storage/store/node_metadata.h"

namespace tierq {
namespace {

using campaign::SnapshotAge;
using campaign::StartOrder;

class RollbackCountTest : public testing::TestWithParam<std::tuple<SnapshotAge, StartOrder>> {};

TEST_P(RollbackCountTest, NoReadIsStaleAndTheImportRestoresEveryKey) {
  const auto [age, order] = GetParam();
  std::uint64_t seed = 0;
  for (std::size_t rolled_back_count = 1; rolled_back_count < kGroupSize; ++rolled_back_count) {
    for (std::size_t silent_count = 0; rolled_back_count + silent_count < kGroupSize; ++silent_count) {
      const Status status =
          campaign::run_rollback_case({++seed, kGroupSize, rolled_back_count, silent_count, age, order}).status;
      EXPECT_TRUE(status.ok()) << rolled_back_count << " rolled back, " << silent_count << " silent: " << status;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(, RollbackCountTest,
                         testing::Combine(testing::Values(SnapshotAge::kLastWrites, SnapshotAge::kConfirmed,
                                                          SnapshotAge::kCollected),
                                          testing::Values(StartOrder::kTogether, StartOrder::kSnapshotsFirst,
                                                          StartOrder::kSnapshotsLast, StartOrder::kOthersStayUp)));

class LateHolderTest : public testing::TestWithParam<SnapshotAge> {};

// Only snapshots whose age shows nothing may serve old values meanwhile.
TEST_P(LateHolderTest, EveryKeyIsCurrentOnceTheHoldersHaveStarted) {
  for (const std::size_t rolled_back_count : {7, 8}) {
    const Status status = campaign::run_rollback_case({.rolled_back_count = rolled_back_count,
                                                       .age = GetParam(),
                                                       .order = StartOrder::kSnapshotsFirst,
                                                       .has_late_holders = true})
                              .status;
    EXPECT_TRUE(status.ok()) << rolled_back_count << " rolled back: " << status;
  }
}

INSTANTIATE_TEST_SUITE_P(, LateHolderTest, testing::Values(SnapshotAge::kConfirmed, SnapshotAge::kCollected));

// The parameter is the cluster's format version.
class LastWriteTest : public VolumeFixture, public testing::WithParamInterface<std::uint32_t> {
 protected:
  static constexpr NodeId kSnapshotCount = 7;

  LastWriteTest() {
    config_.controller.initial_format_version = GetParam();
    config_.gateway_count = 2;
  }

  static Bytes get_new_key(std::size_t index) { return index == 0 ? "new" : "new-" + std::to_string(index); }

  // Saves snapshots of all nodes, writes `key_count` new keys through gateway 0, and stops the nodes after `delay`.
  void stop_nodes_after_write(Duration delay, CrashKind kind = CrashKind::kPowerLoss, std::size_t key_count = 1) {
    start_nodes(kGroupSize);
    for (NodeId node = 0; node < kGroupSize; ++node) cluster_->save_disk_snapshot(node);
    for (std::size_t index = 0; index < key_count; ++index) {
      const auto writer =
          run_task(get_objects().create_object(make_context(), get_new_key(index), Layout::for_size(1))).value();
      expect_ok(run_task(writer->write_stripe(0, "x", get_deadline())));
      expect_ok(run_task(writer->commit({}, get_deadline())));
    }
    if (delay > 0s) run_for(delay);
    for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, kind);
  }

  void start_snapshots(NodeId snapshot_count = kSnapshotCount) {
    for (NodeId node = 0; node < snapshot_count; ++node) restart_node(node, RestartDisk::kStale);
  }

  void start_holders() {
    for (NodeId node = kSnapshotCount; node < kGroupSize; ++node) restart_node(node);
    expect_ok(cluster_->wait_until_serving());
    run_for(5s);
  }

  void restart_writer() { expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0))); }

  Task<Status> look_up_new_key(std::size_t gateway_index, std::size_t key_index) {
    RequestContext context = make_context();
    context.deadline = cluster_->get_gateway_process(gateway_index).now() + 10s;
    ObjectService& objects = cluster_->get_gateway(gateway_index).get_objects();
    co_return (co_await objects.head_object(context, get_new_key(key_index))).status();
  }

  void expect_record(std::size_t gateway_index) { expect_ok(run_task(look_up_new_key(gateway_index, 0))); }
};

INSTANTIATE_TEST_SUITE_P(, LastWriteTest, testing::Values(kPreviousFormatVersion, kCurrentFormatVersion),
                         testing::PrintToStringParamName());

TEST_P(LastWriteTest, ARunningGatewayReadsItsWrite) {
  stop_nodes_after_write(/*delay=*/2s);
  start_snapshots();
  expect_record(0);
  start_holders();
  expect_record(0);
}

// After a power loss, the wait for the earlier processes' leases would give the replay time without `kReplayDelay`.
TEST_P(LastWriteTest, AnotherGatewayReadsTheWriteOfARunningOneAfterAllVolumesWereRolledBack) {
  stop_nodes_after_write(/*delay=*/0s, CrashKind::kKill);
  start_snapshots(kGroupSize);
  expect_record(1);
}

// The groups serve before the pause ends, and the replay takes several rounds, so only the read barrier orders the
// lookups after it.
TEST_P(LastWriteTest, AGatewayThatWasPausedDuringTheRollbackReadsItsWrites) {
  constexpr std::size_t kNewKeyCount = 40;
  stop_nodes_after_write(/*delay=*/0s, CrashKind::kPowerLoss, kNewKeyCount);
  SimProcess& process = cluster_->get_gateway_process(0);
  cluster_->pause_process(process);
  start_snapshots(kGroupSize);
  run_for(8s);
  cluster_->resume_process(process);
  expect_ok(run_task(run_concurrently(process, kNewKeyCount, kNewKeyCount,
                                      [this](std::size_t index) { return look_up_new_key(0, index); })));
}

TEST_P(LastWriteTest, AThreadReadsTheWriteOfAnotherThatHasNotSeenTheRestart) {
  config_.gateway.write_registry = std::make_shared<WriteRegistry>();
  stop_nodes_after_write(/*delay=*/0s);
  cluster_->pause_process(cluster_->get_gateway_process(0));
  start_snapshots(kGroupSize);
  expect_record(1);
}

TEST_P(LastWriteTest, AGatewayKeepsItsWriteThroughALongOutage) {
  config_.controller.mass_failure_timeout = 1h;
  stop_nodes_after_write(/*delay=*/0s);
  run_for(30s);
  start_snapshots(kGroupSize);
  expect_record(0);
}

// The simulated rollback hides the write counts, as the restore of etcd together with the volumes does.
TEST_P(LastWriteTest, AGatewayDoesNotUndoTheRestoreOfAClusterLongAfterItsWrite) {
  stop_nodes_after_write(/*delay=*/12s);
  start_snapshots(kGroupSize);
  EXPECT_TRUE(absl::IsNotFound(run_task(get_objects().head_object(make_context(), "new")).status()));
}

using KnownIssueReplayedWrite = LastWriteTest;
INSTANTIATE_TEST_SUITE_P(, KnownIssueReplayedWrite, testing::Values(kCurrentFormatVersion),
                         testing::PrintToStringParamName());

TEST_P(KnownIssueReplayedWrite, AGatewayDoesNotUndoTheRestoreOfAClusterJustAfterItsWrite) {
  stop_nodes_after_write(/*delay=*/2ms);
  start_snapshots(kGroupSize);
  const Status status = run_task(look_up_new_key(0, 0));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(status.ok()), "status.ok()");
}

TEST_P(LastWriteTest, AWriteOfTheLastSecondSurvivesOnLateHolders) {
  stop_nodes_after_write(/*delay=*/2ms);
  restart_writer();
  start_snapshots();
  run_for(20s);
  start_holders();
  expect_record(0);
}

TEST_P(LastWriteTest, AnOutdatedWriteSurvivesOnTwoHolders) {
  stop_nodes_after_write(/*delay=*/2s);
  restart_writer();
  run_for(20s);
  start_snapshots();
  start_holders();
  expect_record(0);
}

// The parameter is the number of snapshots that start 8 s before the others. The holders start 3 s after the last one.
class StaggeredStartTest : public VolumeFixture, public testing::WithParamInterface<NodeId> {};
INSTANTIATE_TEST_SUITE_P(, StaggeredStartTest, testing::Values(0, 3, 6), testing::PrintToStringParamName());

TEST_P(StaggeredStartTest, NoReadIsStaleIfAHolderStartsSoonAfterTheSeventhSnapshot) {
  constexpr NodeId kSnapshotCount = 7;
  start_nodes(kGroupSize);
  for (NodeId node = 0; node < kSnapshotCount; ++node) cluster_->save_disk_snapshot(node);
  const auto writer = run_task(get_objects().create_object(make_context(), "new", Layout::for_size(1))).value();
  expect_ok(run_task(writer->write_stripe(0, "x", get_deadline())));
  expect_ok(run_task(writer->commit({}, get_deadline())));
  run_for(2s);
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, CrashKind::kPowerLoss);
  for (NodeId node = 0; node < GetParam(); ++node) restart_node(node, RestartDisk::kStale);
  run_for(8s);
  for (NodeId node = GetParam(); node < kSnapshotCount; ++node) restart_node(node, RestartDisk::kStale);
  RequestContext context = make_context();
  context.deadline = cluster_->get_gateway_process(0).now() + 3s;
  EXPECT_FALSE(absl::IsNotFound(run_task(get_objects().head_object(context, "new")).status()));
  for (NodeId node = kSnapshotCount; node < kGroupSize; ++node) restart_node(node);
  expect_ok(cluster_->wait_until_serving());
}

class VolumeImportTest : public VolumeFixture {
 protected:
  // All nine volumes lose an overwrite of every key, `delay` after the last one. Returns their current states.
  std::vector<SimDisk> roll_back_all_volumes(Duration delay) {
    config_.node_count = kGroupSize;
    start_cluster();
    for (NodeId node = 0; node < kGroupSize; ++node) cluster_->save_disk_snapshot(node);
    write_all_keys();
    run_for(delay);
    expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));  // It would commit its writes again.
    std::vector<SimDisk> volumes;
    for (NodeId node = 0; node < kGroupSize; ++node) {
      kill_node(node);
      volumes.push_back(cluster_->get_node_disk(node));
      restart_node(node, RestartDisk::kStale);
    }
    expect_whole();
    return volumes;
  }

  Result<ImportResult> import_volume(const SimDisk& volume) {
    return campaign::OperatorMistakes(*cluster_).import_volume(volume);
  }
};

TEST_F(VolumeImportTest, RestoresConfirmedRecordsThatAllMembersLackAndKeepsLaterWrites) {
  const std::vector<SimDisk> volumes = roll_back_all_volumes(2s);
  for (std::uint32_t key = 0; key < kKeyCount; key += 4) {
    expect_ok(client_->write_key(key, client_->draw_layout()));
    expect_ok(client_->delete_key(key + 1));
  }
  expect_ok(campaign::OperatorMistakes(*cluster_).import_volumes(volumes));
  read_all_keys();
  expect_whole();
  const ImportResult repetition = import_volume(volumes[0]).value();
  EXPECT_EQ(repetition.record_count + repetition.shard_count, 0);
}

// Each write has reached only the imported volume, and the cluster has served the earlier value since.
TEST_F(VolumeImportTest, TakesNoInterruptedWriteFromTheLatestVolume) {
  start_nodes(kGroupSize);
  const ClusterMap map = fetch_map();
  for (const std::uint32_t index : {0, 1}) {
    const Bytes key = make_tenant_key(tenant_, campaign::RegisterClient::get_key_name(index));
    const CommitRecord request{
        .key = key,
        .group_epoch = map.get_group_epoch(KeyLocation(key, map.groups.size()).get_group()),
        .record = {.version = {.epoch = map.epoch, .counter = 1000}, .exists = index == 0, .layout = {100, 512 * kKiB}},
        .needs_confirmation = true};
    expect_ok(call_node(0, request).status());
  }
  kill_node(0);
  const SimDisk volume = cluster_->get_node_disk(0);
  restart_node(0, RestartDisk::kEmpty);
  expect_whole();
  EXPECT_EQ(import_volume(volume).value().unconfirmed_record_count, 0);
  const ImportResult result = campaign::OperatorMistakes(*cluster_).import_volume(volume, {.is_latest = true}).value();
  EXPECT_TRUE(result.is_complete());
  EXPECT_EQ(result.record_count, 0);
  read_all_keys();
}

TEST_F(VolumeImportTest, TakesUnconfirmedRecordsOnlyFromTheLatestVolumes) {
  config_.controller.initial_format_version = kPreviousFormatVersion;
  std::vector<SimDisk> volumes = roll_back_all_volumes(2ms);
  for (SimDisk& volume : volumes) clear_confirmations(cluster_->get_simulator(), volume);
  EXPECT_GT(import_volume(volumes[0]).value().unconfirmed_record_count, 0);
  expect_ok(campaign::OperatorMistakes(*cluster_).import_volumes(volumes, {.is_latest = true}));
  read_all_keys();
}

TEST_F(VolumeImportTest, RefusesAnUnusedVolumeAndOneOfAnotherCluster) {
  start_nodes(9);
  EXPECT_THAT(get_message(import_volume(SimDisk()).status()), testing::HasSubstr("no node has served"));
  SimDisk volume = cluster_->get_node_disk(0);
  WriteBatch batch;
  stage_node_metadata(batch, {.cluster_id = fetch_map().cluster_id + 1, .store_ids = {1}});
  expect_ok(volume.apply_batch(batch));
  EXPECT_THAT(get_message(import_volume(volume).status()), testing::HasSubstr("belongs to cluster"));
}

using ConfirmationTest = VolumeFixture;

TEST_F(ConfirmationTest, AcknowledgedWritesAreReadAndListedAfterTheirGatewayFailedWithThreeNodes) {
  config_.node_count = kGroupSize;
  start_cluster();
  for (std::uint32_t key = 0; key < 30; ++key) expect_ok(client_->write_key(key, {100, 4 * kKiB}));
  run_for(1ms);  // The last reply reaches its client.
  cluster_->kill_process(cluster_->get_gateway_process(0), CrashKind::kPowerLoss);
  for (NodeId node = 0; node < 3; ++node) kill_node(node, CrashKind::kPowerLoss);
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  run_for(5s);
  read_all_keys();
  expect_ok(run_task(get_objects().list_objects(make_context(), {"", "z"}, kKeyCount)).status());
}

using ColdStartTest = VolumeFixture;

TEST_F(ColdStartTest, SevenSnapshotsWaitForCurrentMembersThatAreUpButUnreachable) {
  constexpr NodeId kSnapshotCount = 7;
  config_.node_count = kGroupSize;
  start_cluster();
  for (NodeId node = 0; node < kSnapshotCount; ++node) cluster_->save_disk_snapshot(node);
  write_all_keys();
  for (NodeId node = 0; node < kSnapshotCount; ++node) {
    restart_node(node, RestartDisk::kStale);
    cluster_->get_simulator().get_network().add_partition(
        {&cluster_->get_node_process(node)}, {&cluster_->get_node_process(7), &cluster_->get_node_process(8)});
  }
  run_for(4s);
  client_->start_reads(1s);
  run_for(2s);
  EXPECT_GT(cluster_->get_node(0).get_stats().value().unsynced_group_count, 0);
  cluster_->heal_partitions();
  expect_ok(cluster_->wait_until_serving());
}

TEST_F(ColdStartTest, WaitsForTwoNodesThatAreDownButFailsNoRead) {
  config_.node_count = kGroupSize;
  start_cluster();
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, CrashKind::kPowerLoss);
  run_for(5s);
  for (NodeId node = 2; node < kGroupSize; ++node) restart_node(node);
  const TimePoint start_time = cluster_->get_simulator().now();
  expect_ok(run_task(get_objects().head_object(make_context(), campaign::RegisterClient::get_key_name(0))).status());
  EXPECT_GE(cluster_->get_simulator().now() - start_time, kStartTimeout);
  read_all_keys();
}

}  // namespace
}  // namespace tierq
