#include "scheduling/share/activity_table.h"

#include <gtest/gtest.h>

namespace tierq::share {
namespace {

using Counts = std::vector<std::uint32_t>;

TEST(ActivityTable, CountsOnlyWhileEveryLeasedGatewayHasACurrentList) {
  ActivityTable table;
  TimePoint now;
  EXPECT_EQ(table.exchange_list(1, {7, 8}, 2, now), std::nullopt);
  EXPECT_EQ(table.exchange_list(2, {8, 9}, 2, now), (Counts{2, 1}));
  EXPECT_EQ(table.exchange_list(2, {8, 9}, 2, now), (Counts{2, 1}));
  EXPECT_EQ(table.exchange_list(2, {7}, 2, now), (Counts{2}));
  EXPECT_EQ(table.exchange_list(1, {7, 8}, 2, now), (Counts{2, 1}));

  // Gateway 2 sends no more lists, and then loses its lease.
  now += 3 * kRenewalInterval;
  EXPECT_EQ(table.exchange_list(1, {7, 8}, 2, now), std::nullopt);
  EXPECT_EQ(table.exchange_list(1, {7, 8}, 1, now), (Counts{1, 1}));
}

}  // namespace
}  // namespace tierq::share
