// What a tenant's clients see one second after an administrator's command starts.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <optional>

#include "bench/sim_cluster/sim_cluster.h"
#include "control/placement/price.h"
#include "net/native/client.h"
#include "runtime/signal.h"
#include "scheduling/registry/policies.h"

namespace tierq::native {
namespace {

// Eight clients on each of three gateways read a missing key, which costs one I/O unit, in a closed loop.
class PolicyChangeTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster_.start(), absl::OkStatus());
    const Tenant tenant = *cluster_.add_tenant("web");
    credentials_ = {tenant.access_key, tenant.secret_key};
    for (std::size_t gateway = 0; gateway < cluster_.get_gateway_count(); ++gateway) {
      Client& client = clients_.emplace_back(rpc_client_.get_peer(cluster_.get_gateway_address(gateway)));
      for (int index = 0; index < 8; ++index) tasks_.spawn(read_repeatedly(client, std::to_string(index)));
    }
  }

  Task<> read_repeatedly(Client& client, std::string key) {
    while (true) {
      const Status status =
          co_await client.get_object({.credentials = &credentials_, .key = key, .deadline = process_.now() + 10s},
                                     [](const Layout&, std::uint32_t, std::string_view) {});
      if (absl::IsNotFound(status)) ++served_count_;
      co_await sleep_for(process_, 5ms);
    }
  }

  Task<> change_tenant(TenantChange change, std::optional<Status>& status) {
    status = (co_await cluster_.get_admin().change_tenants({std::move(change)})).status();
  }

  // Returns the requests that are served between one and two seconds after the start of `change`.
  double count_served_after(TenantChange change, absl::StatusCode expected_code = absl::StatusCode::kOk) {
    Simulator& simulator = cluster_.get_simulator();
    change.name = "web";
    std::optional<Status> status;
    simulator.get_supervisor().spawn(change_tenant(change, status));
    simulator.run_for(1s);
    served_count_ = 0;
    simulator.run_for(1s);
    const int served_count = served_count_;
    while (!status) simulator.run_for(100ms);
    EXPECT_EQ(status->code(), expected_code) << *status;
    return served_count;
  }

  void cut_off_controllers(const std::vector<SimProcess*>& processes) {
    for (std::size_t index = 0; index < cluster_.get_controller_count(); ++index) {
      cluster_.get_simulator().get_network().add_partition(processes, {&cluster_.get_controller_process(index)});
    }
  }

  std::vector<SimProcess*> list_gateways() {
    std::vector<SimProcess*> gateways;
    while (gateways.size() < cluster_.get_gateway_count())
      gateways.push_back(&cluster_.get_gateway_process(gateways.size()));
    return gateways;
  }

  std::unique_ptr<Policy> policy_ = *make_policy("tierq");
  SimCluster cluster_{{.gateway_count = 3, .node = {.disk_count = 1}}, *policy_};
  SimProcess& process_ = cluster_.add_client();
  rpc::Client rpc_client_{process_, ""};
  std::deque<Client> clients_;
  Credentials credentials_;
  int served_count_ = 0;
  TaskScope tasks_;
};

TEST_F(PolicyChangeTest, LimitsApplyWithinASecond) {
  constexpr Duration kBurst = 100ms;
  const double min_allowance = to_io_units({}, get_max_stripe_price({}));
  const double unlimited_count = count_served_after({.action = TenantAction::kSet});
  ASSERT_GT(unlimited_count, 2000);
  for (const double limit : {200, 1000, 100}) {
    const double count = count_served_after({.action = TenantAction::kSet, .limit = limit, .burst = kBurst});
    EXPECT_NEAR(count, limit, std::max(limit * to_seconds(kBurst), min_allowance));
  }
  EXPECT_GT(count_served_after({.action = TenantAction::kSet, .remove_limit = true}), 0.95 * unlimited_count);
}

TEST_F(PolicyChangeTest, RotationRevokesTheKeysOnOpenConnectionsWithinASecond) {
  ASSERT_GT(count_served_after({.action = TenantAction::kSet}), 0);
  EXPECT_EQ(count_served_after({.action = TenantAction::kRotateKeys}), 0);
}

