#include <gtest/gtest-spi.h>

#include "server/health/quota_fixture.h"

namespace tierq {
namespace {

using KnownIssueQuota = QuotaFixture;

TEST_F(KnownIssueQuota, AppliesWhileNoControllerLeads) {
  for (std::size_t index = 0; index < cluster_->get_controller_count(); ++index)
    cluster_->kill_process(cluster_->get_controller_process(index));
  put_object("first", kQuotaStripeCount);
  run_for(1min);
  EXPECT_NONFATAL_FAILURE(expect_refusal(try_new_write()), "OK");
}

}  // namespace
}  // namespace tierq
