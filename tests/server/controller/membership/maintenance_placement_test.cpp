#include <algorithm>
#include <set>

#include "server/controller/test_cluster.h"

namespace tierq {
namespace {

using MaintenancePlacementTest = ControllerTest;

TEST_F(MaintenancePlacementTest, MovesPutNoThirdNodeInMaintenanceIntoAGroup) {
  constexpr NodeId kNodeCount = 36;
  config_.groups_per_disk = 10;
  start_cluster(kNodeCount, 1);
  std::set<NodeId> accepted_nodes;
  for (NodeId node = 0; node < kNodeCount; ++node) {
    if (simulator_.run_task(admin_.set_maintenance(node, 1h)).ok()) accepted_nodes.insert(node);
  }
  for (NodeId node = kNodeCount / 2; node < kNodeCount; ++node) {
    if (accepted_nodes.contains(node)) continue;
    ASSERT_TRUE(simulator_.run_task(admin_.change_node(node, NodeAction::kDrain)).ok());
  }
  simulator_.run_for(20s);
  const auto unsafe_group_count = std::ranges::count_if(get_map().groups, [&](const Group& group) {
    return std::ranges::count_if(group.disks, [&](DiskId disk) { return accepted_nodes.contains(disk.node); }) > 2;
  });
  EXPECT_EQ(unsafe_group_count, 0);
}

}  // namespace
}  // namespace tierq
