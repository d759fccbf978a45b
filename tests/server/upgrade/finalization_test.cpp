// Clients and servers with the release number 0 stand in for the processes of 0.6.0.
#include <gmock/gmock.h>

#include "bench/sim_cluster/sim_cluster.h"
#include "control/client/messages.h"
#include "control/client/release_check.h"
#include "control/client/upgrade_messages.h"
#include "net/rpc/call.h"
#include "scheduling/registry/policies.h"
#include "server/controller/log/replicated_log.h"
#include "storage/protocol/messages.h"
#include "storage/store/node_metadata.h"

namespace tierq {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Lacks the fields that 0.6.0 appended, like a request of 0.5.0.
template <typename Request>
struct TruncatedRequest {
  static constexpr MessageType kType = Request::kType;
  using Reply = Request::Reply;
};

class FinalizationTest : public testing::Test {
 protected:
  void start_cluster(std::uint32_t format_version = kPreviousFormatVersion) {
    cluster_.emplace(SimClusterConfig{.node_count = 9, .controller = {.initial_format_version = format_version}},
                     *policy_);
    earlier_client_.emplace(get_simulator().get_supervisor(), cluster_->get_access().cluster_secret);
    earlier_client_->set_release_number(0);
    ASSERT_TRUE(cluster_->start(10s).ok());
  }

  Simulator& get_simulator() { return cluster_->get_simulator(); }
  Controller& get_leader() { return cluster_->get_controller(cluster_->find_leader().value_or(0)); }
  Status finalize_upgrade() { return get_simulator().run_task(cluster_->get_admin().finalize_upgrade()); }

  template <typename Request>
  std::string call_as_earlier_release(const std::string& address, Request request) {
    const TimePoint deadline = get_simulator().now() + 2s;
    return get_message(
        get_simulator().run_task(rpc::call(earlier_client_->get_peer(address), std::move(request), deadline)).status());
  }

  std::uint32_t read_format_version(NodeId node) {
    return load_node_metadata(cluster_->get_node_storage(node)).value().value_or(NodeMetadata{0}).format_version;
  }

