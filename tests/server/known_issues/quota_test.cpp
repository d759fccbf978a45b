#include <gtest/gtest-spi.h>

#include "server/health/quota_fixture.h"

namespace tierq {
namespace {

using KnownIssueQuota = QuotaFixture;

TEST_F(KnownIssueQuota, ALargeObjectThatIsWrittenDuringAnOutageCountsExactly) {
  for (const NodeId node : {0, 1}) kill_node(node);
  run_for(5s);
  std::vector<TenantId> tenants;
  for (int index = 0; index < 100; ++index) {
    tenant_ = tenants.emplace_back(add_tenant_with_quota("tenant-" + std::to_string(index)));
    put_object("archive", kQuotaStripeCount - 1);
  }
  run_for(5s);
  Status status;
  for (const TenantId tenant : tenants) {
    tenant_ = tenant;
    status.Update(try_new_write());
  }
  EXPECT_NONFATAL_FAILURE(expect_ok(status), "quota");
}

}  // namespace
}  // namespace tierq
