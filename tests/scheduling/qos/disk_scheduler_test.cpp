#include <gtest/gtest.h>

#include <limits>

#include "scheduling/qos/disk_driver.h"

namespace tierq::qos {
namespace {

TEST(DiskScheduler, SharesSpareTimeByWeightAcrossTiers) {
  DiskDriver disk;
  disk.add_requests(8, IoClass::kGold, 500us, {.tenant = 1, .weight = 1});
  disk.add_requests(8, IoClass::kSilver, 2ms, {.tenant = 2, .weight = 2});
  disk.add_requests(8, IoClass::kBronze, 1ms, {.tenant = 3, .weight = 5});
  disk.run_for(10s);
  EXPECT_NEAR(disk.get_tenant_share(1), 0.125, 0.005);
  EXPECT_NEAR(disk.get_tenant_share(2), 0.25, 0.005);
  EXPECT_NEAR(disk.get_tenant_share(3), 0.625, 0.005);
}

TEST(DiskScheduler, TenantsWithOneRequestEachDoNotStarveATenantWithMany) {
  DiskDriver disk;
  disk.add_requests(20, IoClass::kSilver, 1ms, {.tenant = 1});
  for (TenantId tenant = 2; tenant <= 10; ++tenant) disk.add_requests(1, IoClass::kSilver, 1ms, {.tenant = tenant});
  disk.run_for(10s);
  EXPECT_NEAR(disk.get_tenant_share(1), 0.1, 0.02);
}

TEST(DiskScheduler, ServesInOrderOfArrivalWhileUncongested) {
  DiskScheduler scheduler({});
  Request spare{.cost = 1ms, .feedback = {.tenant = 1}};
  Request reserved{.cost = 1ms, .feedback = make_reserved_feedback(2)};
  scheduler.enqueue(spare, {});
  scheduler.enqueue(reserved, {});
  EXPECT_EQ(scheduler.dequeue({}), &spare);
}

TEST(DiskScheduler, OrdersRequestsWithoutFeedbackByTheirTenantsEarlierFeedback) {
  DiskScheduler scheduler({});
  const auto serve_request = [&](const Feedback& feedback) {
    Request request{.cost = 1ms, .feedback = feedback};
    scheduler.enqueue(request, {});
    EXPECT_EQ(scheduler.dequeue({}), &request);
  };
  Feedback inside = make_reserved_feedback(1);
  inside.reserved_service = -1ms;
  serve_request(inside);
  for (int count = 0; count < 100; ++count) {
    serve_request({.tenant = 1});
    serve_request(make_reserved_feedback(2));
    serve_request({.tenant = 4, .weight = 1});
  }

  Request saturating{.cost = 1ms, .feedback = {.tenant = 2}};
  Request light{.cost = 1ms, .feedback = {.tenant = 1}};
  Request reserved{.cost = 1ms, .feedback = make_reserved_feedback(3)};
  Request spare{.cost = 1ms, .feedback = {.tenant = 4}};
  for (Request* request : {&spare, &saturating, &reserved, &light}) scheduler.enqueue(*request, {});
  for (Request* request : {&light, &reserved, &saturating, &spare})
    EXPECT_EQ(scheduler.dequeue(TimePoint(1ms)), request);
  EXPECT_FALSE(light.receipt.reserved);
  EXPECT_FALSE(saturating.receipt.reserved);
}

TEST(FeedbackHistory, KeepsPreferringARareTenantThatNeverHadFeedback) {
  FeedbackHistory history;
  for (int round = 0; round < 100; ++round) {
    for (int count = 0; count < 40; ++count) history.record_missing_feedback(1);
    EXPECT_FALSE(history.record_missing_feedback(1).evidence_count);
    EXPECT_TRUE(history.record_missing_feedback(2).evidence_count);
  }
}

class CongestedDisk : public testing::Test {
 protected:
  CongestedDisk() {
    disk_.add_requests(50, IoClass::kGold, 1ms, {.tenant = 1, .weight = 1000});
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
  EXPECT_TRUE(request.receipt.reserved);
}

TEST_F(CongestedDisk, PromotesASpareRequestWhenItsReservationCoversIt) {
  Request request{.io_class = IoClass::kGold,
                  .cost = 1ms,
                  .feedback = {.tenant = 1, .reservation = {100'000'000}, .reserved_service = 2ms}};
  EXPECT_EQ(measure_delay(request), 20ms);
  EXPECT_TRUE(request.receipt.reserved);
  EXPECT_EQ(request.receipt.queue_delay, 20ms);
}

TEST_F(CongestedDisk, GrantsNoReservationWithoutFeedback) {
  Request request{.io_class = IoClass::kGold, .cost = 1ms, .feedback = {.tenant = 1}};
  EXPECT_EQ(measure_delay(request), 50ms);
  EXPECT_FALSE(request.receipt.reserved);
}

TEST_F(CongestedDisk, ReportsItsLoad) {
  const Receipt& receipt = disk_.history.back().request->receipt;
  EXPECT_NEAR(receipt.queue_lengths[kSpareLevel], 49, 0.1);
  EXPECT_NEAR(receipt.queue_lengths[0], 0, 0.1);
  EXPECT_LT(receipt.drain_fraction, 0.01);
  EXPECT_EQ(disk_.scheduler.estimate_backlog(IoClass::kGold), 50ms);
}

TEST(DiskScheduler, HoldsARequestUntilItsLimitTagEvenIfItIsReserved) {
  DiskScheduler scheduler({});
  Request request{.cost = 1ms, .feedback = make_reserved_feedback(1)};
  request.feedback.limit = {100'000'000};
  request.feedback.total_service = 5ms;
  scheduler.enqueue(request, {});
  EXPECT_EQ(scheduler.dequeue(TimePoint(49ms)), nullptr);
  EXPECT_EQ(scheduler.get_wakeup_time(), TimePoint(50ms));
  EXPECT_EQ(scheduler.dequeue(TimePoint(50ms)), &request);
}

TEST(DiskScheduler, ServesHigherTiersFirstWhenReservationsOverloadIt) {
  DiskDriver disk;
  disk.add_requests(40, IoClass::kBronze, 1ms, make_reserved_feedback(1));
  disk.add_requests(2, IoClass::kSilver, 1ms, make_reserved_feedback(2));
  disk.run_for(1s);
  EXPECT_EQ(disk.get_class_share(IoClass::kSilver), 1);
}

TEST(DiskScheduler, AcceptsExtremeFeedback) {
  DiskDriver disk;
  const Feedback feedback{.tenant = 1,
                          .weight = std::numeric_limits<float>::quiet_NaN(),
                          .class_rate = std::numeric_limits<float>::infinity(),
                          .reservation = {1},
                          .reserved_service = Cost::max(),
                          .limit = {-1},
                          .total_service = Cost::min(),
                          .virtual_time = VirtualTime{1} << 63U};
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
}

TEST(ClassTree, RepairTakesLittleMoreThanItsFloorFromTenants) {
  DiskDriver disk;
  disk.add_requests(20, IoClass::kBronze, 1ms, {.tenant = 1});
  disk.add_requests(1, IoClass::kRepair, 2ms);
  disk.run_for(10s);
  EXPECT_NEAR(disk.get_class_share(IoClass::kRepair), 0.157, 0.005);
}

TEST(ClassTree, ARaisedRepairRateTakesSpareTimeButNoReservedTime) {
  for (const bool reserved : {false, true}) {
    DiskDriver disk;
    disk.add_requests(20, IoClass::kGold, 1ms, reserved ? make_reserved_feedback(1) : Feedback{.tenant = 1});
    disk.add_requests(1, IoClass::kRepair, 2ms, {.class_rate = 0.5});
    disk.run_for(10s);
    EXPECT_NEAR(disk.get_class_share(IoClass::kRepair), reserved ? 0.16 : 0.5, 0.01);
  }
}

TEST(ClassTree, RebalanceAndScrubBorrowRepairsRateAndReturnIt) {
  DiskDriver disk;
  disk.add_requests(20, IoClass::kGold, 1ms, {.tenant = 1});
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
  disk.add_requests(10, IoClass::kGold, 1ms, {.tenant = 1, .weight = 1, .class_rate = 0.6});
  disk.add_requests(10, IoClass::kBronze, 1ms, {.tenant = 2, .weight = 100});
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

Request make_reserved(IoClass io_class, Duration advance, bool has_priority) {
  return {.io_class = io_class,
          .cost = 1ms,
          .feedback = {.reserved = true, .reservation = {1'000'000}, .advance = advance, .has_priority = has_priority}};
}

TEST(DiskScheduler, PriorityAndAdvancePassALongQueueOfAHigherTier) {
  DiskScheduler scheduler({});
  std::vector<Request> bulk(40, make_reserved(IoClass::kGold, {}, /*has_priority=*/false));
  for (Request& request : bulk) scheduler.enqueue(request, {});
  Request small = make_reserved(IoClass::kBronze, 100ms, /*has_priority=*/false);
  Request inside = make_reserved(IoClass::kBronze, {}, /*has_priority=*/true);
  const TimePoint now(20ms);
  scheduler.enqueue(small, now);
  scheduler.enqueue(inside, now);
  EXPECT_EQ(scheduler.estimate_priority_backlog(), 1ms);
  for (const Request* expected : {&inside, &small}) {
    ASSERT_EQ(scheduler.dequeue(now), expected);
    scheduler.complete(*expected, 1ms, now);
  }
  EXPECT_EQ(scheduler.estimate_priority_backlog(), 0ms);
}

}  // namespace
}  // namespace tierq::qos
