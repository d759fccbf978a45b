#pragma once

#include <memory>
#include <optional>

#include "bench/sim_cluster/sim_cluster.h"
#include "scheduling/registry/policies.h"
#include "server/s3/service_fixture.h"

namespace tierq::s3 {

// The S3 service on a simulated cluster, with the bucket "bucket".
class ClusterServiceTest : public testing::Test {
 protected:
  void SetUp() override {
    config_.node_count = node_count_;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
    cluster_ = std::make_unique<SimCluster>(config_, *policy_);
    ASSERT_TRUE(cluster_->start().ok());
    tenant_ = cluster_->add_tenant("tenant").value();
    service_.emplace(cluster_->get_gateway_process(0), cluster_->get_gateway(0).get_objects(),
                     [this](std::string_view /*access_key*/) { return &tenant_; });
    ASSERT_EQ(run_call({"PUT", "/bucket"}).get_outcome(), "200");
  }

  Task<Reply> send_call(Call call) {
    call.access_key = tenant_.access_key;
    return call_service(*service_, cluster_->get_gateway_process(0), tenant_.secret_key, std::move(call));
  }

  Task<> discard_reply(Call call) { co_await send_call(std::move(call)); }
  Reply run_call(Call call) { return cluster_->get_simulator().run_task(send_call(std::move(call))); }

  std::unique_ptr<Policy> policy_ = make_policy("tierq").value();
  std::size_t node_count_ = kGroupSize;
  SimClusterConfig config_;
  std::unique_ptr<SimCluster> cluster_;
  Tenant tenant_;
  std::optional<Service> service_;
};

}  // namespace tierq::s3
