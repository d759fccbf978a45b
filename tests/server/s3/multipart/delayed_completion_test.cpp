// Completions whose manifest is delayed beside other requests.
#include <string>
#include <utility>

#include "server/s3/race_fixture.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

class OpenUploadFixture : public RaceFixture {
 public:
  // Uploads "part" as the only part of "/bucket/key", and returns the call that completes the upload.
  Call prepare_completion() {
    const std::string upload = simulator.run_task(create_upload("/bucket/key"));
    const std::string etag = run_call({"PUT", get_part_target(upload, 1), "part"}).fields["etag"];
    return {"POST", upload, make_completion_body({{1, etag}})};
  }

  // Runs a completion until it waits for the commit of its manifest, which takes `commit_delay`.
  void start_delayed_completion(Duration commit_delay) {
    const Call completion = prepare_completion();
    delay_commits("obucket/key", commit_delay);
    start_call(completion, 0);
    simulator.run_for(1s);
  }
};

class DelayedCompletionTest : public testing::Test, public OpenUploadFixture {};

TEST_F(DelayedCompletionTest, ABucketThatAnEarlierVersionDeletedLeavesNoManifestToItsSuccessor) {
  start_delayed_completion(20s);
  // DeleteBucket of 0.5.0 deletes the keys of uploads without decoding them.
  ASSERT_EQ(count_keys("u"), 1);
  store.tenants[1].erase(store.tenants[1].lower_bound("u"));
  ASSERT_EQ(run_call({"DELETE", "/bucket"}, 1).get_outcome(), "204");
  ASSERT_EQ(run_call({"PUT", "/bucket"}, 1).get_outcome(), "200");
  ASSERT_EQ(count_keys("o"), 0);

  // The pending commit applies, but no later operation of its gateway does, as after a crash.
  const auto no_fault = std::exchange(store.get_fault, [](Step step, const Bytes&) {
    return step == Step::kCommit ? absl::OkStatus() : absl::UnavailableError("the gateway has crashed");
  });
  simulator.run_for(20s);
  ASSERT_EQ(outcomes[0], "ServiceUnavailable");
  restart_gateway(0);
  store.get_fault = no_fault;
  ASSERT_EQ(count_keys("o"), 1);

  const std::string outcome = get_outcome({"PUT", "/bucket/key", "new", {{"if-none-match", "*"}}});
  EXPECT_EQ(outcome, "200");
}

// The PUT does not know what it replaces, and tombstones expire before the first sweep.
TEST_F(DelayedCompletionTest, ARetryAfterTheWriteTimeoutAppliesNoManifestTwice) {
  store.write_timeout = 1min;
  const Call completion = prepare_completion();
  delay_commits("obucket/key", 5s);
  const auto no_fault = std::exchange(store.get_fault, [](Step step, const Bytes&) {
    return step == Step::kDelete ? absl::UnavailableError("the gateway has crashed") : absl::OkStatus();
  });
  start_call(completion, 0);
  simulator.run_for(1s);
  TenantStore tenant_store(runtime, store, 1);
  const auto writer = simulator.run_task(tenant_store.write_bytes("obucket/key", "other", {})).value();
  simulator.run_for(5s);
  store.get_fault = no_fault;
  ASSERT_EQ(run_call({"GET", "/bucket/key"}).body, "part");
  ASSERT_TRUE(simulator.run_task(tenant_store.commit_object(*writer, encode_stored(ObjectMetadata{.size = 5}))).ok());
  simulator.run_for(3min);
  run_call(completion);
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "other");
}

TEST_F(DelayedCompletionTest, SucceedsInARecreatedBucketAlthoughItsObjectIsDeletedAtOnce) {
  ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  ASSERT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  const Call completion = prepare_completion();
  // The completion deletes the upload's key after the commit of its manifest.
  store.get_delay = [](Step step, const Bytes& key) -> Duration {
    return step == Step::kDelete && key.starts_with('u') ? 5s : 1ms;
  };
  start_call(completion, 0);
  simulator.run_for(1s);
  ASSERT_EQ(run_call({"GET", "/bucket/key"}, 1).body, "part");
  ASSERT_EQ(run_call({"DELETE", "/bucket/key"}, 1).get_outcome(), "204");
  simulator.run_for(10s);
  EXPECT_EQ(outcomes[0], "200");
}

TEST_F(DelayedCompletionTest, OneOfTwoConcurrentRequestsSucceedsBesideAPlainWrite) {
  const Call completion = prepare_completion();
  delay_commits("obucket/key", 5s);
  start_call(completion, 0);
  simulator.run_for(1s);
  delay_commits("obucket/key", 1ms);
  ASSERT_EQ(run_call({"PUT", "/bucket/key", "other"}, 1).get_outcome(), "200");
  start_call(completion, 1);
  simulator.run_for(10s);
  EXPECT_THAT(outcomes, testing::Contains("200"));
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "part");
}

// The position of a write of a key without a record depends on the gateway's map. The erasure lowers it, as an old map
// does.
TEST_F(DelayedCompletionTest, AnAbortWhoseTombstoneWouldRankBelowTheManifestFails) {
  run_call({"DELETE", "/bucket/key"});
  const Call completion = prepare_completion();
  delay_commits("obucket/key", 5s);
  start_call(completion, 0);
  simulator.run_for(1s);
  store.erase_record(1, "obucket/key");
  EXPECT_EQ(run_call({"DELETE", completion.target}, 1).get_outcome(), "ServiceUnavailable");
  simulator.run_for(3h);
  EXPECT_EQ(outcomes[0], "200");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "part");
}

TEST_F(DelayedCompletionTest, SendsWhitespaceDuringALongRestorationOfItsParts) {
  const Call completion = prepare_completion();
  store.part_restoration_duration = 5min;
  for (const char* request : {"first", "repeated"}) {
    const TimePoint start_time = runtime.now();
    const Reply reply = run_call(completion);
    EXPECT_EQ(reply.get_value("/CompleteMultipartUploadResult/Key"), "key") << request;
    EXPECT_LT(reply.head_time - start_time, kClientReadTimeout) << request;
  }
}

TEST_F(DelayedCompletionTest, FollowsAPutThatHasStartedEarlier) {
  TenantStore tenant_store(runtime, store, 1);
  const auto writer = simulator.run_task(tenant_store.write_bytes("obucket/key", "old", {})).value();
  start_delayed_completion(5s);
  delay_commits("obucket/key", 1ms);
  ASSERT_TRUE(simulator.run_task(tenant_store.commit_object(*writer, encode_stored(ObjectMetadata{.size = 3}))).ok());
  simulator.run_for(10s);
  EXPECT_EQ(outcomes[0], "200");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "part");
}

}  // namespace
}  // namespace tierq::s3
