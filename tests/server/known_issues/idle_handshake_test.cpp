#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

// Node 0 stands for the client's gateway, whose connections follow the same rules.
class KnownIssueIdleHandshake : public KnownIssueTest {
 protected:
  // Returns the status of a call 3 s after the end of a partition, during which the server has restarted.
  Status call_after_partition(bool calls_during_partition) {
    SimProcess& process = cluster_->add_client();
    rpc::Client client(process, cluster_->get_access().cluster_secret);
    const auto call_server = [&] {
      rpc::Peer& peer = client.get_peer(cluster_->get_node_address(0));
      return run_task(rpc::call(peer, GetNodeStats{}, process.now() + 1s)).status();
    };
    cluster_->isolate_process(process);
    if (calls_during_partition) EXPECT_FALSE(call_server().ok());
    restart_node(0);
    cluster_->heal_partitions();
    run_for(3s);
    return call_server();
  }
};

TEST_F(KnownIssueIdleHandshake, FailsNoLaterCall) {
  start_cluster();
  expect_ok(call_after_partition(/*calls_during_partition=*/false));
  const Status status = call_after_partition(/*calls_during_partition=*/true);
  EXPECT_NONFATAL_FAILURE(expect_ok(status), "no connection");
}

}  // namespace
}  // namespace tierq
