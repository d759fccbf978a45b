#include "tierq/qos/shedding_plan.h"

#include <gtest/gtest.h>

#include "scheduling/qos/disk_driver.h"

namespace tierq::qos {
namespace {

// Each tier reserves one of four disks.
class SheddingPlanTest : public testing::Test {
 protected:
  SheddingPlanTest() {
    plan_.set_disk_count(4);
    for (const Tier tier : {Tier::kGold, Tier::kSilver, Tier::kBronze}) plan_.add_reservation(tier, kWholeDisk);
  }

  void set_speed(double speed) {
    for (int count = 0; count < 1000; ++count) plan_.record_speed(speed);
  }

  // Admits the tier's whole reservation for 100 s, and returns the percentage that each level got.
  std::array<int, kTierCount> measure_levels(Tier tier) {
    SheddingPlan::Account account{.tier = tier, .reservation = kWholeDisk};
    std::array<int, kTierCount> counts{};
    for (TimePoint now; now < TimePoint(100s); now += 10ms) {
      const std::uint8_t level = plan_.select_level(account, now).level;
      plan_.charge_service(account, level, 10ms, now);
      ++counts[level];
    }
    for (int& count : counts) count = (count + 50) / 100;
    return counts;
  }

  SheddingPlan plan_{10ms};
};

TEST_F(SheddingPlanTest, LeavesReservationsThatFitAtTheirTiers) {
  EXPECT_EQ(measure_levels(Tier::kSilver), (std::array{0, 100, 0}));
  EXPECT_EQ(plan_.weigh_queue_length({.queue_lengths = {1, 2, 3, 4}}, 2), 3);
}

TEST_F(SheddingPlanTest, AdmitsThePartThatFitsAheadOfTheRest) {
  set_speed(0.5);
  EXPECT_EQ(measure_levels(Tier::kGold), (std::array{100, 0, 0}));
  EXPECT_EQ(measure_levels(Tier::kSilver), (std::array{0, 60, 40}));
  EXPECT_EQ(measure_levels(Tier::kBronze), (std::array{0, 0, 100}));
}

TEST_F(SheddingPlanTest, DiskServesAShedRequestAfterOneThatFits) {
  set_speed(0.5);
  Feedback fitting = make_reserved_feedback(1);
  Feedback shed = make_reserved_feedback(2);
  plan_.adjust_feedback(fitting, {.tier = Tier::kSilver}, get_fitting_level(Tier::kSilver), 10s, {});
  plan_.adjust_feedback(shed, {.tier = Tier::kSilver}, kShedLevel, 10s, {});
  DiskDriver disk;
  disk.add_requests(10, IoClass::kSilver, 1ms, shed);
  disk.add_requests(10, IoClass::kSilver, 1ms, fitting);
  disk.run_for(1s);
  EXPECT_EQ(disk.get_tenant_share(1), 1);
}

TEST(DiskScheduler, ShedsRequestsWithoutFeedbackByTierOnceItIsTooSlowForTheReservations) {
  DiskDriver disk;
  disk.slowdown = 2;
  disk.add_requests(5, IoClass::kBronze, 1ms, {.tenant = 1, .class_rate = 0.35});
  disk.add_requests(5, IoClass::kGold, 1ms, {.tenant = 2, .class_rate = 0.35});
  disk.run_for(1s);
  for (Request& request : disk.requests) {
    disk.scheduler.cancel(request);
    request.feedback = {.tenant = request.feedback.tenant};
    disk.scheduler.enqueue(request, disk.now);
  }
  disk.run_for(1s);
  EXPECT_EQ(disk.get_class_share(IoClass::kGold), 1);
  EXPECT_GT(disk.history.back().request->receipt.queue_lengths[2], 8);
}

}  // namespace
}  // namespace tierq::qos
