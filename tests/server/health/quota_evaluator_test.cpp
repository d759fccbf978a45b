#include "server/gateway/object/quota_evaluator.h"

#include <gtest/gtest.h>

#include "storage/store/dirty_flag.h"

namespace tierq {
namespace {

constexpr TenantId kTenant = 7;
constexpr std::int64_t kQuota = 100;
constexpr std::size_t kGroupCount = 4;

class QuotaEvaluatorTest : public testing::Test {
 protected:
  // Adds a ledger one second after the last, and returns the answer to a write.
  absl::StatusCode add_ledger(std::int64_t byte_count, std::optional<DirtyFlagKind> flag = {},
                              std::vector<FrozenGroups> frozen = {}) {
    UsageLedger ledger{{{kTenant, byte_count}}, std::move(frozen)};
    if (flag) ledger.totals.push_back({get_flag_counter_id(kTenant, *flag), 1});
    evaluator_.add_ledger({ledger_, time_}, ledger);
    ledger_ = std::move(ledger);
    time_ = now_ += 1s;
    return check_write();
  }

  [[nodiscard]] absl::StatusCode check_write() const {
    return evaluator_.check_quota(kTenant, kQuota, {ledger_, time_}, {kGroupCount}, now_).code();
  }

  QuotaEvaluator evaluator_;
  UsageLedger ledger_;
  TimePoint time_ = TimePoint::min();
  TimePoint now_;
};

using enum absl::StatusCode;

TEST_F(QuotaEvaluatorTest, AnExactLedgerRefusesOnlyWhileItIsRecent) {
  EXPECT_EQ(add_ledger(kQuota - 1), kOk);
  EXPECT_EQ(add_ledger(kQuota), kOutOfRange);
  now_ += kMaxLedgerAge + 1ms;
  EXPECT_EQ(check_write(), kUnavailable);
}

TEST_F(QuotaEvaluatorTest, AStalledFlagKeepsTheLastCertainAnswerUntilThatExpires) {
  for (const auto& [byte_count, expected_code] : {std::pair(kQuota - 1, kOk), std::pair(kQuota, kOutOfRange)}) {
    add_ledger(byte_count);
    for (Duration age = 1s; age <= kMaxLedgerAge; age += 1s)
      EXPECT_EQ(add_ledger(2 * kQuota, DirtyFlagKind::kStalled), expected_code);
    EXPECT_EQ(add_ledger(2 * kQuota, DirtyFlagKind::kStalled), kUnavailable);
  }
}

TEST_F(QuotaEvaluatorTest, AnUpperBoundBelowTheQuotaIsCertain) {
  EXPECT_EQ(add_ledger(kQuota - 1, DirtyFlagKind::kStalled), kOk);
  EXPECT_EQ(add_ledger(kQuota, DirtyFlagKind::kStalled), kOk);
  EXPECT_EQ(add_ledger(kQuota), kOutOfRange);
}

TEST_F(QuotaEvaluatorTest, APendingFlagMakesARefusalUncertainOnceItOutlastsTheLag) {
  EXPECT_EQ(add_ledger(kQuota, DirtyFlagKind::kPending), kUnavailable);
  add_ledger(kQuota - 1);
  for (Duration age = 1s; age <= kMaxLedgerAge; age += 1s)
    EXPECT_EQ(add_ledger(kQuota, DirtyFlagKind::kPending), kOutOfRange);
  EXPECT_EQ(add_ledger(kQuota, DirtyFlagKind::kPending), kUnavailable);
  EXPECT_EQ(add_ledger(kQuota), kOutOfRange);
}

TEST_F(QuotaEvaluatorTest, BesideFrozenGroupsAWriteNeedsRoomInTheTotalAndInTheShare) {
  const auto make_frozen = [](std::int64_t byte_count) {
    return std::vector<FrozenGroups>{{{0}, {{kTenant, byte_count}}}};
  };
  EXPECT_EQ(add_ledger(10 + 74, {}, make_frozen(10)), kOk);
  EXPECT_EQ(add_ledger(10 + 75, {}, make_frozen(10)), kUnavailable);
  EXPECT_EQ(add_ledger(60 + 39, {}, make_frozen(60)), kOk);
  EXPECT_EQ(add_ledger(60 + 40, {}, make_frozen(60)), kUnavailable);
  EXPECT_EQ(add_ledger(10 * kQuota, {}, make_frozen(1)), kUnavailable);
}

// Two sides of two groups each. One holds replaced parts of twice the quota, and the other their collection entries.
class EscrowGarbageTest : public testing::Test {
 protected:
  static constexpr std::int64_t kLiveBytes = 20;

  // Measures the groups of `side`, which then takes bytes until it is refused. Returns their number.
  static std::int64_t fill_side(GroupId side) {
    const std::int64_t side_bytes = side == 0 ? kLiveBytes + (2 * kQuota) : -2 * kQuota;
    UsageLedger ledger{{{kTenant, kLiveBytes}}};
    for (std::int64_t added_bytes = 0;; ++added_bytes) {
      LedgerUpdate update(ledger, /*has_previous=*/true, kGroupCount);
      for (GroupId group = 0; group < kGroupCount; ++group) {
        if (group % 2 != side) update.add_missing_group(group);
      }
      update.add_sum(update.get_group_class(side), {{kTenant, side_bytes + added_bytes}},
                     {{kTenant, added_bytes == 0 ? 0 : 1}});
      ledger = update.make_ledger();
      if (!QuotaEvaluator().check_quota(kTenant, kQuota, {ledger, TimePoint()}, {kGroupCount}, TimePoint()).ok())
        return added_bytes;
    }
  }
};

TEST_F(EscrowGarbageTest, PartsThatAFrozenEntrySubtractsTakeNothingFromTheShare) {
  EXPECT_EQ(kLiveBytes + fill_side(0), kQuota / 2);
}

TEST_F(EscrowGarbageTest, BothSidesTogetherReachExactlyTheQuota) {
  EXPECT_EQ(kLiveBytes + fill_side(0) + fill_side(1), kQuota);
}

TEST_F(QuotaEvaluatorTest, ABriefFreezeChangesNoAnswer) {
  for (const auto& [byte_count, expected_code] : {std::pair(kQuota - 1, kOk), std::pair(kQuota, kOutOfRange)}) {
    add_ledger(byte_count);
    for (Duration age = 1s; age <= kMaxLedgerAge; age += 1s)
      EXPECT_EQ(add_ledger(byte_count, {}, {{.groups = {0}}}), expected_code);
    EXPECT_EQ(add_ledger(byte_count, {}, {{.groups = {0}}}), kUnavailable);
  }
}

}  // namespace
}  // namespace tierq
