#include <set>

#include "control/client/recovery_messages.h"
#include "control/client/tenant_table.h"
#include "control/placement/group_quorum.h"
#include "runtime/storage_keys.h"
#include "server/controller/health/storage_table.h"
#include "server/gateway/object/object_store.h"
#include "server/health/health_fixture.h"

namespace tierq {
namespace {

// `tenant_` has a quota of `kQuotaStripeCount` stripes.
class QuotaTest : public HealthFixture {
 protected:
  static constexpr std::uint32_t kQuotaStripeCount = 10;

  explicit QuotaTest(std::size_t cell_count = 1, std::size_t gateway_count = 1) {
    config_.gateway_count = gateway_count;
    config_.node_count = 12 * cell_count;
    if (cell_count > 1) config_.controller.scatter_width = 11;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 100;
    config_.reports_usage = true;
    start_cluster();
    tenant_ = add_tenant_with_quota("limited");
  }

  TenantId add_tenant_with_quota(std::string name) {
    const TenantChange change{.name = std::move(name), .terms = {.quota_bytes = kQuotaStripeCount * kStripeSize}};
    return cluster_->add_tenants({change}).value().front().id;
  }

  // Writes all stripes, each with 100 real bytes, and does not commit.
  std::unique_ptr<ObjectWriter> write_stripes(const Bytes& key, std::uint32_t stripe_count) {
    const Layout layout{100ULL * stripe_count, stripe_count * kStripeSize};
    auto writer = run_task(get_objects().create_object(make_context(), key, layout)).value();
    for (std::uint32_t stripe = 0; stripe < stripe_count; ++stripe)
      expect_ok(run_task(writer->write_stripe(stripe, Bytes(100, 'x'), get_deadline())));
    return writer;
  }

  void put_object(const Bytes& key, std::uint32_t stripe_count) {
    expect_ok(run_task(write_stripes(key, stripe_count)->commit({}, get_deadline())));
  }

  Status try_new_write() { return run_task(get_objects().create_object(make_context(), "new", kSmallLayout)).status(); }

  Status try_set_quota(std::optional<std::uint64_t> byte_count) {
    const TenantChange change{.action = TenantAction::kSet,
                              .name = "limited",
                              .terms = {.quota_bytes = byte_count},
                              .remove_quota = !byte_count};
    return run_task(cluster_->get_admin().change_tenants({change})).status();
  }

  void set_quota(std::optional<std::uint64_t> byte_count) { expect_ok(try_set_quota(byte_count)); }

  void cut_off_gateway_from_controllers() {
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index) {
      cluster_->get_simulator().get_network().add_partition({&cluster_->get_gateway_process(0)},
                                                            {&cluster_->get_controller_process(index)});
    }
  }

  void partition_controllers_from_nodes() {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index) {
        cluster_->get_simulator().get_network().add_partition({&cluster_->get_node_process(node)},
                                                              {&cluster_->get_controller_process(index)});
      }
    }
  }

  void cut_off_controllers_from_all_nodes() {
    partition_controllers_from_nodes();
    ASSERT_TRUE(wait_until([&] { return std::ranges::none_of(fetch_map().nodes, &NodeInfo::up); }));
  }

  // Returns as soon as the gateway serves.
  void restart_gateway() {
    expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
    ASSERT_TRUE(wait_until([&] { return cluster_->get_gateway(0).is_ready(); }));
  }

  // Adds tenants with one stripe less than their quota, in one object.
  std::vector<TenantId> add_nearly_full_tenants() {
    std::vector<TenantId> tenants;
    for (int index = 0; index < 30; ++index) {
      tenant_ = tenants.emplace_back(add_tenant_with_quota("tenant-" + std::to_string(index)));
      put_object("archive", kQuotaStripeCount - 1);
    }
    return tenants;
  }

  void put_objects(const std::vector<TenantId>& tenants, const Bytes& key, std::uint32_t stripe_count) {
    for (const TenantId tenant : tenants) {
      tenant_ = tenant;
      put_object(key, stripe_count);
    }
  }

  std::size_t count_refused_tenants(const std::vector<TenantId>& tenants) {
    return std::ranges::count_if(tenants, [&](TenantId tenant) {
      tenant_ = tenant;
      const Status status = try_new_write();
      if (!status.ok()) expect_refusal(status);
      return !status.ok();
    });
  }

  static void expect_refusal(const Status& status) { EXPECT_TRUE(absl::IsOutOfRange(status)) << status; }
};

TEST_F(QuotaTest, TenantsBelowTheirQuotaWriteWhileTwoNodesAreDown) {
  std::vector<TenantId> tenants;
  for (int index = 0; index < 200; ++index) {
    tenant_ = tenants.emplace_back(add_tenant_with_quota("tenant-" + std::to_string(index)));
    put_object("archive", kQuotaStripeCount - 1);
  }
  kill_node(0);
  kill_node(1);
  run_for(10s);
  Status status;
  for (const TenantId tenant : tenants) {
    tenant_ = tenant;
    status.Update(try_new_write());
  }
  expect_ok(status);
}

// The groups wait for their silent members for 6 s before they vote.
TEST_F(QuotaTest, RestartedGroupsAreCountedBeforeTheyVote) {
  put_object("archive", kQuotaStripeCount);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node);
  run_for(10s);
  for (NodeId node = 2; node < cluster_->get_node_count(); ++node) restart_node(node);
  QuotaGuard& guard = dynamic_cast<ObjectStore&>(get_objects()).get_quotas();
  expect_ok(run_task(guard.wait_for_ledger(make_context(), 0)));
  for (std::uint64_t group = 0; group < fetch_map().groups.size(); ++group)
    EXPECT_FALSE(guard.needs_ledger(make_context(), group)) << group;
  expect_refusal(guard.check_quota(make_context()));
}

TEST_F(QuotaTest, TenantsAtTheirQuotaAreRefusedWhileTwoNodesAreDownUntilTheyDelete) {
  std::vector<TenantId> tenants;
  for (int index = 0; index < 20; ++index) {
    tenant_ = tenants.emplace_back(add_tenant_with_quota("tenant-" + std::to_string(index)));
    put_object("archive", kQuotaStripeCount - 1);
    put_object("recent", 1);
  }
  run_for(5s);
  kill_node(0);
  kill_node(1);
  run_for(5s);
  for (const TenantId tenant : tenants) {
    tenant_ = tenant;
    expect_refusal(try_new_write());
    expect_ok(run_task(get_objects().delete_object(make_context(), "recent")));
  }
  run_for(5s);
  for (const TenantId tenant : tenants) {
    tenant_ = tenant;
    expect_ok(try_new_write());
  }
}

TEST_F(QuotaTest, WritesInProgressAreRefusedOnceTheQuotaIsReached) {
  const auto unwritten = run_task(get_objects().create_object(make_context(), "a", {200, 2 * kStripeSize})).value();
  const auto small = write_stripes("b", 1);
  const auto spread = write_stripes("c", 3);
  put_object("first", kQuotaStripeCount);
  run_for(15s);
  expect_refusal(try_new_write());
  for (const std::uint32_t stripe : {0, 1})
    expect_refusal(run_task(unwritten->write_stripe(stripe, Bytes(100, 'x'), get_deadline())));
  expect_refusal(run_task(small->commit({}, get_deadline())));
  expect_refusal(run_task(spread->commit({}, get_deadline())));
  for (const char* key : {"b", "c"})
    EXPECT_TRUE(absl::IsNotFound(run_task(get_objects().head_object(make_context(), key)).status()));
}

TEST_F(QuotaTest, SlowWriteThatPassesTheQuotaByItselfIsCommitted) {
  const auto writer = write_stripes("large", 2 * kQuotaStripeCount);
  run_for(15s);
  expect_ok(run_task(writer->commit({}, get_deadline())));
}

