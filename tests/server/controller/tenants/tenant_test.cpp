#include <gmock/gmock.h>

#include <cmath>

#include "control/client/tenant_client.h"
#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class TenantTest : public ControllerTest {
 protected:
  void SetUp() override {
    config_.out_timeout = 60s;
    start_cluster(10);
    capacity_ = 40 / to_seconds(DiskProfile().get_unit_cost());
  }

  Result<Tenant> add_tenant(const std::string& name, const TenantPolicy& policy = {}) {
    return simulator_.run_task(admin_.add_tenant(name, policy));
  }

  Result<std::vector<Tenant>> change_tenants(std::vector<TenantChange> changes, TenantChangeOptions options = {}) {
    return simulator_.run_task(admin_.change_tenants(std::move(changes), options));
  }

  void set_disk_speeds(double speed) {
    for (NodeHost& host : nodes_) {
      for (DiskReport& disk : host.report.disks) disk.relative_speed = speed;
    }
  }

  double capacity_ = 0;
};

TEST_F(TenantTest, ChangesReachAGatewayAtOnce) {
  rpc::Client client(simulator_.add_process("gateway"), access_.cluster_secret);
  std::vector<std::pair<TenantId, double>> weights;
  const TenantClient tenants(client, access_, [&](TenantId id, const Tenant* tenant) {
    weights.emplace_back(id, tenant != nullptr ? tenant->policy.weight : 0);
  });
  EXPECT_FALSE(tenants.is_loaded());
  simulator_.run_for(10ms);
  EXPECT_TRUE(tenants.is_loaded());

  const Tenant first = *add_tenant("web", {.tier = Tier::kGold, .limit = 100});
  EXPECT_EQ(first.access_key.size(), 20);
  EXPECT_EQ(first.secret_key.size(), 40);
  const Tenant changed = change_tenants({{.action = TenantAction::kSet, .name = "web", .weight = 3}})->at(0);
  EXPECT_EQ(changed.policy.tier, Tier::kGold);
  EXPECT_EQ(changed.policy.limit, 100);
  EXPECT_EQ(changed.secret_key, first.secret_key);
  const Tenant rotated = change_tenants({{TenantAction::kRotateKeys, "web"}})->at(0);
  simulator_.run_for(1ms);
  EXPECT_EQ(tenants.find_by_access_key(first.access_key), nullptr);
  EXPECT_EQ(tenants.find_by_access_key(rotated.access_key)->secret_key, rotated.secret_key);
  ASSERT_TRUE(change_tenants({{.action = TenantAction::kRemove, .name = "web", .deletes_objects = true},
                              {TenantAction::kAdd, "web"}})
                  .ok());
  simulator_.run_for(1ms);
  EXPECT_THAT(weights,
              ElementsAre(std::pair(1, 1), std::pair(1, 3), std::pair(1, 3), std::pair(1, 0), std::pair(2, 1)));
}

TEST_F(TenantTest, ControllerWithAnotherKeyPrefixCapturesNoNewProcess) {
  const std::size_t index = (wait_for_leader() + 1) % kControllerCount;
  kill_controller(index);
  config_.key_prefix = "/other/";
  start_controller(index);
  simulator_.run_for(3s);
  ASSERT_TRUE(controllers_[index].controller->is_leader());
  for (std::uint32_t count = 1; count <= 20; ++count) {
    const std::string name = "tenant" + std::to_string(count);
    AdminClient admin(simulator_.get_supervisor(), access_);
    EXPECT_EQ(simulator_.run_task(admin.get_status()).value().tenant_count, count - 1);
    ASSERT_EQ(simulator_.run_task(admin.add_tenant(name, {})).value().id, count);
    rpc::Client client(simulator_.add_process(name), access_.cluster_secret);
    const TenantClient tenants(client, access_, [](TenantId, const Tenant*) {});
    simulator_.run_for(100ms);
    EXPECT_NE(tenants.find_tenant(count), nullptr);
  }
}

