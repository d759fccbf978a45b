#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

using KnownIssueQuota = KnownIssueTest;

TEST_F(KnownIssueQuota, AppliesWithinThreeSecondsDirectlyAfterTheLossOfTheLeader) {
  config_.reports_usage = true;
  start_cluster();
  const TenantChange change{.name = "limited", .terms = {.quota_bytes = kSmallLayout.modeled_size}};
  tenant_ = cluster_->add_tenants({change}).value().front().id;
  run_for(3s);
  kill_controllers();
  expect_ok(try_put("first"));
  run_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(absl::IsOutOfRange(try_put("second"))), "second");
  run_for(5s);
  EXPECT_TRUE(absl::IsOutOfRange(try_put("third")));
}

}  // namespace
}  // namespace tierq
