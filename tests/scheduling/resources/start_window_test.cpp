#include <gtest/gtest.h>

#include "runtime/signal.h"
#include "runtime/sim/simulator.h"
#include "scheduling/resources/cpu_scheduler.h"

namespace tierq {
namespace {

// Clients in closed loops, whose first rounds pass through one server in order.
class StartWindowTest : public testing::Test {
 protected:
  Task<> run_client(CpuScheduler::Priority priority) {
    while (true) {
      const TimePoint start_time = process_.now();
      co_await cpu_.wait_for_turn({1, 1us, priority, start_time + 1h});
      StartWindow::Slot slot(cpu_.get_start_window());
      server_free_time_ = std::max(server_free_time_, process_.now()) + service_time_;
      const Duration queue_wait = server_free_time_ - process_.now();
      co_await sleep_until(process_, server_free_time_ + network_delay_);
      slot.record_finish({.queue_wait = queue_wait});
      ++completed_count_;
      if (priority == CpuScheduler::Priority::kReserved) reserved_latency_ = process_.now() - start_time;
    }
  }

  Task<> run_stalled_request() {
    co_await cpu_.wait_for_turn({2, 1us, CpuScheduler::Priority::kSpare, process_.now() + 1h});
    const StartWindow::Slot slot(cpu_.get_start_window());
    co_await sleep_until(process_, kNever);
  }

  Simulator simulator_;
  SimProcess& process_ = simulator_.add_process("gateway");
  CpuScheduler cpu_{process_};
  Duration service_time_ = 50us;
  Duration network_delay_ = 200us;
  TimePoint server_free_time_ = process_.now();
  Duration reserved_latency_{};
  int completed_count_ = 0;
  TaskScope tasks_;
};

TEST_F(StartWindowTest, KeepsSlowNodesBusyAndTheirQueueShort) {
  cpu_.set_tenant(1, Tier::kGold, 10, 1);
  for (int client = 0; client < 5000; ++client) tasks_.spawn(run_client(CpuScheduler::Priority::kSpare));
  tasks_.spawn(run_client(CpuScheduler::Priority::kReserved));
  simulator_.run_for(2s);
  EXPECT_GT(completed_count_, 0.99 * (2s / service_time_));
  EXPECT_LT(server_free_time_ - process_.now(), 2 * StartWindow::kTargetDelay);
  EXPECT_LT(reserved_latency_, 2 * StartWindow::kTargetDelay);
}

TEST_F(StartWindowTest, ASlowNetworkDoesNotLimitTheRate) {
  network_delay_ = 40ms;
  for (int client = 0; client < 5000; ++client) tasks_.spawn(run_client(CpuScheduler::Priority::kSpare));
  simulator_.run_for(2s);
  completed_count_ = 0;
  simulator_.run_for(1s);
  EXPECT_GT(completed_count_, 0.5 * (1s / service_time_));
}

TEST_F(StartWindowTest, RequestsForPausedNodesDoNotHoldUpTheOthers) {
  for (int request = 0; request < 1000; ++request) tasks_.spawn(run_stalled_request());
  tasks_.spawn(run_client(CpuScheduler::Priority::kSpare));
  simulator_.run_for(50ms);
  EXPECT_EQ(cpu_.get_queued_count(), 0);
  EXPECT_GT(completed_count_, 50);
}

}  // namespace
}  // namespace tierq
