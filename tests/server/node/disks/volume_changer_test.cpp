#include <gmock/gmock.h>

#include "server/node/cluster_fixture.h"
#include "storage/store/log/log_format.h"

namespace tierq {
namespace {

using enum DiskAction;
using testing::HasSubstr;

// `tierq disk` on node 0.
class VolumeChangerTest : public ClusterFixture {
 protected:
  static SimDirectory make_new_volume() { return {.files = {{kEmptyDiskMarkerName, {}}}}; }

  SimDirectory& get_directory(std::uint8_t disk_index, NodeId node = 0) {
    return cluster_->get_node_disk(node).get_directory(disk_index);
  }

  Status change_disk(DiskAction action, std::uint8_t disk_index = 0) {
    return run_task(cluster_->get_admin().change_disk({0, disk_index}, action));
  }

  std::string get_refusal(DiskAction action, std::uint8_t disk_index = 0) {
    return get_message(change_disk(action, disk_index));
  }

  std::vector<DiskStatus> list_disks() { return run_task(cluster_->get_admin().list_disks(0)).value(); }
  Epoch get_boot_epoch() { return fetch_map().nodes[0].boot_epoch; }

  void drain_disk(std::uint8_t disk_index) {
    expect_ok(change_disk(kDrain, disk_index));
    for (int attempt = 0; attempt < 600 && list_disks()[disk_index].slot_count > 0; ++attempt) run_for(100ms);
    ASSERT_EQ(list_disks()[disk_index].slot_count, 0);
  }

  void fail_disk(std::uint8_t disk_index) {
    get_directory(disk_index).write_error = absl::DataLossError("injected");
    write_all_keys();
    run_for(1s);
    ASSERT_TRUE(list_disks()[disk_index].info.failed);
  }

