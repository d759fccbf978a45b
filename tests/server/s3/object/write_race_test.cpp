#include "server/s3/race_fixture.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

using testing::ElementsAre;

class WriteRaceTest : public testing::Test, public RaceFixture {};

const Fields kSelfCopy = {
    {"x-amz-copy-source", "bucket/key"}, {"x-amz-metadata-directive", "REPLACE"}, {"x-amz-meta-a", "b"}};

TEST(SelfCopyTest, NeverUndoesAConcurrentWriteOrDelete) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    RaceFixture fixture(seed);
    fixture.run_call({"PUT", "/bucket/key", "old"});
    fixture.randomize_delays(10ms);
    const bool is_delete = seed % 2 == 0;
    fixture.start_call({"PUT", "/bucket/key", "", kSelfCopy}, 0);
    fixture.simulator.run_for(fixture.runtime.get_random().draw_duration(0ms, 20ms));
    fixture.start_call({is_delete ? "DELETE" : "PUT", "/bucket/key", is_delete ? "" : "new"}, 1);
    fixture.simulator.run_for(1s);
    EXPECT_THAT(fixture.outcomes[0], testing::AnyOf("200", is_delete ? "NoSuchKey" : "200")) << seed;
    const Reply reply = fixture.run_call({"GET", "/bucket/key"});
    EXPECT_EQ(is_delete ? reply.get_outcome() : reply.body, is_delete ? "NoSuchKey" : "new") << seed;
  }
}

TEST_F(WriteRaceTest, ASelfCopyWithIfNoneMatchDoesNotUndoADelete) {
  Fields fields = kSelfCopy;
  fields["if-none-match"] = "*";
  // The PUT precedes the copy's read of its source, and the DELETE precedes the copy's write.
  Step delayed_step = Step::kOpen;
  store.get_delay = [&](Step step, const Bytes& key) {
    return step == delayed_step && key == "obucket/key" ? 1s : 1ms;
  };
  start_call({"PUT", "/bucket/key", "", fields}, 0);
  simulator.run_for(500ms);
  ASSERT_EQ(run_call({"PUT", "/bucket/key", "deleted"}, 1).status, 200);
  delayed_step = Step::kCreate;
  simulator.run_for(1s);
  ASSERT_EQ(run_call({"DELETE", "/bucket/key"}, 1).status, 204);
  simulator.run_for(5s);
  EXPECT_THAT(outcomes, ElementsAre("PreconditionFailed"));
  EXPECT_EQ(get_outcome({"GET", "/bucket/key"}), "NoSuchKey");
}

TEST_F(WriteRaceTest, ThePutWhoseBodyEndsAfterAnotherWriteWins) {
  for (const std::size_t size : {std::uint64_t{1000}, kStripeSize, kStripeSize + 1, 3 * kStripeSize}) {
    for (const char* method : {"PUT", "DELETE"}) {
      const Bytes data = make_random_bytes(size);
      start_call({.method = "PUT", .target = "/bucket/key", .body = data, .last_byte_delay = 1s}, 0);
      simulator.run_for(500ms);
      EXPECT_LT(run_call({method, "/bucket/key"}, 1).status, 300);
      simulator.run_for(1s);
      EXPECT_EQ(outcomes.back(), "200");
      EXPECT_TRUE(run_call({"GET", "/bucket/key"}).body == data) << size << " " << method;
    }
  }
}

TEST_F(WriteRaceTest, ThePutWhoseTrailerEndsAfterAnotherWriteWins) {
  for (const Bytes data : {"", "data"}) {
    const std::string chunk = data.empty() ? "" : fmt::format("{:x}\r\n{}\r\n", data.size(), data);
    const std::string crc = encode_base64(digests.compute_digest(Algorithm::kCrc32, data));
    store.priced_step_count = 0;
    start_call({.method = "PUT",
                .target = "/bucket/key",
                .body = fmt::format("{}0\r\nx-amz-checksum-crc32:{}\r\n\r\n", chunk, crc),
                .fields = {{"x-amz-content-sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER"},
                           {"x-amz-decoded-content-length", std::to_string(data.size())},
                           {"x-amz-trailer", "x-amz-checksum-crc32"}},
                .last_byte_delay = 1s},
               0);
    simulator.run_for(500ms);
    EXPECT_EQ(store.priced_step_count, 0) << "the PUT holds an admission while it waits for its client";
    EXPECT_EQ(run_call({"PUT", "/bucket/key", "other"}, 1).status, 200);
    simulator.run_for(1s);
    EXPECT_EQ(outcomes.back(), "200");
    EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, data);
  }
}

