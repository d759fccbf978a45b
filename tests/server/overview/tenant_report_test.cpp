#include "server/overview/overview_fixture.h"

namespace tierq {
namespace {

class TenantReportTest : public OverviewTest {
 protected:
  TenantId find_tenant_id(const std::string& name) {
    return cluster.get_simulator().run_task(cluster.get_admin().get_tenant(name)).value().id;
  }

  TenantService fetch_service(const std::string& name) {
    const TimeRange range{start_time_, Duration::max()};
    const ServiceHistory history =
        cluster.get_simulator().run_task(cluster.get_admin().get_service_history(name, range)).value();
    TenantService total;
    for (const ServicePeriod& period : history.periods) total.add_service(period.service);
    return total;
  }

  // Like a GET that is answered with 304, each request reads the record and gives up its admission.
  Task<> revalidate_objects(TenantId tenant) {
    Runtime& runtime = cluster.get_gateway_process(0);
    while (true) {
      const RequestContext context{tenant, runtime.now() + 5s};
      ObjectService& objects = cluster.get_gateway(0).get_objects();
      (co_await objects.open_object(context, make_key(0))).value()->release_admission();
      EXPECT_TRUE((co_await objects.head_object(context, make_key(0))).ok());
      co_await sleep_for(runtime, 20ms);
    }
  }

  Task<> write_objects(TenantId tenant, std::string key) {
    constexpr Layout kLargeLayout{600, kStripeSize};
    Runtime& runtime = cluster.get_gateway_process(0);
    while (true) {
      const RequestContext context{.tenant = tenant, .deadline = runtime.now() + 30s, .must_wait = true};
      auto writer = co_await cluster.get_gateway(0).get_objects().create_object(context, key, kLargeLayout);
      Status status = writer.status();
      if (status.ok()) status = co_await (*writer)->write_stripe(0, Bytes(kLargeLayout.size, 'x'), context.deadline);
      if (status.ok()) status = co_await (*writer)->commit({}, context.deadline);
      if (!status.ok()) co_await sleep_for(runtime, 10ms);
    }
  }

  Duration start_time_ = cluster.get_gateway_process(0).get_wall_time().time_since_epoch();
};

TEST_F(TenantReportTest, LoweredLimitShowsNoExcessInEarlierWindows) {
  start_tenant("web", {.limit = 500}, 4);
  run_for(16s);
  const TenantChange change{.action = TenantAction::kSet, .name = "web", .limit = 50};
  ASSERT_TRUE(cluster.get_simulator().run_task(cluster.get_admin().change_tenants({change})).ok());
  run_for(20s);
  EXPECT_LE(fetch_service("web").limit_window.value().get_ratio(), 1.03);
}

TEST_F(TenantReportTest, RaisedReservationShowsNoShortfallInEarlierWindows) {
  start_tenant("web", {.reservation = 200, .limit = 220}, 16);
  run_for(16s);
  const TenantChange change{.action = TenantAction::kSet, .name = "web", .reservation = 2000, .limit = 2200};
  ASSERT_TRUE(cluster.get_simulator().run_task(cluster.get_admin().change_tenants({change})).ok());
  run_for(20s);
  EXPECT_GE(fetch_service("web").reservation_window.value().get_ratio(), 0.97);
}

TEST_F(TenantReportTest, RevalidationsShowNoShortfall) {
  start_tenant("cache", {.tier = Tier::kGold, .reservation = 5000}, 0);
  cluster.get_gateway_process(0).spawn(revalidate_objects(find_tenant_id("cache")));
  run_for(20s);
  EXPECT_GE(fetch_service("cache").reservation_window.value().get_ratio(), 0.97);
}

TEST_F(TenantReportTest, CongestionIsNotAttributedToTheLimit) {
  constexpr double kLimit = 1000;
  start_tenant("greedy", {.weight = 100}, 64);
  start_tenant("writer", {.limit = kLimit}, 0);
  const TenantId tenant = find_tenant_id("writer");
  for (int index = 0; index < 200; ++index)
    cluster.get_gateway_process(0).spawn(write_objects(tenant, make_key(index)));
  run_for(5s);
  ASSERT_LT(fetch_tenant("writer").activity.service_rate, kLimit / 2);
  EXPECT_NE(fetch_tenant("writer").cause, ThrottleCause::kLimit);
}

}  // namespace
}  // namespace tierq