  // The disk holds slots and shards, and no shard of the cluster is missing.
  void expect_in_use(std::uint8_t disk_index) {
    run_for(2s);
    expect_whole();
    const DiskStatus disk = list_disks().at(disk_index);
    EXPECT_TRUE(disk.info.is_usable());
    EXPECT_GT(disk.slot_count, 5);
    EXPECT_TRUE(get_directory(disk_index).files.contains(make_segment_name(1)));
    EXPECT_FALSE(get_directory(disk_index).files.contains(kEmptyDiskMarkerName));
    read_all_keys();
  }
};

TEST_F(VolumeChangerTest, AnAddedDiskGetsSlotsWithoutARestartAndKeepsThemThroughOne) {
  start_cluster();
  const Epoch boot_epoch = get_boot_epoch();
  EXPECT_THAT(get_refusal(kAdd), HasSubstr("append a [[disk]] table"));
  cluster_->configure_disk(0);
  get_directory(2) = make_new_volume();
  expect_ok(change_disk(kAdd));
  expect_in_use(2);
  EXPECT_EQ(get_boot_epoch(), boot_epoch);
  const std::uint64_t store_id = list_disks()[2].info.store_id;
  restart_node(0);
  expect_in_use(2);
  EXPECT_EQ(list_disks()[2].info.store_id, store_id);
}

TEST_F(VolumeChangerTest, AMissingMountIsNotAddedByTheCommandOrByAStart) {
  start_cluster();
  cluster_->configure_disk(0);
  EXPECT_THAT(get_refusal(kAdd), HasSubstr("cannot use disk-2 as disk 2: the directory is empty"));
  restart_node(0);
  run_for(2s);
  EXPECT_THAT(get_message(cluster_->get_node(0).get_fatal_error()), HasSubstr("disk 2: the directory is empty"));
  EXPECT_TRUE(get_directory(2).files.empty());
}

TEST_F(VolumeChangerTest, RefusesEveryVolumeButADeclaredEmptyOne) {
  start_cluster();
  SimDirectory other_cluster_volume = get_directory(1);
  cluster_->get_simulator().cancel_all_tasks();
  client_.reset();
  ++config_.simulator.seed;
  start_cluster();
  drain_disk(1);
  expect_ok(change_disk(kDetach, 1));
  const SimDirectory own_volume = get_directory(1);
  const auto expect_refused = [&](const SimDirectory& volume, const char* cause) {
    get_directory(1) = volume;
    if (!volume.files.empty()) get_directory(1).files[kEmptyDiskMarkerName];
    EXPECT_THAT(get_refusal(kReplace, 1), HasSubstr(cause));
    EXPECT_EQ(get_directory(1).get_used_bytes(), volume.get_used_bytes());
    EXPECT_TRUE(list_disks()[1].volume.value().is_detached);
  };
  expect_refused({}, "the directory is empty, as it is without its mount");
  expect_refused(own_volume, "it is the disk's own volume");
  expect_refused(get_directory(0), "it is the volume of disk 0 of node 0");
  expect_refused(get_directory(1, /*node=*/4), "it is the volume of disk 1 of node 4");
  expect_refused(other_cluster_volume, "it belongs to cluster");
  expect_refused({.files = make_new_volume().files, .can_punch_holes = false}, "deletes would free no space");
  expect_refused({.files = make_new_volume().files, .write_error = absl::PermissionDeniedError("read-only")},
                 "the node cannot write there");
  EXPECT_THAT(get_refusal(kAttach, 1), HasSubstr("it is not the disk's own volume"));
  get_directory(1) = make_new_volume();
  expect_ok(change_disk(kReplace, 1));
  expect_in_use(1);
  drain_disk(1);
  expect_ok(change_disk(kDetach, 1));
  expect_refused(own_volume, "it has the shards of an earlier disk");
}

// The parameter is the number of disks of each node.
class ReplacedHolderTest : public VolumeChangerTest, public testing::WithParamInterface<std::uint8_t> {};
INSTANTIATE_TEST_SUITE_P(, ReplacedHolderTest, testing::Values(1, 2));

TEST_P(ReplacedHolderTest, AWriteFailsIfTheDisksOfFourShardsWereReplaced) {
  config_.node_count = kGroupSize;
  config_.node.disk_count = GetParam();
  config_.controller.groups_per_disk = 1;
  start_cluster();
  for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
  const std::unique_ptr<ObjectWriter> writer = write_without_commit(0);
  const ClusterMap map = fetch_map();
  const Bytes stored_key = make_tenant_key(tenant_, campaign::RegisterClient::get_key_name(0));
  const Group& group = map.groups[KeyLocation(stored_key, map.groups.size()).get_group()];
  const std::span disks = std::span(group.disks).first(4);
  for (const DiskId disk : disks) {
    expect_ok(call_node(disk.node, InjectFault{.kind = FaultKind::kFailDisk, .disk_index = disk.index}).status());
    expect_ok(run_task(cluster_->get_admin().change_disk(disk, kDetach)));
    get_directory(disk.index, disk.node) = make_new_volume();
  }
  for (const DiskId disk : disks) expect_ok(run_task(cluster_->get_admin().change_disk(disk, kReplace)));
  run_for(3s);
  expect_ok(cluster_->wait_until_serving());
  EXPECT_FALSE(run_task(writer->commit({}, get_deadline())).ok());
}

// Nothing else tells a writer that its shard is gone.
TEST_F(VolumeChangerTest, AReplacedDiskIsReportedAsFailedUntilTheMapHasItsStoreId) {
  start_cluster();
  const auto set_controllers_paused = [&](bool is_paused) {
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index) {
      SimProcess& process = cluster_->get_controller_process(index);
      is_paused ? cluster_->pause_process(process) : cluster_->resume_process(process);
    }
  };
  set_controllers_paused(true);
  expect_ok(call_node(0, InjectFault{.kind = FaultKind::kReplaceDisk, .disk_index = 1}).status());
  run_for(1s);
  EXPECT_THAT(call_node(0, ProbeDisks{}).value().failed_disks, testing::ElementsAre(1));
  set_controllers_paused(false);
  run_for(5s);
  EXPECT_THAT(call_node(0, ProbeDisks{}).value().failed_disks, testing::IsEmpty());
}

TEST_F(VolumeChangerTest, ADiskInUseIsNeitherDetachedNorReplaced) {
  start_cluster();
  EXPECT_THAT(get_refusal(kDetach), HasSubstr("disk 0 of node 0 is in use"));
  EXPECT_THAT(get_refusal(kReplace), HasSubstr("disk 0 of node 0 is in use"));
  EXPECT_THAT(get_refusal(kDrain, 2), HasSubstr("node 0 has no disk 2"));
  expect_ok(change_disk(kDrain));
  EXPECT_THAT(get_refusal(kDetach), HasSubstr("is in use"));
  expect_ok(change_disk(kUndrain));
  expect_in_use(0);
}

TEST_F(VolumeChangerTest, NineNodesDrainADiskIntoItsNodeButNotTheLastOne) {
  config_.node_count = kGroupSize;
  start_cluster();
  drain_disk(0);
  EXPECT_THAT(get_refusal(kDrain, 1), HasSubstr("would leave 8 nodes"));
  expect_ok(change_disk(kDetach));
  get_directory(0) = {};
  expect_whole();
  EXPECT_EQ(sum_node_stats(&NodeStats::repaired_bytes), 0);
}

TEST_F(VolumeChangerTest, NothingChangesBeforeTheUpgradeIsFinalized) {
  config_.controller.initial_format_version = kPreviousFormatVersion;
  start_cluster();
  for (const DiskAction action : {kDrain, kAdd, kReplace})
    EXPECT_THAT(get_refusal(action), HasSubstr("tierq upgrade finalize"));
  EXPECT_EQ(list_disks().size(), 2);
}

TEST_F(VolumeChangerTest, ANodeStartsWithoutADetachedDisk) {
  start_cluster();
  fail_disk(1);
  expect_ok(change_disk(kDetach, 1));
  get_directory(1) = {};
  restart_node(0);
  run_for(2s);
  EXPECT_TRUE(list_disks()[1].volume.value().is_detached);
  EXPECT_TRUE(get_directory(1).files.empty());
  get_directory(1) = make_new_volume();
  expect_ok(change_disk(kReplace, 1));
  expect_in_use(1);
}

TEST_F(VolumeChangerTest, AnAttachedDiskKeepsItsShards) {
  config_.node_count = kGroupSize;
  config_.node.disk_count = 1;
  start_cluster();
  expect_ok(call_node(0, InjectFault{FaultKind::kFailDisk}).status());
  expect_ok(change_disk(kDetach));
  expect_ok(change_disk(kAttach));
  expect_in_use(0);
  EXPECT_EQ(sum_node_stats(&NodeStats::repaired_bytes), 0);
}

// The device never completes the writes that it has.
TEST_F(VolumeChangerTest, AHungDeviceIsReplaced) {
  config_.node.simulate_disks = false;
  start_cluster();
  const Epoch boot_epoch = get_boot_epoch();
  get_directory(1).is_hung = true;
  write_all_keys();
  run_for(12s);
  expect_ok(change_disk(kDetach, 1));
  get_directory(1) = make_new_volume();
  expect_ok(change_disk(kReplace, 1));
  expect_in_use(1);
  EXPECT_FALSE(list_disks()[1].is_slow);
  EXPECT_EQ(get_boot_epoch(), boot_epoch);
}

// The parameters are the number of disks of a node, and the index of the one that is changed. With one disk, no other
// can take its slots. The index after the last stands for an addition.
class VolumeCrashTest : public VolumeChangerTest,
                        public testing::WithParamInterface<std::pair<std::uint8_t, std::uint8_t>> {
 protected:
  DiskAction prepare_change() {
    const auto [disk_count, disk_index] = GetParam();
    config_.node_count = kGroupSize;
    config_.node.disk_count = disk_count;
    start_cluster();
    if (disk_index == disk_count) {
      cluster_->configure_disk(0);
    } else {
      fail_disk(disk_index);
      expect_ok(change_disk(kDetach, disk_index));
    }
    get_directory(disk_index) = make_new_volume();
    return disk_index == disk_count ? kAdd : kReplace;
  }

  Task<> start_change(DiskAction action) {
    const control::ChangeVolume request{.change = {.request_id = 1, .disk = {0, GetParam().second}, .action = action}};
    rpc::Peer& peer = cluster_->get_rpc_client().get_peer(cluster_->get_node_address(0));
    is_confirmed_ = (co_await rpc::call(peer, request, cluster_->get_simulator().now() + 100ms)).ok();
  }

  bool is_confirmed_ = false;
};
INSTANTIATE_TEST_SUITE_P(, VolumeCrashTest,
                         testing::Values(std::pair(1, 0), std::pair(2, 0), std::pair(2, 1), std::pair(1, 1)));

TEST_P(VolumeCrashTest, TheChangeNeedsNoRestart) {
  const DiskAction action = prepare_change();
  const Epoch boot_epoch = get_boot_epoch();
  expect_ok(change_disk(action, GetParam().second));
  expect_in_use(GetParam().second);
  // Only the replacement of a node's last working disk makes it register again, which interrupts no disk.
  EXPECT_EQ(get_boot_epoch() > boot_epoch, action == kReplace && GetParam().first == 1);
  restart_node(0);
  expect_in_use(GetParam().second);
}

TEST_P(VolumeCrashTest, AfterAPowerLossTheChangeHasAppliedOrCanBeRepeated) {
  const std::uint8_t disk_index = GetParam().second;
  for (Duration delay{}; !is_confirmed_; delay += 500us) {
    SCOPED_TRACE(to_seconds(delay));
    ASSERT_LT(delay, 20ms);
    const DiskAction action = prepare_change();
    expect_ok(call_node(0, GetNodeStats{}).status());  // Opens the connection.
    TaskScope tasks;
    tasks.spawn(start_change(action));
    run_for(delay);
    kill_node(0);
    restart_node(0);
    run_for(2s);
    expect_ok(cluster_->get_node(0).get_fatal_error());
    if (list_disks().at(disk_index).info.failed) {
      EXPECT_FALSE(is_confirmed_);
      expect_ok(change_disk(action, disk_index));
    }
    expect_in_use(disk_index);
    if (is_confirmed_) break;
    TearDown();
    client_.reset();
  }
}

}  // namespace
}  // namespace tierq
