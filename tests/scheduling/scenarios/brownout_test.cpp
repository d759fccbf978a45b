#include <gmock/gmock.h>

#include <cmath>

#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

using testing::ContainsRegex;
using testing::ElementsAre;

// The part of their reservations that the tenants whose names start with `prefix` got.
double get_served_fraction(const SimulatedRun& run, std::string_view prefix, history::Interval interval) {
  double reservation = 0;
  for (const history::TenantRecord& tenant : run.get_record().tenants) {
    if (tenant.name.starts_with(prefix)) reservation += tenant.policies.front().policy.reservation;
  }
  return run.get_completed_rate(prefix, interval) / reservation;
}

void expect_slow_disk_avoided(const SimulatedRun& run) {
  EXPECT_EQ(run.get_status(5s).slow_disks, run.get_record().faults.at(0).disks);
  EXPECT_FALSE(run.get_status(14s).degraded);

  // The slow disk does not take the spare capacity away, which is about 20%, from the tenants without a reservation.
  EXPECT_GT(run.get_completed_rate("unreserved", {5s, 15s}), 0.04 * run.get_status(14s).capacity_units);
}

void expect_bronze_shed_in_proportion(const SimulatedRun& run) {
  const history::Interval interval{33s, 45s};
  EXPECT_THAT(run.get_status(44s).shedding, ElementsAre("scrub", "rebalance", "unreserved", "bronze"));
  EXPECT_LT(run.get_completed_rate("unreserved", interval), 0.002 * run.get_status(44s).capacity_units);
  const double fraction = get_served_fraction(run, "bronze", interval);
  EXPECT_GT(fraction, 0.5);
  EXPECT_LT(fraction, 0.9);
  double max_error = 0;
  for (const char* name : {"bronze-0", "bronze-1", "bronze-2", "bronze-3"}) {
    max_error = std::max(max_error, std::abs((get_served_fraction(run, name, interval) / fraction) - 1));
  }
  expect_listed_target("proportion_error", max_error, 0.1);
}

void expect_silver_shed_after_bronze(const SimulatedRun& run) {
  const history::Interval interval{50s, 65s};
  EXPECT_THAT(run.get_status(64s).shedding, ElementsAre("scrub", "rebalance", "unreserved", "bronze", "silver"));
  EXPECT_LT(get_served_fraction(run, "bronze", interval), 0.01);
  EXPECT_LT(get_served_fraction(run, "silver", interval), 0.9);

  // No more is shed than necessary.
  EXPECT_GT(run.get_completed_rate("", interval), 0.95 * run.get_status(64s).capacity_units);
}

// The shipped scenario with one disk per node, and as many tenants and keys per disk.
TEST(Brownout, ShedsInOrderAndRecovers) {
  const SimulatedRun run(load_shipped_scenario("brownout.toml", {{"disks_per_node = 6", "disks_per_node = 1"},
                                                                 {"count = 54", "count = 9"},
                                                                 {"count = 20", "count = 4"},
                                                                 {"keys = 20000", "keys = 1000"},
                                                                 {"keys = 4000", "keys = 200"}}));
  // `degraded` covers the time of each change of state, the measured capacity, and the tiers that are not named.
  run.expect_exercised({"saved", "answered", "reservation", "degraded"});
  expect_slow_disk_avoided(run);
  expect_bronze_shed_in_proportion(run);
  expect_silver_shed_after_bronze(run);
  EXPECT_FALSE(run.get_status(75s).degraded);
  EXPECT_THAT(run.get_status(75s).slow_disks, testing::IsEmpty());

  // Reservations of 75% would fit into the nominal capacity of 3,585 units/s, but not into the measured one.
  ASSERT_EQ(run.get_record().refusals.size(), 1);
  EXPECT_THAT(
      run.get_record().refusals[0].message,
      ContainsRegex(R"(total 2689\.. I/O units/s, above .*, which is 80% of the measured capacity of 2[45]..\.)"));
}

}  // namespace
}  // namespace tierq
