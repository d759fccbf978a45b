#include "control/client/usage_ledger.h"

#include <gtest/gtest.h>

#include <array>
#include <numeric>

#include "base/random.h"

namespace tierq {
namespace {

constexpr TenantId kTenant = 7;
constexpr std::size_t kGroupCount = 12;

class UsageLedgerTest : public testing::Test {
 protected:
  void add_bytes(GroupId group, std::int64_t byte_count) {
    byte_counts_[group] += byte_count;
    changes_[group] += byte_count;
  }

  std::int64_t measure_total() {
    LedgerUpdate update(ledger_, std::exchange(has_ledger_, true), kGroupCount);
    for (GroupId group = 0; group < kGroupCount; ++group) {
      if (is_down_[group]) {
        update.add_missing_group(group);
      } else {
        update.add_sum(update.get_group_class(group), {{kTenant, byte_counts_[group]}}, {{kTenant, changes_[group]}});
      }
    }
    changes_ = {};
    ledger_ = update.make_ledger();
    return ledger_.get_byte_count(kTenant);
  }

  std::array<std::int64_t, kGroupCount> byte_counts_{};
  std::array<std::int64_t, kGroupCount> changes_{};
  std::array<bool, kGroupCount> is_down_{};
  UsageLedger ledger_;
  bool has_ledger_ = false;
};

TEST_F(UsageLedgerTest, StaysExactAndBoundedWhileGroupsFailAndReturnBesideWrites) {
  Random random(1);
  measure_total();
  for (int round = 0; round < 1000; ++round) {
    is_down_[random.draw_below(kGroupCount)] = random.draw_bool(0.6);
    is_down_[random.draw_below(kGroupCount)] = random.draw_bool(0.6);
    for (GroupId group = 0; group < kGroupCount; ++group) {
      if (!is_down_[group]) add_bytes(group, static_cast<std::int64_t>(random.draw_below(100)) - 40);
    }
    ASSERT_EQ(measure_total(), std::reduce(byte_counts_.begin(), byte_counts_.end())) << round;
    ASSERT_LE(ledger_.frozen.size(), 4);
  }
}

TEST_F(UsageLedgerTest, KeepsANegativeCountUntilTheGroupsThatOffsetItReturn) {
  add_bytes(0, 100);
  add_bytes(1, 5);
  add_bytes(2, -100);
  measure_total();
  is_down_[0] = is_down_[1] = true;
  for (int round = 0; round < 3; ++round) {
    add_bytes(2, 60);
    measure_total();
    EXPECT_EQ(ledger_.negative_counts, (TenantBytesList{{kTenant, -100}}));
  }
  is_down_[0] = false;
  measure_total();
  EXPECT_EQ(ledger_.negative_counts, (TenantBytesList{{kTenant, -5}}));
  is_down_[1] = false;
  measure_total();
  EXPECT_EQ(ledger_.negative_counts, std::nullopt);
}

TEST_F(UsageLedgerTest, CountsUnmeasuredWritesOnceTheirGroupReturnsAlthoughAnotherStaysDown) {
  add_bytes(0, 100);
  measure_total();
  is_down_[0] = true;
  EXPECT_EQ(measure_total(), 100);
  add_bytes(1, 5);
  is_down_[1] = true;
  EXPECT_EQ(measure_total(), 100);
  is_down_[1] = false;
  EXPECT_EQ(measure_total(), 105);
}

TEST_F(UsageLedgerTest, CountsEachGroupThatTheFirstLedgerLackedOnceItReturns) {
  add_bytes(0, 100);
  add_bytes(1, 20);
  add_bytes(2, 3);
  is_down_[0] = is_down_[1] = true;
  EXPECT_EQ(measure_total(), 3);
  is_down_[1] = false;
  EXPECT_EQ(measure_total(), 23);
}

}  // namespace
}  // namespace tierq
