#include "bench/check/record_builder.h"

namespace tierq::check {
namespace {

using history::Action;
using history::Attempt;
using history::Outcome;
using history::Role;
using history::StatusSample;

// From 12 s to 32 s half of the disks run at half speed. 80% of the capacity is then 14,400: gold's 13,100 fit in full,
// and silver's 2,000 do not.
class DegradedTest : public testing::Test {
 protected:
  DegradedTest() {
    history::Fault& fault = builder.add_fault(Action::kSlowDisk, Role::kNode, {}, {12s, 32s});
    fault.factor = 2;
    for (NodeId node = 0; node < RecordBuilder::kNodeCount; ++node) fault.disks.push_back({node, 0});
    builder.add_tenant({.tier = Tier::kGold, .reservation = 13'000});
    builder.add_saturating_tenant({.tier = Tier::kGold, .reservation = 100}, 100);
    builder.add_tenant({.tier = Tier::kSilver, .reservation = 2000});
  }

  Verdict check_status(Interval degraded, const std::function<void(StatusSample&)>& edit = {}) {
    builder.record.samples.status.clear();
    for (Duration time{}; time < builder.record.duration; time += kTick) {
      StatusSample sample{.time = time,
                          .degraded = degraded.contains(time),
                          .capacity_units = Interval{13s, 33s}.contains(time) ? 18'000.0 : 24'000.0};
      if (sample.degraded) sample.shedding = {"scrub", "rebalance", "unreserved", "bronze", "silver"};
      if (edit) edit(sample);
      builder.record.samples.status.push_back(sample);
    }
    return builder.run_checker(check_degraded);
  }

  Verdict check_shedding(const std::vector<std::string>& shedding) {
    return check_status({14s, 34s}, [&](StatusSample& sample) {
      if (sample.degraded) sample.shedding = shedding;
    });
  }

  // Refuses the other requests of `tenant` during the brownout, evenly spaced.
  void serve_percentage(std::uint32_t tenant, std::uint32_t percentage) {
    for (Attempt& attempt : builder.record.clients.attempts) {
      if (attempt.tenant != tenant || !Interval{12500ms, 31500ms}.contains(attempt.sent)) continue;
      attempt.outcome = attempt.request * percentage % 100 < percentage ? Outcome::kOk : Outcome::kBusy;
    }
  }

  RecordBuilder builder{50s};
};

TEST_F(DegradedTest, MayBeDegradedBeforeTheFirstRequestOnlyIfOversoldFromTheStart) {
  const auto check_early_sample = [&](Interval degraded) {
    EXPECT_THAT(check_status(degraded,
                             [](StatusSample& sample) {
                               sample.capacity_units = Interval{1s, 33s}.contains(sample.time) ? 18'000 : 24'000;
                             }),
                is_held());
    std::vector<StatusSample>& samples = builder.record.samples.status;
    samples.insert(samples.begin(), {.time = -800ms, .degraded = true, .shedding = {"scrub"}});
    return builder.run_checker(check_degraded);
  };
  builder.record.faults[0].interval.begin = 1s;
  EXPECT_THAT(check_early_sample({2s, 34s}), is_broken("within 80% of capacity"));
  builder.record.faults[0].interval.begin = 0s;
  EXPECT_THAT(check_early_sample({0s, 34s}), is_held());
}

TEST_F(DegradedTest, MayBlameTheNetworkOnlyWhileAReservationIsUnserved) {
  builder.record.faults.clear();
  const auto check_network_status = [&](Interval degraded, const std::vector<std::string>& resources) {
    return check_status(degraded, [&](StatusSample& sample) {
      sample.capacity_units = 24'000;
      if (sample.degraded) sample.scarce_resources = resources;
    });
  };
  EXPECT_THAT(check_network_status({14s, 34s}, {"network"}), is_broken("every reservation was served"));
  serve_percentage(1, 50);
  EXPECT_THAT(check_network_status({14s, 34s}, {"network"}), is_not_exercised());
  EXPECT_THAT(check_network_status({1s, 34s}, {"network"}), is_broken("every reservation was served"));
  EXPECT_THAT(check_network_status({14s, 34s}, {"disk_time", "network"}), is_broken("within 80% of capacity"));
}

TEST_F(DegradedTest, ShedTierIsNoEvidenceOfAnotherShortageAndAnUnconfirmedOneIsNeverHeld) {
  const auto add_cpu_time = [](StatusSample& sample) {
    if (sample.degraded) sample.scarce_resources = {"disk_time", "cpu_time"};
  };
  serve_percentage(builder.add_saturating_tenant({.tier = Tier::kBronze, .reservation = 100}, 100), 0);
  EXPECT_THAT(check_status({14s, 34s}), is_held());
  EXPECT_THAT(check_status({14s, 34s}, add_cpu_time), is_broken("every reservation was served"));

  // Gold is short before the brownout, which `reservation` reports.
  for (Attempt& attempt : builder.record.clients.attempts) {
    if (attempt.tenant == 1 && attempt.sent < 1s) attempt.outcome = Outcome::kBusy;
  }
  const auto add_early_shortage = [](StatusSample& sample) {
    if (sample.time != 1s) return;
    sample.degraded = true;
    sample.shedding = {"scrub"};
    sample.scarce_resources = {"cpu_time"};
  };
  EXPECT_THAT(check_status({14s, 34s}, add_early_shortage), is_not_exercised());
}

TEST_F(DegradedTest, StatusMustFollowInTime) {
  EXPECT_THAT(check_status({17s, 42s}), is_held());
  EXPECT_THAT(check_status({17'200ms, 34s}), is_broken("ok 5.1 s after reservations passed"));
  const auto shed_only_scrub = [](StatusSample& sample) { sample.shedding = {"scrub"}; };
  EXPECT_THAT(check_status({14s, 42'200ms}, shed_only_scrub), is_broken("degraded 10.1 s after"));
  EXPECT_THAT(check_status({11s, 34s}), is_broken("within 80% of capacity"));
}

TEST_F(DegradedTest, FailsOnFlapping) {
  EXPECT_THAT(check_status({13s, 34s}, [](StatusSample& sample) { sample.degraded &= sample.time != 14s; }),
              is_broken("flapped"));
}

TEST_F(DegradedTest, FailsOnFlappingForLackOfCpuTimeOrNetwork) {
  builder.record.faults.clear();
  serve_percentage(1, 50);
  const auto check_gap = [&](const std::string& resource) {
    return check_status({14s, 34s}, [&](StatusSample& sample) {
      sample.capacity_units = 24'000;
      if (Interval{20s, 22s}.contains(sample.time)) sample = {.time = sample.time, .capacity_units = 24'000};
      if (sample.degraded) sample.scarce_resources = {resource};
    });
  };
  EXPECT_THAT(check_gap("cpu_time"), is_broken("flapped between ok and degraded for lack of cpu_time"));
  EXPECT_THAT(check_gap("network"), is_broken("flapped between ok and degraded for lack of network"));
  builder.add_fault(Action::kSlowNetwork, Role::kNode, {0}, {21s, 32s});
  EXPECT_THAT(check_gap("network"), is_not_exercised());
}

TEST_F(DegradedTest, FailsOnWrongSheddingList) {
  EXPECT_THAT(check_shedding({}), is_broken("names nothing"));
  EXPECT_THAT(check_shedding({"scrub", "rebalance", "silver"}), is_broken("silver is shed before unreserved"));
  EXPECT_THAT(check_shedding({"scrub", "repair"}), is_broken("not in the shedding order"));
  EXPECT_THAT(check_shedding({kShedClasses.begin(), kShedClasses.end()}), is_broken("gold is shed although"));
}

TEST_F(DegradedTest, TierThatIsNotNamedKeepsItsReservation) {
  builder.record.clients.attempts[2500].outcome = Outcome::kBusy;
  EXPECT_THAT(check_status({14s, 34s}), is_broken("tenant-1"));
}

TEST_F(DegradedTest, NamedTierKeepsThePartThatFits) {
  const std::uint32_t tenant = builder.add_saturating_tenant({.tier = Tier::kSilver, .reservation = 100}, 100);
  // 1,300 of silver's 2,100 fit, which is 61.9%.
  serve_percentage(tenant, 63);
  EXPECT_THAT(check_status({14s, 34s}), is_held());
  serve_percentage(tenant, 61);
  EXPECT_THAT(check_status({14s, 34s}), is_broken("tenant-3"));
}

TEST_F(DegradedTest, TenantsOfATierLoseTheSameFraction) {
  const std::uint32_t first = builder.add_saturating_tenant({.tier = Tier::kSilver, .reservation = 100}, 100);
  const std::uint32_t second = builder.add_saturating_tenant({.tier = Tier::kSilver, .reservation = 100}, 100);
  serve_percentage(first, 65);
  serve_percentage(second, 75);
  EXPECT_THAT(check_status({14s, 34s}), is_held());
  serve_percentage(second, 85);
  EXPECT_THAT(check_status({14s, 34s}), is_broken("the backlogged tenants of its tier 75.0%"));
}

// Silver lacks 34% of 2,000 units per second, and 3% of the capacity is 540.
class ShedOrderTest : public DegradedTest {
 protected:
  ShedOrderTest() {
    builder.record.tenants[2].saturated = {{0s, 50s}};
    builder.add_load(2, 2000, {0s, 50s});
    serve_percentage(2, 66);
  }
};

TEST_F(ShedOrderTest, HoldsIfEarlierClassesGetAlmostNothing) {
  builder.add_load(builder.add_tenant(), 500, {0s, 50s});
  EXPECT_THAT(check_status({14s, 34s}), is_held());
}

TEST_F(ShedOrderTest, FailsOnUnreservedTraffic) {
  builder.add_load(builder.add_tenant({.tier = Tier::kGold}), 600, {0s, 50s});
  EXPECT_THAT(check_status({14s, 34s}), is_broken("silver lacked"));
}

TEST_F(ShedOrderTest, FailsOnLowerTier) {
  builder.add_saturating_tenant({.tier = Tier::kBronze, .reservation = 600}, 600);
  EXPECT_THAT(check_status({14s, 34s}), is_broken("silver lacked"));
}

TEST_F(ShedOrderTest, FailsOnRebalancingButNotOnRepair) {
  const auto check_with_background = [&](IoClass io_class) {
    builder.sample_nodes(
        [&](NodeId, history::NodeSample& sample) { sample.service_time[static_cast<std::size_t>(io_class)] = 20ms; });
    return check_status({14s, 34s});
  };
  EXPECT_THAT(check_with_background(IoClass::kRepair), is_held());
  EXPECT_THAT(check_with_background(IoClass::kRebalance), is_broken("silver lacked"));
}

TEST_F(DegradedTest, NamedTierIsOwedEverythingWhileTheStatusOmitsIt) {
  const std::uint32_t tenant = builder.add_saturating_tenant({.tier = Tier::kSilver, .reservation = 100}, 100);
  serve_percentage(tenant, 70);
  const auto check_omission = [&](Interval omission) {
    return check_status({14s, 34s}, [&](StatusSample& sample) {
      if (omission.contains(sample.time)) sample.shedding.pop_back();
    });
  };
  EXPECT_THAT(check_omission({14s, 17s}), is_held());
  EXPECT_THAT(check_omission({20s, 30s}), is_broken("tenant-3"));
}

TEST_F(DegradedTest, NamedTierRegainsItsRateWithinTwoSeconds) {
  const std::uint32_t tenant = builder.add_saturating_tenant({.tier = Tier::kBronze, .reservation = 100}, 100);
  const auto check_stall_until = [&](Duration end, Duration named_until) {
    for (Attempt& attempt : builder.record.clients.attempts) {
      if (attempt.tenant != tenant) continue;
      attempt.outcome = Interval{12s, end}.contains(attempt.sent) ? Outcome::kBusy : Outcome::kOk;
    }
    return check_status({14s, named_until});
  };
  EXPECT_THAT(check_stall_until(34s, 36s), is_held());
  EXPECT_THAT(check_stall_until(34'200ms, 36s), is_broken("tenant-3"));
  EXPECT_THAT(check_stall_until(34s, 33s), is_broken("tenant-3"));
}

TEST_F(DegradedTest, OverlappingSlowdownsMultiply) {
  builder.record.faults.push_back(builder.record.faults.front());
  EXPECT_DOUBLE_EQ(RunView(builder.record).get_capacity_period(20s).capacity, 15'000);
}

TEST_F(DegradedTest, MeasuredCapacityMustAgreeOnceSettled) {
  EXPECT_THAT(check_status({14s, 34s}, [](StatusSample& sample) { sample.capacity_units *= 1.029; }), is_held());
  EXPECT_THAT(check_status({14s, 34s}, [](StatusSample& sample) { sample.capacity_units *= 1.031; }),
              is_broken("measured a capacity"));
}

TEST_F(DegradedTest, IsNotExercisedWithEnoughCapacity) {
  builder.record.faults.clear();
  EXPECT_THAT(check_status({}, [](StatusSample& sample) { sample.capacity_units = 24'000; }), is_not_exercised());
}

}  // namespace
}  // namespace tierq::check
