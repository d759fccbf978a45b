#include "control/placement/filled_fraction.h"

#include <gtest/gtest.h>

namespace tierq {
namespace {

TEST(FilledFraction, CountsADiskByTheSlotsWhoseDataItHolds) {
  ClusterMap map;
  map.nodes.assign(kGroupSize, {.up = true, .disks = {DiskInfo{}}});
  map.groups.resize(8);
  for (Group& group : map.groups) {
    for (NodeId node = 0; node < kGroupSize; ++node) group.disks[node] = {node, 0};
  }
  EXPECT_EQ(compute_filled_fraction(map), 1);

  map.nodes.resize(3 * kGroupSize, map.nodes.front());
  EXPECT_DOUBLE_EQ(compute_filled_fraction(map), 1.0 / 3);

  // A quarter of the slots move to nine of the new disks.
  for (Group* group : {&map.groups.front(), &map.groups.back()}) {
    for (std::uint8_t slot = 0; slot < kGroupSize; ++slot) {
      group->backfills.push_back({.slot = slot, .source = group->disks[slot], .is_source_complete = true});
      group->disks[slot].node += kGroupSize;
    }
  }
  EXPECT_DOUBLE_EQ(compute_filled_fraction(map), 1.0 / 3);
  for (Group& group : map.groups) group.backfills.clear();
  EXPECT_DOUBLE_EQ(compute_filled_fraction(map), (1 + (1.0 / 3)) / 3);

  for (NodeInfo& node : map.nodes) node.up = false;
  EXPECT_EQ(compute_filled_fraction(map), 1);
}

}  // namespace
}  // namespace tierq
