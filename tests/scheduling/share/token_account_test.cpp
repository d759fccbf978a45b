#include "scheduling/share/token_account.h"

#include <gtest/gtest.h>

namespace tierq::share {
namespace {

constexpr qos::TokenGrant kOverflowGrant{.debt = -1s, .allows_credit = true};

void exchange_report(TokenAccount& account, Cost backlog, qos::TokenGrant grant, TimePoint now) {
  std::ignore = account.check_balance(1ms, now);
  ASSERT_TRUE(account.make_request(backlog, now).has_value());
  account.accept_grant(grant, now);
}

TokenAccount make_account(TimePoint now) {
  const qos::PoolConfig pool{.rate = {100'000'000}, .depth = 10ms};
  TokenAccount account;
  account.configure({.pool = pool, .fallback = pool, .credit = 50ms}, now);
  return account;
}

TEST(TokenAccount, OverflowDuringAPauseWithABacklogGivesNoCredit) {
  const TimePoint start = TimePoint{} + 10h;
  TokenAccount account = make_account(start);
  exchange_report(account, 1s, {.debt = 50ms}, start);

  for (const Duration delay : {5000ms, 5010ms}) {
    exchange_report(account, {}, kOverflowGrant, start + delay);
    EXPECT_FALSE(account.has_credit());
  }
  exchange_report(account, {}, kOverflowGrant, start + 5s + kReportInterval);
  EXPECT_TRUE(account.has_credit());
}

TEST(TokenAccount, ATenantThatSaturatedGetsNoCreditForAWindow) {
  const TimePoint start = TimePoint{} + 10h;
  TokenAccount account = make_account(start);
  for (const Duration delay : {0s, 1s}) exchange_report(account, 1s, {.delay = 50ms}, start + delay);
  exchange_report(account, {}, {}, start + 2s);

  exchange_report(account, {}, kOverflowGrant, start + 5s);
  EXPECT_FALSE(account.has_credit());
  exchange_report(account, {}, kOverflowGrant, start + 11s);
  EXPECT_TRUE(account.has_credit());
}

TEST(TokenAccount, OverflowAfterAPeriodWithoutABacklogGivesCredit) {
  const TimePoint start = TimePoint{} + 10h;
  TokenAccount account = make_account(start);
  exchange_report(account, {}, {.debt = 50ms}, start);

  exchange_report(account, {}, kOverflowGrant, start + 5s);
  EXPECT_TRUE(account.has_credit());
}

}  // namespace
}  // namespace tierq::share
