#include <gtest/gtest.h>

#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

// The silver lender is off from 22 s to 28 s and from 40 s to 46 s.
void expect_reservation_lent_and_returned(const SimulatedRun& run) {
  const auto get_latency_ratio = [&](history::Interval interval) {
    return to_seconds(run.get_mean_latency("silver-guest", interval)) /
           to_seconds(run.get_mean_latency("bronze-guest", interval));
  };
  EXPECT_LT(get_latency_ratio({23s, 28s}), 0.8);
  EXPECT_GT(get_latency_ratio({12s, 22s}), 0.8);

  // What the silver tier does not use goes to the other tiers.
  for (const char* borrower : {"gold-borrower", "bronze-borrower"}) {
    EXPECT_GT(run.get_completed_rate(borrower, {25s, 28s}), 1.3 * run.get_completed_rate(borrower, {20s, 22s}));
  }
  const double reservation = run.get_record().tenants.at(1).policies.front().policy.reservation;
  for (const Duration start : {10s, 28s, 46s}) {
    EXPECT_GE(run.get_completed_rate("silver-lender", {start, start + 100ms}), reservation) << to_seconds(start);
  }
}

void expect_background_work_to_borrow(const SimulatedRun& run) {
  EXPECT_GT(run.get_disk_share(IoClass::kRepair, {3s, 7s}), 0.9);

  // Tenants saturate the disks from here on. Scrub runs beside repair, then alone, and then beside rebalancing.
  EXPECT_GT(run.get_disk_share(IoClass::kScrub, {12s, 22s}), 0.004);
  EXPECT_GT(run.get_disk_share(IoClass::kScrub, {32s, 36s}), 0.13);
  EXPECT_GT(run.get_disk_share(IoClass::kScrub, {39s, 49s}), 0.02);
  EXPECT_GT(run.get_disk_share(IoClass::kRebalance, {39s, 49s}), 0.05);
  EXPECT_GT(run.get_disk_share(IoClass::kRebalance, {39s, 49s}) + run.get_disk_share(IoClass::kScrub, {39s, 49s}),
            0.13);
}

void expect_deadline_met_or_reported(const SimulatedRun& run) {
  // The first repair starts at 2 s, and meets its deadline with more than its floor.
  EXPECT_LT(run.get_repair_end(), 32s);
  EXPECT_GT(run.get_disk_share(IoClass::kRepair, {12s, 22s}), 0.2);
  for (const history::StatusSample& sample : run.get_record().samples.status) {
    if (sample.time < 57s) ASSERT_FALSE(sample.is_repair_late) << to_seconds(sample.time);
  }

  // The second starts at 57 s. The status says long before the deadline that it cannot be met.
  EXPECT_TRUE(run.get_status(69s).is_repair_late);
}

// The shipped scenario with one disk per node, and as many keys and bytes per disk.
TEST(Lending, UsesIdleCapacityAndReturnsIt) {
  const SimulatedRun run(load_shipped_scenario(
      "lending.toml",
      {{"disks_per_node = 6", "disks_per_node = 1"}, {"\"8GB\"", "\"1300MB\""}, {"keys = 10000", "keys = 1600"}}));
  run.expect_exercised({"saved", "answered", "reservation", "repair_floor", "weight"});
  expect_reservation_lent_and_returned(run);
  expect_background_work_to_borrow(run);
  expect_deadline_met_or_reported(run);
}

}  // namespace
}  // namespace tierq