TEST_F(QuotaTest, EmptyObjectIsRefusedAndExemptValueIsNot) {
  put_object("first", kQuotaStripeCount);
  run_for(15s);
  expect_refusal(run_task(get_objects().create_object(make_context(), "empty", Layout::for_size(0))).status());
  RequestContext context = make_context();
  context.is_quota_exempt = true;
  const auto writer = run_task(get_objects().create_object(context, "exempt", Layout::for_size(1))).value();
  expect_ok(run_task(writer->write_stripe(0, "x", get_deadline())));
  expect_ok(run_task(writer->commit({}, get_deadline())));
}

class LeaderlessQuotaTest : public QuotaTest {
 protected:
  void kill_controllers() {
    run_for(3s);
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      cluster_->kill_process(cluster_->get_controller_process(index));
  }
};

TEST_F(LeaderlessQuotaTest, AppliesWhileNoControllerLeads) {
  kill_controllers();
  put_object("first", kQuotaStripeCount);
  run_for(1min);
  expect_refusal(try_new_write());
}

TEST_F(LeaderlessQuotaTest, AppliesAtAGatewayThatRestarts) {
  put_object("first", kQuotaStripeCount);
  kill_controllers();
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  EXPECT_TRUE(wait_until([&] { return absl::IsOutOfRange(try_new_write()); }, 10s));
}

TEST_F(LeaderlessQuotaTest, AppliesToTheFirstWriteAfterAGatewayRestarts) {
  put_object("first", kQuotaStripeCount);
  const TenantId full_tenant = std::exchange(tenant_, add_tenant_with_quota("other"));
  put_object("first", kQuotaStripeCount - 1);
  kill_controllers();
  restart_gateway();
  expect_ok(try_new_write());
  tenant_ = full_tenant;
  expect_refusal(try_new_write());
}

TEST_F(LeaderlessQuotaTest, FirstWriteLongAfterTheLastLeaderFollowsTheCurrentUsage) {
  put_object("first", kQuotaStripeCount);
  kill_controllers();
  expect_ok(run_task(get_objects().delete_object(make_context(), "first")));
  run_for(1min);
  expect_ok(try_new_write());
}

TEST_F(LeaderlessQuotaTest, RefusalOutlastsAPartitionFromTheNodes) {
  put_object("first", kQuotaStripeCount);
  kill_controllers();
  run_for(10s);
  expect_refusal(try_new_write());
  cluster_->isolate_process(cluster_->get_gateway_process(0));
  run_for(10s);
  cluster_->heal_partitions();
  Status status;
  EXPECT_TRUE(wait_until([&] {
    status = try_new_write();
    return !absl::IsUnavailable(status) && !absl::IsDeadlineExceeded(status);
  }));
  expect_refusal(status);
}

TEST_F(LeaderlessQuotaTest, QuotaThatChangedWhileTheGatewayWasStoppedApplies) {
  put_object("first", kQuotaStripeCount - 1);
  run_for(3s);
  cluster_->kill_process(cluster_->get_gateway_process(0));
  set_quota(kStripeSize);
  kill_controllers();
  restart_gateway();
  run_for(10s);
  try_new_write().IgnoreError();
  run_for(2s);
  expect_refusal(try_new_write());
}

// The larger table makes the nodes append the second change to their snapshots.
TEST_F(LeaderlessQuotaTest, NodesStoreAQuotaBeforeItsCommandSucceeds) {
  for (int index = 0; index < 50; ++index) add_tenant_with_quota("tenant-" + std::to_string(index));
  set_quota(1234);
  cluster_->kill_process(cluster_->get_gateway_process(0));
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node);
  kill_controllers();
  std::size_t node_count = 0;
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    expect_ok(cluster_->restart_process(cluster_->get_node_process(node)));
    run_for(1s);
    const FeedUpdate update = call_node(node, control::ReadReplica{.kind = control::FeedKind::kTenants,
                                                                   .attachment_version = 0,
                                                                   .is_recovery = true})
                                  .value();
    const QuotaList quotas = wire::decode<QuotaList>(update.attachment.value().data).value();
    node_count += std::ranges::count_if(
        quotas, [&](const TenantQuota& quota) { return quota.tenant == tenant_ && quota.byte_count == 1234; });
  }
  EXPECT_GE(node_count, kGroupMajority);
}

TEST_F(LeaderlessQuotaTest, CountsExactlyWhileTwoNodesAreDown) {
  const std::vector<TenantId> tenants = add_nearly_full_tenants();
  kill_controllers();
  for (const NodeId node : {0, 1}) kill_node(node);
  run_for(10s);
  EXPECT_EQ(count_refused_tenants(tenants), 0);
  put_objects(tenants, "last", 1);
  run_for(3s);
  EXPECT_EQ(count_refused_tenants(tenants), tenants.size());
}

TEST_F(LeaderlessQuotaTest, CountsAtNodesThatAreDownInTheLastMap) {
  put_object("first", kQuotaStripeCount);
  const TenantId full_tenant = std::exchange(tenant_, add_tenant_with_quota("other"));
  cut_off_controllers_from_all_nodes();
  kill_controllers();
  run_for(10s);
  expect_ok(try_new_write());
  tenant_ = full_tenant;
  expect_refusal(try_new_write());
}

TEST_F(LeaderlessQuotaTest, IgnoresEarlierMembersThatHaveAnOutdatedMap) {
  const std::vector<TenantId> tenants = add_nearly_full_tenants();
  for (const NodeId node : {0, 1, 2}) cluster_->isolate_process(cluster_->get_node_process(node));
  run_for(5s);
  for (const NodeId node : {0, 1, 2}) expect_ok(change_node(node, NodeAction::kDeclareLost));
  for (const NodeId node : {0, 1, 2}) ASSERT_TRUE(wait_until_drained(node));
  run_for(10s);
  put_objects(tenants, "last", 1);
  kill_controllers();
  cluster_->heal_partitions();
  for (const NodeId node : {0, 1, 2}) {
    for (NodeId other = 3; other < cluster_->get_node_count(); ++other) {
      cluster_->get_simulator().get_network().add_partition({&cluster_->get_node_process(node)},
                                                            {&cluster_->get_node_process(other)});
    }
  }
  for (int second = 0; second < 20; ++second) {
    run_for(1s);
    ASSERT_EQ(count_refused_tenants(tenants), tenants.size()) << second;
  }
}

TEST_F(LeaderlessQuotaTest, DeleteEndsARefusalOfTheLastLeader) {
  put_object("first", kQuotaStripeCount);
  run_for(5s);
  kill_controllers();
  run_for(15s);
  expect_refusal(try_new_write());
  expect_ok(run_task(get_objects().delete_object(make_context(), "first")));
  run_for(5s);
  expect_ok(try_new_write());
}

TEST_F(LeaderlessQuotaTest, OverwritesAndLostNodesRefuseNoTenantBelowItsQuota) {
  kill_controllers();
  for (int round = 0; round < 6; ++round) {
    if (round >= 4) kill_node(static_cast<NodeId>(round));
    put_object("archive", kQuotaStripeCount - 1);
    run_for(10s);
    expect_ok(try_new_write());
  }
}

// One of the nodes is the keeper, and one the gateway's source.
TEST_F(LeaderlessQuotaTest, NoWriteWaitsDuringThePauseOfAnyNode) {
  kill_controllers();
  expect_ok(try_new_write());
  const QuotaGuard& guard = dynamic_cast<ObjectStore&>(get_objects()).get_quotas();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    cluster_->get_node_process(node).pause();
    for (int step = 0; step < 61; ++step) {
      run_for(100ms);
      ASSERT_FALSE(guard.needs_ledger(make_context(), 0)) << "node " << node << ", step " << step;
    }
    cluster_->get_node_process(node).resume();
  }
}

