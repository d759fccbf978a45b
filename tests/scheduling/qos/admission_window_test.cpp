#include "tierq/qos/admission_window.h"

#include <gtest/gtest.h>

namespace tierq::qos {
namespace {

using namespace std::chrono_literals;

// A tier's window that long queues have shrunk far below the one operation that has just finished.
class ClosedWindowTest : public testing::Test {
 protected:
  static constexpr Cost kUnitCost = 1ms;

  ClosedWindowTest() {
    window_.set_initial_size(100 * kUnitCost);
    record_queue_lengths(80, 100);
    window_.start_operation(10 * kUnitCost, now_);
    window_.finish_operation(10 * kUnitCost, 50ms, now_);
  }

  void record_queue_lengths(double length, int count) {
    for (int index = 0; index < count; ++index) window_.record_queue_length(length, 0, now_ += 16 * kUnitCost);
  }

  AdmissionWindow window_{kUnitCost, {.minimum = 24, .maximum = 32, .congested_error = 0.2}, /*is_shared=*/false};
  TimePoint now_{1s};
};

TEST_F(ClosedWindowTest, StaysClosedWhileReceiptsShowLongQueues) {
  record_queue_lengths(80, 50);
  EXPECT_GT(window_.get_admission_time(), now_);
}

TEST_F(ClosedWindowTest, AdmitsAnOperationWithoutReceiptsAndReopensOnItsReceipt) {
  EXPECT_GT(window_.get_admission_time(), now_);
  EXPECT_LE(window_.get_admission_time(), now_ + 100ms);
  record_queue_lengths(0, 1);
  EXPECT_LE(window_.get_admission_time(), now_);
}

}  // namespace
}  // namespace tierq::qos
