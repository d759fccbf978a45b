#include "server/health/health_fixture.h"

namespace tierq {
namespace {

class NodeChangeCostTest : public HealthFixture {
 protected:
  static constexpr NodeId kChangedNode = 5;

  NodeChangeCostTest() {
    config_.node_count = 45;
    config_.node.sweep_interval = 24h;
    start_cluster();
    run_for(5s);
  }

  // The frames of `cause_change` and the following seconds, less those of an idle cluster.
  std::int64_t count_extra_frames(absl::FunctionRef<void()> cause_change) {
    const auto count_frames = [&](absl::FunctionRef<void()> run_action) {
      Simulator& simulator = cluster_->get_simulator();
      const std::uint64_t start_count = simulator.get_network().get_frame_count();
      const TimePoint end_time = simulator.now() + 10s;
      run_action();
      run_for(end_time - simulator.now());
      return static_cast<std::int64_t>(simulator.get_network().get_frame_count() - start_count);
    };
    const std::int64_t idle_count = count_frames([] {});
    return count_frames(cause_change) - idle_count;
  }

  // The requests and replies of one merge by every member of the groups of one node. A fifth of the groups have it.
  [[nodiscard]] std::int64_t count_merge_frames() const {
    return static_cast<std::int64_t>(config_.node.disk_count * config_.controller.groups_per_disk * kGroupSize *
                                     (kGroupSize - 1) * 2);
  }
};

TEST_F(NodeChangeCostTest, PauseCostsOneMergeOfTheNodesOwnGroups) {
  const std::int64_t frame_count = count_extra_frames([&] {
    cluster_->pause_process(cluster_->get_node_process(kChangedNode));
    run_for(1500ms);
    cluster_->resume_process(cluster_->get_node_process(kChangedNode));
  });
  EXPECT_LT(frame_count, 2 * count_merge_frames());
  EXPECT_TRUE(is_redundant(fetch_status()));
}

TEST_F(NodeChangeCostTest, RestartCostsTwoMergesOfTheNodesOwnGroups) {
  const std::int64_t frame_count = count_extra_frames([&] {
    kill_node(kChangedNode);
    run_for(3s);
    restart_node(kChangedNode);
  });
  EXPECT_LT(frame_count, 3 * count_merge_frames());
  EXPECT_TRUE(is_redundant(fetch_status()));
}

}  // namespace
}  // namespace tierq