  std::unique_ptr<Policy> policy_ = make_policy("tierq").value();
  std::optional<SimCluster> cluster_;
  std::optional<rpc::Client> earlier_client_;
};

TEST_F(FinalizationTest, NamesEachRunningProcessOfThePreviousRelease) {
  start_cluster();
  const std::string leader = get_leader().get_address();
  call_as_earlier_release(leader, control::Heartbeat{.identity = {.id = 12, .address = "old:1"}, .confirmation_id = 0});
  EXPECT_EQ(call_as_earlier_release(leader, control::WatchMap{.requires_groups = true}), "");
  EXPECT_EQ(call_as_earlier_release(leader, control::FindLeader{.was_answered = true}), "");
  EXPECT_THAT(get_leader().get_status()->get_upgrade().blockers,
              ElementsAre(HasSubstr("a controller on"), HasSubstr("a gateway on"), "node 12 at old:1 runs 0.6.0"));
  EXPECT_THAT(get_message(finalize_upgrade()), HasSubstr("node 12 at old:1 runs 0.6.0"));
  EXPECT_FALSE(get_leader().get_map().is_upgrade_finalized());

  get_simulator().run_for(5s);
  EXPECT_TRUE(finalize_upgrade().ok());
  EXPECT_TRUE(get_leader().get_status()->get_upgrade().is_finalized);
  EXPECT_TRUE(finalize_upgrade().ok());
}

TEST_F(FinalizationTest, ANewLeaderWaitsForTheProcessesThatHaveNotFoundIt) {
  start_cluster();
  get_simulator().run_for(10s);
  cluster_->pause_process(cluster_->get_controller_process(cluster_->find_leader().value_or(0)));
  while (!cluster_->find_leader()) get_simulator().run_for(1ms);
  AdminClient admin(get_simulator().get_supervisor(), cluster_->get_access(), 3s);
  EXPECT_THAT(get_message(get_simulator().run_task(admin.finalize_upgrade())), HasSubstr("has not heard from"));
  call_as_earlier_release(get_leader().get_address(), control::WatchMap{.requires_groups = true});
  EXPECT_THAT(get_message(get_simulator().run_task(admin.finalize_upgrade())), HasSubstr("a gateway on"));
}

TEST_F(FinalizationTest, RaisesTheFormatOfEveryStoreAlsoOfANodeThatWasDown) {
  start_cluster();
  for (NodeId node = 0; node < 9; ++node) EXPECT_EQ(read_format_version(node), 3);
  cluster_->kill_process(cluster_->get_node_process(0));
  ASSERT_TRUE(finalize_upgrade().ok());
  ASSERT_TRUE(cluster_->restart_process(cluster_->get_node_process(0)).ok());
  ASSERT_TRUE(cluster_->restart_process(cluster_->get_node_process(1)).ok());
  ASSERT_TRUE(cluster_->wait_until_serving().ok());
  for (NodeId node = 0; node < 9; ++node) EXPECT_EQ(read_format_version(node), 6);
}

TEST_F(FinalizationTest, RefusesThePreviousReleaseAlsoOnItsOpenConnections) {
  start_cluster();
  EXPECT_EQ(call_as_earlier_release(cluster_->get_node_address(0), ProbeDisks{}), "");
  EXPECT_EQ(call_as_earlier_release(get_leader().get_address(), control::FindLeader{}), "");
  ASSERT_TRUE(finalize_upgrade().ok());
  get_simulator().run_for(1s);
  EXPECT_EQ(call_as_earlier_release(cluster_->get_node_address(0), ProbeDisks{}), kFinalizedReleaseError);
  EXPECT_EQ(call_as_earlier_release(get_leader().get_address(), control::FindLeader{}), kFinalizedReleaseError);
}

TEST_F(FinalizationTest, AProcessWithTheFinalizedMapTakesNoReplyFromThePreviousRelease) {
  start_cluster();
  rpc::Server server(cluster_->add_client(), cluster_->get_access().cluster_secret);
  server.set_release_number(0);
  server.register_handler<ProbeDisks>([](auto, auto responder) { responder.send_reply({}); });
  ASSERT_TRUE(server.listen("127.0.0.1:0").ok());
  rpc::Client& client = cluster_->get_rpc_client();
  const MapClient maps(client, cluster_->get_access());
  const auto call_server = [&] {
    rpc::Peer& peer = client.get_peer(server.get_address());
    return get_simulator().run_task(rpc::call(peer, ProbeDisks{}, get_simulator().now() + 1s)).status();
  };
  EXPECT_TRUE(call_server().ok());
  ASSERT_TRUE(finalize_upgrade().ok());
  get_simulator().run_for(1s);
  EXPECT_THAT(get_message(call_server()), HasSubstr("runs an earlier release"));
}

TEST_F(FinalizationTest, AClusterOfFormat4AcceptsRelease7UntilItIsFinalized) {
  start_cluster(kAddedFieldsFormatVersion);
  const auto read_head_format = [&] {
    const Bytes key = ControllerConfig().key_prefix + "head";
    return wire::decode<LogHead>(cluster_->get_consensus().get_entries().at(key).value)
        .value_or(LogHead{0})
        .format_version;
  };
  EXPECT_EQ(call_as_earlier_release(cluster_->get_node_address(0), ProbeDisks{}), kFinalizedReleaseError);
  earlier_client_.emplace(get_simulator().get_supervisor(), cluster_->get_access().cluster_secret);
  earlier_client_->set_release_number(7);
  EXPECT_EQ(call_as_earlier_release(cluster_->get_node_address(0), ProbeDisks{}), "");
  EXPECT_EQ(call_as_earlier_release(get_leader().get_address(), control::WatchMap{.requires_groups = true}), "");
  EXPECT_THAT(get_message(finalize_upgrade()), HasSubstr("runs 0.7.0"));
  EXPECT_EQ(read_format_version(0), 5);
  EXPECT_EQ(read_head_format(), 1);

  get_simulator().run_for(5s);
  const auto finalize = [&]() -> Task<> { EXPECT_TRUE((co_await cluster_->get_admin().finalize_upgrade()).ok()); };
  TaskScope tasks;
  tasks.spawn(finalize());
  ASSERT_TRUE(get_simulator().run_until([&] { return get_leader().get_map().is_upgrade_finalized(); }, 5s));
  EXPECT_EQ(read_head_format(), 2);
  get_simulator().run_for(2s);
  EXPECT_EQ(call_as_earlier_release(cluster_->get_node_address(0), ProbeDisks{}), kFinalizedReleaseError);
  EXPECT_EQ(call_as_earlier_release(get_leader().get_address(), control::FindLeader{}), kFinalizedReleaseError);
  EXPECT_EQ(read_format_version(0), 6);
  EXPECT_EQ(read_head_format(), 2);
}

TEST_F(FinalizationTest, RefusesReleasesBeforeThePreviousOneAtAnyTime) {
  start_cluster();
  const std::string leader = get_leader().get_address();
  const std::string node = cluster_->get_node_address(0);
  EXPECT_EQ(call_as_earlier_release(leader, TruncatedRequest<control::Heartbeat>{}), kObsoleteReleaseError);
  EXPECT_EQ(call_as_earlier_release(leader, TruncatedRequest<control::WatchMap>{}), kObsoleteReleaseError);
  EXPECT_EQ(call_as_earlier_release(leader, TruncatedRequest<control::WatchTenants>{}), kObsoleteReleaseError);
  EXPECT_EQ(call_as_earlier_release(node, TruncatedRequest<ReadRecord>{}), kObsoleteReleaseError);
  EXPECT_EQ(call_as_earlier_release(node, TruncatedRequest<CommitRecord>{}), kObsoleteReleaseError);
  EXPECT_NE(call_as_earlier_release(node, ReadRecord{}), kObsoleteReleaseError);
  EXPECT_NE(call_as_earlier_release(node, ReadRecord{.accepts_joining = true}), kObsoleteReleaseError);
}

}  // namespace
}  // namespace tierq
