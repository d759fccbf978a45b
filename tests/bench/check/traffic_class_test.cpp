#include "bench/check/record_builder.h"
#include "bench/history/class_records.h"

namespace tierq::check {
namespace {

// One tenant that reserves 300, with two saturating classes that complete `first_rate` and `second_rate`.
Verdict check_classes(const std::string& promise, const TrafficClass& first, double first_rate, double second_rate) {
  RecordBuilder builder;
  const TenantPolicy policy{.reservation = 300, .classes = {first, {.name = "second", .weight = 3}}};
  builder.add_tenant(policy);
  builder.add_saturating_tenant(policy, first_rate);
  builder.add_saturating_tenant(policy, second_rate);
  for (history::TenantRecord& tenant : builder.record.tenants) tenant.id = 0;
  builder.sample_nodes([](NodeId, history::NodeSample& sample) { sample.service_time[0] = 200ms; });
  history::merge_classes(builder.record);
  EXPECT_EQ(builder.record.tenants.size(), 1);
  const std::vector<Verdict> verdicts = check_promises(builder.record);
  return *std::ranges::find(verdicts, promise, &Verdict::promise);
}

TEST(TrafficClassCheckTest, AClassMustGetItsReservation) {
  const TrafficClass first{.name = "first", .reservation = {0.5, true}};
  EXPECT_THAT(check_classes("reservation", first, 151, 300), is_held());
  EXPECT_THAT(check_classes("reservation", first, 148, 300), is_broken("tenant-0/first"));
}

TEST(TrafficClassCheckTest, TheClassesTogetherMustGetTheTenantsReservation) {
  EXPECT_THAT(check_classes("reservation", {.name = "first"}, 151, 151), is_held());
  EXPECT_THAT(check_classes("reservation", {.name = "first"}, 148, 148), is_broken("tenant tenant-0 "));
}

TEST(TrafficClassCheckTest, AClassMustStayWithinItsLimit) {
  // The allowance is one stripe write, of 292.5 units.
  const TrafficClass first{.name = "first", .limit = ClassRate{200}};
  EXPECT_THAT(check_classes("limit", first, 229, 300), is_held());
  EXPECT_THAT(check_classes("limit", first, 230, 300), is_broken("tenant-0/first"));
}

TEST(TrafficClassCheckTest, ClassesMustShareByWeight) {
  EXPECT_THAT(check_classes("weight", {.name = "first"}, 109, 291), is_held());
  EXPECT_THAT(check_classes("weight", {.name = "first"}, 111, 289), is_broken("tenant-0/first"));
}

}  // namespace
}  // namespace tierq::check
