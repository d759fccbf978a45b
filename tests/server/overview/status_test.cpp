#include <fmt/format.h>

#include "runtime/storage_keys.h"
#include "server/controller/health/headroom.h"
#include "server/monitoring/status_view.h"
#include "server/overview/overview_fixture.h"

namespace tierq {
namespace {

using StatusTest = OverviewTest;
using testing::Contains;
using testing::HasSubstr;

constexpr StorageUsage kTenantUsage{kKeyCount, kKeyCount* kLayout.modeled_size,
                                    kKeyCount* kGroupSize* divide_rounding_up(kLayout.modeled_size, kDataShardCount)};

TEST_F(StatusTest, ClusterWithoutGatewaysIsCritical) {
  run_for(100ms);
  EXPECT_EQ(monitoring::assess_health(fetch_status()).level, "healthy");
  for (std::size_t index = 0; index < cluster.get_gateway_count(); ++index) {
    cluster.kill_process(cluster.get_gateway_process(index));
  }
  run_for(4s);
  EXPECT_EQ(monitoring::assess_health(fetch_status()).level, "critical");

  cluster.kill_process(cluster.get_controller_process(*cluster.find_leader()));
  for (int step = 0; step < 50; ++step) {
    run_for(100ms);
    EXPECT_THAT(monitoring::assess_health(fetch_status()).problems, Contains(HasSubstr("no gateway")));
  }
}

TEST_F(StatusTest, NewLeaderShowsNoZerosForABusyCluster) {
  start_tenant("web", {}, 1);
  run_for(4s);
  const double rate = fetch_tenant("web").activity.operation_rate;
  cluster.kill_process(cluster.get_controller_process(*cluster.find_leader()));
  const Overview overview = fetch_overview({.max_tenant_count = 1, .with_nodes_and_history = true});
  EXPECT_NEAR(overview.tenants.at(0).activity.operation_rate, rate, 0.1 * rate);
  EXPECT_EQ(overview.status.storage, kTenantUsage);
  for (const HistorySample& sample : overview.history) {
    EXPECT_GT(sample.disk_fractions[static_cast<std::size_t>(IoClass::kSilver)], 0);
    EXPECT_GT(sample.tiers[static_cast<std::size_t>(Tier::kSilver)].operation_rate, 0);
  }
}

TEST_F(StatusTest, StorageIsCountedThroughOverwritesRestartsAndRepair) {
  start_tenant("first", {}, 0);
  start_tenant("second", {}, 0);
  const TenantId first = cluster.get_simulator().run_task(cluster.get_admin().get_tenant("first"))->id;
  cluster.get_simulator().run_task(preload_objects(first));

  // Node 1 is as an earlier release left it, without counters.
  WriteBatch batch;
  batch.erase_range(make_storage_key(KeySpace::kUsage), get_prefix_end(make_storage_key(KeySpace::kUsage)));
  cluster.get_node_storage(1).write(std::move(batch), [](const Status& /*status*/) {});
  run_for(1s);
  ASSERT_TRUE(cluster.restart_process(cluster.get_node_process(1)).ok());
  ASSERT_TRUE(cluster.restart_process(cluster.get_node_process(2)).ok());
  cluster.kill_process(cluster.get_node_process(3));
  run_for(3s);
  ASSERT_TRUE(cluster.wait_until_settled().ok());
  run_for(2s);
  EXPECT_EQ(fetch_tenant("first").storage, kTenantUsage);
  EXPECT_EQ(fetch_tenant("second").storage, kTenantUsage);
  EXPECT_EQ(fetch_status().storage.value().object_count, 2 * kKeyCount);

  for (int key = 0; key < kKeyCount; ++key) {
    const RequestContext context{first, cluster.get_gateway_process(0).now() + 5s};
    ASSERT_TRUE(cluster.get_simulator()
                    .run_task(cluster.get_gateway(0).get_objects().delete_object(context, make_key(key)))
                    .ok());
  }
  run_for(2s);
  EXPECT_EQ(fetch_tenant("first").storage, StorageUsage{});
  EXPECT_EQ(fetch_status().storage, kTenantUsage);
}

TEST_F(StatusTest, DrainReportsTheBytesThatItThenMoves) {
  for (int index = 0; index < 10; ++index) start_tenant(fmt::format("tenant-{}", index), {}, 0);
  run_for(2s);
  ASSERT_TRUE(cluster.get_simulator().run_task(cluster.get_admin().change_node(0, NodeAction::kDrain)).ok());
  run_for(200ms);
  const double node_bytes = 10.0 * kTenantUsage.shard_bytes / cluster.get_node_count();
  EXPECT_NEAR(fetch_status().rebalance_backlog_bytes, node_bytes, 0.15 * node_bytes);

  run_for(2s);
  const ClusterStatus status = fetch_status();
  EXPECT_GT(status.rebalance_bytes_per_second, 0);
  EXPECT_TRUE(status.rebalance_eta.has_value());
  ASSERT_TRUE(cluster.wait_until_settled().ok());
  EXPECT_EQ(fetch_status().rebalance_backlog_bytes, 0);
}

TEST_F(StatusTest, PausedRebalanceReportsItsBacklog) {
  start_tenant("web", {}, 0);
  ASSERT_TRUE(cluster.get_simulator().run_task(cluster.get_admin().set_rebalance_paused(true)).ok());
  for (int index = 0; index < 11; ++index) ASSERT_TRUE(cluster.add_node().ok());
  run_for(3s);
  EXPECT_NEAR(fetch_status().rebalance_backlog_bytes, kTenantUsage.shard_bytes / 2.0, 0.03 * kTenantUsage.shard_bytes);
}

TEST_F(StatusTest, QuotaStopsWritesUntilObjectsAreDeletedAndSurvivesTheControllers) {
  start_tenant("web", {}, 0);
  Simulator& simulator = cluster.get_simulator();
  const TenantChange change{
      .action = TenantAction::kSet, .name = "web", .terms = {.quota_bytes = kTenantUsage.byte_count}};
  const TenantId tenant = simulator.run_task(cluster.get_admin().change_tenants({change}))->front().id;
  for (std::size_t index = 0; index < cluster.get_controller_count(); ++index) {
    ASSERT_TRUE(cluster.restart_process(cluster.get_controller_process(index)).ok());
  }
  ObjectService& objects = cluster.get_gateway(0).get_objects();
  const auto make_context = [&] { return RequestContext{tenant, cluster.get_gateway_process(0).now() + 5s}; };
  run_for(6s);
  EXPECT_TRUE(absl::IsOutOfRange(simulator.run_task(objects.create_object(make_context(), "new", kLayout)).status()));
  RequestContext exempt_context = make_context();
  exempt_context.is_quota_exempt = true;
  EXPECT_TRUE(simulator.run_task(objects.create_object(exempt_context, "new", kLayout)).ok());
  EXPECT_TRUE(simulator.run_task(objects.delete_object(make_context(), make_key(0))).ok());
  run_for(4s);
  EXPECT_TRUE(simulator.run_task(objects.create_object(make_context(), "new", kLayout)).ok());
}

TEST(IgnoredSettingsTest, SettingsThatOnlyApplyAtCreationAreNamed) {
  EXPECT_THAT(find_ignored_settings({}, {}, PlacementSettings{100, 0}), testing::IsEmpty());
  EXPECT_THAT(
      find_ignored_settings({.disk_profile = {.io_time = 8ms}, .scatter_width = 20}, {}, PlacementSettings{100, 0}),
      testing::ElementsAre(HasSubstr("disk.io_time = 0.008s has no effect"), HasSubstr("scatter_width = 20")));
}

TEST(HeadroomTest, NamesTheRackWhoseLossStopsWrites) {
  ClusterMap map{.groups = {Group()}};
  for (NodeId node = 0; node < kGroupSize; ++node) {
    map.nodes.push_back({.rack = fmt::format("r{}", node % 4)});
    map.groups[0].disks[node].node = node;
  }
  const ClusterStatus status{.capacity = 1100,
                             .total_reservation = 600,
                             .group_count = 1,
                             .outlook = compute_failure_outlook(map, {100, 300, 100, 100, 100, 100, 100, 100, 100})};
  EXPECT_EQ(monitoring::format_headroom(status),
            R"(280 units/s now, -40 without two nodes, -40 without rack "r1"; WARNING: while rack "r0" is down, 100% )"
            "of the keys take writes only with temporary members (five racks avoid that)");
  map.nodes[8].rack = "r4";
  EXPECT_EQ(compute_failure_outlook(map, std::vector<double>(kGroupSize)).rack.value().blocked_group_count, 0);
}

TEST(StatusViewTest, CapacityOfUnsimulatedDisksIsNotCalledMeasured) {
  const monitoring::Json capacity =
      monitoring::describe_status({.capacity = 5, .unmeasured_node_count = 1})["capacity"];
  EXPECT_TRUE(capacity["measured"].is_null());
  EXPECT_EQ(capacity["effective"], 5);
}

}  // namespace
}  // namespace tierq