using QuotaAfterLeaderLossTest = HealthFixture;

TEST_F(QuotaAfterLeaderLossTest, AppliesWithinThreeSecondsDirectlyAfterTheLossOfTheLeader) {
  config_.reports_usage = true;
  start_cluster();
  const TenantChange change{.name = "limited", .terms = {.quota_bytes = kSmallLayout.modeled_size}};
  tenant_ = cluster_->add_tenants({change}).value().front().id;
  run_for(3s);
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  expect_ok(try_put("first"));
  run_for(3s);
  EXPECT_TRUE(absl::IsOutOfRange(try_put("second")));
  run_for(5s);
  EXPECT_TRUE(absl::IsOutOfRange(try_put("third")));
}

// The parameter is the time in milliseconds before the fault, which shifts it against the reports and measurements.
class QuotaLagTest : public LeaderlessQuotaTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr std::size_t kLagSeconds = 3;

  // In each second after the fault, one tenant reaches its quota and another one deletes an object.
  void expect_bounded_lag(const std::function<void()>& inject_fault) {
    std::vector<TenantId> writing_tenants = add_nearly_full_tenants();
    const std::size_t step_count = writing_tenants.size() / 2;
    std::vector<TenantId> deleting_tenants;
    for (; writing_tenants.size() > step_count; writing_tenants.pop_back())
      deleting_tenants.push_back(writing_tenants.back());
    put_objects(deleting_tenants, "last", 1);
    run_for(3s + std::chrono::milliseconds(GetParam()));
    inject_fault();
    for (std::size_t step = 0; step < step_count; ++step) {
      if (step >= kLagSeconds) {
        EXPECT_EQ(count_refused_tenants({writing_tenants[step - kLagSeconds]}), 1) << step;
        EXPECT_EQ(count_refused_tenants({deleting_tenants[step - kLagSeconds]}), 0) << step;
      }
      put_objects({writing_tenants[step]}, "last", 1);
      tenant_ = deleting_tenants[step];
      expect_ok(run_task(get_objects().delete_object(make_context(), "last")));
      run_for(1s);
    }
  }
};

TEST_P(QuotaLagTest, StaysWithinThreeSecondsWhenTheControllersFail) {
  expect_bounded_lag([this] { kill_controllers(); });
}

TEST_P(QuotaLagTest, StaysWithinThreeSecondsWhenTheLeaderIsCutOffFromTheNodes) {
  expect_bounded_lag([this] { partition_controllers_from_nodes(); });
}

INSTANTIATE_TEST_SUITE_P(FaultTimes, QuotaLagTest, testing::Values(0, 250, 500, 750));

TEST_F(LeaderlessQuotaTest, LedgerAppliesUntilItExpiresIfNoNodeAnswers) {
  kill_controllers();
  expect_ok(try_new_write());
  cluster_->isolate_process(cluster_->get_gateway_process(0));
  QuotaGuard& guard = dynamic_cast<ObjectStore&>(get_objects()).get_quotas();
  run_for(2s);
  EXPECT_FALSE(guard.needs_ledger(make_context(), 0));
  run_for(3s);
  EXPECT_TRUE(absl::IsUnavailable(run_task(guard.wait_for_ledger(make_context(), 0))));
}

TEST(StorageReportIntervalTest, FollowsTheNodeCountAndNotTheHighestId) {
  for (const auto& [node_count, expected_interval] : {std::pair(12, 1s), std::pair(600, 3s)}) {
    ClusterMap map{.epoch = 1};
    map.nodes.resize(5001);
    map.nodes.resize(5001 + node_count, {.address = "node:1", .up = true});
    StorageTable storage(map);
    storage.remove_stale_reports();
    storage.store_report(5001, {});
    EXPECT_EQ(storage.get_schedule().next_report_delay, expected_interval);
  }
}

// Three cells. `tenant_` has a quota of 100 small objects.
class CellOutageQuotaTest : public QuotaTest {
 protected:
  // Exceeds the share of one of two cells. With that many in the stopped cell, the total reaches the quota first.
  static constexpr std::size_t kCellObjectCount = 60;

  explicit CellOutageQuotaTest(int cell_count = 3, std::size_t gateway_count = 1)
      : QuotaTest(cell_count, gateway_count) {
    set_quota(100 * kSmallLayout.modeled_size);
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      if (map_.nodes[node].cell == 0) cell_nodes_.push_back(node);
    }
  }

  void kill_cell(Duration delay_per_node = 0s) {
    run_for(3s);
    for (const NodeId node : cell_nodes_) {
      kill_node(node);
      run_for(delay_per_node);
    }
    run_for(10s);
  }

  void restart_cell() {
    for (const NodeId node : cell_nodes_) restart_node(node);
  }

  void replace_leader() {
    cluster_->kill_process(cluster_->get_controller_process(cluster_->find_leader().value()));
    run_for(15s);
  }

  void restart_controllers() {
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      expect_ok(cluster_->restart_process(cluster_->get_controller_process(index)));
    run_for(15s);
  }

  // Pauses one leader after the other until `successor` leads.
  void elect_controller(std::size_t successor) {
    for (int attempt = 0; attempt < 30 && cluster_->find_leader() != successor; ++attempt) {
      SimProcess& leader = cluster_->get_controller_process(cluster_->find_leader().value());
      leader.pause();
      run_for(5s);
      leader.resume();
      run_for(5s);
    }
    ASSERT_EQ(cluster_->find_leader(), successor);
  }

  std::size_t find_follower() { return (cluster_->find_leader().value() + 1) % cluster_->get_controller_count(); }

  // The command commits its change, but fails because a cell's nodes cannot store it.
  void set_quota_during_outage(std::optional<std::uint64_t> byte_count) {
    EXPECT_TRUE(absl::IsUnavailable(try_set_quota(byte_count)));
  }

  void pause_controllers() {
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      cluster_->get_controller_process(index).pause();
  }

  ObjectService& get_gateway_objects() { return cluster_->get_gateway(gateway_index_).get_objects(); }

  RequestContext make_gateway_context(Duration timeout = 10s) {
    return {.tenant = tenant_, .deadline = cluster_->get_gateway_process(gateway_index_).now() + timeout};
  }

  [[nodiscard]] bool is_group_in_cell(GroupId group) const {
    return map_.nodes[map_.groups[group].disks[0].node].cell == 0;
  }

  // The number of objects that the groups outside `cell_nodes_` may hold while those are frozen.
  [[nodiscard]] std::size_t get_remaining_share() const {
    std::size_t group_count = 0;
    for (GroupId group = 0; group < map_.groups.size(); ++group) group_count += is_group_in_cell(group) ? 0 : 1;
    return ((100 * group_count) + map_.groups.size() - 1) / map_.groups.size();
  }

  // Returns `key_count` keys for which HEAD yields `code`, so their groups are available.
  std::vector<Bytes> find_keys(std::size_t key_count, absl::StatusCode code, std::optional<bool> is_in_cell = {}) {
    std::vector<Bytes> keys;
    for (int index = 0; index < 1000 && keys.size() < key_count; ++index) {
      const Bytes key = "object-" + std::to_string(index);
      const GroupId group = KeyLocation(make_tenant_key(tenant_, key), map_.groups.size()).get_group();
      if (is_in_cell && *is_in_cell != is_group_in_cell(group)) continue;
      if (run_task(get_gateway_objects().head_object(make_gateway_context(50ms), key)).status().code() == code)
        keys.push_back(key);
    }
    EXPECT_EQ(keys.size(), key_count);
    return keys;
  }

  Status try_available_write() {
    const Bytes key = find_keys(1, absl::StatusCode::kNotFound).at(0);
    return run_task(get_gateway_objects().create_object(make_gateway_context(), key, kSmallLayout)).status();
  }

  void add_objects(std::size_t object_count, std::optional<bool> is_in_cell = {}) {
    for (const Bytes& key : find_keys(object_count, absl::StatusCode::kNotFound, is_in_cell)) {
      const RequestContext context = make_gateway_context();
      const auto writer = run_task(get_gateway_objects().create_object(context, key, kSmallLayout));
      ASSERT_TRUE(writer.ok()) << writer.status();
      expect_ok(run_task((*writer)->write_stripe(0, Bytes(kSmallLayout.size, 'x'), context.deadline)));
      expect_ok(run_task((*writer)->commit({}, context.deadline)));
    }
    run_for(3s);
  }

  // Puts up to `kCellObjectCount` of the objects into the groups of `cell_nodes_`, and the rest into the others.
  void fill_cells(std::size_t object_count) {
    add_objects(std::min(object_count, kCellObjectCount), /*is_in_cell=*/true);
    if (object_count > kCellObjectCount) add_objects(object_count - kCellObjectCount, /*is_in_cell=*/false);
  }

  void delete_objects(std::size_t object_count) {
    for (const Bytes& key : find_keys(object_count, absl::StatusCode::kOk))
      expect_ok(run_task(get_gateway_objects().delete_object(make_gateway_context(), key)));
    run_for(3s);
  }

  static void expect_outage_refusal(const Status& status) {
    EXPECT_TRUE(absl::IsUnavailable(status) && status.message().find("part of its storage quota") != std::string::npos)
        << status;
  }

  // The refusal is certain unless the gateway's ledger has frozen groups.
  void expect_room_for_one_object() {
    add_objects(1);
    const Status status = try_available_write();
    has_frozen_groups() ? expect_outage_refusal(status) : expect_refusal(status);
    delete_objects(1);
    expect_ok(try_available_write());
  }

  // Requires a tenant with 99 objects, and leaves it so. If the frozen groups could form two sides, this one has only
  // its share of the remainder, so the write that the count must show needs a higher quota.
  void expect_exact_count() {
    if (count_frozen_nodes() < 2 * kCommitQuorum) {
      expect_room_for_one_object();
      return;
    }
    expect_outage_refusal(try_available_write());
    EXPECT_EQ(get_ledger().get_byte_count(tenant_), 99 * kSmallLayout.modeled_size);
    set_quota_during_outage(1000 * kSmallLayout.modeled_size);
    add_objects(1);
    EXPECT_EQ(get_ledger().get_byte_count(tenant_), 100 * kSmallLayout.modeled_size);
    delete_objects(1);
    EXPECT_EQ(get_ledger().get_byte_count(tenant_), 99 * kSmallLayout.modeled_size);
    set_quota_during_outage(100 * kSmallLayout.modeled_size);
  }

  const UsageLedger& get_ledger() {
    return dynamic_cast<ObjectStore&>(get_gateway_objects()).get_quotas().get_ledger();
  }

  bool has_frozen_groups() { return !get_ledger().frozen.empty(); }

  std::size_t count_frozen_nodes() {
    const ClusterMap map = fetch_map();
    std::set<NodeId> nodes;
    for (const FrozenGroups& frozen : get_ledger().frozen) {
      for (const GroupId group : frozen.groups) {
        for (const DiskId disk : map.groups[group].disks) nodes.insert(disk.node);
      }
    }
    return nodes.size();
  }

  ClusterMap map_ = fetch_map();
  std::size_t gateway_index_ = 0;
  std::vector<NodeId> cell_nodes_;
};