// The slowed disks serve 768.5 reads in a window.
TEST_F(TenantTest, RefusesReservationsThatExceedTheCapacityInWholeRequests) {
  set_disk_speeds(0.001);
  simulator_.run_for(1s);
  std::vector<TenantChange> changes(768, {.action = TenantAction::kAdd, .reservation = 0.01});
  for (std::size_t index = 0; index < changes.size(); ++index) changes[index].name = "tenant" + std::to_string(index);
  ASSERT_TRUE(change_tenants(changes).ok());
  EXPECT_THAT(add_tenant("last", {.reservation = 0.01}).status().message(),
              HasSubstr("total 7.7 I/O units/s, but 76.9 in whole 4 KiB reads per 10 s window, above the measured "
                        "capacity of 76.9"));
  EXPECT_TRUE(add_tenant("unreserved").ok());
  EXPECT_TRUE(
      change_tenants({{.action = TenantAction::kSet, .name = "tenant0", .reservation = 0.1, .limit = 0.1}}).ok());
}

TEST_F(TenantTest, AppliesABatchOfThirtyThousand) {
  const Tenant removed = *add_tenant("removed");
  ASSERT_TRUE(add_tenant("unchanged").ok());
  rpc::Client client(simulator_.add_process("gateway"), access_.cluster_secret);
  std::size_t change_count = 0;
  const TenantClient tenants(client, access_, [&](TenantId, const Tenant*) { ++change_count; });
  simulator_.run_for(10ms);
  std::vector<TenantChange> changes = {{.action = TenantAction::kRemove, .name = "removed", .deletes_objects = true}};
  for (int index = 0; index < 30'000; ++index)
    changes.push_back({.name = "tenant-" + std::to_string(index), .reservation = 1});
  const auto added = change_tenants(changes);
  ASSERT_TRUE(added.ok()) << added.status();
  simulator_.run_for(100ms);
  EXPECT_EQ(change_count, 30'003);
  EXPECT_EQ(tenants.find_tenant(removed.id), nullptr);
  EXPECT_EQ(tenants.find_by_access_key(added->back().access_key)->name, "tenant-29999");
  kill_controller(wait_for_leader());
  EXPECT_EQ(simulator_.run_task(admin_.list_tenants())->size(), 30'001);
}

TEST_F(TenantTest, RefusesBadInputAndChangesNothing) {
  const auto get_error = [&](const std::string& name, const TenantPolicy& policy) {
    return get_message(add_tenant(name, policy).status());
  };
  EXPECT_THAT(get_error("", {}), HasSubstr("tenant name \"\""));
  EXPECT_THAT(get_error("a/b\n", {}), HasSubstr(R"("a/b\n")"));
  EXPECT_THAT(get_error(std::string(65, 'a'), {}), HasSubstr("65 characters"));
  EXPECT_THAT(get_error("a", {.reservation = -1}), HasSubstr("reservation = -1"));
  EXPECT_THAT(get_error("a", {.weight = std::nan("")}), HasSubstr("weight = nan"));
  EXPECT_THAT(get_error("a", {.limit = 0}), HasSubstr("limit = 0"));
  EXPECT_THAT(get_error("a", {.reservation = 10, .limit = 5}), HasSubstr("limit = 5 is below reservation = 10"));
  EXPECT_THAT(get_error("a", {.reservation = 10, .limit = 10, .burst = 10ms}), HasSubstr("burst = 0.01s"));
  EXPECT_TRUE(absl::IsAlreadyExists(change_tenants({{.name = "a"}, {.name = "a"}}).status()));
  EXPECT_TRUE(absl::IsNotFound(change_tenants({{.name = "a"}, {TenantAction::kSet, "b"}}).status()));
  EXPECT_EQ(change_tenants({{.name = "a"}}, {.dry_run = true})->at(0).secret_key, "");
  EXPECT_EQ(get_status().tenant_count, 0);
}

TEST_F(TenantTest, RefusesReservationsAboveEightyPercent) {
  ASSERT_TRUE(add_tenant("first", {.reservation = 0.8 * capacity_}).ok());
  const Status status = add_tenant("second", {.reservation = 100}).status();
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_THAT(get_message(status), HasSubstr("61581.7 I/O units/s, above 61481.7"));
  simulator_.run_for(5s);
  EXPECT_FALSE(get_status().is_degraded);
  EXPECT_TRUE(change_tenants({{.name = "second", .reservation = 100}}, {.allow_overcommit = true}).ok());
  EXPECT_TRUE(change_tenants({{.action = TenantAction::kSet, .name = "second", .reservation = 50}}).ok());
}

TEST_F(TenantTest, DegradesShedsInOrderAndRecoversWithoutFlapping) {
  for (const Tier tier : {Tier::kGold, Tier::kSilver, Tier::kBronze}) {
    ASSERT_TRUE(add_tenant("tier" + std::to_string(static_cast<int>(tier)), {tier, 0.25 * capacity_}).ok());
  }
  for (const auto& [speed, shed_count] : {std::pair(0.9, 4), {0.7, 4}, {0.4, 5}, {0.2, 6}}) {
    set_disk_speeds(speed);
    simulator_.run_for(2s);
    EXPECT_EQ(get_status().get_state_name(), "degraded");
    EXPECT_NEAR(get_status().capacity, speed * capacity_, 1);
    EXPECT_THAT(get_status().shedding, testing::ElementsAreArray(kSheddingOrder.data(), shed_count));
  }
  kill_controller(wait_for_leader());
  for (int round = 0; round < 6; ++round) {
    set_disk_speeds(round % 2 == 0 ? 1 : 0.9);
    EXPECT_FALSE(wait_until([&] { return !get_status().is_degraded; }, 2s));
  }
  set_disk_speeds(1);
  simulator_.run_for(6s);
  EXPECT_EQ(get_status().get_state_name(), "ok");
  EXPECT_THAT(get_status().shedding, ElementsAre());
  kill_node(nodes_[0]);
  simulator_.run_for(3s);
  EXPECT_THAT(get_status().shedding, ElementsAre("scrub", "rebalance", "unreserved", "bronze"));
}

TEST_F(TenantTest, FirstStatusOfANewLeaderHasTheMeasuredCapacityAndTheShedClasses) {
  ASSERT_TRUE(add_tenant("bronze", {Tier::kBronze, 0.75 * capacity_}).ok());
  set_disk_speeds(0.5);
  simulator_.run_for(2s);
  kill_controller(wait_for_leader());
  const ClusterStatus status = *simulator_.run_task(admin_.get_status());
  EXPECT_NEAR(status.capacity, 0.5 * capacity_, 1);
  EXPECT_THAT(status.shedding, ElementsAre("scrub", "rebalance", "unreserved", "bronze"));
}

TEST_F(TenantTest, StatusNamesSlowAndFullDisksAndTheRepairRate) {
  nodes_[3].report.disks[1].relative_speed = 0.05;
  nodes_[4].report.disks[2].full = true;
  nodes_[5].report.repair_backlog_bytes = 100'000;
  for (int step = 0; step < 100; ++step) {
    nodes_[5].report.repaired_bytes += 100;
    simulator_.run_for(100ms);
  }
  const ClusterStatus status = *simulator_.run_task(admin_.get_status());
  ASSERT_EQ(status.slow_disks.size(), 1);
  EXPECT_EQ(status.slow_disks[0].disk, (DiskId{3, 1}));
  EXPECT_THAT(status.full_disks, ElementsAre(DiskId{4, 2}));
  EXPECT_NEAR(status.repair_bytes_per_second.value_or(0), 1000, 60);
  EXPECT_NEAR(to_seconds(status.repair_eta.value_or(0s)), 100, 6);
}

TEST(ControllerConfigTest, ErrorsNameTheKeyAndValue) {
  EXPECT_TRUE(validate_config({}).ok());
  EXPECT_THAT(get_message(validate_config({.initial_node_count = 8})), HasSubstr("initial_node_count = 8"));
  EXPECT_THAT(get_message(validate_config({.scatter_width = 3})), HasSubstr("scatter_width = 3"));
  EXPECT_THAT(get_message(validate_config({.out_timeout = -1s})), HasSubstr("out_timeout = -1s"));
}

}  // namespace
}  // namespace tierq
