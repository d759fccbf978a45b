#pragma once

#include "server/health/health_fixture.h"

namespace tierq {

// `tenant_` has a quota of `kQuotaStripeCount` stripes.
class QuotaFixture : public HealthFixture {
 protected:
  static constexpr std::uint32_t kQuotaStripeCount = 10;

  QuotaFixture() {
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

  // Writes all stripes, each with 100 real bytes, and does not commit.
  std::unique_ptr<ObjectWriter> write_stripes(const Bytes& key, std::uint32_t stripe_count) {
    const Layout layout{100ULL * stripe_count, stripe_count * kStripeSize};
    auto writer = run_task(get_objects().create_object(make_context(), key, layout)).value();
    for (std::uint32_t stripe = 0; stripe < stripe_count; ++stripe)
      expect_ok(run_task(writer->write_stripe(stripe, Bytes(100, 'x'), get_deadline())));
    return writer;
  }

  void put_object(const Bytes& key, std::uint32_t stripe_count) {
    expect_ok(run_task(write_stripes(key, stripe_count)->commit({}, get_deadline())));
  }

  Status try_new_write() { return run_task(get_objects().create_object(make_context(), "new", kSmallLayout)).status(); }

  static void expect_refusal(const Status& status) { EXPECT_TRUE(absl::IsOutOfRange(status)) << status; }
};

}  // namespace tierq