TEST_F(CellOutageQuotaTest, CountsWritesAndDeletesExactly) {
  fill_cells(kCellObjectCount);
  kill_cell();
  add_objects(39);
  expect_room_for_one_object();
}

TEST_F(CellOutageQuotaTest, CountsExactlyIfTheNodesFailAndReturnOneByOne) {
  fill_cells(kCellObjectCount);
  kill_cell(2s);
  add_objects(39);
  for (const NodeId node : cell_nodes_) {
    restart_node(node);
    run_for(3s);
    expect_exact_count();
  }
}

TEST_F(CellOutageQuotaTest, RefusalOutlastsAChangeOfLeader) {
  fill_cells(100);
  kill_cell();
  replace_leader();
  expect_outage_refusal(try_available_write());
}

TEST_F(CellOutageQuotaTest, DeleteAfterARefusalEndsItUnderANewLeader) {
  fill_cells(100);
  kill_cell();
  replace_leader();
  expect_outage_refusal(try_available_write());
  delete_objects(1);
  expect_room_for_one_object();
}

TEST_F(CellOutageQuotaTest, DeleteEndsARefusalAfterAChangeOfLeader) {
  fill_cells(100);
  kill_cell();
  replace_leader();
  delete_objects(1);
  expect_ok(try_available_write());
  restart_cell();
  run_for(15s);
  expect_room_for_one_object();
}

TEST_F(CellOutageQuotaTest, WritesReachTheQuotaAfterAChangeOfLeader) {
  fill_cells(99);
  kill_cell();
  replace_leader();
  add_objects(1);
  expect_outage_refusal(try_available_write());
  restart_cell();
  run_for(15s);
  expect_refusal(try_available_write());
}

TEST_F(CellOutageQuotaTest, FollowerThatMissedDeletesRefusesNoTenantAsTheLeader) {
  fill_cells(95);
  const std::size_t follower = find_follower();
  cluster_->get_controller_process(follower).pause();
  delete_objects(95);
  kill_cell();
  cluster_->get_controller_process(follower).resume();
  run_for(5s);
  elect_controller(follower);
  add_objects(get_remaining_share() - 1);
  expect_room_for_one_object();
}

TEST_F(CellOutageQuotaTest, WritesReachTheQuotaIfACellDoesNotReturnFromAnOutageOfAllNodes) {
  fill_cells(99);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node);
  run_for(20s);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    if (std::ranges::count(cell_nodes_, node) == 0) restart_node(node);
    run_for(100ms);
  }
  run_for(15s);
  restart_gateway();
  expect_room_for_one_object();
}

// The parameter tells whether the controllers reach the remaining nodes again.
class MissedDeleteQuotaTest : public CellOutageQuotaTest, public testing::WithParamInterface<bool> {};

TEST_P(MissedDeleteQuotaTest, ControllersThatWereCutOffRefuseNoTenant) {
  fill_cells(95);
  partition_controllers_from_nodes();
  delete_objects(95);
  kill_cell();
  if (GetParam()) cluster_->heal_partitions();
  run_for(15s);
  restart_gateway();
  add_objects(get_remaining_share() - 1);
  expect_room_for_one_object();
}

INSTANTIATE_TEST_SUITE_P(Partitions, MissedDeleteQuotaTest, testing::Bool());

TEST_F(CellOutageQuotaTest, SilentControllersAddNoDelayToThatOfASilentCell) {
  const ClusterMap map = fetch_map();
  GroupId group = 0;
  while (map.nodes[map.groups[group].disks[0].node].cell == 0) ++group;
  run_for(3s);
  for (const NodeId node : cell_nodes_) cluster_->get_node_process(node).pause();
  run_for(10s);
  pause_controllers();
  run_for(10s);
  QuotaGuard& guard = dynamic_cast<ObjectStore&>(get_objects()).get_quotas();
  for (int index = 0; index < 600; ++index) {
    const RequestContext context = make_context();
    const TimePoint start_time = cluster_->get_simulator().now();
    expect_ok(run_task(guard.wait_for_ledger(context, group)));
    ASSERT_LT(cluster_->get_simulator().now() - start_time, 100ms) << index;
    run_for(100ms);
  }
}

