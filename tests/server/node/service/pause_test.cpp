#include <gmock/gmock.h>

#include "server/node/cluster_fixture.h"

namespace tierq {
namespace {

class PauseTest : public ClusterFixture {
 protected:
  // Sends a shard read to a node that is paused for 5 s, and returns the reply's status.
  Status read_during_pause(Duration timeout) {
    const auto [disk, id] = find_shards(0).at(0);
    SimProcess& process = cluster_->get_node_process(disk.node);
    cluster_->pause_process(process);
    Timer resumption(cluster_->get_simulator().get_supervisor().get_timers(),
                     [&] { cluster_->resume_process(process); });
    resumption.start_at(cluster_->get_simulator().get_supervisor().now() + 5s);
    return call_node(disk.node, ReadShard{id, disk.index, {.modeled_size = 4 * kKiB, .timeout = timeout}}, 10s)
        .status();
  }
};

TEST_F(PauseTest, ANodeServesNoRequestThatExpiredInItsSocket) {
  start_cluster();
  EXPECT_THAT(get_message(read_during_pause(2s)), testing::HasSubstr("paused for longer"));
  run_for(2s);
  expect_ok(read_during_pause(8s));
}

TEST_F(PauseTest, AWriteOutlastsAPauseOfAllNodes) {
  start_cluster();
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
    cluster_->pause_process(cluster_->get_node_process(node));
  Runtime& supervisor = cluster_->get_simulator().get_supervisor();
  Timer resumption(supervisor.get_timers(), [&] {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      cluster_->resume_process(cluster_->get_node_process(node));
  });
  resumption.start_at(supervisor.now() + 5s);
  const TimePoint start_time = supervisor.now();
  expect_ok(run_task(get_objects().delete_object(make_context(), "absent")));
  EXPECT_LT(supervisor.now() - start_time, 7s);
}

}  // namespace
}  // namespace tierq
