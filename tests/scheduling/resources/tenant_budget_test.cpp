#include "scheduling/resources/tenant_budget.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>
#include <map>

#include "runtime/sim/simulator.h"

namespace tierq {
namespace {

class TenantBudgetTest : public testing::Test {
 protected:
  Task<> acquire_unit(TenantId tenant, Duration timeout) {
    Result<TenantBudget::Grant> grant = co_await budget_.acquire_grant(tenant, 1, process_.now() + timeout);
    last_status_ = grant.status();
    if (grant.ok()) grants_[tenant].push_back(std::move(*grant));
  }

  void request_units(TenantId tenant, int count, Duration timeout = 1h) {
    for (int index = 0; index < count; ++index) tasks_.spawn(acquire_unit(tenant, timeout));
  }

  Simulator simulator_;
  SimProcess& process_ = simulator_.add_process("gateway");
  Duration shortage_time_{};
  ReservationTable reservations_;
  TenantBudget budget_{process_,
                       {.capacity = 100, .reservations = &reservations_},
                       [this](TenantId, Resource, Duration time) { shortage_time_ += time; }};
  std::map<TenantId, std::deque<TenantBudget::Grant>> grants_;
  Status last_status_;
  TaskScope tasks_;
};

TEST_F(TenantBudgetTest, GreedyTenantsConvergeToEqualPartsAndLeaveRoom) {
  request_units(1, 1000);
  EXPECT_EQ(grants_[1].size(), 75);
  request_units(2, 1000);
  request_units(3, 1000);
  for (int round = 0; round < 100; ++round) {
    for (auto& [tenant, grants] : grants_) grants.pop_front();
    simulator_.run_for(1ms);
  }
  for (const auto& [tenant, grants] : grants_) EXPECT_NEAR(grants.size(), 30, 1);
  EXPECT_TRUE(budget_.try_acquire_grant(4, 9));
  EXPECT_FALSE(budget_.try_acquire_grant(4, 12));
}

TEST_F(TenantBudgetTest, RefusesAtTheDeadlineAndNamesTheResource) {
  request_units(1, 80, 3s);
  simulator_.run_for(4s);
  EXPECT_TRUE(is_busy(last_status_));
  EXPECT_THAT(get_message(last_status_), testing::HasSubstr("buffer memory"));
  EXPECT_EQ(shortage_time_, 3s);
  grants_.clear();
  EXPECT_EQ(budget_.get_used_amount(), 0);
}

TEST_F(TenantBudgetTest, TenantsThatReleaseNothingLeaveEachReservationItsGuarantee) {
  reservations_.set_reservation(1, 600);
  for (TenantId tenant = 100; tenant < 500; ++tenant) reservations_.set_reservation(tenant, 1);
  for (TenantId tenant = 2; tenant < 50; ++tenant) request_units(tenant, 100);
  request_units(100, 1);
  EXPECT_EQ(grants_[100].size(), 1);
  for (TenantId tenant = 101; tenant < 500; ++tenant) request_units(tenant, 100);
  request_units(1, 100);
  EXPECT_EQ(grants_[1].size(), 15);
}

TEST_F(TenantBudgetTest, GuaranteesFollowAChangeOfTheReservations) {
  reservations_.set_reservation(1, 10);
  request_units(1, 25);
  reservations_.set_reservation(1, 0);
  reservations_.set_reservation(2, 10);
  for (TenantId tenant = 3; tenant < 50; ++tenant) request_units(tenant, 100);
  request_units(2, 25);
  EXPECT_EQ(grants_[2].size(), 25);
}

TEST_F(TenantBudgetTest, AReservedClassGetsGrantsBesideItsTenantsOtherClasses) {
  reservations_.set_reservation(1, 100);
  reservations_.set_class_rate(make_budget_account(1, 0), 50);
  const auto acquire_all = [&](BudgetAccount account) {
    std::size_t count = 0;
    while (TenantBudget::Grant grant = budget_.try_acquire_grant(account, 1)) {
      grants_[1].push_back(std::move(grant));
      ++count;
    }
    return count;
  };
  EXPECT_EQ(acquire_all(make_budget_account(1, 1)), 72);
  // Further classes without a reservation add nothing to the tenant's share.
  EXPECT_EQ(acquire_all(make_budget_account(1, 2)), 0);
  for (TenantId tenant = 2; tenant < 50; ++tenant) request_units(tenant, 100);
  EXPECT_EQ(acquire_all(make_budget_account(1, 0)), 6);
}

TEST_F(TenantBudgetTest, ClassesLeaveRoomForTheFirstGrantsOfOtherTenants) {
  reservations_.set_reservation(1, 4000);
  reservations_.set_reservation(2, 20);
  for (TenantId tenant = 3; tenant < 50; ++tenant) request_units(tenant, 100);
  for (std::uint8_t index = 0; index < 2; ++index) {
    reservations_.set_class_rate(make_budget_account(1, index), 2000);
    while (TenantBudget::Grant grant = budget_.try_acquire_grant(make_budget_account(1, index), 1))
      grants_[1].push_back(std::move(grant));
  }
  EXPECT_TRUE(budget_.try_acquire_grant(2, 4));
}

TEST_F(TenantBudgetTest, ALargeRequestGetsItsTurnBesideTheSmallOnesOfAnotherClass) {
  const auto acquire_amount = [&](std::uint8_t index, std::uint64_t amount) -> Task<> {
    auto grant = co_await budget_.acquire_grant(make_budget_account(1, index), amount, process_.now() + 1h);
    grants_[index].push_back(std::move(grant).value());
  };
  for (int count = 0; count < 100; ++count) tasks_.spawn(acquire_amount(1, 1));
  tasks_.spawn(acquire_amount(2, 8));
  for (int count = 0; count < 20 && grants_[2].empty(); ++count) {
    grants_[1].pop_front();
    tasks_.spawn(acquire_amount(1, 1));
    simulator_.run_for(1ms);
  }
  EXPECT_EQ(grants_[2].size(), 1);
}

TEST_F(TenantBudgetTest, SmallRequestsGetAsMuchInTheirTurnAsALargeOneOfAnotherClass) {
  const auto acquire_amount = [&](std::uint8_t index, std::uint64_t amount) -> Task<> {
    auto grant = co_await budget_.acquire_grant(make_budget_account(1, index), amount, process_.now() + 1h);
    grants_[index].push_back(std::move(grant).value());
  };
  for (int count = 0; count < 20; ++count) tasks_.spawn(acquire_amount(1, 8));
  for (int count = 0; count < 20; ++count) tasks_.spawn(acquire_amount(2, 1));
  // The small requests end at once, and two of the large ones do.
  std::size_t served_count = 0;
  for (int step = 0; step < 20; ++step) {
    if (step % 10 == 0) grants_[1].pop_front();
    simulator_.run_for(1ms);
    served_count += std::exchange(grants_[2], {}).size();
  }
  EXPECT_GE(served_count, 16);
}

TEST_F(TenantBudgetTest, AWaitThatExpiresPassesItsTurnOn) {
  const auto acquire_amount = [&](std::uint8_t index, std::uint64_t amount, Duration timeout) -> Task<> {
    auto grant = co_await budget_.acquire_grant(make_budget_account(1, index), amount, process_.now() + timeout);
    if (grant.ok()) grants_[index].push_back(*std::move(grant));
  };
  tasks_.spawn(acquire_amount(1, 70, 1s));
  tasks_.spawn(acquire_amount(1, 20, 1s));
  tasks_.spawn(acquire_amount(2, 1, 10s));
  EXPECT_TRUE(grants_[2].empty());
  simulator_.run_for(2s);
  EXPECT_EQ(grants_[2].size(), 1);
}

TEST_F(TenantBudgetTest, OptionalGrantsTakeAFifthAtMost) {
  while (TenantBudget::Grant grant = budget_.try_acquire_optional_grant(1, 1)) grants_[1].push_back(std::move(grant));
  EXPECT_EQ(budget_.get_used_amount(), 20);
}

using KnownIssueTenantBudget = TenantBudgetTest;

TEST_F(KnownIssueTenantBudget, AClassOfAnUnreservedTenantGetsAGrantBesideItsOtherClass) {
  while (TenantBudget::Grant grant = budget_.try_acquire_grant(make_budget_account(1, 1), 1))
    grants_[1].push_back(std::move(grant));
  const bool is_granted = static_cast<bool>(budget_.try_acquire_grant(make_budget_account(1, 2), 1));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_granted), "is_granted");
}

}  // namespace
}  // namespace tierq
