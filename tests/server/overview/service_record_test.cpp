#include "control/placement/price.h"
#include "server/overview/overview_fixture.h"

namespace tierq {
namespace {

class ServiceRecordTest : public OverviewTest {
 protected:
  Duration get_wall_time() { return cluster.get_gateway_process(0).get_wall_time().time_since_epoch(); }

  ServiceHistory fetch_history(const std::string& name, Duration begin) {
    return cluster.get_simulator()
        .run_task(cluster.get_admin().get_service_history(name, {begin, Duration::max()}))
        .value();
  }

  static TenantService sum_periods(const ServiceHistory& history) {
    TenantService total;
    for (const ServicePeriod& period : history.periods) total.add_service(period.service);
    return total;
  }
};

TEST_F(ServiceRecordTest, AgreesWithTheClientsAtEveryResolutionAndSurvivesAllControllers) {
  const Duration begin = get_wall_time();
  start_tenant("capped", {.reservation = 400, .limit = 500}, 4);
  run_for(70s);
  const int recorded_count = read_counts["capped"];
  run_for(13s);
  const Duration crash_time = get_wall_time();
  for (std::size_t index = 0; index < cluster.get_controller_count(); ++index) {
    ASSERT_TRUE(cluster.restart_process(cluster.get_controller_process(index)).ok());
  }
  run_for(20s);

  const ServiceHistory history = fetch_history("capped", begin);
  const TenantService total = sum_periods(history);
  EXPECT_GT(total.latencies.get_count(), recorded_count);
  EXPECT_LT(total.latencies.get_count(), read_counts["capped"]);
  EXPECT_EQ(total.service, get_read_price({}, kLayout, 0) * total.latencies.get_count());
  EXPECT_GT(total.reservation_window.value().get_ratio(), 1);
  EXPECT_NEAR(total.limit_window.value().get_ratio(), 0.95, 0.05);

  // Before the first report, around the crash, and the steps that are still open.
  const std::vector<TimeRange> gaps = find_gaps(history);
  ASSERT_EQ(gaps.size(), 3);
  EXPECT_LT(gaps[1].begin, crash_time);
  EXPECT_GT(gaps[1].end, crash_time);
  const double missing_count = read_counts["capped"] - total.latencies.get_count();
  const double gap_seconds = to_seconds(gaps[1].end - gaps[1].begin + gaps[2].end - gaps[2].begin);
  EXPECT_LE(missing_count, (gap_seconds + 1) * 500 / to_io_units({}, get_read_price({}, kLayout, 0)));

  for (const auto [age, period] : {std::pair<Duration, Duration>(3h, 1h), {30 * 24h, 24h}}) {
    const ServiceHistory coarse = fetch_history("capped", begin - age);
    EXPECT_EQ(coarse.periods.at(0).range.end - coarse.periods.at(0).range.begin, period);
    EXPECT_NEAR(sum_periods(coarse).latencies.get_count(), total.latencies.get_count(), 100);
  }
}

TEST_F(ServiceRecordTest, ShowsAShortfallButNotForALightTenant) {
  const Duration begin = get_wall_time();
  start_tenant("light", {.tier = Tier::kGold, .reservation = 10'000}, 1);
  start_tenant("oversold", {.tier = Tier::kBronze, .reservation = 40'000}, 128);
  run_for(15s);
  EXPECT_GE(sum_periods(fetch_history("light", begin)).reservation_window.value().get_ratio(), 1);
  EXPECT_LT(sum_periods(fetch_history("oversold", begin)).reservation_window.value().get_ratio(), 0.53);
}

TEST_F(ServiceRecordTest, GatewayThatIsCutOffFromTheLeaderLeavesAGap) {
  const Duration begin = get_wall_time();
  run_for(5s);
  const Duration outage_time = get_wall_time();
  cluster.isolate_process(cluster.get_gateway_process(1));
  run_for(8s);
  cluster.heal_partitions();
  run_for(8s);
  start_tenant("web", {}, 0);
  EXPECT_THAT(find_gaps(fetch_history("web", begin)),
              testing::Contains(testing::AllOf(testing::Field(&TimeRange::begin, testing::Le(outage_time + 1s)),
                                               testing::Field(&TimeRange::end, testing::Ge(outage_time + 7s)),
                                               testing::Field(&TimeRange::end, testing::Le(outage_time + 14s)))));
}

TEST(TimeRangeTest, RangesThatTouchAreJoined) {
  std::vector<TimeRange> ranges;
  for (const TimeRange range : {TimeRange{5s, 6s}, {1s, 2s}, {8s, 9s}, {2s, 5s}}) insert_range(ranges, range);
  EXPECT_THAT(ranges, testing::ElementsAre(TimeRange{1s, 6s}, TimeRange{8s, 9s}));
}

}  // namespace
}  // namespace tierq