TEST_F(PolicyChangeTest, RemovalRevokesTheKeysWithinASecond) {
  ASSERT_GT(count_served_after({.action = TenantAction::kSet}), 0);
  EXPECT_EQ(count_served_after({.action = TenantAction::kRemove, .deletes_objects = true}), 0);
}

TEST_F(PolicyChangeTest, GatewaysWithoutControllersApplyALowerLimitWithinASecond) {
  ASSERT_GT(count_served_after({.action = TenantAction::kSet, .limit = 1000, .burst = 100ms}), 800);
  cut_off_controllers(list_gateways());
  EXPECT_NEAR(count_served_after({.action = TenantAction::kSet, .limit = 200}), 200,
              std::max(20.0, to_io_units({}, get_max_stripe_price({}))));
}

TEST_F(PolicyChangeTest, GatewaysWithoutControllersRevokeKeysWithinASecond) {
  ASSERT_GT(count_served_after({.action = TenantAction::kSet}), 0);
  std::vector<SimProcess*> processes = list_gateways();
  for (NodeId node = 0; node < cluster_.get_node_count() / 2; ++node)
    processes.push_back(&cluster_.get_node_process(node));
  cut_off_controllers(processes);
  // The leader cannot know whether the gateways reach any node but those five, so it reports no success.
  EXPECT_EQ(count_served_after({.action = TenantAction::kRotateKeys}, absl::StatusCode::kUnavailable), 0);
}

TEST_F(PolicyChangeTest, RevocationAppliesOnceEveryQuorumHasANodeThatKnowsIt) {
  std::vector<SimProcess*> processes = list_gateways();
  for (NodeId node = 0; node < kGroupSize / 2; ++node) processes.push_back(&cluster_.get_node_process(node));
  cut_off_controllers(processes);
  // It applies at once, and succeeds when temporary members have made up the seven.
  EXPECT_EQ(count_served_after({.action = TenantAction::kRotateKeys}), 0);
}

TEST_F(PolicyChangeTest, RevocationSucceedsOnceSevenMembersOfEveryGroupKnowIt) {
  std::vector<SimProcess*> processes = list_gateways();
  for (NodeId node = 0; node < 2; ++node) processes.push_back(&cluster_.get_node_process(node));
  cut_off_controllers(processes);
  EXPECT_EQ(count_served_after({.action = TenantAction::kRotateKeys}), 0);
}

TEST_F(PolicyChangeTest, RevocationFailsWhileTheDataPathServesWithoutControllers) {
  std::vector<SimProcess*> processes = list_gateways();
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node) processes.push_back(&cluster_.get_node_process(node));
  cut_off_controllers(processes);
  EXPECT_GT(count_served_after({.action = TenantAction::kRotateKeys}, absl::StatusCode::kUnavailable), 0);
  cluster_.heal_partitions();
  EXPECT_EQ(count_served_after({.action = TenantAction::kSet}), 0);
}

TEST_F(PolicyChangeTest, GatewayThatMissedARevocationLearnsOfItAfterAllControllersAreDown) {
  ASSERT_GT(count_served_after({.action = TenantAction::kSet}), 0);
  for (SimProcess* gateway : list_gateways()) cluster_.isolate_process(*gateway);
  count_served_after({.action = TenantAction::kRotateKeys});
  for (std::size_t index = 0; index < cluster_.get_controller_count(); ++index) {
    cluster_.kill_process(cluster_.get_controller_process(index));
  }
  cluster_.heal_partitions();
  cluster_.get_simulator().run_for(1s);
  for (std::size_t index = 0; index < cluster_.get_gateway_count(); ++index) {
    EXPECT_EQ(cluster_.get_gateway(index).get_tenants().find_by_access_key(credentials_.access_key), nullptr);
  }
}