TEST_F(CellOutageQuotaTest, FollowerThatMissedDeletesAndRestartsRefusesNoTenantAsTheLeader) {
  fill_cells(95);
  const std::size_t follower = find_follower();
  cluster_->get_controller_process(follower).pause();
  delete_objects(95);
  kill_cell();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    if (std::ranges::count(cell_nodes_, node) == 0) restart_node(node);
  }
  run_for(15s);
  cluster_->get_controller_process(follower).resume();
  run_for(5s);
  elect_controller(follower);
  restart_gateway();
  std::size_t refusal_count = 0;
  for (const Bytes& key : find_keys(get_remaining_share(), absl::StatusCode::kNotFound)) {
    refusal_count += try_put(key).ok() ? 0 : 1;
    run_for(100ms);
  }
  EXPECT_EQ(refusal_count, 0);
}

TEST_F(CellOutageQuotaTest, WritesReachTheQuotaIfACellFailsDuringAPauseOfAllNodes) {
  fill_cells(99);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) cluster_->get_node_process(node).pause();
  kill_cell();
  run_for(5s);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    if (std::ranges::count(cell_nodes_, node) == 0) cluster_->get_node_process(node).resume();
  }
  run_for(15s);
  restart_gateway();
  add_objects(1);
  expect_outage_refusal(try_available_write());
}

TEST_F(CellOutageQuotaTest, WritesReachTheQuotaAfterAllControllersRestart) {
  fill_cells(99);
  kill_cell();
  restart_controllers();
  add_objects(1);
  expect_outage_refusal(try_available_write());
  restart_cell();
  run_for(15s);
  expect_refusal(try_available_write());
}

// The resumed cell's log of changes reaches back to before the ledger, whose age no process knows.
TEST_F(CellOutageQuotaTest, CountsExactlyIfOneOfTwoPausedCellsResumesAfterAllOtherProcessesHaveStopped) {
  add_objects(20, /*is_in_cell=*/true);
  add_objects(79, /*is_in_cell=*/false);
  const ClusterMap map = fetch_map();
  const auto visit_cell = [&](std::uint16_t cell, auto change_process) {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      if (map.nodes[node].cell == cell) change_process(cluster_->get_node_process(node));
    }
  };
  for (const std::uint16_t cell : {0, 1}) visit_cell(cell, [](SimProcess& process) { process.pause(); });
  run_for(10s);
  visit_cell(2, [&](SimProcess& process) { cluster_->kill_process(process); });
  cluster_->kill_process(cluster_->get_gateway_process(0));
  restart_controllers();
  visit_cell(0, [](SimProcess& process) { process.resume(); });
  run_for(15s);
  restart_gateway();
  EXPECT_EQ(get_ledger().get_byte_count(tenant_), 99 * kSmallLayout.modeled_size);
  expect_outage_refusal(try_available_write());

  // The other two cells may be two sides, so this one has its share of what they leave.
  std::size_t group_count = 0;
  for (GroupId group = 0; group < map.groups.size(); ++group) group_count += is_group_in_cell(group) ? 1 : 0;
  const std::size_t share = (((100 - 79) * group_count) + map.groups.size() - 1) / map.groups.size();
  delete_objects(20 - (share - 1));
  expect_room_for_one_object();
}

// Each of the three cells runs alone in turn, with a new gateway, so that none learns what another has added.
TEST_F(CellOutageQuotaTest, ThreeIsolatedCellsTogetherStayWithinTheQuota) {
  constexpr std::size_t kStoredCount = 80;
  add_objects(kStoredCount, /*is_in_cell=*/true);
  run_for(3s);
  std::size_t added_count = 0;
  for (const auto cell : {1U, 2U}) {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node);
    cluster_->kill_process(cluster_->get_gateway_process(0));
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      if (map_.nodes[node].cell == cell) restart_node(node);
    }
    run_for(15s);
    restart_gateway();
    const std::size_t earlier_count = added_count;
    for (int index = 0; index < 200; ++index) {
      const Bytes key = fmt::format("cell-{}-{}", cell, index);
      const GroupId group = KeyLocation(make_tenant_key(tenant_, key), map_.groups.size()).get_group();
      if (map_.nodes[map_.groups[group].disks[0].node].cell != cell) continue;
      if (!try_put(key).ok()) break;
      ++added_count;
      run_for(2s);
    }
    EXPECT_GT(added_count, earlier_count);
  }
  EXPECT_LE(kStoredCount + added_count, 100);
}

class TwoCellQuotaTest : public CellOutageQuotaTest {
 protected:
  explicit TwoCellQuotaTest(std::size_t gateway_count = 1) : CellOutageQuotaTest(2, gateway_count) {}

  // Requires that the only available cell, which is empty, takes exactly half of the quota.
  void fill_share() {
    add_objects(49);
    add_objects(1);
    expect_outage_refusal(try_available_write());
  }

  // No node runs both before and after it.
  void swap_running_cell(bool restarts_gateway) {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node);
    if (restarts_gateway) restart_gateway();
    restart_cell();
    run_for(15s);
  }

  void stop_nodes_and_gateway() {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node);
    cluster_->kill_process(cluster_->get_gateway_process(0));
  }

  // The nodes outside `cell_nodes_`.
  std::vector<NodeId> list_other_nodes() {
    std::vector<NodeId> nodes;
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      if (std::ranges::count(cell_nodes_, node) == 0) nodes.push_back(node);
    }
    return nodes;
  }

  // The one of `nodes` that yields to all others as a keeper.
  static NodeId find_last_keeper(const std::vector<NodeId>& nodes) {
    return std::ranges::max(nodes, {}, [](NodeId node) { return mix_bits(node + 1ULL); });
  }

  void kill_all_controllers() {
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      cluster_->kill_process(cluster_->get_controller_process(index));
  }

  // Starts the controllers, the cell that `kill_cell` stops, and the gateway.
  void restart_with_other_cell() {
    restart_controllers();
    restart_cell();
    run_for(15s);
    restart_gateway();
  }

  void partition_cell_from(SimProcess& process) {
    for (const NodeId node : cell_nodes_)
      cluster_->get_simulator().get_network().add_partition({&process}, {&cluster_->get_node_process(node)});
  }
};

TEST_F(TwoCellQuotaTest, WritesGoOnWhileOneCellIsDown) {
  kill_cell();
  run_for(10s);
  expect_ok(try_available_write());
  restart_cell();
  run_for(15s);
  expect_ok(try_available_write());
}

TEST_F(TwoCellQuotaTest, CountsWritesAndDeletesExactly) {
  fill_cells(kCellObjectCount);
  kill_cell();
  add_objects(39);
  expect_room_for_one_object();
}

TEST_F(TwoCellQuotaTest, CountsExactlyIfTheNodesFailAndReturnOneByOne) {
  fill_cells(kCellObjectCount);
  kill_cell(2s);
  add_objects(39);
  for (const NodeId node : cell_nodes_) {
    restart_node(node);
    run_for(3s);
    expect_exact_count();
  }
}

TEST_F(TwoCellQuotaTest, FullTenantIsRefusedByANewLeaderAndARestartedGateway) {
  fill_cells(100);
  kill_cell();
  replace_leader();
  restart_gateway();
  expect_outage_refusal(try_available_write());
  delete_objects(1);
  expect_room_for_one_object();
}

TEST_F(TwoCellQuotaTest, CountsExactlyWhileNoControllerLeads) {
  fill_cells(99);
  kill_cell();
  replace_leader();
  cluster_->kill_process(cluster_->get_controller_process(cluster_->find_leader().value()));
  run_for(15s);
  ASSERT_FALSE(cluster_->find_leader());
  expect_room_for_one_object();
}

TEST_F(TwoCellQuotaTest, CountsExactlyWhileOnlyTheControllersAreCutOffFromACell) {
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    partition_cell_from(cluster_->get_controller_process(index));
  run_for(15s);
  add_objects(99);
  expect_room_for_one_object();
}

