#include <gtest/gtest-spi.h>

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

  Task<> write_objects(TenantId tenant, std::string key, std::uint8_t class_index = 0) {
    constexpr Layout kLargeLayout{600, kStripeSize};
    Runtime& runtime = cluster.get_gateway_process(0);
    while (true) {
      const RequestContext context{
          .tenant = tenant, .deadline = runtime.now() + 30s, .must_wait = true, .traffic_class = class_index};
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

// These show open bugs: EXPECT_NONFATAL_FAILURE surrounds the assertion of the promise.
class KnownIssueTenantReport : public TenantReportTest {
 protected:
  Task<> read_record(TenantId tenant) {
    const RequestContext context{tenant, cluster.get_gateway_process(0).now() + 5s};
    EXPECT_TRUE((co_await cluster.get_gateway(0).get_objects().head_object(context, make_key(0))).ok());
  }
};

// The tenant asks for half of its reservation. The window that ends with the pause lacks 3% of what it is owed.
TEST_F(KnownIssueTenantReport, ShowsAShortfallThatEndsWithinASecond) {
  start_tenant("web", {.tier = Tier::kGold, .reservation = 200}, 0);
  const TenantId tenant = find_tenant_id("web");
  const auto send_requests = [&](Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      cluster.get_gateway_process(0).spawn(read_record(tenant));
      run_for(10ms);
    }
  };
  send_requests(15s);
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) cluster.pause_process(cluster.get_node_process(node));
  send_requests(400ms);
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) cluster.resume_process(cluster.get_node_process(node));
  send_requests(5s);
  const double ratio = fetch_service("web").reservation_window.value().get_ratio();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(ratio, 0.99), "ratio");
}

TEST_F(KnownIssueTenantReport, ShowsNoShortfallOfLargeWritesAtAClassLimit) {
  start_tenant("writer", {.reservation = 60}, 0);
  const TenantChange change{.action = TenantAction::kSetClass,
                            .name = "writer",
                            .traffic_class = ClassChange{.name = "batch", .limit = ClassRate{48, false}}};
  ASSERT_TRUE(cluster.get_simulator().run_task(cluster.get_admin().change_tenants({change})).ok());
  run_for(2s);
  for (int count = 0; count < 4; ++count)
    cluster.get_gateway_process(0).spawn(write_objects(find_tenant_id("writer"), make_key(count), /*class_index=*/1));
  run_for(45s);
  const double ratio = fetch_service("writer").reservation_window.value().get_ratio();
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(ratio, 0.99), "ratio");
}

TEST_F(KnownIssueTenantReport, NamesACauseForWaitsAtTheDisks) {
  start_tenant("writer", {}, 0);
  const TenantId tenant = find_tenant_id("writer");
  cluster.get_gateway_process(0).spawn(write_objects(tenant, make_key(0)));
  run_for(5s);
  const Duration unloaded_latency = fetch_tenant("writer").activity.mean_latency;
  for (int count = 0; count < 7; ++count)
    cluster.get_gateway_process(0).spawn(write_objects(tenant, make_key(count + 1)));
  run_for(5s);
  ASSERT_GT(fetch_tenant("writer").activity.mean_latency, 3 * unloaded_latency);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(fetch_tenant("writer").cause, ThrottleCause::kNone), "kNone");
}

}  // namespace
}  // namespace tierq
