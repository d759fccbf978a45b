#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"
#include "runtime/sim/sim_storage.h"
#include "runtime/sim/simulator.h"
#include "scheduling/share/rate_limit/claim_log.h"
#include "scheduling/share/rate_limit/rate_limit_account.h"

namespace tierq::share {
namespace {

constexpr TimePoint kStart(1h);

TEST(LimitBucketTest, KeepsCompletionsWithinEveryBound) {
  qos::LimitBucket bucket;
  EXPECT_FALSE(bucket.try_charge(1, kStart));
  qos::LimitShareProfile bounds{};
  bounds.fill(150);
  bounds.back() = 100;
  bucket.set_bounds(bounds);
  EXPECT_TRUE(bucket.try_charge(100, kStart + 1min));
  EXPECT_FALSE(bucket.try_charge(1, kStart + 1min));
  EXPECT_EQ(bucket.get_usage(kStart + 1h), 100);
  bucket.record_reply(100, kStart + 1min);
  EXPECT_FALSE(bucket.is_available(1, kStart + 1min + qos::kProfileStep));
  EXPECT_TRUE(bucket.is_available(50, kStart + 1min + 1s));
  EXPECT_FALSE(bucket.is_available(51, kStart + 1min + 10s));
  EXPECT_TRUE(bucket.is_available(100, kStart + 1min + 11s));
}

TEST(LimitBucketTest, CompletionsNeverExceedTheResidualOfTheLatestClaim) {
  Random random(1);
  RateLimitAccount account;
  LimitClaim claim;
  std::deque<std::pair<TimePoint, LimitShare>> completions;
  TimePoint now = kStart;
  for (int step = 0; step < 5000; ++step) {
    now += random.draw_duration(0ms, 100ms);
    if (random.draw_bool(0.05)) {
      qos::LimitShareProfile headroom{};
      headroom.fill(static_cast<LimitShare>(random.draw_below(20'000)));
      account.set_headroom(headroom, {});
      claim = account.announce_claim(now).value_or(claim);
      if (random.draw_bool(0.8)) account.confirm_claim(qos::LimitShareProfile{}, {}, now);
    }
    const auto amount = static_cast<LimitShare>(1 + random.draw_below(1000));
    if (account.try_charge(amount, amount, now)) {
      account.record_reply(amount, now);
      completions.emplace_front(now, amount);
    }
    LimitShare sum = 0;
    for (const auto& [time, completed] : completions) {
      if (now - time > qos::kPromiseWindow) break;
      sum += completed;
      ASSERT_LE(sum, claim.get_residual(qos::kPromiseWindow - (now - time))) << "step " << step;
    }
  }
  EXPECT_GT(completions.size(), 1000);
}

// The claim falls evenly to `limit_share / 10`.
ClaimChanges make_changes(std::uint64_t base_sequence, std::uint64_t sequence, LimitShare limit_share,
                          TenantId tenant = 1) {
  qos::LimitShareProfile bounds{};
  for (std::size_t step = 0; step < bounds.size(); ++step) {
    bounds[step] =
        std::max<LimitShare>(limit_share / 10, limit_share - (limit_share / 20 * static_cast<LimitShare>(step)));
  }
  return {base_sequence, sequence, {{tenant, sequence, LimitClaim::from_profile(bounds)}}};
}

TEST(ClaimTableTest, IgnoresOldWritesAndWritesAfterAGap) {
  ClaimTable table;
  EXPECT_TRUE(*table.write_claims(1, make_changes(0, 2, 200), kStart));
  EXPECT_FALSE(*table.write_claims(1, make_changes(0, 1, 100), kStart));
  EXPECT_FALSE(*table.write_claims(1, make_changes(3, 4, 400), kStart));
  EXPECT_EQ(table.read_claims({.header = {.gateway = 1}}, kStart).sequence, 2);
  EXPECT_EQ(table.sum_claims(1, kStart)[0], 200);
  EXPECT_TRUE(absl::IsInvalidArgument(table.write_claims(1, {2, 3, {{1, 3, {.limit_share = -1}}}}, kStart).status()));
}

TEST(ClaimTableTest, TotalsLeaveOutTheReaderAndDistinguishEqualClaimsBySequence) {
  ClaimTable table;
  const auto write_claim = [&](GatewayId gateway, std::uint64_t sequence, LimitShare limit_share) {
    EXPECT_TRUE(*table.write_claims(gateway, make_changes(sequence - 1, sequence, limit_share), kStart));
    return table.read_claims({.header = {.gateway = 1}, .tenants = {1}}, kStart).totals.at(0);
  };
  EXPECT_EQ(write_claim(1, 1, 100), ClaimTotal());
  const ClaimTotal first = write_claim(2, 1, 200);
  const ClaimTotal second = write_claim(2, 2, 200);
  EXPECT_EQ(first.limit_share, 200);
  EXPECT_EQ(second.limit_share, 200);
  EXPECT_NE(first.digest, second.digest);
  EXPECT_EQ(write_claim(2, 3, 0), ClaimTotal());
}

TEST(ClaimTableTest, TheReplyFollowsEveryStartRenewalAndEndOfALease) {
  ClaimTable table;
  const auto renew_lease = [&](GatewayId gateway, std::uint64_t policy_version, TimePoint now) {
    EXPECT_TRUE(table.write_claims(gateway, make_changes(0, 1, 100), now).ok());
    table.set_policy_version(gateway, policy_version);
    const WriteClaims::Reply reply = table.read_claims({.header = {.gateway = gateway}}, now);
    return std::tuple(reply.gateway_count, reply.policy_version, reply.has_expired_claims);
  };
  EXPECT_EQ(renew_lease(1, 5, kStart), std::tuple(1, 5, false));
  EXPECT_EQ(renew_lease(2, 0, kStart), std::tuple(2, 5, false));
  EXPECT_EQ(renew_lease(2, 7, kStart), std::tuple(2, 7, false));
  EXPECT_EQ(renew_lease(1, 5, kStart + kHoldDuration - 1ns), std::tuple(2, 7, false));
  EXPECT_EQ(renew_lease(1, 5, kStart + kHoldDuration), std::tuple(1, 5, true));
  EXPECT_EQ(renew_lease(2, 7, kStart + kHoldDuration), std::tuple(2, 7, false));
  const TimePoint end_time = kStart + kHoldDuration + kClaimLifetime + 1ns;
  EXPECT_EQ(renew_lease(1, 5, end_time), std::tuple(1, 5, true));
  EXPECT_EQ(table.expire_gateways(end_time), std::vector<GatewayId>{2});
  EXPECT_EQ(renew_lease(1, 5, end_time), std::tuple(1, 5, false));
}

TEST(ClaimTableTest, AnExpiredClaimDecaysOverOneWindowAlsoInACopy) {
  ClaimTable table;
  ASSERT_TRUE(table.write_claims(1, make_changes(0, 1, 1020), kStart).ok());
  ClaimTable copy;
  copy.merge_claims(table.copy_claims(0, kStart + 1s), kStart + 1s);
  const TimePoint expiry = kStart + kHoldDuration;
  for (const ClaimTable* holder : {&table, &copy}) {
    EXPECT_EQ(holder->sum_claims(1, expiry + 499ms)[0], 1020);
    EXPECT_EQ(holder->sum_claims(1, expiry + 5s)[0], 512);
    EXPECT_EQ(holder->sum_claims(1, expiry + 10s)[0], 104);
    EXPECT_EQ(holder->sum_claims(1, expiry + 10001ms)[0], 0);
  }
}

TEST(ClaimLogTest, RestoresTheTableOfItsMembershipIntervalFromBoundedStorage) {
  Simulator simulator({});
  SimDisk disk;
  SimStorage storage(simulator.add_process("node"), disk);
  ClaimLog log(storage, 7);
  ClaimTable table;
  log.store_table(3, table);
  for (std::uint64_t sequence = 1; sequence <= 1000; ++sequence) {
    const ClaimChanges changes =
        make_changes(sequence - 1, sequence, static_cast<LimitShare>(sequence), sequence % 100);
    for (const GatewayId gateway : {1, 2}) {
      ASSERT_TRUE(*table.write_claims(gateway, changes, kStart));
      log.append_changes(gateway, changes, table);
    }
  }
  log.erase_gateway(2);
  bool is_durable = false;
  log.call_when_durable([&](const Status& status) { is_durable = status.ok(); });
  EXPECT_FALSE(is_durable);
  simulator.run_for(1s);
  EXPECT_TRUE(is_durable);
  EXPECT_LT(disk.get_entries().size(), 100);
  EXPECT_FALSE(log.load_table(4, kStart));
  const ClaimTable loaded = log.load_table(3, kStart).value_or(ClaimTable());
  for (TenantId tenant = 1; tenant < 100; ++tenant) EXPECT_EQ(loaded.sum_claims(tenant, kStart)[0], 900 + tenant);
}

}  // namespace
}  // namespace tierq::share
