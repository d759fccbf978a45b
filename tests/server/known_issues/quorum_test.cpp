#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

// Every node is a member of every group, so no group gets a temporary member.
class KnownIssueQuorum : public KnownIssueTest {
 protected:
  KnownIssueQuorum() {
    config_.node_count = kGroupSize;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 4;
    start_with_small_objects();
    kill_node(0);
    kill_node(1);
    run_for(3s);
  }

  Status rotate_keys() {
    return run_task(cluster_->get_admin().change_tenants({{.action = TenantAction::kRotateKeys, .name = "tenant"}}))
        .status();
  }
};

TEST_F(KnownIssueQuorum, SixMembersServeReadsWithoutALeader) {
  kill_node(2);
  run_for(10s);
  expect_ok(try_reads());
  kill_controllers();
  run_for(10s);
  EXPECT_NONFATAL_FAILURE(expect_ok(try_reads()), "UNAVAILABLE");
}

TEST_F(KnownIssueQuorum, ARevocationCompletesWithSixMembers) {
  expect_ok(rotate_keys());
  kill_node(2);
  run_for(3s);
  EXPECT_NONFATAL_FAILURE(expect_ok(rotate_keys()), "the change is committed");
}

// The writes need the restarted node as their seventh member.
TEST_F(KnownIssueQuorum, ARestartedNodeServesWithoutControllers) {
  restart_node(2);
  run_for(10s);
  expect_ok(try_writes());
  kill_controllers();
  run_for(10s);
  expect_ok(try_writes());
  restart_node(2);
  run_for(30s);
  EXPECT_NONFATAL_FAILURE(expect_ok(try_writes()), "UNAVAILABLE");
}

}  // namespace
}  // namespace tierq
