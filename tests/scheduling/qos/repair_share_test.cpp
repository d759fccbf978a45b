#include <gtest/gtest.h>

#include "scheduling/qos/disk_driver.h"

namespace tierq::qos {
namespace {

// Returns repair's part of a disk at which a tier with `reserved_rate` always has overdue spare requests.
double measure_repair_share(double repair_rate, float reserved_rate) {
  DiskDriver disk;
  disk.scheduler.set_class_rate(IoClass::kRepair, repair_rate);
  disk.add_requests(20, IoClass::kSilver, 1ms, {.tenant = 1, .class_rate = reserved_rate, .deadline = 5ms});
  disk.add_requests(2, IoClass::kRepair, 1ms);
  disk.run_for(10s);
  return disk.get_class_share(IoClass::kRepair);
}

TEST(RepairShare, GoesBeforeOverdueSpareRequests) { EXPECT_NEAR(measure_repair_share(0.3, 0.5F), 0.3, 0.01); }

TEST(RepairShare, LeavesOverdueSpareRequestsTheRateOfTheReservations) {
  const double share = measure_repair_share(1, 0.75F);
  EXPECT_GT(share, 0.19);
  EXPECT_LT(share, 1 - (0.75 * (1 + kReservationMargin)));
}

// Repair's queue is always too short to make up for one request of the tenant, and is refilled at every completion.
TEST(RepairShare, StaysNearTheFloorWithAShortQueueBesideLongRequests) {
  for (const Cost tenant_cost : {40ms, 50ms, 64ms, 100ms, 200ms}) {
    for (const int queue_length : {1, 2, 4, 6, 16}) {
      for (const bool is_reserved : {true, false}) {
        SCOPED_TRACE(testing::Message() << "tenant_cost " << to_seconds(tenant_cost) << " s, queue_length "
                                        << queue_length << ", is_reserved " << is_reserved);
        DiskDriver disk({.longest_cost = tenant_cost});
        disk.scheduler.set_class_ceiling(IoClass::kRepair, 0.3);
        disk.add_requests(1, IoClass::kGold, tenant_cost,
                          is_reserved ? make_reserved_feedback(1) : make_spare_feedback(1));
        disk.add_requests(queue_length, IoClass::kRepair, 2ms);
        disk.run_for(60s);
        EXPECT_GE(disk.get_class_share(IoClass::kRepair), 0.15);
        EXPECT_LE(disk.get_class_share(IoClass::kRepair), 0.2);
        EXPECT_GE(disk.get_tenant_share(1), 0.8);
      }
    }
  }
}

// On a real clock, time passes between the calls, so repair's queue is briefly empty and its deficit is never zero.
TEST(RepairShare, StaysNearTheFloorIfTimePassesBetweenCalls) {
  DiskScheduler scheduler({.longest_cost = 50ms});
  Request tenant{.io_class = IoClass::kGold, .cost = 50ms, .feedback = make_reserved_feedback(1)};
  Request repair{.io_class = IoClass::kRepair, .cost = 2ms};
  TimePoint now;
  scheduler.enqueue(tenant, now);
  scheduler.enqueue(repair, now);
  Duration repair_time{};
  while (now < TimePoint(60s)) {
    Request* request = scheduler.dequeue(now += 5us);
    ASSERT_NE(request, nullptr);
    scheduler.complete(*request, request->cost, now += request->cost);
    if (request == &repair) repair_time += request->cost;
    scheduler.enqueue(*request, now += 5us);
  }
  EXPECT_GE(to_seconds(repair_time) / 60, 0.15);
  EXPECT_LE(to_seconds(repair_time) / 60, 0.2);
}

}  // namespace
}  // namespace tierq::qos
