// S3 requests that reach a gateway which has missed the changes of the tenant table.
#include <set>

#include "server/s3/cluster_service_fixture.h"
#include "server/s3/s3_server.h"

namespace tierq::s3 {
namespace {

// The parameter: whether the gateway is paused instead of cut off.
class RevocationTest : public ClusterServiceTest, public testing::WithParamInterface<bool> {
 protected:
  // Yields the outcomes of requests that arrive 5 s after `action`, directly before the gateway's fault ends.
  std::set<std::string> send_after_change(TenantAction action, const std::string& access_key = "") {
    Simulator& simulator = cluster_->get_simulator();
    SimProcess& gateway = cluster_->get_gateway_process(0);
    service_.emplace(gateway, cluster_->get_gateway(0).get_objects(), make_tenant_lookup(cluster_->get_gateway(0)));
    EXPECT_EQ(run_call({"PUT", "/bucket/key", "data"}).status, 200);
    GetParam() ? gateway.pause() : cluster_->isolate_process(gateway);
    EXPECT_TRUE(simulator
                    .run_task(cluster_->get_admin().change_tenants(
                        {{.action = action, .name = "tenant", .access_key = access_key}}))
                    .ok());
    simulator.run_for(5s);
    std::set<std::string> outcomes;
    TaskScope scope;
    for (const Call& call : {Call{"PUT", "/bucket/key", "data"}, Call{"GET", "/bucket/key"}, Call{"HEAD", "/bucket"},
                             Call{"GET", "/"}, Call{"DELETE", "/bucket/other"}})
      scope.spawn(store_outcome(call, outcomes));
    simulator.run_for(110ms);
    GetParam() ? gateway.resume() : cluster_->heal_partitions();
    simulator.run_for(10s);
    return outcomes;
  }

  // The test's requests then use the new key.
  std::string switch_to_new_key(std::uint64_t nonce) {
    Simulator& simulator = cluster_->get_simulator();
    const TenantChange change{.action = TenantAction::kAddKey, .name = "tenant", .key_nonce = nonce};
    const AddedKey key = simulator.run_task(cluster_->get_admin().change_tenants({change}))->front().added_keys.back();
    simulator.run_for(100ms);
    tenant_.secret_key = key.secret_key;
    return tenant_.access_key = key.access_key;
  }

  Task<> store_outcome(Call call, std::set<std::string>& outcomes) {
    outcomes.insert(std::to_string((co_await send_call(std::move(call))).status));
  }
};

TEST_P(RevocationTest, RefusesARevokedKey) {
  EXPECT_THAT(send_after_change(TenantAction::kRotateKeys), testing::ElementsAre("403"));
}

TEST_P(RevocationTest, ServesAValidKey) {
  EXPECT_THAT(send_after_change(TenantAction::kSet), testing::ElementsAre("200", "204"));
}

TEST_P(RevocationTest, RefusesARemovedKey) {
  EXPECT_THAT(send_after_change(TenantAction::kRemoveKey, switch_to_new_key(1)), testing::ElementsAre("403"));
}

TEST_P(RevocationTest, ServesAKeyAfterAnotherOfItsTenantIsRemoved) {
  const std::string removed_key = switch_to_new_key(1);
  switch_to_new_key(2);
  EXPECT_THAT(send_after_change(TenantAction::kRemoveKey, removed_key), testing::ElementsAre("200", "204"));
}

INSTANTIATE_TEST_SUITE_P(All, RevocationTest, testing::Bool());

using GatewayStartTest = ClusterServiceTest;

TEST_F(GatewayStartTest, RefusesAKeyThatAnOutdatedControllerStillLists) {
  Simulator& simulator = cluster_->get_simulator();
  simulator.run_for(2s);
  const std::size_t follower = (cluster_->find_leader().value() + 1) % cluster_->get_controller_count();
  cluster_->isolate_process(cluster_->get_controller_process(follower));
  const TenantChange rotation{.action = TenantAction::kRotateKeys, .name = "tenant"};
  ASSERT_TRUE(simulator.run_task(cluster_->get_admin().change_tenants({rotation})).ok());
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index) {
    if (index != follower) cluster_->kill_process(cluster_->get_controller_process(index));
  }
  cluster_->heal_partitions();
  // The gateway's survey of the nodes waits for this one, so the follower's table arrives first.
  cluster_->pause_process(cluster_->get_node_process(0));
  simulator.run_for(2s);

  service_.reset();
  SimProcess& process = cluster_->get_gateway_process(0);
  ASSERT_TRUE(cluster_->restart_process(process).ok());
  Gateway& gateway = cluster_->get_gateway(0);
  service_.emplace(process, gateway.get_objects(), make_tenant_lookup(gateway));
  int status = 503;
  for (int attempt = 0; attempt < 5000 && status == 503; ++attempt, simulator.run_for(1ms))
    status = run_call({"PUT", "/bucket/key", "data"}).status;
  EXPECT_EQ(status, 403);
}

using UnknownKeyTest = ClusterServiceTest;

TEST_F(UnknownKeyTest, IsInvalidOnlyIfTheTenantTableIsCurrent) {
  Simulator& simulator = cluster_->get_simulator();
  const TenantLookup find_tenant = make_tenant_lookup(cluster_->get_gateway(0));
  cluster_->isolate_process(cluster_->get_gateway_process(0));
  const Tenant tenant = cluster_->add_tenant("new").value();
  simulator.run_for(1s);
  EXPECT_EQ(find_tenant(tenant.access_key).status().code(), absl::StatusCode::kUnavailable);
  cluster_->heal_partitions();
  simulator.run_for(5s);
  EXPECT_NE(find_tenant(tenant.access_key).value(), nullptr);
  EXPECT_EQ(find_tenant("unknown").value(), nullptr);
}

}  // namespace
}  // namespace tierq::s3
