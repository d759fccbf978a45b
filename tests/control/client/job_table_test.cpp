#include "control/client/job_table.h"

#include <gtest/gtest.h>

namespace tierq {
namespace {

constexpr Duration kRound = 30min;
constexpr control::JobClaim kDailyClaim{.tenant = 1, .max_age = 24h};
constexpr control::JobClaim kUrgentClaim{.tenant = 1};

class JobTableTest : public testing::Test {
 protected:
  bool send_claim(std::uint64_t thread_id, control::JobClaim claim, JobKind kind = JobKind::kPartSweep) {
    return !table_.grant_claims({thread_id, kind, {claim}}, now_).tenants.empty();
  }

  JobTable table_;
  TimePoint now_{1000h};
};

TEST_F(JobTableTest, AnIdleTenantsJobRunsOnceADay) {
  int run_count = 0;
  for (const TimePoint end_time = now_ + 70h; now_ < end_time; now_ += kRound) {
    for (std::uint64_t thread_id = 1; thread_id <= 100; ++thread_id)
      run_count += send_claim(thread_id, kDailyClaim) ? 1 : 0;
  }
  EXPECT_EQ(run_count, 3);
  EXPECT_TRUE(send_claim(1, kDailyClaim, JobKind::kConfigurationListing));
}

TEST_F(JobTableTest, TheOwnerRunsTheJobThatAnotherThreadNeeds) {
  ASSERT_TRUE(send_claim(1, kDailyClaim));
  EXPECT_FALSE(send_claim(2, kUrgentClaim));
  now_ += kRound;
  EXPECT_TRUE(send_claim(1, kDailyClaim));
  now_ += kRound;
  EXPECT_FALSE(send_claim(1, kDailyClaim));
  EXPECT_TRUE(send_claim(2, kUrgentClaim));
}

TEST_F(JobTableTest, AnotherThreadRepeatsTheJobOfASilentOwner) {
  ASSERT_TRUE(send_claim(1, kDailyClaim));
  now_ += JobTable::kOwnershipTimeout - 1s;
  EXPECT_FALSE(send_claim(2, kDailyClaim));
  now_ += 1s;
  EXPECT_TRUE(send_claim(2, kDailyClaim));
}

TEST_F(JobTableTest, AnotherThreadTakesOverFromAFailingOwner) {
  ASSERT_TRUE(send_claim(1, kDailyClaim));
  now_ += kRound;
  EXPECT_TRUE(send_claim(1, {.tenant = 1, .has_failed = true}));
  EXPECT_TRUE(send_claim(2, kDailyClaim));
  now_ += kRound;
  EXPECT_FALSE(send_claim(1, {.tenant = 1, .has_failed = true}));
}

TEST_F(JobTableTest, ANewTableReturnsTheJobToTheOldestState) {
  ASSERT_TRUE(send_claim(2, kDailyClaim));
  EXPECT_TRUE(send_claim(1, {.tenant = 1, .ownership_duration = 3h}));
  now_ += kRound;
  EXPECT_FALSE(send_claim(2, {.tenant = 1, .ownership_duration = kRound}));
}

TEST_F(JobTableTest, ARepeatedClaimIsGrantedAgain) {
  ASSERT_TRUE(send_claim(1, kDailyClaim));
  now_ += 1min;
  EXPECT_TRUE(send_claim(1, kDailyClaim));
}

}  // namespace
}  // namespace tierq
