#include <fmt/format.h>
#include <gtest/gtest.h>

#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

// The reserved tenants' weight is negligible, so service far above the reservation means that it was granted twice.
constexpr std::string_view kTenants = R"(
[[tenants]]
name = "reserved"
count = 3
tenant_skew = 1.0
reservation = "40%"
weight = 0.01
load = "saturate"
key_skew = 0
[[tenants]]
name = "bulk"
weight = 16
load = "saturate"
key_skew = 0
)";

void expect_reservations_granted_once(const SimulatedRun& run) {
  run.expect_exercised({"reservation"});
  double reservation = 0;
  for (const history::TenantRecord& tenant : run.get_record().tenants) {
    reservation += tenant.policies.front().policy.reservation;
  }
  double max_rate = 0;
  for (Duration begin = 2s; begin + 10s <= run.get_record().duration; begin += 1s) {
    max_rate = std::max(max_rate, run.get_completed_rate("reserved", {begin, begin + 10s}));
  }
  expect_listed_target("rate_over_reservation", max_rate / reservation, 1.08);
}

class SequencerOutage : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Action, SequencerOutage, testing::Values("kill", "pause"),
                         [](const auto& parameter) { return parameter.param; });

TEST_P(SequencerOutage, ReservationsAreNeitherLostNorDoubled) {
  const SimulatedRun run(make_scenario(
      "22s", fmt::format("{}[[events]]\nat = '2s'\naction = '{}'\ncount = 2\nduration = '500ms'\nrepeat = 16\n"
                         "interval = '1200ms'\n",
                         kTenants, GetParam())));
  const NodeId sequencer = run.get_record().samples.groups.front().disks.back().node;
  ASSERT_TRUE(std::ranges::any_of(run.get_record().faults, [&](const history::Fault& fault) {
    return std::ranges::count(fault.targets, sequencer) > 0;
  }));
  expect_reservations_granted_once(run);
}

TEST(SequencerSilence, ReservationsAreNeitherLostNorDoubled) {
  expect_reservations_granted_once(SimulatedRun(make_scenario(
      "18s", fmt::format("{}[[events]]\nat = '3s'\naction = 'drop_feedback'\ncount = 'all'\nprobability = 1.0\n"
                         "duration = '12s'\n",
                         kTenants))));
}

}  // namespace
}  // namespace tierq
