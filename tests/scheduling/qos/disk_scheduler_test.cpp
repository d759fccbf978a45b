#include <gtest/gtest.h>

#include <array>
#include <limits>

#include "scheduling/qos/disk_driver.h"

namespace tierq::qos {
namespace {

TEST(DiskScheduler, SharesSpareTimeByWeightAcrossTiers) {
  DiskDriver disk;
  disk.add_requests(8, IoClass::kGold, 500us, make_spare_feedback(1, 1));
  disk.add_requests(8, IoClass::kSilver, 2ms, make_spare_feedback(2, 2));
  disk.add_requests(8, IoClass::kBronze, 1ms, make_spare_feedback(3, 5));
  disk.run_for(10s);
  EXPECT_NEAR(disk.get_tenant_share(1), 0.125, 0.005);
  EXPECT_NEAR(disk.get_tenant_share(2), 0.25, 0.005);
  EXPECT_NEAR(disk.get_tenant_share(3), 0.625, 0.005);
}

TEST(DiskScheduler, TenantsWithOneRequestEachDoNotStarveATenantWithMany) {
  DiskDriver disk;
  disk.add_requests(20, IoClass::kSilver, 1ms, make_spare_feedback(1));
  for (TenantId tenant = 2; tenant <= 10; ++tenant)
    disk.add_requests(1, IoClass::kSilver, 1ms, make_spare_feedback(tenant));
  disk.run_for(10s);
  EXPECT_NEAR(disk.get_tenant_share(1), 0.1, 0.02);
}

TEST(DiskScheduler, ServesInOrderOfArrivalWhileUncongested) {
  DiskScheduler scheduler({});
  Request spare{.cost = 1ms, .feedback = make_spare_feedback(1)};
  Request reserved{.cost = 1ms, .feedback = make_reserved_feedback(2)};
  scheduler.enqueue(spare, {});
  scheduler.enqueue(reserved, {});
  EXPECT_EQ(scheduler.dequeue({}), &spare);
}

TEST(DiskScheduler, AHeadStartOvertakesOnlyTheRequestsThatArrivedWithinItsBound) {
  DiskScheduler scheduler({});
  std::array<Request, 4> requests;
  const std::array<std::pair<Duration, Duration>, 4> arrivals{{{0ms, 0ms}, {10ms, 0ms}, {11ms, 2ms}, {12ms, 1h}}};
  for (std::size_t index = 0; index < requests.size(); ++index) {
    requests[index] = {.cost = 1ms, .feedback = make_spare_feedback(index + 1)};
    requests[index].feedback.head_start = arrivals[index].second;
    scheduler.enqueue(requests[index], TimePoint(arrivals[index].first));
  }
  for (const std::size_t index : {0, 3, 2, 1}) {
    ASSERT_EQ(scheduler.dequeue(TimePoint(12ms)), &requests[index]);
    scheduler.complete(requests[index], {}, TimePoint(12ms));
  }
}

class CongestedDisk : public testing::Test {
 protected:
  CongestedDisk() {
    disk_.add_requests(50, IoClass::kGold, 1ms, make_spare_feedback(1, 1000));
    disk_.run_for(1s);
  }

  // The time until `request` starts. It is not enqueued again.
  Duration measure_delay(Request& request) {
    const TimePoint start = disk_.now;
    disk_.scheduler.enqueue(request, start);
    for (Request* next = nullptr; (next = disk_.scheduler.dequeue(disk_.now)) != &request;) {
      disk_.scheduler.complete(*next, next->cost, disk_.now += next->cost);
      disk_.scheduler.enqueue(*next, disk_.now);
    }
    disk_.scheduler.complete(request, {}, disk_.now);
    return disk_.now - start;
  }