TEST_F(WriteRaceTest, APutThatGetsNoSuchBucketLeavesNothing) {
  // The bucket is deleted during the body, and then during the commit.
  for (const bool stalls_in_commit : {false, true}) {
    delay_commits("obucket/key", stalls_in_commit ? 2s : 1ms);
    start_call(
        {.method = "PUT", .target = "/bucket/key", .body = "data", .last_byte_delay = stalls_in_commit ? 0s : 2s}, 0);
    simulator.run_for(100ms);
    EXPECT_EQ(run_call({"DELETE", "/bucket"}, 1).status, 204);
    simulator.run_for(3s);
    EXPECT_EQ(outcomes.back(), "NoSuchBucket");
    EXPECT_EQ(get_outcome({"GET", "/bucket/key"}), "NoSuchBucket");
    EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
    EXPECT_EQ(get_outcome({"GET", "/bucket/key"}), "NoSuchKey");
  }
}

TEST_F(WriteRaceTest, ADeleteBucketThatStopsHalfwayLeavesTheBucket) {
  store.get_fault = [](Step step, const Bytes&) {
    return step == Step::kDelete ? absl::UnavailableError("") : absl::OkStatus();
  };
  EXPECT_EQ(get_outcome({"DELETE", "/bucket"}), "ServiceUnavailable");
  EXPECT_EQ(get_outcome({"HEAD", "/bucket"}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "data"}), "200");
}

TEST_F(WriteRaceTest, EvaluatesThePreconditionsOfAPut) {
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "0", {{"if-match", "*"}}}), "NoSuchKey");
  const std::string etag = run_call({"PUT", "/bucket/key", "1", {{"if-none-match", "*"}}}).fields["etag"];
  const Reply refused = run_call({"PUT", "/bucket/key", "2", {{"if-none-match", "*"}}});
  EXPECT_EQ(refused.get_outcome(), "PreconditionFailed");
  EXPECT_FALSE(refused.read_request_body);
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "3", {{"if-match", etag}}}), "200");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "4", {{"if-match", etag}}}), "PreconditionFailed");
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "3", {{"if-none-match", etag}}}), "200");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket/key", "", {{"if-match", etag}}}), "PreconditionFailed");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "3");
}

TEST_F(WriteRaceTest, OneOfConcurrentConditionalPutsWins) {
  randomize_delays(10ms);
  for (std::size_t index = 0; index < 8; ++index)
    start_call({"PUT", "/bucket/key", std::to_string(index), {{"if-none-match", "*"}}}, index % 2);
  simulator.run_for(1s);
  EXPECT_EQ(std::ranges::count(outcomes, "PreconditionFailed"), 7);
  EXPECT_EQ(outcomes.at(std::stoul(run_call({"GET", "/bucket/key"}).body)), "200");
}

TEST_F(WriteRaceTest, ACompletionWhoseConditionFailsLeavesTheUploadOpen) {
  const std::string upload = simulator.run_task(create_upload("/bucket/key"));
  const Bytes body = make_completion_body({{1, run_call({"PUT", get_part_target(upload, 1), "part"}).fields["etag"]}});
  // The other PUT comes between the completion's check and its commit.
  store.get_delay = [](Step step, const Bytes&) { return step == Step::kList ? 1s : 1ms; };
  start_call({"POST", upload, body, {{"if-none-match", "*"}}}, 0);
  simulator.run_for(500ms);
  const std::string etag = run_call({"PUT", "/bucket/key", "other"}, 1).fields["etag"];
  simulator.run_for(5s);
  EXPECT_THAT(outcomes, ElementsAre("PreconditionFailed"));
  EXPECT_EQ(get_outcome({"POST", upload, body, {{"if-match", etag}}}), "200");
  EXPECT_EQ(get_outcome({"POST", upload, body, {{"if-match", etag}}}), "200");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "part");
}

TEST_F(WriteRaceTest, OnlyTheAttemptOfAPartThatEndedLastCanBeCompleted) {
  const std::string upload = simulator.run_task(create_upload("/bucket/key"));
  start_call({.method = "PUT", .target = get_part_target(upload, 1), .body = "slow", .last_byte_delay = 1s}, 0);
  simulator.run_for(100ms);
  const std::string replaced = run_call({"PUT", get_part_target(upload, 1), "fast"}, 1).fields["etag"];
  simulator.run_for(2s);
  const std::string current = format_etag(digests.compute_digest(Algorithm::kMd5, "slow"));
  EXPECT_THAT(run_call({"GET", upload}).get_values("//Part/ETag"), ElementsAre(current));
  EXPECT_EQ(get_outcome({"POST", upload, make_completion_body({{1, replaced}})}), "InvalidPart");
  EXPECT_EQ(get_outcome({"POST", upload, make_completion_body({{1, current}})}), "200");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "slow");
}

}  // namespace
}  // namespace tierq::s3
