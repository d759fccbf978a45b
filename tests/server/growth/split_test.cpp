#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "control/client/quota_messages.h"
#include "control/placement/map_checks.h"
#include "server/health/health_fixture.h"
#include "storage/campaign/operator_mistakes.h"

namespace tierq {
namespace {

class SplitTest : public HealthFixture {
 protected:
  SplitTest() {
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
    config_.controller.out_timeout = 2s;
    shorten_collection();
  }

  void request_splits(std::uint8_t split_count) {
    cluster_->set_groups_per_disk(config_.controller.groups_per_disk << split_count);
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      expect_ok(cluster_->restart_process(cluster_->get_controller_process(index)));
  }

  SplitState get_split_state() {
    const std::optional<std::size_t> leader = cluster_->find_leader();
    return leader ? cluster_->get_controller(*leader).get_map().split : SplitState();
  }

  void split_groups(std::uint8_t split_count) {
    request_splits(split_count);
    ASSERT_TRUE(wait_until([&] { return get_split_state().count == split_count; }));
  }

  std::size_t count_listed_keys() {
    return run_task(get_objects().list_objects(make_context(), {"", "z"}, 1000)).value().objects.size();
  }

  void delete_all_keys_and_expect_clean() {
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
    expect_clean(2min);
  }
};

TEST_F(SplitTest, FourfoldGrowthUnderLoadKeepsTheSlotsPerDiskAndFailsNoRequest) {
  config_.node_count = 12;
  config_.controller.groups_per_disk = 12;
  start_cluster();
  client_->set_success_required(true);
  client_->start_workers(0, 2);
  while (cluster_->get_node_count() < 48) expect_ok(cluster_->add_node().status());
  int max_slot_count = 0;
  const auto is_finished = [&] {
    const ClusterMap map = fetch_map();
    for (const auto& [disk, count] : count_disk_slots(map)) max_slot_count = std::max(max_slot_count, count);
    return map.split.count == 2 && get_spread(count_disk_slots(map)) <= 1;
  };
  EXPECT_TRUE(wait_until(is_finished));
  client_->stop_workers();
  expect_whole();
  EXPECT_EQ(fetch_map().groups.size(), 64);
  EXPECT_LE(max_slot_count, 24);
  read_all_keys();
  delete_all_keys_and_expect_clean();
}

TEST_F(SplitTest, NothingSplitsBeforeTheUpgradeIsFinalized) {
  config_.controller.initial_format_version = kPreviousFormatVersion;
  start_cluster();
  request_splits(1);
  run_for(10s);
  EXPECT_EQ(get_split_state(), SplitState());
  expect_ok(run_task(cluster_->get_admin().finalize_upgrade()));
  EXPECT_TRUE(wait_until([&] { return get_split_state().count == 1; }));
  expect_whole();
  read_all_keys();
}

TEST_F(SplitTest, ASplitMovesNoShardAndKeepsTheUsage) {
  config_.reports_usage = true;
  start_cluster();
  run_for(10s);
  const std::optional<StorageUsage> usage = fetch_status().storage;
  split_groups(3);
  expect_whole();
  run_for(10s);
  EXPECT_EQ(fetch_status().storage, usage);
  EXPECT_EQ(sum_node_stats(&NodeStats::repaired_bytes), 0);
  EXPECT_EQ(count_listed_keys(), kKeyCount);
}

// With nine nodes, one that is out keeps its slots.
class MissedSplitTest : public SplitTest, public testing::WithParamInterface<std::optional<RestartDisk>> {};

TEST_P(MissedSplitTest, TwoNodesThatMissedTwoSplitsCatchUp) {
  config_.node_count = kGroupSize;
  start_cluster();
  for (NodeId node = 0; node < 2; ++node) cluster_->save_disk_snapshot(node);
  write_all_keys();
  for (NodeId node = 0; node < 2; ++node) cluster_->pause_process(cluster_->get_node_process(node));
  request_splits(3);  // The disks that are out do not count, so the third waits for their return.
  ASSERT_TRUE(wait_until([&] { return get_split_state().count == 2; }));
  for (std::uint32_t key = 0; key < kKeyCount; key += 2) expect_ok(client_->delete_key(key));
  for (NodeId node = 0; node < 2; ++node)
    GetParam() ? restart_node(node, *GetParam()) : cluster_->resume_process(cluster_->get_node_process(node));
  expect_whole();
  kill_node(7);
  kill_node(8);
  read_all_keys();
  EXPECT_EQ(count_listed_keys(), kKeyCount / 2);
}

INSTANTIATE_TEST_SUITE_P(, MissedSplitTest,
                         testing::Values(std::nullopt, RestartDisk::kSame, RestartDisk::kStale, RestartDisk::kEmpty));

// Node 0 has every record, and is paused during the split. Node 1 runs.
using KnownIssueMissedSplit = SplitTest;

TEST_F(KnownIssueMissedSplit, ANodeCountsItsRecordsInSteps) {
  constexpr std::uint64_t kObjectCount = 4000;
  config_.node_count = kGroupSize;
  config_.node.sweep_interval = 1h;
  start_cluster();
  for (std::uint64_t index = 0; index < kObjectCount; ++index) expect_ok(try_put(std::to_string(index)));
  // Of the reads of `node` in one millisecond, until it has had the split for a second.
  const auto count_max_reads = [&](NodeId node) {
    std::uint64_t max_count = 0;
    for (int step = 0; step < 1000; step += get_split_state().count) {
      const std::uint64_t start_count = cluster_->get_node_disk(node).get_read_count();
      run_for(1ms);
      max_count = std::max(max_count, cluster_->get_node_disk(node).get_read_count() - start_count);
    }
    return max_count;
  };
  cluster_->pause_process(cluster_->get_node_process(0));
  request_splits(1);
  EXPECT_LT(count_max_reads(1), kObjectCount / 2);
  cluster_->resume_process(cluster_->get_node_process(0));
  const std::uint64_t read_count = count_max_reads(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(read_count, kObjectCount / 2), "read_count");
}

TEST_F(SplitTest, MembersThatJoinedBeforeASplitAreSourcesAfterARestartOfAllNodes) {
  config_.node_count = kGroupSize;
  start_cluster();
  for (NodeId node = 0; node < kGroupSize; ++node) {
    replace_disks(node);
    expect_whole();
  }
  split_groups(2);
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node, CrashKind::kPowerLoss);
  for (NodeId node = 0; node < kGroupSize; ++node) restart_node(node);
  expect_whole();
  read_all_keys();
}

TEST_F(SplitTest, AGatewayWithoutControllersLearnsOfASplitFromTheNodes) {
  start_cluster();
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index) {
    cluster_->get_simulator().get_network().add_partition({&cluster_->get_gateway_process(0)},
                                                          {&cluster_->get_controller_process(index)});
  }
  split_groups(2);
  EXPECT_EQ(count_listed_keys(), kKeyCount);
  write_all_keys();
  read_all_keys();
}

