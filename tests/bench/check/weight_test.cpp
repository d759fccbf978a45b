#include "bench/check/record_builder.h"

namespace tierq::check {
namespace {

using history::NodeSample;

// Two saturating tenants with the weights 1 and 3. The first has a reservation of 100.
RecordBuilder build_record(double first_rate, double second_rate, double busy_fraction = 0.96) {
  RecordBuilder builder;
  builder.add_saturating_tenant({.reservation = 100, .weight = 1}, first_rate);
  builder.add_saturating_tenant({.weight = 3}, second_rate);
  builder.sample_nodes([&](NodeId, NodeSample& sample) { sample.service_time[0] = from_seconds(0.2 * busy_fraction); });
  return builder;
}

TEST(WeightTest, SpareServiceMustBeWithinTenPercent) {
  EXPECT_THAT(build_record(103 + 109, 291).run_checker(check_weight), is_held());
  EXPECT_THAT(build_record(103 + 111, 289).run_checker(check_weight), is_broken("tenant-0"));
  EXPECT_THAT(build_record(103 + 89, 311).run_checker(check_weight), is_broken("tenant-0"));
}

TEST(WeightTest, TinyShareMayBeOffByTwoRequests) {
  RecordBuilder builder = build_record(203, 300);
  builder.add_saturating_tenant({.weight = 0.001}, 4.0 / 30);
  EXPECT_THAT(builder.run_checker(check_weight), is_held());
}

TEST(WeightTest, DisksMustBeBusy) {
  EXPECT_THAT(build_record(203, 300, 0.94).run_checker(check_weight), is_broken("94.0% busy"));
}

TEST(WeightTest, IgnoresTenantAtItsLimit) {
  RecordBuilder builder = build_record(203, 300);
  builder.add_saturating_tenant({.weight = 10, .limit = 50}, 50);
  EXPECT_THAT(builder.run_checker(check_weight), is_held());
}

TEST(WeightTest, IsNotExercisedOnSkewedKeysOrShortRun) {
  RecordBuilder builder = build_record(500, 100);
  builder.record.duration = 29s;
  EXPECT_THAT(builder.run_checker(check_weight), is_not_exercised());
  builder.record.duration = 40s;
  for (history::Attempt& attempt : builder.record.clients.attempts) attempt.key %= 10;
  EXPECT_THAT(builder.run_checker(check_weight), is_not_exercised());
}

}  // namespace
}  // namespace tierq::check