TEST_F(TwoCellQuotaTest, RefusalOutlastsTheLossOfACellWhoseWritesTheControllersMissed) {
  run_for(3s);
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    partition_cell_from(cluster_->get_controller_process(index));
  run_for(15s);
  fill_cells(100);
  kill_cell();
  expect_outage_refusal(try_available_write());
}

TEST_F(TwoCellQuotaTest, GatewayThatIsCutOffFromACellAndTheControllersCountsExactly) {
  fill_cells(99);
  partition_cell_from(cluster_->get_gateway_process(0));
  cut_off_gateway_from_controllers();
  run_for(15s);
  expect_room_for_one_object();
}

TEST_F(TwoCellQuotaTest, FollowerSuppliesTheSumsThatARestartedLeaderLacks) {
  fill_cells(99);
  kill_cell();
  const std::size_t follower = find_follower();
  expect_ok(cluster_->restart_process(cluster_->get_controller_process(follower)));
  run_for(3s);
  elect_controller(follower);
  expect_room_for_one_object();
}

TEST_F(TwoCellQuotaTest, CountsExactlyIfTheOnlyQuotaIsRemovedAndSetAgain) {
  fill_cells(99);
  kill_cell();
  set_quota_during_outage(std::nullopt);
  run_for(15s);
  set_quota_during_outage(100 * kSmallLayout.modeled_size);
  run_for(5s);
  expect_room_for_one_object();
}

TEST_F(TwoCellQuotaTest, WritesGoOnIfTheFirstQuotaIsSetDuringTheOutage) {
  set_quota(std::nullopt);
  kill_cell();
  set_quota_during_outage(100 * kSmallLayout.modeled_size);
  run_for(10s);
  expect_ok(try_available_write());
  restart_cell();
  run_for(15s);
  expect_ok(try_available_write());
}

TEST_F(TwoCellQuotaTest, FirstQuotaThatIsSetDuringTheOutageCountsTheCell) {
  set_quota(std::nullopt);
  fill_cells(99);
  run_for(1min);
  kill_cell();
  set_quota_during_outage(100 * kSmallLayout.modeled_size);
  expect_room_for_one_object();
}

// Each restart loses the change logs, with writes that no ledger has yet.
TEST_F(TwoCellQuotaTest, RestartsOfTheOtherCellDirectlyAfterWritesLeaveNoError) {
  fill_cells(kCellObjectCount - 1);
  kill_cell();
  for (int round = 0; round < 4; ++round) {
    for (const Bytes& key : find_keys(10, absl::StatusCode::kNotFound)) expect_ok(try_put(key));
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) kill_node(node);
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
      if (std::ranges::count(cell_nodes_, node) == 0) restart_node(node);
      run_for(300ms);
    }
    run_for(10s);
  }
  expect_room_for_one_object();
}

TEST_F(TwoCellQuotaTest, CountsExactlyIfOneCellReturnsAfterTheOtherHasFailed) {
  kill_cell();
  fill_share();
  swap_running_cell(/*restarts_gateway=*/false);
  fill_share();
}

TEST_F(TwoCellQuotaTest, CountsBothCellsWhileTheyAreCutOffFromEachOther) {
  run_for(3s);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    if (std::ranges::count(cell_nodes_, node) == 0) partition_cell_from(cluster_->get_node_process(node));
  }
  constexpr int kWritesPerSecond = 5;
  int object_count = 0;
  for (int index = 0; index < 250; ++index) {
    object_count += try_put("object-" + std::to_string(index)).ok() ? 1 : 0;
    run_for(1000ms / kWritesPerSecond);
  }
  EXPECT_GE(object_count, 100);
  EXPECT_LE(object_count, 100 + (5 * kWritesPerSecond));
}

TEST_F(TwoCellQuotaTest, CountsACellAfterAllNodesAndGatewaysThatKnewItsBytesHaveStopped) {
  kill_cell();
  fill_share();
  swap_running_cell(/*restarts_gateway=*/true);
  fill_share();
}

// No controller can lead, because the consensus store is out of space.
TEST_F(TwoCellQuotaTest, CountsACellThatTookWritesWithoutALeader) {
  kill_cell();
  cluster_->get_consensus().set_out_of_space(true);
  run_for(15s);
  ASSERT_FALSE(cluster_->find_leader());
  fill_share();
  run_for(5s);
  stop_nodes_and_gateway();
  cluster_->get_consensus().set_out_of_space(false);
  restart_cell();
  run_for(15s);
  restart_gateway();
  fill_share();
}

TEST_F(TwoCellQuotaTest, CountsACellThatOnlyAFollowerCouldReach) {
  kill_cell();
  const std::size_t follower = find_follower();
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index) {
    if (index == follower) continue;
    SimProcess* controller = &cluster_->get_controller_process(index);
    cluster_->get_simulator().get_network().add_partition({controller}, {&cluster_->get_gateway_process(0)});
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      cluster_->get_simulator().get_network().add_partition({controller}, {&cluster_->get_node_process(node)});
  }
  fill_share();
  run_for(3s);
  stop_nodes_and_gateway();
  cluster_->heal_partitions();
  restart_with_other_cell();
  fill_share();
}

// That node of the other cell reaches neither the keeper nor a majority of any group.
TEST_F(TwoCellQuotaTest, CountsACellOfWhichOnlyOneNodeCouldReachOneOfTheOther) {
  run_for(3s);
  std::vector<NodeId> writing_nodes = list_other_nodes();
  std::erase(writing_nodes, find_last_keeper(writing_nodes));
  for (const NodeId node : writing_nodes) partition_cell_from(cluster_->get_node_process(node));
  partition_cell_from(cluster_->get_gateway_process(0));
  for (const NodeId node : cell_nodes_ | std::views::drop(1)) kill_node(node);
  kill_all_controllers();
  run_for(10s);
  fill_share();
  run_for(2s);
  stop_nodes_and_gateway();
  cluster_->heal_partitions();
  restart_with_other_cell();
  fill_share();
}

class IdleGatewayQuotaTest : public TwoCellQuotaTest {
 protected:
  IdleGatewayQuotaTest() : TwoCellQuotaTest(/*gateway_count=*/2) {}
};

// The second gateway serves no request, and is the only process that runs both during the writes and afterwards.
TEST_F(IdleGatewayQuotaTest, CountsACellThatTookWritesWithoutAController) {
  kill_cell();
  kill_all_controllers();
  fill_share();
  run_for(2s);
  stop_nodes_and_gateway();
  restart_with_other_cell();
  fill_share();
}

// Each cell runs with one gateway. The parameter tells whether a link remains between two nodes that are no keepers.
class PartitionedQuotaTest : public IdleGatewayQuotaTest, public testing::WithParamInterface<bool> {
 protected:
  void partition_cells() {
    const std::vector<NodeId> other_nodes = list_other_nodes();
    const std::pair link(find_last_keeper(cell_nodes_), find_last_keeper(other_nodes));
    SimNetwork& network = cluster_->get_simulator().get_network();
    std::vector<SimProcess*> side = {&cluster_->get_gateway_process(0)};
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      side.push_back(&cluster_->get_controller_process(index));
    for (SimProcess* process : side) partition_cell_from(*process);
    for (const NodeId other : other_nodes) {
      side.push_back(&cluster_->get_node_process(other));
      for (const NodeId node : cell_nodes_) {
        if (!GetParam() || std::pair(node, other) != link)
          network.add_partition({&cluster_->get_node_process(node)}, {side.back()});
      }
    }
    network.add_partition({&cluster_->get_gateway_process(1)}, side);
  }
};
INSTANTIATE_TEST_SUITE_P(Links, PartitionedQuotaTest, testing::Bool());

