#include "control/client/messages.h"
#include "net/rpc/call.h"
#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

class AccessTest : public ControllerTest {
 protected:
  template <typename Request>
  Status call_leader(const std::string& secret, Request request) {
    rpc::Client client(simulator_.get_supervisor(), secret);
    rpc::Peer& leader = client.get_peer(access_.controller_addresses[wait_for_leader()]);
    return simulator_.run_task(rpc::call(leader, std::move(request), simulator_.now() + 5s)).status();
  }

  const control::ChangeTenants addition_{.request_id = 1, .changes = {{.name = "web"}}};
};

TEST_F(AccessTest, ClusterSecretCannotAdministerAndAdminTokenCannotJoin) {
  start_cluster(9);
  EXPECT_TRUE(absl::IsUnauthenticated(call_leader("secret", addition_)));
  EXPECT_TRUE(absl::IsUnauthenticated(call_leader("secret", control::ListTenants{})));
  EXPECT_TRUE(absl::IsUnauthenticated(call_leader("secret", control::ChangeNode{})));
  EXPECT_TRUE(absl::IsUnauthenticated(call_leader("secret", control::PauseRebalance{})));
  EXPECT_TRUE(absl::IsUnauthenticated(call_leader("", control::WatchMap{})));
  EXPECT_TRUE(absl::IsUnavailable(call_leader("token", control::Heartbeat{})));
  EXPECT_EQ(get_status().tenant_count, 0);
  EXPECT_TRUE(call_leader("token", addition_).ok());
}

TEST_F(AccessTest, NobodyAdministersIfNoTokenIsSet) {
  config_.admin_token.clear();
  start_cluster(9);
  EXPECT_TRUE(absl::IsUnauthenticated(call_leader("", addition_)));
  EXPECT_TRUE(absl::IsUnauthenticated(call_leader("secret", addition_)));
  EXPECT_TRUE(absl::IsUnauthenticated(call_leader("secret", control::ChangeNode{})));
}

TEST_F(AccessTest, NodesJoinWithTheAlternateSecret) {
  config_.alternate_secret = std::exchange(config_.cluster_secret, "next");
  start_cluster(9);
  EXPECT_EQ(get_status().up_node_count, 9);
}

TEST_F(AccessTest, WrongTokenFailsWithoutWaitingForTheTimeout) {
  start_cluster(9);
  AdminClient admin(simulator_.get_supervisor(),
                    {.controller_addresses = access_.controller_addresses, .admin_token = "wrong"});
  const TimePoint start = simulator_.now();
  EXPECT_TRUE(absl::IsUnauthenticated(simulator_.run_task(admin.get_status()).status()));
  EXPECT_LT(simulator_.now() - start, 100ms);
}

}  // namespace
}  // namespace tierq
