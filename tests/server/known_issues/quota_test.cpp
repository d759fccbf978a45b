#include "server/known_issues/known_issue_fixture.h"

namespace tierq {
namespace {

class KnownIssueQuota : public KnownIssueTest {
 protected:
  static constexpr std::uint32_t kQuotaStripeCount = 10;

  KnownIssueQuota() {
    config_.node_count = 12;
    config_.node.disk_count = 1;
    config_.controller.groups_per_disk = 100;
    config_.reports_usage = true;
    start_cluster();
    tenant_ = add_tenant_with_quota("limited");
  }

  TenantId add_tenant_with_quota(std::string name) {
    const TenantChange change{.name = std::move(name), .terms = {.quota_bytes = kQuotaStripeCount * kStripeSize}};
    return cluster_->add_tenants({change}).value().front().id;
  }

  Status try_new_write() { return run_task(get_objects().create_object(make_context(), "new", kSmallLayout)).status(); }

  static void expect_refusal(const Status& status) { EXPECT_TRUE(absl::IsOutOfRange(status)) << status; }
};

using QuotaTest = KnownIssueQuota;

TEST_F(QuotaTest, TenantsBelowTheirQuotaWriteWhileTwoNodesAreDown) {
  std::vector<TenantId> tenants;
  for (int index = 0; index < 200; ++index) {
    tenant_ = tenants.emplace_back(add_tenant_with_quota("tenant-" + std::to_string(index)));
    put_object("archive", kQuotaStripeCount - 1);
  }
  kill_node(0);
  kill_node(1);
  run_for(10s);
  Status status;
  for (const TenantId tenant : tenants) {
    tenant_ = tenant;
    status.Update(try_new_write());
  }
  expect_ok(status);
}

TEST_F(QuotaTest, TenantsAtTheirQuotaAreRefusedWhileTwoNodesAreDownUntilTheyDelete) {
  std::vector<TenantId> tenants;
  for (int index = 0; index < 20; ++index) {
    tenant_ = tenants.emplace_back(add_tenant_with_quota("tenant-" + std::to_string(index)));
    put_object("archive", kQuotaStripeCount - 1);
    put_object("recent", 1);
  }
  run_for(5s);
  kill_node(0);
  kill_node(1);
  run_for(5s);
  for (const TenantId tenant : tenants) {
    tenant_ = tenant;
    expect_refusal(try_new_write());
    expect_ok(run_task(get_objects().delete_object(make_context(), "recent")));
  }
  run_for(5s);
  for (const TenantId tenant : tenants) {
    tenant_ = tenant;
    expect_ok(try_new_write());
  }
}

TEST_F(KnownIssueQuota, WriteInProgressIsRefusedLongAfterTheQuotaWasPassed) {
  constexpr std::uint32_t kStripeCount = 4 * kQuotaStripeCount;
  const Layout layout{100ULL * kStripeCount, kStripeCount * kStripeSize};
  auto writer = run_task(get_objects().create_object(make_context(), "slow", layout));
  put_object("first", kQuotaStripeCount);
  run_for(15s);
  expect_refusal(try_new_write());
  Status status = writer.status();
  for (std::uint32_t stripe = 0; stripe < kStripeCount && status.ok(); ++stripe)
    status = run_task((*writer)->write_stripe(stripe, Bytes(100, 'x'), get_deadline()));
  if (status.ok()) status = run_task((*writer)->commit({}, get_deadline()));
  EXPECT_NONFATAL_FAILURE(expect_refusal(status), "OK");
}

TEST_F(KnownIssueQuota, AbandonedWritesAreErasedOrCounted) {
  for (int index = 0; index < 10; ++index) write_stripes("abandoned-" + std::to_string(index), kQuotaStripeCount);
  run_for(3 * config_.node.collection_delay);
  const bool is_erased = campaign::audit_storage(*cluster_).value().garbage_shard_count == 0;
  const bool is_counted = absl::IsOutOfRange(try_new_write());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_erased || is_counted), "is_erased || is_counted");
}

TEST_F(KnownIssueQuota, AppliesWhileNoControllerLeads) {
  kill_controllers();
  put_object("first", kQuotaStripeCount);
  run_for(1min);
  EXPECT_NONFATAL_FAILURE(expect_refusal(try_new_write()), "OK");
}

}  // namespace
}  // namespace tierq
