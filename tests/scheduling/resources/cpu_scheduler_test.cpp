#include "scheduling/resources/cpu_scheduler.h"

#include <gmock/gmock.h>

#include <map>

#include "runtime/signal.h"
#include "runtime/sim/simulator.h"

namespace tierq {
namespace {

using enum CpuScheduler::Priority;
using testing::ElementsAre;

class CpuSchedulerTest : public testing::Test {
 protected:
  Task<> run_step(CpuScheduler::Step step) {
    if (!co_await cpu_.wait_for_turn(step)) {
      ++expired_count_;
      co_return;
    }
    order_.push_back(step.tenant);
    pass_costs_[process_.get_loop_meter().get_pass_count()] += step.cost;
  }

  void start_steps(int count, const CpuScheduler::Step& step) {
    for (int index = 0; index < count; ++index) tasks_.spawn(run_step(step));
  }

  // Later steps have to wait.
  void spend_budget() {
    start_steps(1, {99, 1s});
    order_.clear();
  }

  Simulator simulator_;
  SimProcess& process_ = simulator_.add_process("gateway");
  std::map<TenantId, Duration> shortages_;
  CpuScheduler cpu_{process_, [this](TenantId tenant, Resource, Duration time) { shortages_[tenant] += time; }};
  std::vector<TenantId> order_;
  std::map<std::uint64_t, Duration> pass_costs_;
  int expired_count_ = 0;
  TaskScope tasks_;
};

TEST_F(CpuSchedulerTest, RunsStepsAtOnceWithinTheBudgetOfAPass) {
  start_steps(100, {1, 100us});
  EXPECT_EQ(order_.size(), 10);
  simulator_.run_for(1ms);
  EXPECT_EQ(order_.size(), 100);
  for (const auto& [pass, cost] : pass_costs_) EXPECT_EQ(cost, CpuScheduler::kPassBudget);
}

TEST_F(CpuSchedulerTest, TheBudgetOfAPassCoversTheBatchInterval) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): the simulator's loops never batch.
  const_cast<LoopMeter&>(process_.get_loop_meter()).set_batch_interval(8ms);
  start_steps(100, {1, 100us});
  EXPECT_EQ(order_.size(), 80);
}

TEST_F(CpuSchedulerTest, DividesCostByWeight) {
  cpu_.set_tenant(1, Tier::kBronze, 0, 3);
  spend_budget();
  start_steps(1000, {1, 100us});
  start_steps(1000, {2, 10us});
  simulator_.run_for(1ms);
  EXPECT_NEAR(std::count(order_.begin(), order_.begin() + 1300, 1), 300, 2);
}

TEST_F(CpuSchedulerTest, RunsReservedStepsFirstByTier) {
  cpu_.set_tenant(1, Tier::kGold, 10, 1000);
  cpu_.set_tenant(2, Tier::kBronze, 10, 1);
  cpu_.set_tenant(3, Tier::kGold, 10, 1);
  spend_budget();
  start_steps(1, {1, 100us, kSpare});
  start_steps(2, {2, 100us, kReserved});
  start_steps(2, {3, 100us, kReserved});
  simulator_.run_for(1ms);
  EXPECT_THAT(order_, ElementsAre(3, 3, 2, 2, 1));
}

TEST_F(CpuSchedulerTest, AReservedStepDoesNotWaitForTheNextPassBehindSpareOnes) {
  cpu_.set_tenant(1, Tier::kGold, 10, 1);
  start_steps(100, {2, 100us, kSpare});
  start_steps(1, {1, 100us, kReserved});
  EXPECT_EQ(order_.back(), 1);
}

TEST_F(CpuSchedulerTest, UnclassifiedStepsInheritPriorityOnlyWhileReservedWorkCoversThem) {
  cpu_.set_tenant(1, Tier::kBronze, 10, 1);
  cpu_.record_reserved_work(1, 100us);
  spend_budget();
  start_steps(1, {2, 100us});
  start_steps(4, {1, 100us});
  simulator_.run_for(1ms);
  EXPECT_THAT(order_, ElementsAre(1, 1, 1, 2, 1));
}

TEST_F(CpuSchedulerTest, PacesDeferredCostAndExpiresWaitingSteps) {
  cpu_.set_tenant(3, Tier::kGold, 10, 1);
  start_steps(1, {3, 100us, kReserved});
  start_steps(1000, {1, 100us, kSpare, process_.now() + 50ms, 1ms});
  simulator_.run_for(10ms);
  start_steps(1, {2, 100us});
  simulator_.run_for(1ms);
  EXPECT_EQ(std::ranges::count(order_, 2), 1);
  simulator_.run_for(1s);
  EXPECT_NEAR(expired_count_, 949, 2);
  EXPECT_EQ(cpu_.get_queued_count(), 0);
  EXPECT_NEAR(to_seconds(shortages_[1]), 0.05, 0.001);
  EXPECT_FALSE(shortages_.contains(2));
}

TEST_F(CpuSchedulerTest, SocketReadsDoNotStarveTheRequestsThatTheyBring) {
  spend_budget();
  start_steps(1, {1, 100us, kSpare, process_.now() + 50ms});
  start_steps(100, {1, 100us, kInherited, kNever, 1ms});
  simulator_.run_for(1s);
  EXPECT_EQ(expired_count_, 0);
  EXPECT_EQ(order_.size(), 101);
}

TEST_F(CpuSchedulerTest, StartsOvertakeABacklogOfArrivals) {
  spend_budget();
  start_steps(1000, {.tenant = 1, .cost = 20us, .deadline = process_.now() + 5s, .is_arrival = true});
  start_steps(20, {1, 30us, kSpare, process_.now() + 50ms});
  while (cpu_.get_queued_count() > 12) simulator_.run_for(1ns);
  EXPECT_LT(order_.size(), 100);
  simulator_.run_for(1s);
  EXPECT_EQ(order_.size(), 1020);
}

TEST_F(CpuSchedulerTest, ReservedStepsDoNotStarveASocketStep) {
  cpu_.set_tenant(1, Tier::kGold, 10, 1);
  spend_budget();
  start_steps(10, {2, 100us});
  start_steps(1000, {1, 100us, kReserved});
  process_.pause();
  simulator_.run_for(1s);
  process_.resume();
  simulator_.run_for(1ms);
  ASSERT_EQ(order_.size(), 1010);
  EXPECT_LT(std::count(order_.begin(), order_.begin() + 30, 2), 10);
  EXPECT_EQ(std::count(order_.begin(), order_.begin() + 200, 2), 10);
}

TEST_F(CpuSchedulerTest, WithdrawsCancelledSteps) {
  spend_budget();
  start_steps(10, {1, 100us, kSpare, process_.now() + 1s});
  EXPECT_EQ(cpu_.get_queued_count(), 10);
  tasks_.cancel_all();
  EXPECT_EQ(cpu_.get_queued_count(), 0);
  start_steps(1, {2, 100us});
  simulator_.run_for(2s);
  EXPECT_THAT(order_, ElementsAre(2));
}

}  // namespace
}  // namespace tierq
