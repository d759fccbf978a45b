#include "server/gateway/startup_cache.h"
#include "server/health/health_fixture.h"

namespace tierq {
namespace {

class LeaderlessStartTest : public HealthFixture {
 protected:
  LeaderlessStartTest() {
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 10;
  }

  void kill_controllers() {
    for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
      cluster_->kill_process(cluster_->get_controller_process(index));
  }

  void restart_gateway() {
    expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
    run_for(5s);
  }

  Gateway& get_gateway() { return cluster_->get_gateway(0); }

  // Returns the new secret key.
  std::string rotate_keys() {
    const TenantChange rotation{.action = TenantAction::kRotateKeys, .name = "tenant"};
    return run_task(cluster_->get_admin().change_tenants({rotation})).value().front().secret_key;
  }
};

TEST_F(LeaderlessStartTest, GatewayServesWithTwoNodesDown) {
  start_cluster();
  kill_controllers();
  kill_node(0);
  cluster_->pause_process(cluster_->get_node_process(1));
  restart_gateway();
  expect_ok(try_reads());
  expect_ok(try_writes());
}

TEST_F(LeaderlessStartTest, GatewayWaitsForAMajorityAndThenHasTheRevocation) {
  config_.node_count = 9;
  start_cluster();
  const std::string revoked_key = get_gateway().get_tenants().find_tenant(tenant_)->secret_key;
  cluster_->kill_process(cluster_->get_gateway_process(0));
  for (NodeId node = 0; node < 4; ++node) cluster_->isolate_process(cluster_->get_node_process(node));
  // Five members store the change, which is too few for its command to succeed.
  run_task(cluster_->get_admin().change_tenants({{.action = TenantAction::kRotateKeys, .name = "tenant"}}))
      .IgnoreError();
  const std::string secret_key = run_task(cluster_->get_admin().get_tenant("tenant")).value().secret_key;
  ASSERT_NE(secret_key, revoked_key);
  kill_controllers();
  restrict_gateway_to({0, 1, 2, 3});
  restart_gateway();
  EXPECT_FALSE(get_gateway().is_ready());
  EXPECT_EQ(get_gateway().get_tenants().find_tenant(tenant_), nullptr);

  restrict_gateway_to({0, 1, 2, 3, 4});
  ASSERT_TRUE(wait_until([&] { return get_gateway().is_ready(); }, 10s));
  EXPECT_EQ(get_gateway().get_tenants().find_tenant(tenant_)->secret_key, secret_key);
}

TEST_F(LeaderlessStartTest, NodesOnOutdatedVolumesSupplyNoKeys) {
  config_.node_count = 9;
  start_cluster();
  for (NodeId node = 0; node < 9; ++node) cluster_->save_disk_snapshot(node);
  rotate_keys();
  kill_controllers();
  for (NodeId node = 0; node < 9; ++node) restart_node(node, RestartDisk::kStale);
  restart_gateway();
  EXPECT_EQ(get_gateway().get_tenants().find_tenant(tenant_), nullptr);
}

TEST_F(LeaderlessStartTest, GatewayFindsTheNodesThatJoinedWhileItWasStopped) {
  start_cluster();
  cluster_->kill_process(cluster_->get_gateway_process(0));
  for (int count = 0; count < 11; ++count) expect_ok(cluster_->add_node().status());
  run_for(5s);
  expect_ok(cluster_->wait_until_settled());
  kill_controllers();
  restart_gateway();
  expect_ok(try_reads());
}

TEST(StartupCacheTest, IgnoresDamageAndTheCacheOfOtherControllers) {
  GatewayConfig config{.access = {.controller_addresses = {"a:1", "b:1"}}};
  config.save_cache = [&](Bytes cache) { config.cache = std::move(cache); };
  StartupCache(config).set_map({.cluster_id = 7, .nodes = {{.address = "node:1"}}});
  const auto count_nodes = [&] { return StartupCache(config).get_contents().node_addresses.size(); };
  config.access.controller_addresses = {"b:1", "c:1"};
  EXPECT_EQ(count_nodes(), 1);
  for (char& byte : config.cache) {
    byte ^= 1;
    EXPECT_EQ(count_nodes(), 0);
    byte ^= 1;
  }
  config.access.controller_addresses = {"c:1"};
  EXPECT_EQ(count_nodes(), 0);
}

}  // namespace
}  // namespace tierq
