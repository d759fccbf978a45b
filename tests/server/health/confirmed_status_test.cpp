#include "server/health/health_fixture.h"

namespace tierq {
namespace {

class ConfirmedStatusTest : public HealthFixture {
 protected:
  ConfirmedStatusTest() { start_cluster(); }

  ClusterStatus fetch_confirmed_status() { return run_task(cluster_->get_admin().get_confirmed_status()).value(); }
};

TEST_F(ConfirmedStatusTest, IsHealthyWhileEveryNodeRuns) {
  for (int request = 0; request < 10; ++request) EXPECT_TRUE(is_redundant(fetch_confirmed_status()));
}

TEST_F(ConfirmedStatusTest, ShowsANodeThatHasJustStopped) {
  kill_node(3);
  ASSERT_TRUE(is_redundant(fetch_status()));
  EXPECT_FALSE(is_redundant(fetch_confirmed_status()));
}

TEST_F(ConfirmedStatusTest, GatesTheReplacementOfEveryDiskInTurn) {
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node) {
    restart_node(node, RestartDisk::kEmpty);
    ASSERT_TRUE(wait_until([&] { return is_redundant(fetch_confirmed_status()); }));
    ASSERT_EQ(campaign::audit_storage(*cluster_).value().critical_stripe_count, 0);
  }
  read_all_keys();
}

}  // namespace
}  // namespace tierq