TEST_F(SplitTest, AWriteThatSpansASplitAndTwoLossesRestoresAllItsStripes) {
  config_.controller.out_timeout = 1h;
  config_.controller.write_timeout = 1h;
  config_.node_count = 13;
  start_cluster();
  replace_disks(12);
  expect_whole();
  const Epoch start_epoch = fetch_map().epoch;  // Above that of every other write.
  constexpr std::uint32_t kStripeCount = 40;
  const Layout layout{100ULL * kStripeCount, kStripeCount * kStripeSize};
  const auto writer = run_task(get_objects().create_object(make_context(), "large", layout)).value();
  for (std::uint32_t stripe = 0; stripe < kStripeCount; ++stripe)
    expect_ok(run_task(writer->write_stripe(stripe, Bytes(100, 'x'), get_deadline())));
  split_groups(1);
  kill_node(0);
  kill_node(1);
  expect_ok(run_task(writer->commit({}, get_deadline())));
  run_for(1s);
  std::map<Bytes, std::set<std::uint8_t>> shard_indexes;
  for (NodeId node = 2; node < cluster_->get_node_count(); ++node) {
    const auto entries = ShardCatalog(cluster_->get_node_storage(node), 0).scan_catalog(nullptr, 100'000);
    for (const CatalogEntry& entry : entries.value()) {
      if (entry.id.version.epoch >= start_epoch) shard_indexes[entry.id.key].insert(entry.id.shard_index);
    }
  }
  EXPECT_EQ(shard_indexes.size(), kStripeCount);
  for (const auto& [key, indexes] : shard_indexes) EXPECT_GE(indexes.size(), 8);
}

TEST_F(SplitTest, AQuotaIsNeitherReachedNorLiftedByASplit) {
  config_.reports_usage = true;
  start_cluster();
  const auto fill_tenant = [&](std::string name, std::uint64_t quota_percentage) {
    constexpr int kObjectCount = 50;
    const std::uint64_t quota = kObjectCount * kSmallLayout.modeled_size * quota_percentage / 100;
    tenant_ = cluster_->add_tenants({{.name = std::move(name), .terms = {.quota_bytes = quota}}}).value().front().id;
    for (int index = 0; index < kObjectCount; ++index) expect_ok(try_put(std::to_string(index)));
    return tenant_;
  };
  const TenantId full_tenant = fill_tenant("full", 100);
  const TenantId other_tenant = fill_tenant("other", 101);
  run_for(5s);
  const auto try_write = [&](TenantId tenant) {
    tenant_ = tenant;
    return run_task(get_objects().create_object(make_context(), "new", kSmallLayout)).status();
  };
  request_splits(3);
  for (int step = 0; step < 300; ++step, run_for(50ms)) {
    ASSERT_TRUE(absl::IsOutOfRange(try_write(full_tenant)));
    ASSERT_TRUE(try_write(other_tenant).ok());
  }
  EXPECT_EQ(get_split_state().count, 3);

  // A keeper with an earlier map would take the half of a group for the whole.
  const NodeId member = fetch_map().groups[0].disks[0].node;
  EXPECT_EQ(call_node(member, control::ListGroupBytes()).value().split_count, 3);
  expect_ok(call_node(member, control::SumTenantBytes{.groups = {0}, .split_count = 3}).status());
  EXPECT_FALSE(call_node(member, control::SumTenantBytes{.groups = {0}, .split_count = 2}).ok());
}

TEST_F(SplitTest, VolumesFromBeforeASplitRestoreGroupsThatLostAllMembers) {
  config_.node_count = kGroupSize;
  config_.controller.write_timeout = 1h;
  start_cluster();
  run_for(2s);
  std::vector<SimDisk> volumes;
  volumes.reserve(kGroupSize);
  for (NodeId node = 0; node < kGroupSize; ++node) volumes.push_back(cluster_->get_node_disk(node));
  // A snapshot of a node's last process would restore no slot, because its write count shows that it is not the latest.
  for (NodeId node = 0; node < kGroupSize; ++node) {
    expect_ok(cluster_->restart_process(cluster_->get_node_process(node)));
    expect_whole();
  }
  split_groups(2);
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  for (NodeId node = 0; node < kGroupSize; ++node) kill_node(node);
  for (NodeId node = 0; node < kGroupSize; ++node) replace_disks(node);
  expect_ok(campaign::OperatorMistakes(*cluster_).import_volumes(volumes, {.is_latest = true}));
  expect_whole();
  read_all_keys();
}

TEST_F(SplitTest, ARecoveryWithABackupFromBeforeASplitKeepsTheSplit) {
  start_cluster();
  const Bytes backup = run_task(cluster_->get_admin().fetch_backup()).value();
  split_groups(1);
  expect_ok(cluster_->add_node().status());
  expect_whole();
  write_all_keys();
  campaign::OperatorMistakes mistakes(*cluster_);
  mistakes.restore_consensus({}, /*restart_controllers=*/true);
  cluster_->reset_start_epochs();
  run_for(5s);
  expect_ok(mistakes.recover_state(backup).status());
  expect_whole();
  EXPECT_EQ(get_split_state().count, 1);
  read_all_keys();
}

TEST(UsageLedgerSplitTest, BothHalvesOfAFrozenGroupAreFrozen) {
  ClusterMap map{.groups = std::vector<Group>(12), .split = {.count = 2}};
  UsageLedger ledger{.frozen = {{.groups = {1, 5}}}, .split_count = 1};
  EXPECT_EQ(ledger.get_group(map, 11), 5);
  ledger.apply_splits(map);
  EXPECT_THAT(ledger.frozen[0].groups, testing::ElementsAre(1, 5, 7, 11));
  EXPECT_EQ(ledger.get_group(map, 11), 11);
}

}  // namespace
}  // namespace tierq
