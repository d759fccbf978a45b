// S3 requests that reach a gateway which has missed the changes of the tenant table.
#include "server/s3/cluster_service_fixture.h"
#include "server/s3/s3_server.h"

namespace tierq::s3 {
namespace {

// The parameter: whether the gateway is paused instead of cut off.
class RevocationTest : public ClusterServiceTest, public testing::WithParamInterface<bool> {
 protected:
  // Yields the outcome of a PUT that arrives 5 s after `action`, directly before the gateway's fault ends.
  std::string put_after_change(TenantAction action) {
    Simulator& simulator = cluster_->get_simulator();
    SimProcess& gateway = cluster_->get_gateway_process(0);
    service_.emplace(gateway, cluster_->get_gateway(0).get_objects(), make_tenant_lookup(cluster_->get_gateway(0)));
    GetParam() ? gateway.pause() : cluster_->isolate_process(gateway);
    EXPECT_TRUE(simulator.run_task(cluster_->get_admin().change_tenants({{.action = action, .name = "tenant"}})).ok());
    simulator.run_for(5s);
    std::string outcome;
    TaskScope scope;
    scope.spawn(store_outcome({"PUT", "/bucket/key", "data"}, outcome));
    simulator.run_for(110ms);
    GetParam() ? gateway.resume() : cluster_->heal_partitions();
    simulator.run_for(10s);
    return outcome;
  }

  Task<> store_outcome(Call call, std::string& outcome) {
    outcome = (co_await send_call(std::move(call))).get_outcome();
  }
};

TEST_P(RevocationTest, RefusesARevokedKey) {
  EXPECT_EQ(put_after_change(TenantAction::kRotateKeys), "InvalidAccessKeyId");
}

TEST_P(RevocationTest, ServesAValidKey) { EXPECT_EQ(put_after_change(TenantAction::kSet), "200"); }

INSTANTIATE_TEST_SUITE_P(All, RevocationTest, testing::Bool());

}  // namespace
}  // namespace tierq::s3
