// Requests without a precondition that commit by a conditional write, beside a client that keeps writing their key.
#include "server/s3/race_fixture.h"

namespace tierq::s3 {
namespace {

class HotKeyTest : public testing::Test, public RaceFixture {
 protected:
  Call prepare_completion() {
    const std::string upload = simulator.run_task(create_upload("/bucket/key"));
    return {"POST", upload,
            make_completion_body({{1, run_call({"PUT", get_part_target(upload, 1), "part"}).fields["etag"]}})};
  }

  // Runs `call` on gateway 0, and repeats `write` on gateway 1 during each of its steps of the kind `slow_step`.
  Reply run_beside_writes(Call call, Step slow_step, const Call& write) {
    bool is_writing = false;
    store.get_delay = [&, slow_step](Step step, const Bytes& key) {
      return step == slow_step && key == "obucket/key" && !is_writing ? 200ms : 1ms;
    };
    std::optional<Reply> reply;
    const auto send_request = [&]() -> Task<> { reply = co_await send_call(std::move(call), 0); };
    TaskScope scope;
    scope.spawn(send_request());
    while (!reply) {
      simulator.run_for(100ms);
      is_writing = true;
      EXPECT_LT(run_call(write, 1).status, 300);
      is_writing = false;
    }
    store.get_delay = [](Step, const Bytes&) { return 1ms; };
    return *reply;
  }

  const Call self_copy_{
      "PUT",
      "/bucket/key",
      "",
      {{"x-amz-copy-source", "bucket/key"}, {"x-amz-metadata-directive", "REPLACE"}, {"x-amz-meta-a", "b"}}};
};

TEST_F(HotKeyTest, ACompletionSucceedsBesideDeletes) {
  const Call completion = prepare_completion();
  EXPECT_EQ(run_beside_writes(completion, Step::kCommit, {"DELETE", "/bucket/key"}).get_outcome(), "200");
  EXPECT_EQ(get_outcome({"GET", "/bucket/key"}), "NoSuchKey");
  EXPECT_EQ(get_outcome(completion), "NoSuchUpload");
  simulator.run_for(3h);
  EXPECT_EQ(count_keys("p") + count_keys("u"), 0);
}

// The delete's condition has held on the earlier object, so the completion cannot precede it.
TEST_F(HotKeyTest, ACompletionFollowsAConditionalDelete) {
  const Call completion = prepare_completion();
  const std::string etag = run_call({"PUT", "/bucket/key", "earlier"}).fields["etag"];
  delay_commits("obucket/key", 1s);
  start_call(completion, 0);
  simulator.run_for(500ms);
  ASSERT_EQ(run_call({"DELETE", "/bucket/key", "", {{"if-match", etag}}}, 1).status, 204);
  simulator.run_for(5s);
  EXPECT_THAT(outcomes, testing::ElementsAre("200"));
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "part");
}

TEST_F(HotKeyTest, ACompletionDoesNotSucceedInADeletedBucket) {
  const Call completion = prepare_completion();
  delay_commits("obucket/key", 1s);
  start_call(completion, 0);
  simulator.run_for(500ms);
  ASSERT_EQ(run_call({"DELETE", "/bucket/key"}, 1).status, 204);
  // As after a DeleteBucket whose gateway has stopped before it aborted the uploads.
  store.erase_record(1, make_bucket_key("bucket"));
  simulator.run_for(5s);
  EXPECT_THAT(outcomes, testing::ElementsAre("NoSuchBucket"));
}

TEST_F(HotKeyTest, ACopyOntoItselfSucceedsBesidePlainWrites) {
  const Call put{"PUT", "/bucket/key", "content"};
  const std::string etag = run_call(put).fields["etag"];
  for (const Step slow_step : {Step::kCreate, Step::kCommit}) {
    const Reply reply = run_beside_writes(self_copy_, slow_step, put);
    ASSERT_EQ(reply.get_outcome(), "200");
    EXPECT_EQ(reply.get_value("//ETag"), etag);
    EXPECT_FALSE(run_call({"HEAD", "/bucket/key"}).fields.contains("x-amz-meta-a"));
  }
}

TEST_F(HotKeyTest, ACopyOntoItselfIsNotDroppedForChangesOfTags) {
  run_call({"PUT", "/bucket/key", "content"});
  const Reply reply = run_beside_writes(self_copy_, Step::kCreate, {"DELETE", "/bucket/key?tagging="});
  EXPECT_EQ(reply.get_outcome() == "200", run_call({"HEAD", "/bucket/key"}).fields.contains("x-amz-meta-a"));
}

}  // namespace
}  // namespace tierq::s3