TEST_F(PolicyChangeTest, GatewayThatMissedARevocationServesNoLaterRequestWhenItsLinkReturns) {
  Simulator& simulator = cluster_.get_simulator();
  tasks_.cancel_all();
  cut_off_controllers(list_gateways());
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
    simulator.get_network().add_partition(list_gateways(), {&cluster_.get_node_process(node)});
  count_served_after({.action = TenantAction::kRotateKeys});
  for (Client& client : clients_) tasks_.spawn(read_repeatedly(client, "key"));
  simulator.run_for(110ms);
  cluster_.heal_partitions();
  simulator.run_for(10s);
  EXPECT_EQ(served_count_, 0);
}

TEST_F(PolicyChangeTest, GatewayThatMissedANewKeyIsUnavailableForIt) {
  Simulator& simulator = cluster_.get_simulator();
  tasks_.cancel_all();
  cut_off_controllers(list_gateways());
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
    simulator.get_network().add_partition(list_gateways(), {&cluster_.get_node_process(node)});
  const Tenant tenant = simulator.run_task(cluster_.get_admin().change_tenants({{.name = "new"}})).value().front();
  credentials_ = {tenant.access_key, tenant.secret_key};
  simulator.run_for(1s);
  const Status status = simulator.run_task(
      clients_.front().get_object({.credentials = &credentials_, .key = "key", .deadline = process_.now() + 10s},
                                  [](const Layout&, std::uint32_t, std::string_view) {}));
  EXPECT_TRUE(absl::IsUnavailable(status)) << status;
}

class NewKeyHandshakeTest : public PolicyChangeTest {
 protected:
  // Reads a missing key over a new connection whose handshake uses the keys of `tenant`.
  Status read_with_handshake(const Tenant& tenant) {
    rpc::Client rpc_client(process_, rpc::EncryptionKey{tenant.access_key, tenant.secret_key});
    Client client(rpc_client.get_peer(cluster_.get_gateway_address(0)));
    credentials_ = {tenant.access_key, tenant.secret_key};
    return cluster_.get_simulator().run_task(
        client.get_object({.credentials = &credentials_, .key = "key", .deadline = process_.now() + 10s},
                          [](const Layout&, std::uint32_t, std::string_view) {}));
  }

  static void expect_unconfirmed(const Status& status) {
    EXPECT_TRUE(absl::IsUnavailable(status)) << status;
    EXPECT_THAT(get_message(status), testing::HasSubstr("cannot tell whether the access key is new"));
  }
};

TEST_F(NewKeyHandshakeTest, UnknownKeyIsWrongOnlyIfTheTenantTableIsCurrent) {
  Simulator& simulator = cluster_.get_simulator();
  tasks_.cancel_all();
  cut_off_controllers(list_gateways());
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node)
    simulator.get_network().add_partition(list_gateways(), {&cluster_.get_node_process(node)});
  const Tenant tenant = simulator.run_task(cluster_.get_admin().change_tenants({{.name = "new"}})).value().front();
  simulator.run_for(1s);
  expect_unconfirmed(read_with_handshake(tenant));
  cluster_.heal_partitions();
  simulator.run_for(5s);
  EXPECT_TRUE(absl::IsNotFound(read_with_handshake(tenant)));
  EXPECT_THAT(get_message(read_with_handshake({.access_key = "unknown", .secret_key = "secret"})),
              testing::HasSubstr("tenant's key is wrong"));
}

TEST_F(NewKeyHandshakeTest, GatewayWithoutATenantTableCallsNoKeyWrong) {
  tasks_.cancel_all();
  const Tenant tenant = cluster_.add_tenant("new").value();
  cut_off_controllers(list_gateways());
  ASSERT_EQ(cluster_.restart_process(cluster_.get_gateway_process(0)), absl::OkStatus());
  expect_unconfirmed(read_with_handshake(tenant));
}

TEST_F(PolicyChangeTest, TrafficGoesOnWhileAllControllersAreDown) {
  const double expected_count = count_served_after({.action = TenantAction::kSet});
  for (std::size_t index = 0; index < cluster_.get_controller_count(); ++index) {
    cluster_.kill_process(cluster_.get_controller_process(index));
  }
  served_count_ = 0;
  cluster_.get_simulator().run_for(5s);
  EXPECT_GT(served_count_, 0.95 * 5 * expected_count);
}

}  // namespace
}  // namespace tierq::native
