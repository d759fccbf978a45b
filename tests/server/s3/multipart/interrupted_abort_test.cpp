// An abort that has stopped must not discard a part that is acknowledged later.
#include <string>

#include "server/s3/race_fixture.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

class InterruptedAbortTest : public testing::Test, public RaceFixture {
 protected:
  InterruptedAbortTest() : upload(simulator.run_task(create_upload("/bucket/key"))) {}

  // Conditional deletes of the upload's key then fail, as if they had left a stored proposal.
  void interrupt_deletes() {
    store.get_fault = [this](Step step, const Bytes& key) {
      if (step != Step::kDelete || !key.starts_with(kUploadKeyPrefix)) return absl::OkStatus();
      upload_key_ = key;
      delete_base_ = store.get_record(1, key).version;
      return absl::UnavailableError("the gateway has crashed");
    };
  }

  [[nodiscard]] bool has_interrupted_delete() const { return !upload_key_.empty(); }

  void clear_faults() {
    store.get_fault = [](Step, const Bytes&) { return absl::OkStatus(); };
  }

  // As the nodes do with the proposal.
  Status commit_interrupted_delete() {
    const RequestContext context{.tenant = 1, .deadline = runtime.now() + 1min, .expected_version = delete_base_};
    return simulator.run_task(store.delete_object(context, upload_key_));
  }

  void expect_later_part_to_survive() {
    ASSERT_TRUE(has_interrupted_delete());
    clear_faults();
    Reply part = run_call({"PUT", get_part_target(upload, 2), "later"}, 1);
    ASSERT_EQ(part.get_outcome(), "200");
    EXPECT_TRUE(absl::IsAlreadyExists(commit_interrupted_delete()));
    EXPECT_EQ(get_outcome({"POST", upload, make_completion_body({{2, part.fields["etag"]}})}), "200");
    EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "later");
  }

  const std::string upload;

 private:
  Bytes upload_key_;
  Version delete_base_;
};

TEST_F(InterruptedAbortTest, AClientsAbortDiscardsNoLaterPart) {
  interrupt_deletes();
  ASSERT_EQ(get_outcome({"DELETE", upload}), "ServiceUnavailable");
  expect_later_part_to_survive();
}

TEST_F(InterruptedAbortTest, TheAbortOfAnInterruptedCompletionDiscardsNoLaterPart) {
  const std::string etag = run_call({"PUT", get_part_target(upload, 1), "part"}).fields["etag"];
  store.get_fault = [](Step step, const Bytes& key) {
    return step == Step::kCommit && key == "obucket/key" ? absl::UnavailableError("") : absl::OkStatus();
  };
  ASSERT_EQ(get_outcome({"POST", upload, make_completion_body({{1, etag}})}), "ServiceUnavailable");
  interrupt_deletes();
  ASSERT_EQ(get_outcome({"DELETE", upload}), "ServiceUnavailable");
  expect_later_part_to_survive();
}

TEST_F(InterruptedAbortTest, ALifecycleAbortDiscardsNoLaterPart) {
  const Bytes rules =
      "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter/><AbortIncompleteMultipartUpload>"
      "<DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule></LifecycleConfiguration>";
  ASSERT_EQ(get_outcome({"PUT", "/bucket?lifecycle=", rules}), "200");
  interrupt_deletes();
  const TimePoint deadline = runtime.now() + 96h;
  while (!has_interrupted_delete() && runtime.now() < deadline) simulator.run_for(1s);
  ASSERT_EQ(get_outcome({"DELETE", "/bucket?lifecycle="}), "204");
  expect_later_part_to_survive();
}

TEST_F(InterruptedAbortTest, AnExpiryDiscardsNoLaterPart) {
  interrupt_deletes();
  simulator.run_for(kUploadLifetime + 24h);
  expect_later_part_to_survive();
}

TEST_F(InterruptedAbortTest, AnInterruptedExpiryKeepsTheAge) {
  interrupt_deletes();
  simulator.run_for(kUploadLifetime + 24h);
  ASSERT_TRUE(has_interrupted_delete());
  clear_faults();
  simulator.run_for(24h);
  EXPECT_EQ(get_outcome({"GET", upload}), "NoSuchUpload");
}

TEST_F(InterruptedAbortTest, AnAbortSucceedsBesideAStreamOfParts) {
  randomize_delays(10ms);
  for (int part_number = 1; part_number <= 500; ++part_number) {
    start_call({"PUT", get_part_target(upload, part_number), "part"}, 1);
    if (part_number == 100) start_call({"DELETE", upload}, 0);
    simulator.run_for(2ms);
  }
  EXPECT_EQ(outcomes[100], "204");
}

}  // namespace
}  // namespace tierq::s3