TEST_P(PartitionedQuotaTest, EachSideWritesOnlyItsShare) {
  run_for(3s);
  partition_cells();
  run_for(10s);
  fill_share();
  gateway_index_ = 1;
  fill_share();
  cluster_->heal_partitions();
  run_for(15s);
  expect_refusal(try_available_write());
}

TEST_F(TwoCellQuotaTest, CountsACellThatTookWritesWithoutAController) {
  kill_cell();
  kill_all_controllers();
  fill_share();
  run_for(5s);
  stop_nodes_and_gateway();
  restart_with_other_cell();
  fill_share();
}

// The other cell's nodes run for 30 s beside the writes' nodes and gateway, with working links but without a map.
TEST_F(TwoCellQuotaTest, CountsACellThatRanBesideRestartedNodesWithoutAController) {
  kill_cell();
  kill_all_controllers();
  fill_share();
  restart_cell();
  run_for(30s);
  stop_nodes_and_gateway();
  restart_with_other_cell();
  fill_share();
}

TEST_F(TwoCellQuotaTest, FirstQuotaThatIsSetDuringTheOutageLeavesRoomForTheCellsLastWrites) {
  set_quota(std::nullopt);
  run_for(1min);
  add_objects(50, /*is_in_cell=*/true);
  kill_cell();
  set_quota_during_outage(100 * kSmallLayout.modeled_size);
  fill_share();
}

TEST_F(TwoCellQuotaTest, CountsACellThatPassedItsShareBeforeTheFirstQuota) {
  set_quota(std::nullopt);
  run_for(1min);
  fill_cells(100);
  kill_cell();
  set_quota_during_outage(100 * kSmallLayout.modeled_size);
  expect_outage_refusal(try_available_write());
}

TEST_F(TwoCellQuotaTest, RefusalIsUncertainIfAGroupFailsDirectlyAfterADelete) {
  const Bytes key = find_keys(1, absl::StatusCode::kNotFound).at(0);
  put_object(key, kQuotaStripeCount);
  run_for(3s);
  expect_ok(run_task(get_objects().delete_object(make_context(), key)));
  const ClusterMap map = fetch_map();
  const auto& disks = map.groups[KeyLocation(make_tenant_key(tenant_, key), map.groups.size()).get_group()].disks;
  for (const DiskId disk : disks) kill_node(disk.node);
  run_for(15s);
  expect_outage_refusal(try_available_write());
  for (const DiskId disk : disks) restart_node(disk.node);
  run_for(15s);
  expect_ok(try_available_write());
}

TEST_F(TwoCellQuotaTest, WritesThatReachedNoOtherProcessCountWhenTheirCellReturns) {
  kill_cell();
  kill_all_controllers();
  fill_share();
  stop_nodes_and_gateway();
  restart_with_other_cell();
  add_objects(49);
  for (const NodeId node : list_other_nodes()) restart_node(node);
  run_for(15s);
  expect_room_for_one_object();
}

// Nodes of the other cell run during the writes. The parameters are the index of the only such
// node in its cell, or no value for all, and whether only the gateway reaches them.
class ReachableCellQuotaTest : public TwoCellQuotaTest,
                               public testing::WithParamInterface<std::tuple<std::optional<int>, bool>> {};
INSTANTIATE_TEST_SUITE_P(Nodes, ReachableCellQuotaTest,
                         testing::Combine(testing::Values(std::nullopt, 1, 3, 6), testing::Bool()));

TEST_P(ReachableCellQuotaTest, CountsACellThatTookWritesWithoutAController) {
  const auto [running_index, is_partitioned] = GetParam();
  run_for(3s);
  for (const NodeId node : cell_nodes_) {
    if (running_index && node != cell_nodes_.at(*running_index)) kill_node(node);
  }
  kill_all_controllers();
  for (NodeId node = 0; is_partitioned && node < cluster_->get_node_count(); ++node) {
    if (std::ranges::count(cell_nodes_, node) == 0) partition_cell_from(cluster_->get_node_process(node));
  }
  run_for(10s);
  add_objects(50, /*is_in_cell=*/false);
  run_for(2s);
  stop_nodes_and_gateway();
  cluster_->heal_partitions();
  restart_with_other_cell();
  fill_share();
}

// The parameter tells whether the controllers are cut off from all nodes while the cell takes the writes.
class StoppedCellQuotaTest : public TwoCellQuotaTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Partitions, StoppedCellQuotaTest, testing::Bool());

TEST_P(StoppedCellQuotaTest, CountsACellAfterEveryProcessHasStopped) {
  kill_cell();
  if (GetParam()) partition_controllers_from_nodes();
  fill_share();
  run_for(5s);
  stop_nodes_and_gateway();
  cluster_->heal_partitions();
  restart_with_other_cell();
  fill_share();
}

TEST_F(TwoCellQuotaTest, WritesGoOnAfterAllControllersRestart) {
  kill_cell();
  restart_controllers();
  expect_ok(try_available_write());
  restart_cell();
  run_for(15s);
  expect_ok(try_available_write());
}

class MovedQuotaTest : public LeaderlessQuotaTest {
 protected:
  static constexpr Layout kPercentLayout{100, kQuotaStripeCount* kStripeSize / 100};

  void fill_quota(int percentage) {
    for (int index = 0; index < percentage; ++index) {
      const auto writer =
          run_task(get_objects().create_object(make_context(), std::to_string(index), kPercentLayout)).value();
      expect_ok(run_task(writer->write_stripe(0, Bytes(100, 'x'), get_deadline())));
      expect_ok(run_task(writer->commit({}, get_deadline())));
    }
  }

  // The migration sources keep their records until the shards have moved, which slow disks delay.
  void expand_cluster() {
    for (std::uint32_t key = 0; key < kKeyCount; ++key) expect_ok(client_->delete_key(key));
    expect_ok(run_task(cluster_->get_admin().set_rebalance_paused(true)));
    for (int count = 0; count < 4; ++count) expect_ok(cluster_->add_node().status());
    run_for(3s);
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      expect_ok(call_node(node, InjectFault{.kind = FaultKind::kSlowDisk, .amount = 500}).status());
    run_for(10s);
    expect_ok(run_task(cluster_->get_admin().set_rebalance_paused(false)));
    run_for(15s);
    ASSERT_GT(fetch_status().moving_slot_count, 0);
  }
};

TEST_F(MovedQuotaTest, LossOfNewNodesRefusesNoTenantBelowItsQuota) {
  fill_quota(97);
  expand_cluster();
  for (const NodeId node : {14, 15}) kill_node(node);
  for (int second = 0; second < 10; ++second) {
    run_for(1s);
    expect_ok(try_new_write());
  }
}

TEST_F(MovedQuotaTest, AppliesWhileNoControllerLeads) {
  fill_quota(99);
  put_object("last", 1);
  expand_cluster();
  kill_controllers();
  for (int second = 0; second < 10; ++second) {
    run_for(1s);
    expect_refusal(try_new_write());
  }
}

class UncommittedWriteTest : public QuotaTest {
 protected:
  std::size_t count_garbage_shards() { return campaign::audit_storage(*cluster_).value().garbage_shard_count; }

  void expect_readable(const Bytes& key, std::uint32_t stripe_count) {
    const auto reader = run_task(get_objects().open_object(make_context(), key)).value();
    for (std::uint32_t stripe = 0; stripe < stripe_count; ++stripe)
      EXPECT_EQ(run_task(reader->read_stripe(stripe, get_deadline())), Result<Bytes>(Bytes(100, 'x')));
  }
};

TEST_F(UncommittedWriteTest, AbandonedWritesAreErased) {
  for (int index = 0; index < 10; ++index) write_stripes("abandoned-" + std::to_string(index), kQuotaStripeCount);
  write_stripes("one-stripe", 1);
  run_for(config_.node.collection_delay / 2);
  EXPECT_LE(count_garbage_shards(), 11 * kGroupSize) << "more than the heads";
  run_for(5 * config_.node.collection_delay / 2);
  EXPECT_EQ(count_garbage_shards(), 0);
}

