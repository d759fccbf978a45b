#include "cli/testbed/cpu_plan.h"

#include <gtest/gtest.h>

#include <numeric>

namespace tierq::bench {
namespace {

CpuPlan make_plan(std::uint32_t node_count, std::size_t cpu_count) {
  std::vector<int> cpus(cpu_count);
  std::iota(cpus.begin(), cpus.end(), 0);
  return {{.node_count = node_count, .gateway_count = 2, .client_count = 2}, cpus};
}

TEST(CpuPlanTest, GivesEachBusyProcessItsOwnCpu) {
  const CpuPlan plan = make_plan(9, 16);
  EXPECT_EQ(plan.select_cpus({Role::kGateway, 1}), std::vector{15});
  EXPECT_EQ(plan.select_cpus({Role::kClient, 0}), std::vector{12});
  EXPECT_EQ(plan.select_cpus({Role::kNode, 0}), std::vector{3});
  EXPECT_EQ(plan.select_cpus({Role::kController, 0}), (std::vector{0, 1, 2}));
}

TEST(CpuPlanTest, NodesShareTheRestIfTheyAreTooMany) {
  const CpuPlan plan = make_plan(10, 16);
  EXPECT_TRUE(plan.are_clients_pinned());
  EXPECT_EQ(plan.select_cpus({Role::kNode, 0}).size(), 12);
}

TEST(CpuPlanTest, KeepsTheControllersApartFromHundredsOfNodes) {
  const CpuPlan plan = make_plan(600, 16);
  EXPECT_EQ(plan.select_cpus({Role::kController, 4}), (std::vector{10, 11}));
  EXPECT_EQ(plan.select_cpus({Role::kNode, 0}).back(), 9);
}

TEST(CpuPlanTest, PinsNothingOnASmallMachine) {
  const CpuPlan plan = make_plan(9, 8);
  EXPECT_FALSE(plan.are_clients_pinned());
  EXPECT_TRUE(plan.select_cpus({Role::kGateway, 0}).empty());
}

}  // namespace
}  // namespace tierq::bench