  DiskDriver disk_;
};

TEST_F(CongestedDisk, ServesAReservedRequestFirst) {
  Request request{.io_class = IoClass::kBronze, .cost = 1ms, .feedback = make_reserved_feedback(2)};
  EXPECT_EQ(measure_delay(request), 0ms);
  EXPECT_TRUE(request.receipt.is_reserved);
}

TEST_F(CongestedDisk, ServesASpareRequestShortlyBeforeItsDeadline) {
  Request request{.io_class = IoClass::kGold, .cost = 1ms, .feedback = {.tenant = 1, .deadline = 20ms}};
  EXPECT_EQ(measure_delay(request), 18ms);
}

TEST_F(CongestedDisk, ReplacesLostFeedbackByTheTenantsLatest) {
  Request spare{.io_class = IoClass::kGold, .cost = 1ms, .feedback = {.tenant = 1}};
  EXPECT_EQ(measure_delay(spare), 50ms);
  for (const Feedback& feedback : {make_reserved_feedback(2), Feedback{.tenant = 2}}) {
    Request reserved{.cost = 1ms, .feedback = feedback};
    EXPECT_EQ(measure_delay(reserved), 0ms);
  }
}

TEST(DiskScheduler, LostFeedbackInheritsNoDeadlineThatHasRunOut) {
  for (const auto& [idle_time, expected_deadline] : {std::pair(0s, 3s), {2s, 1s}, {5s, 0s}}) {
    DiskScheduler scheduler({});
    Request earlier{.cost = 1ms, .feedback = {.tenant = 1, .is_reserved = true, .deadline = 3s}};
    scheduler.enqueue(earlier, {});
    scheduler.cancel(earlier);
    Request later{.cost = 1ms, .feedback = {.tenant = 1}};
    scheduler.enqueue(later, TimePoint(idle_time));
    EXPECT_EQ(later.feedback.deadline, expected_deadline);
    scheduler.cancel(later);
  }
}

TEST_F(CongestedDisk, ReportsItsLoadAndRefusesOnlySpareRequests) {
  EXPECT_EQ(disk_.history.back().request->receipt.queue_length, 49);
  EXPECT_EQ(disk_.scheduler.estimate_backlog(IoClass::kGold), 50ms);
  EXPECT_FALSE(disk_.scheduler.has_space(make_spare_feedback(2)));
  EXPECT_TRUE(disk_.scheduler.has_space(make_reserved_feedback(2)));
}

TEST(DiskScheduler, HoldsARequestUntilItsLimitTagEvenIfItIsReserved) {
  DiskScheduler scheduler({});
  Request request{.cost = 1ms, .feedback = make_reserved_feedback(1)};
  request.feedback.limit_delay = 50ms;
  scheduler.enqueue(request, {});
  EXPECT_EQ(scheduler.dequeue(TimePoint(49ms)), nullptr);
  EXPECT_EQ(scheduler.get_wakeup_time(), TimePoint(50ms));
  EXPECT_EQ(scheduler.dequeue(TimePoint(50ms)), &request);
}

TEST(DiskScheduler, AcceptsExtremeFeedback) {
  DiskDriver disk;
  const Feedback feedback{.tenant = 1,
                          .weight = std::numeric_limits<float>::quiet_NaN(),
                          .class_rate = std::numeric_limits<float>::infinity(),
                          .deadline = Duration::max(),
                          .limit_delay = Duration::min()};
  disk.add_requests(20, IoClass::kGold, 1ms, feedback);
  disk.run_for(1s);
  EXPECT_EQ(disk.get_tenant_share(1), 1);
}

TEST(ClassTree, RepairTakesAnIdleDisk) {
  DiskDriver disk;
  disk.add_requests(1, IoClass::kRepair, 2ms);
  disk.run_for(10s);
  EXPECT_EQ(disk.get_class_share(IoClass::kRepair), 1);
}

TEST(ClassTree, RepairStaysUnderItsCeiling) {
  DiskSchedulerConfig config;
  config.tree.classes[static_cast<std::size_t>(IoClass::kRepair)].ceiling = 0.3;
  DiskDriver disk(config);
  disk.add_requests(1, IoClass::kRepair, 2ms);
  disk.run_for(10s);
  EXPECT_NEAR(disk.get_class_share(IoClass::kRepair), 0.3, 0.002);
  disk.scheduler.set_class_ceiling(IoClass::kRepair, 0.2);
  disk.run_for(10s);
  EXPECT_NEAR(disk.get_class_share(IoClass::kRepair), 0.2, 0.002);
}

TEST(ClassTree, RepairTakesLittleMoreThanItsFloorFromTenants) {
  DiskDriver disk;
  disk.add_requests(20, IoClass::kBronze, 1ms, make_spare_feedback(1));
  disk.add_requests(1, IoClass::kRepair, 2ms);
  disk.run_for(10s);
  EXPECT_NEAR(disk.get_class_share(IoClass::kRepair), 0.157, 0.005);
}

TEST(ClassTree, RepairWaitsForLessThanASecondOnASlowDisk) {
  for (const int slowdown : {100, 150, 200, 400}) {
    DiskDriver disk;
    disk.slowdown = slowdown;
    disk.add_requests(20, IoClass::kGold, 2ms,
                      {.tenant = 1, .is_reserved = true, .has_priority = true, .deadline = 0s});
    disk.add_requests(1, IoClass::kRepair, 2ms);
    disk.run_for(30s);
    Duration wait{};
    for (const DiskDriver::Service& service : disk.history) {
      wait = service.request->io_class == IoClass::kRepair ? Duration{} : wait + service.duration;
      ASSERT_LT(wait, 1s) << slowdown;
    }
    EXPECT_GT(disk.get_class_share(IoClass::kGold), 0.45) << slowdown;
  }
}

// The disks of scenarios/node-loss-1000.toml.
TEST(ClassTree, LongSlicesAtTheirPriceLeaveThreeQuartersToReservations) {
  DiskDriver disk;
  disk.add_requests(20, IoClass::kGold, 130ms,
                    {.tenant = 1, .is_reserved = true, .has_priority = true, .deadline = 0s});
  disk.add_requests(1, IoClass::kRepair, 345ms);
  disk.run_for(300s);
  EXPECT_GT(disk.get_class_share(IoClass::kGold), 0.75);
  EXPECT_GE(disk.get_class_share(IoClass::kRepair), 0.15);
}

TEST(ClassTree, ARaisedRepairRateTakesSpareTimeButNoReservedTime) {
  for (const bool reserved : {false, true}) {
    DiskDriver disk;
    disk.add_requests(20, IoClass::kGold, 1ms, reserved ? make_reserved_feedback(1) : make_spare_feedback(1));
    disk.add_requests(1, IoClass::kRepair, 2ms, {.class_rate = 0.5});
    disk.run_for(10s);
    EXPECT_NEAR(disk.get_class_share(IoClass::kRepair), reserved ? 0.16 : 0.5, 0.01);
  }
}

TEST(ClassTree, RebalanceAndScrubBorrowRepairsRateAndReturnIt) {
  DiskDriver disk;
  disk.add_requests(20, IoClass::kGold, 1ms, make_spare_feedback(1));
  disk.add_requests(1, IoClass::kRebalance, 2ms);
  disk.add_requests(1, IoClass::kScrub, 2ms);
  disk.run_for(60s);
  EXPECT_NEAR(disk.get_class_share(IoClass::kRebalance), 0.125, 0.01);
  EXPECT_NEAR(disk.get_class_share(IoClass::kScrub), 0.032, 0.01);

  disk.add_requests(1, IoClass::kRepair, 2ms);
  disk.run_for(100ms);
  EXPECT_GE(disk.get_class_share(IoClass::kRepair), 0.15);
  disk.run_for(60s);
  EXPECT_NEAR(disk.get_class_share(IoClass::kRebalance), 0.01, 0.002);
  EXPECT_NEAR(disk.get_class_share(IoClass::kScrub), 0.005, 0.002);
}

TEST(ClassTree, ShedsRebalanceAndScrubBeforeSpareTraffic) {
  ClassTree tree({}, 2ms);
  const ClassTree::ClassSet waiting{0b110010};
  const Request reserved{.feedback = make_reserved_feedback(1)};
  TimePoint now;
  const auto run_reserved_load = [&](Duration busy_time_per_10ms) {
    for (int count = 0; count < 2000; ++count) {
      tree.advance_to(now += 10ms, /*is_repair_active=*/false);
      tree.charge_service(reserved, busy_time_per_10ms);
    }
  };
  run_reserved_load(9ms);
  EXPECT_EQ(tree.select_classes(waiting), ClassTree::ClassSet(0b000010));
  run_reserved_load(8ms);
  EXPECT_EQ(tree.select_classes(waiting), ClassTree::ClassSet(0b010000));
}

TEST(ClassTree, LendsAnIdleReservationInsideItsTierFirst) {
  DiskDriver disk;
  disk.add_requests(10, IoClass::kGold, 1ms, make_spare_feedback(1, 1, 0.6));
  disk.add_requests(10, IoClass::kBronze, 1ms, make_spare_feedback(2, 100));
  disk.run_for(10s);
  EXPECT_NEAR(disk.get_tenant_share(1), 0.6, 0.01);
  EXPECT_NEAR(disk.get_tenant_share(2), 0.4, 0.01);
}

TEST(ClassTree, APauseEarnsRepairNoBurst) {
  DiskDriver disk;
  disk.add_requests(20, IoClass::kGold, 1ms, make_reserved_feedback(1));
  disk.add_requests(1, IoClass::kRepair, 2ms);
  disk.run_for(1s);
  disk.now += 5s;
  disk.run_for(100ms);
  EXPECT_LE(disk.get_class_share(IoClass::kRepair), 0.2);
}

TEST(DiskScheduler, ReservedRequestsWithLateDeadlinesLeaveRepairOnlyItsFloor) {
  DiskDriver disk;
  disk.add_requests(4, IoClass::kGold, 1ms, {.tenant = 1, .is_reserved = true, .deadline = 1s});
  disk.add_requests(4, IoClass::kGold, 1ms, make_spare_feedback(2));
  disk.add_requests(4, IoClass::kRepair, 2ms, {.class_rate = 0.5});
  disk.run_for(10s);
  EXPECT_GT(disk.get_tenant_share(1), 0.82);
}

TEST(DiskScheduler, ServesPriorityAndThenTheEarliestDeadline) {
  DiskScheduler scheduler({});
  std::vector<Request> bulk(40, {.io_class = IoClass::kGold, .cost = 1ms, .feedback = make_reserved_feedback(1)});
  for (Request& request : bulk) scheduler.enqueue(request, {});
  Request early{.io_class = IoClass::kBronze, .cost = 1ms, .feedback = {.tenant = 2, .deadline = -100ms}};
  Request first{.io_class = IoClass::kBronze, .cost = 1ms, .feedback = {.has_priority = true, .deadline = 0ms}};
  const TimePoint now(20ms);
  scheduler.enqueue(early, now);
  scheduler.enqueue(first, now);
  EXPECT_EQ(scheduler.estimate_priority_backlog(), 1ms);
  for (const Request* expected : {&first, &early}) {
    ASSERT_EQ(scheduler.dequeue(now), expected);
    scheduler.complete(*expected, 1ms, now);
  }
  EXPECT_EQ(scheduler.estimate_priority_backlog(), 0ms);
}

}  // namespace
}  // namespace tierq::qos
