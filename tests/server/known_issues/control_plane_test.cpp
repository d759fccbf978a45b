#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

class KnownIssueControlPlane : public KnownIssueTest {
 protected:
  KnownIssueControlPlane() {
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 10;
    config_.controller.out_timeout = 12s;
  }
};

// The controllers of a `SimCluster` have no admin token by default, and its admin client has the nodes' secret.
TEST_F(KnownIssueControlPlane, SecretOfANodeDoesNotAdministerByDefault) {
  start_cluster();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(change_node(0, NodeAction::kDrain).ok()), "kDrain");
}

}  // namespace
}  // namespace tierq
