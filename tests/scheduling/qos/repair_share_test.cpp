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

}  // namespace
}  // namespace tierq::qos
