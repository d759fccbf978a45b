#include "server/s3/cluster_service_fixture.h"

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
  ASSERT_EQ(get_outcome({"PUT", "/bucket?acl=", "", {{"x-amz-acl", "private"}}}), "200");
  ASSERT_EQ(get_outcome({"DELETE", "/bucket?lifecycle="}), "204");
  ASSERT_EQ(get_outcome({"DELETE", "/bucket?cors="}), "204");
  abandon_all_groups();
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

}  // namespace
}  // namespace tierq::s3
