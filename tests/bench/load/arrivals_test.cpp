#include "bench/load/arrivals.h"

#include <gtest/gtest.h>

#include "control/placement/price.h"

namespace tierq::load {
namespace {

scenario::TenantGroup make_group() {
  return {.load = 20'000,
          .on_off = scenario::OnOffCycle{2s, 8s},
          .start = 1s,
          .stop = 92s,
          .sizes = {{4 * kKiB, 0.7}, {512 * kKiB, 0.3}}};
}

TEST(DemandSchedule, ClipsPeriodsToStartAndStop) {
  const DemandSchedule schedule(make_group(), 100s);
  EXPECT_EQ(schedule.find_period(-1s)->begin, 1s);
  EXPECT_EQ(schedule.find_period(2s)->end, 3s);
  EXPECT_EQ(schedule.find_period(3s)->begin, 11s);
  EXPECT_EQ(schedule.find_period(90s)->end, 92s);
  EXPECT_FALSE(schedule.find_period(92s));
}

TEST(RequestStream, AsksForTheLoadWhileDemandIsOn) {
  const scenario::Scenario scenario{.duration = 100s, .groups = {make_group()}};
  const auto tenants = plan_tenants(scenario);
  const DemandSchedule schedule(scenario.groups[0], scenario.duration);
  ZipfTable key_ranks(0.99);
  RequestStream stream(scenario, tenants[0], 0, key_ranks);
  Cost total_price{};
  while (const auto arrival = stream.draw_arrival()) {
    ASSERT_TRUE(schedule.find_period(*arrival)->contains(*arrival));
    const RequestDraw draw = stream.draw_request();
    ASSERT_LT(draw.key - draw.range->first_key, draw.range->key_count);
    total_price += scenario::get_object_price(scenario.disk_profile, draw.range->layout,
                                              draw.operation == history::Operation::kPut);
  }
  constexpr double kOnSeconds = 19;
  EXPECT_NEAR(to_io_units(scenario.disk_profile, total_price) / kOnSeconds, 20'000, 300);
}

TEST(ZipfTable, DrawsRanksInProportion) {
  ZipfTable table(1);
  Random random(1);
  table.draw_rank(random, 1000);
  std::array<int, 3> counts{};
  for (int index = 0; index < 110'000; ++index) ++counts.at(table.draw_rank(random, 3));
  EXPECT_NEAR(counts[0], 60'000, 600);
  EXPECT_NEAR(counts[1], 30'000, 600);
  EXPECT_NEAR(counts[2], 20'000, 600);
}

}  // namespace
}  // namespace tierq::load
