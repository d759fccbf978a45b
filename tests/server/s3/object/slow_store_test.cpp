// Requests whose lookups outlast a bucket's lease, as behind a slow network.
#include "server/s3/race_fixture.h"

namespace tierq::s3 {
namespace {

constexpr Duration kStepDuration = 300ms;

class SlowStoreTest : public testing::Test, public RaceFixture {
 protected:
  void SetUp() override {
    ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "content"}), "200");
    simulator.run_for(1s);
    store.get_delay = [this](Step step, const Bytes& key) {
      if (step == Step::kRead) read_time_ = runtime.now();
      if (step == Step::kOpen && key == make_bucket_key("bucket")) ++bucket_lookup_count_;
      return kStepDuration;
    };
  }

  TimePoint read_time_ = kNever;
  int bucket_lookup_count_ = 0;
};

// A reader holds an admission, and the disks' quotes and prefetches expire while it waits.
TEST_F(SlowStoreTest, AReadDoesNotWaitForTheLookupOfItsBucket) {
  const TimePoint start_time = runtime.now();
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "content");
  EXPECT_LT(read_time_, start_time + (kStepDuration * 3 / 2));
  EXPECT_LT(runtime.now() - start_time, kStepDuration * 5 / 2);
}

TEST_F(SlowStoreTest, RequestsShareTheLookupsOfTheirBucket) {
  constexpr int kRequestCount = 100;
  for (int index = 0; index < kRequestCount; ++index) {
    start_call({"GET", "/bucket/key"}, 0);
    simulator.run_for(kBucketLeaseDuration / 25);
  }
  simulator.run_for(2 * kStepDuration);
  EXPECT_EQ(std::ranges::count(outcomes, "200"), kRequestCount);
  // A lookup that began over one lease before a request proves nothing to it.
  EXPECT_EQ(bucket_lookup_count_, 4);
}

TEST_F(SlowStoreTest, ARequestOutlastsTheLookupThatItShares) {
  store.get_delay = [](Step, const Bytes&) { return 1ms; };
  ASSERT_TRUE(start_stalled_call({"HEAD", "/bucket"}, 0));
  start_call({"GET", "/bucket/key"}, 0);
  simulator.run_for(10ms);
  close_stalled_connection();
  simulator.run_for(10ms);
  EXPECT_EQ(outcomes.back(), "200");
}

}  // namespace
}  // namespace tierq::s3
