#include <string>
#include <vector>

#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

using KnownIssueOrphanedStripes = KnownIssueTest;

// One of two cells keeps only node 1. Some objects lose the record of their head, but not those of their tail stripes.
TEST_F(KnownIssueOrphanedStripes, HealthRecoversOnceEveryObjectIsDeletedAfterAnAbandonment) {
  constexpr int kObjectCount = 48;
  config_.node_count = 26;
  config_.node.disk_count = 1;
  config_.controller.groups_per_disk = 4;
  config_.controller.scatter_width = 12;
  shorten_collection();
  start_with_small_objects();
  for (int index = 0; index < kObjectCount; ++index)
    expect_ok(try_put(std::to_string(index), std::nullopt, {500, 5 * kStripeSize}));
  run_for(10s);
  expect_ok(cluster_->restart_process(cluster_->get_gateway_process(0)));
  const ClusterMap map = fetch_map();
  for (NodeId node = 2; node < cluster_->get_node_count(); ++node) {
    if (map.nodes[node].cell == map.nodes[1].cell) restart_node(node, RestartDisk::kEmpty);
  }
  run_for(15s);
  std::vector<GroupId> ids;
  const auto lost_groups = run_task(cluster_->get_admin().list_lost_groups());
  for (const LostGroup& group : lost_groups.value()) ids.push_back(group.id);
  expect_ok(run_task(cluster_->get_admin().abandon_groups(ids)));
  run_for(10s);
  write_keys(kSmallLayout);
  for (int index = 0; index < kObjectCount; ++index)
    expect_ok(run_task(get_objects().delete_object(make_context(), std::to_string(index))));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(wait_until([&] { return is_redundant(fetch_status()); }, 1min)), "is_redundant");
}

}  // namespace
}  // namespace tierq
