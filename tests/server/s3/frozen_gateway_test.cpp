#include <gtest/gtest-spi.h>

#include "server/s3/cluster_service_fixture.h"

namespace tierq::s3 {
namespace {

// Gateway 0 has a lease on the bucket when its clock stops. Gateway 1 deletes the bucket meanwhile.
class FrozenGatewayTest : public ClusterServiceTest {
 protected:
  FrozenGatewayTest() { config_.gateway_count = 2; }

  void acquire_bucket_lease() {
    ASSERT_EQ(run_call({"GET", "/bucket"}).get_outcome(), "200");
    cluster_->get_simulator().run_for(1s);
    ASSERT_EQ(run_call({"DELETE", "/bucket/first"}).get_outcome(), "204");
  }

  std::string delete_bucket_during_freeze() {
    cluster_->get_gateway_process(0).freeze();
    SimProcess& process = cluster_->get_gateway_process(1);
    Service service(process, cluster_->get_gateway(1).get_objects(),
                    [this](std::string_view /*access_key*/) { return &tenant_; });
    Call call{"DELETE", "/bucket"};
    call.access_key = tenant_.access_key;
    const Reply reply = cluster_->get_simulator().run_task(call_service(service, process, tenant_.secret_key, call));
    cluster_->get_gateway_process(0).resume();
    return reply.get_outcome();
  }
};

TEST_F(FrozenGatewayTest, RefusesAPutToTheDeletedBucket) {
  acquire_bucket_lease();
  ASSERT_EQ(delete_bucket_during_freeze(), "204");
  EXPECT_EQ(run_call({"PUT", "/bucket/key", "value"}).get_outcome(), "NoSuchBucket");
}

TEST_F(FrozenGatewayTest, RefusesAListingOfTheDeletedBucket) {
  acquire_bucket_lease();
  ASSERT_EQ(delete_bucket_during_freeze(), "204");
  EXPECT_EQ(run_call({"GET", "/bucket"}).get_outcome(), "NoSuchBucket");
}

TEST_F(FrozenGatewayTest, NeverAcknowledgesBothTheDeletionAndAPutThatTheFreezeInterrupts) {
  int deletion_count = 0;
  for (Duration delay{};; delay += 200us, ++deletion_count) {
    acquire_bucket_lease();
    std::string outcome;
    const auto put_object = [&]() -> Task<> {
      const Call call{"PUT", "/bucket/key", "value"};
      outcome = (co_await send_call(call)).get_outcome();
    };
    cluster_->get_gateway_process(0).spawn(put_object());
    cluster_->get_simulator().run_for(delay);
    const bool is_deleted = delete_bucket_during_freeze() == "204";
    while (outcome.empty()) cluster_->get_simulator().run_for(10ms);
    if (!is_deleted) break;
    ASSERT_NE(outcome, "200") << "delay " << to_seconds(delay);
    ASSERT_EQ(run_call({"PUT", "/bucket"}).get_outcome(), "200");
  }
  EXPECT_GT(deletion_count, 3);
}

// The nodes run only while DeleteBucket needs them, and are frozen while it waits for the leases.
class FrozenClusterTest : public FrozenGatewayTest {
 protected:
  Task<> freeze_nodes(Duration delay) {
    SimProcess& process = cluster_->get_gateway_process(1);
    co_await sleep_for(process, delay);
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) cluster_->get_node_process(node).freeze();
    co_await sleep_for(process, kBucketLeaseDuration * 11 / 10);
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node) cluster_->get_node_process(node).resume();
  }

  // Sends `call` after a freeze at each of 50 times. Returns the number of outcomes other than NoSuchBucket.
  int count_missed_deletions(const Call& call) {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      cluster_->get_node_disk(node).set_config({.minimum_sync_latency = 10us, .maximum_sync_latency = 10us});
    int missed_count = 0;
    for (Duration delay{}; delay < 10ms; delay += 200us) {
      EXPECT_EQ(run_call({"PUT", "/bucket"}).get_outcome(), "200");
      acquire_bucket_lease();
      cluster_->get_gateway_process(1).spawn(freeze_nodes(delay));
      EXPECT_EQ(delete_bucket_during_freeze(), "204");
      missed_count += run_call(call).get_outcome() == "NoSuchBucket" ? 0 : 1;
    }
    return missed_count;
  }
};

TEST_F(FrozenClusterTest, RefusesAPutToTheDeletedBucket) {
  EXPECT_EQ(count_missed_deletions({"PUT", "/bucket/key", "value"}), 0);
}

using KnownIssueFrozenCluster = FrozenClusterTest;

TEST_F(KnownIssueFrozenCluster, RefusesAListingOfTheDeletedBucket) {
  const int missed_count = count_missed_deletions({"GET", "/bucket"});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(missed_count, 0), "missed_count");
}

}  // namespace
}  // namespace tierq::s3