// The counters of the abandoned versions cover every remainder of the interval at which releases search the disk.
TEST_F(UncommittedWriteTest, AbandonedOverwriteLeavesTheCurrentVersionAndAnOpenWrite) {
  tenant_ = cluster_->add_tenant("unlimited").value().id;
  constexpr int kCount = 20;
  for (int index = 0; index < kCount; ++index) {
    for (int round = 0; round <= index; ++round) put_object(std::to_string(index), 2);
  }
  const auto open_writer = write_stripes("0", 3);
  for (int index = 0; index < kCount; ++index) write_stripes(std::to_string(index), 1 + (index % 3));
  run_for(3 * config_.node.collection_delay);
  for (int index = 0; index < kCount; ++index) expect_readable(std::to_string(index), 2);
  expect_ok(run_task(open_writer->commit({}, get_deadline())));
  expect_readable("0", 3);
  expect_whole();
}

TEST_F(UncommittedWriteTest, WriteWhoseCommitFailedKeepsItsShards) {
  auto writer = write_stripes("key", 3);
  EXPECT_FALSE(run_task(writer->commit({}, cluster_->get_simulator().now() + 1us)).ok());
  writer.reset();
  run_for(3 * config_.node.collection_delay);
  expect_readable("key", 3);
}

TEST_F(UncommittedWriteTest, ExemptValueKeepsItsShards) {
  RequestContext context = make_context();
  context.is_quota_exempt = true;
  auto writer = run_task(get_objects().create_object(context, "manifest", Layout::for_size(1))).value();
  expect_ok(run_task(writer->write_stripe(0, "x", get_deadline())));
  writer.reset();
  run_for(3 * config_.node.collection_delay);
  EXPECT_GT(count_garbage_shards(), 0);
}

TEST_F(QuotaTest, WritesDuringAnOutageCountInFull) {
  for (const NodeId node : {0, 1}) kill_node(node);
  run_for(5s);
  for (std::uint32_t index = 0; index < kQuotaStripeCount - 1; ++index) put_object("early-" + std::to_string(index), 1);
  run_for(5s);
  put_object("last", 2);
  run_for(5s);
  expect_refusal(try_new_write());
}

TEST_F(QuotaTest, ALargeObjectThatIsWrittenDuringAnOutageCountsExactly) {
  for (const NodeId node : {0, 1}) kill_node(node);
  run_for(5s);
  std::vector<TenantId> tenants;
  for (int index = 0; index < 100; ++index) {
    tenant_ = tenants.emplace_back(add_tenant_with_quota("tenant-" + std::to_string(index)));
    put_object("archive", kQuotaStripeCount - 1);
  }
  run_for(5s);
  Status status;
  for (const TenantId tenant : tenants) {
    tenant_ = tenant;
    status.Update(try_new_write());
  }
  expect_ok(status);
}

TEST_F(QuotaTest, CountsExactlyWhileTwoNodesMissTheWrites) {
  const std::vector<TenantId> tenants = add_nearly_full_tenants();
  cluster_->get_simulator().get_network().add_partition(
      {&cluster_->get_gateway_process(0)}, {&cluster_->get_node_process(0), &cluster_->get_node_process(1)});
  put_objects(tenants, "last", 1);
  run_for(3s);
  EXPECT_EQ(count_refused_tenants(tenants), tenants.size());
}

TEST_F(QuotaTest, ALargeObjectThatIsDeletedDuringAnOutageCountsExactly) {
  const std::vector<TenantId> tenants = add_nearly_full_tenants();
  run_for(5s);
  for (const NodeId node : {0, 1}) kill_node(node);
  run_for(5s);
  for (const TenantId tenant : tenants) {
    tenant_ = tenant;
    expect_ok(run_task(get_objects().delete_object(make_context(), "archive")));
  }
  put_objects(tenants, "other", kQuotaStripeCount - 1);
  run_for(3s);
  EXPECT_EQ(count_refused_tenants(tenants), 0);
  put_objects(tenants, "last", 1);
  run_for(3s);
  EXPECT_EQ(count_refused_tenants(tenants), tenants.size());
}

TEST_F(QuotaTest, LeaderThatIsElectedDuringAnOutageCountsExactly) {
  const std::vector<TenantId> tenants = add_nearly_full_tenants();
  put_objects(tenants, "last", 1);
  for (const NodeId node : {0, 1}) kill_node(node);
  run_for(5s);
  cluster_->kill_process(cluster_->get_controller_process(cluster_->find_leader().value()));
  for (int round = 0; round < 40; ++round) {
    run_for(250ms);
    ASSERT_EQ(count_refused_tenants(tenants), tenants.size()) << round;
  }
}

TEST_F(QuotaTest, StoresWithoutCountersByGroupAndTenantAreCountedAgain) {
  const std::vector<TenantId> tenants = add_nearly_full_tenants();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    kill_node(node);
    WriteBatch batch;
    for (const auto& [key, value] : cluster_->get_node_disk(node).get_entries()) {
      if (key.starts_with(make_storage_key(KeySpace::kUsage)) &&
          key.size() == make_storage_key(KeySpace::kUsage, GroupId(), Epoch(), TenantId()).size()) {
        batch.erase(key);
      }
    }
    ASSERT_FALSE(batch.mutations.empty());
    expect_ok(cluster_->get_node_disk(node).apply_batch(batch));
    expect_ok(cluster_->restart_process(cluster_->get_node_process(node)));
    expect_ok(cluster_->wait_until_settled());
  }
  run_for(3s);
  EXPECT_EQ(count_refused_tenants(tenants), 0);
  put_objects(tenants, "last", 1);
  run_for(3s);
  EXPECT_EQ(count_refused_tenants(tenants), tenants.size());
}

TEST_F(QuotaTest, RaisedAndRemovedQuotasApplyAtAGatewayThatReachesNoController) {
  put_object("first", kQuotaStripeCount);
  run_for(3s);
  cut_off_gateway_from_controllers();
  constexpr std::uint64_t kUsedBytes = kQuotaStripeCount * kStripeSize;
  for (const std::optional<std::uint64_t> byte_count :
       {std::optional(kUsedBytes + 1), std::optional<std::uint64_t>()}) {
    set_quota(kUsedBytes);
    run_for(10s);
    expect_refusal(try_new_write());
    set_quota(byte_count);
    run_for(3s);
    expect_ok(try_new_write());
  }
}

TEST_F(QuotaTest, FollowsWritesAndDeletesWhileTheLeaderReachesNoNode) {
  put_object("first", kQuotaStripeCount);
  const TenantId deleting_tenant = std::exchange(tenant_, add_tenant_with_quota("other"));
  run_for(3s);
  cut_off_controllers_from_all_nodes();
  run_for(15s);
  put_object("first", kQuotaStripeCount);
  run_for(3s);
  expect_refusal(try_new_write());
  tenant_ = deleting_tenant;
  expect_refusal(try_new_write());
  expect_ok(run_task(get_objects().delete_object(make_context(), "first")));
  run_for(3s);
  expect_ok(try_new_write());
}

TEST_F(QuotaTest, NewQuotaAppliesAtAGatewayThatReachesNoController) {
  cut_off_gateway_from_controllers();
  tenant_ = add_tenant_with_quota("new");
  put_object("first", kQuotaStripeCount);
  run_for(20s);
  expect_refusal(try_new_write());
}

TEST_F(QuotaTest, NewQuotaAppliesIfTheControllersFailDirectlyAfterItsCommand) {
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  put_object("first", kQuotaStripeCount);
  run_for(1min);
  expect_refusal(try_new_write());
}

}  // namespace
}  // namespace tierq
