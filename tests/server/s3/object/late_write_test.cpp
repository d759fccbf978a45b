// Writes whose gateway has died, and whose commit arrives or is finished later.
#include <set>

#include "server/s3/cluster_service_fixture.h"

namespace tierq::s3 {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class OrphanedObjectTest : public ServiceTest {
 protected:
  // The bucket is deleted while the commits of these keys are on their way.
  void delete_bucket_during_commits(const std::vector<std::string>& keys) {
    for (const std::string& key : keys) {
      run_call({"PUT", "/bucket/" + key, "old"});
      late_objects_.insert(store.tenants[1].extract("obucket/" + key));
    }
    ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  }

  void deliver_commits() { store.tenants[1].insert(late_objects_.begin(), late_objects_.end()); }

  MemoryObjectService::Objects late_objects_;
};

TEST_F(OrphanedObjectTest, IsNotReadableWithoutItsBucket) {
  delete_bucket_during_commits({"key"});
  for (const char* target : {"/bucket/key", "/bucket/key?acl=", "/bucket/key?tagging="}) {
    deliver_commits();
    EXPECT_EQ(get_outcome({"GET", target}), "NoSuchBucket") << target;
  }
  deliver_commits();
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  EXPECT_EQ(count_keys("o"), 0);
}

TEST_F(OrphanedObjectTest, IsNoPartOfTheNextBucket) {
  delete_bucket_during_commits({"a/key", "b/key", "key"});
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  const auto run_after_commits = [this](Call call) {
    deliver_commits();
    return run_call(std::move(call));
  };
  EXPECT_EQ(run_after_commits({"GET", "/bucket/key"}).get_outcome(), "NoSuchKey");
  EXPECT_EQ(run_after_commits({"HEAD", "/bucket/key"}).status, 404);
  EXPECT_EQ(run_after_commits({"PUT", "/bucket/copy", "", {{"x-amz-copy-source", "bucket/key"}}}).status, 404);
  EXPECT_THAT(run_after_commits({"GET", "/bucket"}).get_values("//Key"), IsEmpty());
  EXPECT_EQ(run_after_commits({"PUT", "/bucket/key", "new", {{"if-none-match", "*"}}}).get_outcome(), "200");
  run_call({"PUT", "/bucket/b/new"});
  EXPECT_THAT(run_after_commits({"GET", "/bucket?delimiter=%2F"}).get_values("//Key | //CommonPrefixes/Prefix"),
              ElementsAre("key", "b/"));
  run_call({"DELETE", "/bucket/key"});
  run_call({"DELETE", "/bucket/b/new"});
  EXPECT_EQ(run_after_commits({"DELETE", "/bucket"}).get_outcome(), "204");
}

TEST_F(OrphanedObjectTest, DoesNotHideItsCommonPrefix) {
  delete_bucket_during_commits({"a/1", "a/2", "b/1"});
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  run_call({"PUT", "/bucket/a/3"});
  run_call({"PUT", "/bucket/c/1"});
  for (const bool lists_prefix_metadata : {false, true}) {
    store.lists_prefix_metadata = lists_prefix_metadata;
    deliver_commits();
    EXPECT_THAT(run_call({"GET", "/bucket?delimiter=%2F"}).get_values("//CommonPrefixes/Prefix"),
                ElementsAre("a/", "c/"));
  }
}

TEST_F(OrphanedObjectTest, AMissingBucketRecordErasesNoObject) {
  run_call({"PUT", "/bucket/a/key", "data"});
  auto bucket = store.tenants[1].extract("bbucket");
  simulator.run_for(1s);
  for (const char* target : {"/bucket/a/key", "/bucket/a/key?acl=", "/bucket", "/bucket?delimiter=%2F"})
    EXPECT_EQ(get_outcome({"GET", target}), "NoSuchBucket") << target;
  EXPECT_EQ(run_call({"HEAD", "/bucket/a/key"}).status, 404);
  store.tenants[1].insert(std::move(bucket));
  EXPECT_EQ(run_call({"GET", "/bucket/a/key"}).body, "data");
}

TEST_F(OrphanedObjectTest, IsCollectedAlthoughItsNameIsNeverUsedAgain) {
  delete_bucket_during_commits({"a", "b", "c", "d"});
  deliver_commits();
  simulator.run_for(72h);
  EXPECT_THAT(store.tenants[1], IsEmpty());
}

TEST_F(OrphanedObjectTest, IsNoPartOfABucketThatIsCreatedAfterTheTombstoneIsErased) {
  delete_bucket_during_commits({"a/key", "key"});
  store.erase_record(1, "bbucket");
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  deliver_commits();
  EXPECT_THAT(run_call({"GET", "/bucket"}).get_values("//Key"), IsEmpty());
  deliver_commits();
  EXPECT_EQ(get_outcome({"GET", "/bucket/key"}), "NoSuchKey");
}

TEST_F(OrphanedObjectTest, IsNoPartOfALaterBucketAlthoughItsDeletionEndedAtTheCommit) {
  simulator.run_task(create_upload("/bucket/upload"));
  run_call({"PUT", "/bucket/key", "old"});
  late_objects_.insert(store.tenants[1].extract("obucket/key"));
  const auto no_fault = std::exchange(store.get_fault, [this](Step, const Bytes&) {
    return count_keys("b") == 0 ? absl::UnavailableError("the gateway has crashed") : absl::OkStatus();
  });
  ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "ServiceUnavailable");
  store.get_fault = no_fault;
  deliver_commits();
  store.erase_record(1, "bbucket");
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  EXPECT_EQ(get_outcome({"GET", "/bucket/key"}), "NoSuchKey");
  EXPECT_THAT(run_call({"GET", "/bucket?uploads="}).get_values("//Upload/Key"), IsEmpty());
}

class DelayedRequestTest : public ServiceTest {
 protected:
  // Starts `call`, and delays its first `delayed_step` of a key with `key_prefix` by `delay`.
  void start_delayed_call(Call call, Step delayed_step, const Bytes& key_prefix = "", Duration delay = 2s) {
    is_delayed_ = false;
    store.get_delay = [=, this](Step step, const Bytes& key) -> Duration {
      return step == delayed_step && key.starts_with(key_prefix) && !std::exchange(is_delayed_, true) ? delay : 1ms;
    };
    start_call(std::move(call));
    ASSERT_TRUE(is_delayed_) << reply_.get_outcome();
  }

  void start_call(Call call) {
    call_tasks_.spawn(record_reply(std::move(call)));
    simulator.run_for(100ms);
  }

  Task<> record_reply(Call call) { reply_ = co_await send_call(std::move(call)); }

  // The later bucket has "new" at "key" when the delayed call resumes.
  void expect_later_bucket_unchanged() {
    ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
    ASSERT_EQ(get_outcome({"PUT", "/bucket"}), "200");
    ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "new"}), "200");
    const Version version = store.tenants[1].at("obucket/key")->record.version;
    simulator.run_for(3s);
    ASSERT_EQ(get_outcome({"GET", "/bucket/key"}), "200");
    EXPECT_EQ(store.tenants[1].at("obucket/key")->record.version, version);
  }

  bool is_delayed_ = false;
  Reply reply_;
  TaskScope call_tasks_;
};

TEST_F(DelayedRequestTest, DeleteObjectsDeletesNothingFromALaterBucket) {
  start_delayed_call({"POST", "/bucket?delete=", "<Delete><Object><Key>key</Key></Object></Delete>"}, Step::kDelete);
  expect_later_bucket_unchanged();
  EXPECT_EQ(reply_.status, 404);
  EXPECT_EQ(reply_.get_outcome(), "NoSuchBucket");
}

TEST_F(DelayedRequestTest, DeleteObjectsWithALateBodyDeletesNothingFromALaterBucket) {
  start_call({.method = "POST",
              .target = "/bucket?delete=",
              .body = "<Delete><Object><Key>key</Key></Object></Delete>",
              .last_byte_delay = 2s});
  expect_later_bucket_unchanged();
  EXPECT_EQ(reply_.get_outcome(), "NoSuchBucket");
}

TEST_F(DelayedRequestTest, DeleteObjectsReportsEachKeyAfterItsBucketsDeletion) {
  constexpr int kKeyCount = 100;
  std::string body = "<Delete>";
  for (int index = 0; index < kKeyCount - 1; ++index) body += fmt::format("<Object><Key>{}</Key></Object>", index);
  body += "<Object><Key>key</Key></Object></Delete>";
  store.get_delay = [](Step step, const Bytes& key) {
    return step == Step::kDelete && key.starts_with('o') && key != "obucket/0" ? 1000ms : 1ms;
  };
  start_call({"POST", "/bucket?delete=", body});
  expect_later_bucket_unchanged();
  EXPECT_THAT(reply_.get_values("//Deleted/Key"), ElementsAre("0"));
  EXPECT_EQ(reply_.get_values("//Error/Code"), std::vector<std::string>(kKeyCount - 1, "NoSuchBucket"));
}

TEST_F(DelayedRequestTest, DeleteObjectDeletesNothingFromALaterBucket) {
  start_delayed_call({"DELETE", "/bucket/key"}, Step::kDelete);
  expect_later_bucket_unchanged();
  EXPECT_EQ(reply_.get_outcome(), "NoSuchBucket");
}

TEST_F(DelayedRequestTest, ACopyOntoItselfDoesNotStartAgainInALaterBucket) {
  run_call({"PUT", "/bucket/key", "old"});
  start_delayed_call(
      {"PUT", "/bucket/key", "", {{"x-amz-copy-source", "bucket/key"}, {"x-amz-metadata-directive", "REPLACE"}}},
      Step::kCreate);
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/key"}), "204");
  expect_later_bucket_unchanged();
  EXPECT_EQ(reply_.get_outcome(), "NoSuchBucket");
}

// An upload whose part 1 is "old".
class DelayedUploadRequestTest : public DelayedRequestTest {
 protected:
  DelayedUploadRequestTest() {
    run_call({"PUT", "/bucket/source", "new"});
    upload_old_part();
  }

  void upload_old_part() {
    const std::string etag = run_call({"PUT", get_part_target(upload_, 1), "old"}).fields["etag"];
    completion_ = {"POST", upload_, make_completion_body({{1, etag}})};
  }

  // In such an upload, an attempt is visible without its pointer.
  void use_upload_from_before_finalization() {
    run_call({"DELETE", upload_});
    store.is_finalized = false;
    upload_ = simulator.run_task(create_upload("/bucket/key"));
    store.is_finalized = true;
    upload_old_part();
  }

  [[nodiscard]] Call make_part_call() const { return {"PUT", get_part_target(upload_, 1), "new"}; }

  // The first sweep finds a part, and the next one deletes it.
  static constexpr Duration kSweepDuration = 3 * kPartSweepInterval;

  void expect_refused_part(std::size_t remaining_key_count, Duration collection_time = 3min) {
    simulator.run_for(collection_time);
    EXPECT_EQ(reply_.get_outcome(), "NoSuchUpload");
    EXPECT_EQ(count_keys("p"), remaining_key_count);
  }

  std::string upload_ = simulator.run_task(create_upload("/bucket/key"));
  Call completion_;
};

TEST_F(DelayedUploadRequestTest, UploadPartFailsAfterAnAbort) {
  start_delayed_call(make_part_call(), Step::kCommit);
  ASSERT_EQ(get_outcome({"DELETE", upload_}), "204");
  expect_refused_part(0);
}

TEST_F(DelayedUploadRequestTest, UploadPartCopyFailsAfterAnAbort) {
  start_delayed_call({"PUT", get_part_target(upload_, 1), "", {{"x-amz-copy-source", "bucket/source"}}}, Step::kCommit);
  ASSERT_EQ(get_outcome({"DELETE", upload_}), "204");
  expect_refused_part(0);
}

TEST_F(DelayedUploadRequestTest, APartIsCollectedAlthoughItFollowsTheCollectionOfItsUpload) {
  start_delayed_call(make_part_call(), Step::kCommit, "p", kDeletedPartsDelay + 10s);
  ASSERT_EQ(get_outcome({"DELETE", upload_}), "204");
  expect_refused_part(0);
}

TEST_F(DelayedUploadRequestTest, APartWithALateBodyIsNeverCommitted) {
  Call call = make_part_call();
  call.last_byte_delay = 2s;
  start_call(std::move(call));
  ASSERT_EQ(get_outcome({"DELETE", upload_}), "204");
  const std::size_t key_count = count_keys("p");
  simulator.run_for(3s);
  EXPECT_EQ(count_keys("p"), key_count);
  expect_refused_part(0);
}

TEST_F(DelayedUploadRequestTest, UploadPartFailsAfterACompletionAndLeavesItsObject) {
  start_delayed_call(make_part_call(), Step::kCommit);
  ASSERT_EQ(get_outcome(completion_), "200");
  expect_refused_part(1, kSweepDuration);
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "old");
}

TEST_F(DelayedUploadRequestTest, ALatePartLeavesTheReplacedObjectToItsDownloads) {
  start_delayed_call(make_part_call(), Step::kCommit);
  ASSERT_EQ(get_outcome(completion_), "200");
  simulator.run_for(5s);
  ASSERT_EQ(reply_.get_outcome(), "NoSuchUpload");
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "later"}), "200");
  const std::size_t key_count = count_keys("p");
  ASSERT_GT(key_count, 0);
  simulator.run_for(kPartSweepInterval - 1s);
  EXPECT_EQ(count_keys("p"), key_count);
  expect_refused_part(0, kSweepDuration);
}

TEST_F(DelayedUploadRequestTest, UploadPartSucceedsIfTheCompletionHasUsedItsPart) {
  use_upload_from_before_finalization();
  const std::string etag = run_call({"HEAD", "/bucket/source"}).fields["etag"];
  start_delayed_call(
      {"PUT", get_part_target(upload_, 2), "new"}, Step::kCommit,
      make_part_key({parse_id(upload_.substr(upload_.find('=') + 1)).value_or(UniqueId{}), 2, kPartPointerId}));
  ASSERT_EQ(get_outcome({"POST", upload_, make_completion_body({{2, etag}})}), "200");
  simulator.run_for(72h);
  EXPECT_EQ(reply_.get_outcome(), "200");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "new");
  EXPECT_EQ(count_keys("p"), 1);
}

TEST_F(DelayedUploadRequestTest, ListPartsFailsAfterTheCollectionOfItsUpload) {
  start_delayed_call({"GET", upload_}, Step::kList, "p", kDeletedPartsDelay + 10s);
  ASSERT_EQ(get_outcome({"DELETE", upload_}), "204");
  expect_refused_part(0);
}

TEST_F(DelayedUploadRequestTest, ARepeatedCompletionIgnoresARefusedPart) {
  bool is_listing_delayed = false;
  store.get_delay = [&](Step step, const Bytes& key) -> Duration {
    if (step == Step::kList && !std::exchange(is_listing_delayed, true)) return 2s;
    return step == Step::kCommit && key.starts_with('p') && !std::exchange(is_delayed_, true) ? 1s : 1ms;
  };
  start_call(make_part_call());
  start_call(completion_);
  ASSERT_EQ(get_outcome(completion_), "200");
  simulator.run_for(1s);
  EXPECT_EQ(reply_.get_outcome(), "NoSuchUpload");
  simulator.run_for(2s);
  EXPECT_EQ(reply_.get_outcome(), "200");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "old");
}

// A part and a completion that names the part's earlier content.
class ReplacedPartTest : public DelayedUploadRequestTest {
 protected:
  [[nodiscard]] Bytes make_pointer_key() const {
    return make_part_key({parse_id(upload_.substr(upload_.find('=') + 1)).value_or(UniqueId{}), 1, kPartPointerId});
  }

  // Sends `call` while the completion is delayed at its first `step` of a key with `key_prefix`. Returns both outcomes.
  std::string run_during_completion(Call call, Step step, const Bytes& key_prefix) {
    start_delayed_call(completion_, step, key_prefix);
    const std::string outcome = get_outcome(std::move(call));
    simulator.run_for(3s);
    return outcome + " " + reply_.get_outcome();
  }

  void interrupt_part_after_its_pointer() {
    const auto no_fault = std::exchange(store.on_change, [this](const Bytes& key) {
      return key == make_pointer_key() ? absl::UnavailableError("the gateway has crashed") : absl::OkStatus();
    });
    ASSERT_EQ(get_outcome(make_part_call()), "ServiceUnavailable");
    store.on_change = no_fault;
  }

  void expect_completion_with_new_part() {
    EXPECT_EQ(get_outcome({"GET", "/bucket/key"}), "NoSuchKey");
    const std::string etag = run_call({"HEAD", "/bucket/source"}).fields["etag"];
    EXPECT_EQ(get_outcome({"POST", upload_, make_completion_body({{1, etag}})}), "200");
    EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "new");
  }
};

TEST_F(ReplacedPartTest, IsOrderedWithACompletionThatNamesTheReplacedPart) {
  // The completion has listed the parts, and has not yet written the upload's key.
  EXPECT_EQ(run_during_completion(make_part_call(), Step::kCreate, "o"), "200 InvalidPart");
  expect_completion_with_new_part();
}

TEST_F(ReplacedPartTest, ACopyIsOrderedWithACompletion) {
  const Call copy{"PUT", get_part_target(upload_, 1), "", {{"x-amz-copy-source", "bucket/source"}}};
  EXPECT_EQ(run_during_completion(copy, Step::kCreate, "o"), "200 InvalidPart");
  expect_completion_with_new_part();
}

TEST_F(ReplacedPartTest, FailsAfterTheCompletionIsStored) {
  EXPECT_EQ(run_during_completion(make_part_call(), Step::kCommit, "o"), "NoSuchUpload 200");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "old");
}

TEST_F(ReplacedPartTest, SucceedsIfTheStoredCompletionCannotApply) {
  completion_.fields = {{"if-none-match", "*"}};
  start_delayed_call(completion_, Step::kCommit, "o");
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "other"}), "200");
  EXPECT_EQ(get_outcome(make_part_call()), "200");
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/key"}), "204");
  simulator.run_for(3s);
  EXPECT_EQ(reply_.get_outcome(), "InvalidPart");
  expect_completion_with_new_part();
}

TEST_F(ReplacedPartTest, IsOrderedAlthoughTheReplacedAttemptHasNoPointer) {
  use_upload_from_before_finalization();
  store.erase_record(1, make_pointer_key());
  EXPECT_EQ(run_during_completion(make_part_call(), Step::kCreate, "o"), "200 InvalidPart");
  expect_completion_with_new_part();
}

TEST_F(ReplacedPartTest, FailsAfterTheCompletionOfAnAttemptWithoutPointerIsStored) {
  use_upload_from_before_finalization();
  store.erase_record(1, make_pointer_key());
  EXPECT_EQ(run_during_completion(make_part_call(), Step::kCommit, "o"), "NoSuchUpload 200");
}

TEST_F(ReplacedPartTest, ARetryIsOrderedAlthoughItsFirstAttemptHasWrittenThePointer) {
  start_delayed_call(completion_, Step::kCreate, "o");
  interrupt_part_after_its_pointer();
  EXPECT_EQ(get_outcome(make_part_call()), "200");
  simulator.run_for(3s);
  EXPECT_EQ(reply_.get_outcome(), "InvalidPart");
}

TEST_F(ReplacedPartTest, TheSameContentDoesNotFailACompletion) {
  EXPECT_EQ(run_during_completion({"PUT", get_part_target(upload_, 1), "old"}, Step::kCreate, "o"), "200 200");
  simulator.run_for(kSweepDuration);
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "old");
}

TEST_F(ReplacedPartTest, APartThatTheCompletionOmitsSucceeds) {
  const Call call{"PUT", get_part_target(upload_, 2), "new"};
  ASSERT_EQ(get_outcome(call), "200");
  EXPECT_EQ(run_during_completion(call, Step::kCommit, "o"), "200 200");
}

TEST_F(ReplacedPartTest, AFirstAttemptDoesNotWriteTheUploadsKey) {
  simulator.run_for(6h);  // The key then has an age.
  store.get_fault = [](Step step, const Bytes& key) {
    return step != Step::kOpen && key.starts_with('u') ? absl::UnavailableError("priced step") : absl::OkStatus();
  };
  EXPECT_EQ(get_outcome({"PUT", get_part_target(upload_, 2), "new"}), "200");
}

TEST_F(ReplacedPartTest, DoesNotDelayTheExpiryOfItsUpload) {
  const std::string idle_upload = simulator.run_task(create_upload("/bucket/idle"));
  for (Duration age = 0h; age < 2 * kUploadLifetime && count_keys("u") == 2; age += 1h) {
    run_call(make_part_call());
    simulator.run_for(1h);
  }
  EXPECT_EQ(get_outcome({"GET", idle_upload}), "NoSuchUpload");
  EXPECT_EQ(get_outcome({"GET", upload_}), "NoSuchUpload");
}

// A completion whose every listing overlaps a repeated part.
class RepeatedPartTest : public ReplacedPartTest {
 protected:
  void start_slow_completion(Call completion) {
    store.get_delay = [this](Step step, const Bytes& key) -> Duration {
      if (step != Step::kCreate || !key.starts_with('o')) return 1ms;
      ++attempt_count_;
      return 500ms;
    };
    start_call(std::move(completion));
  }

  // Repeats `part` until a completion has responded.
  void repeat_part(const Call& part) {
    while (reply_.status == 0) {
      EXPECT_THAT(get_outcome(part), testing::AnyOf("200", "NoSuchUpload"));
      simulator.run_for(100ms);
    }
  }

  // Leaves the completion between its second listing and its write of the upload's key, which watches its parts.
  void start_second_attempt() {
    start_slow_completion(completion_);
    ASSERT_EQ(get_outcome({"PUT", get_part_target(upload_, 1), "old"}), "200");
    simulator.run_for(600ms);
    ASSERT_EQ(attempt_count_, 2);
  }

  int attempt_count_ = 0;
};

TEST_F(RepeatedPartTest, DoesNotStarveACompletionThatOmitsIt) {
  start_slow_completion(completion_);
  repeat_part({"PUT", get_part_target(upload_, 2), "new"});
  EXPECT_EQ(reply_.get_outcome(), "200");
  EXPECT_EQ(attempt_count_, 2);
}

TEST_F(RepeatedPartTest, DoesNotStarveACompletionThatNamesItsContent) {
  start_slow_completion(completion_);
  repeat_part({"PUT", get_part_target(upload_, 1), "old"});
  EXPECT_EQ(reply_.get_outcome(), "200");
  simulator.run_for(kSweepDuration);
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "old");
}

TEST_F(RepeatedPartTest, OtherContentFailsACompletionThatWatchesThePart) {
  start_second_attempt();
  EXPECT_EQ(get_outcome(make_part_call()), "200");
  simulator.run_for(3s);
  EXPECT_EQ(reply_.get_outcome(), "InvalidPart");
  expect_completion_with_new_part();
}

TEST_F(RepeatedPartTest, IsOrderedWithACompletionOfOtherPartsThanTheWatchedOnes) {
  const std::string etag = run_call({"PUT", get_part_target(upload_, 2), "old"}).fields["etag"];
  start_second_attempt();
  // The first completion fails, and leaves part 1 watched.
  const auto no_fault = std::exchange(store.get_fault, [](Step step, const Bytes& key) {
    return step == Step::kCommit && key.starts_with('u') ? absl::UnavailableError("") : absl::OkStatus();
  });
  simulator.run_for(3s);
  ASSERT_EQ(reply_.get_outcome(), "ServiceUnavailable");
  store.get_fault = no_fault;
  completion_.body = make_completion_body({{2, etag}});
  EXPECT_EQ(run_during_completion({"PUT", get_part_target(upload_, 2), "new"}, Step::kCreate, "o"), "200 InvalidPart");
}

TEST_F(ReplacedPartTest, IsNotListedIfACompletionThenUsesTheReplacedPart) {
  const std::string old_etag = run_call({"GET", upload_}).get_value("//Part/ETag");
  start_delayed_call(completion_, Step::kCreate, "o");
  interrupt_part_after_its_pointer();
  const bool lists_old_part = run_call({"GET", upload_}).get_value("//Part/ETag") == old_etag;
  simulator.run_for(3s);
  const bool is_completed = reply_.get_outcome() == "200";
  EXPECT_EQ(lists_old_part, is_completed);
}

TEST_F(ReplacedPartTest, IsNotListedAfterACompletionWithTheReplacedPartIsStored) {
  start_delayed_call(completion_, Step::kCommit, "o");
  interrupt_part_after_its_pointer();
  EXPECT_EQ(get_outcome({"GET", upload_}), "NoSuchUpload");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "old");
}

TEST_F(ReplacedPartTest, RefusesAllCompletionsOnceItHasRefusedOne) {
  start_delayed_call(completion_, Step::kCreate, "o");
  interrupt_part_after_its_pointer();
  EXPECT_EQ(get_outcome(completion_), "InvalidPart");
  simulator.run_for(3s);
  EXPECT_EQ(reply_.get_outcome(), "InvalidPart");
}

TEST_F(ReplacedPartTest, OverlappingFirstAttemptsAreListedInTheOrderOfTheirPointers) {
  upload_ = simulator.run_task(create_upload("/bucket/key"));
  start_delayed_call({"PUT", get_part_target(upload_, 1), "slow"}, Step::kCreate, make_pointer_key());
  EXPECT_THAT(run_call({"GET", upload_}).get_values("//Part/Size"), ElementsAre());
  ASSERT_EQ(get_outcome(make_part_call()), "200");
  EXPECT_THAT(run_call({"GET", upload_}).get_values("//Part/Size"), ElementsAre("3"));
  simulator.run_for(3s);
  EXPECT_THAT(run_call({"GET", upload_}).get_values("//Part/Size"), ElementsAre("4"));
}

TEST_F(RepeatedPartTest, ListingsDoNotStarveACompletion) {
  start_slow_completion(completion_);
  repeat_part({"GET", upload_});
  EXPECT_EQ(reply_.get_outcome(), "200");
  EXPECT_EQ(attempt_count_, 2);
}

TEST_F(DelayedUploadRequestTest, APartIsCollectedAMinuteAfterAnAbortAlthoughItsGatewayRestarts) {
  ASSERT_EQ(get_outcome({"DELETE", upload_}), "204");
  restart_gateway(0);
  simulator.run_for(3min);
  EXPECT_EQ(count_keys("p"), 0);
}

TEST_F(OrphanedObjectTest, AListingDoesNotStartAgainForConcurrentDeletes) {
  constexpr int kPrefixCount = 100;
  run_call({"DELETE", "/bucket"});
  run_call({"PUT", "/bucket"});
  for (int index = 0; index < kPrefixCount; ++index) run_call({"PUT", fmt::format("/bucket/{:03}/key", index)});
  store.max_page_size = kPrefixCount;
  // The last key is deleted after each page.
  int page_count = 0;
  bool is_delete_due = false;
  store.get_delay = [&](Step step, const Bytes&) {
    if (step == Step::kList) {
      ++page_count;
      is_delete_due = true;
    } else if (std::exchange(is_delete_due, false)) {
      store.tenants[1].erase(fmt::format("obucket/{:03}/key", kPrefixCount - page_count));
    }
    return 1ms;
  };
  EXPECT_EQ(run_call({"GET", "/bucket?delimiter=%2F"}).get_values("//CommonPrefixes/Prefix").size(), kPrefixCount - 1);
  EXPECT_LE(page_count, 2);
}

// The bucket's group has lost its records for good, so the key has no tombstone either.
class LostBucketRecordTest : public ServiceTest {
 protected:
  void lose_bucket_record() {
    store.erase_record(1, "bbucket");
    simulator.run_for(1s);
  }

  Call prepare_completion(const std::string& path) {
    const std::string upload = simulator.run_task(create_upload(path));
    const std::string etag = run_call({"PUT", get_part_target(upload, 1), "part"}).fields["etag"];
    return {"POST", upload, make_completion_body({{1, etag}})};
  }
};

TEST_F(LostBucketRecordTest, CreateBucketRestoresItsObjectsAndUploads) {
  // The deletion of an earlier bucket with the name says nothing about this one.
  ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  ASSERT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  run_call({"PUT", "/bucket/a/key", "data"});
  upload_multipart_object("/bucket/multipart", {"parts"});
  const Call completion = prepare_completion("/bucket/upload");
  lose_bucket_record();
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  EXPECT_EQ(get_outcome({"DELETE", "/bucket"}), "BucketNotEmpty");
  simulator.run_for(72h);
  EXPECT_THAT(run_call({"GET", "/bucket"}).get_values("//Key"), ElementsAre("a/key", "multipart"));
  EXPECT_EQ(run_call({"GET", "/bucket/a/key"}).body, "data");
  EXPECT_EQ(run_call({"GET", "/bucket/multipart"}).body, "parts");
  EXPECT_EQ(get_outcome(completion), "200");
}

TEST_F(LostBucketRecordTest, ABucketWhoseDeletionWasLostKeepsItsNewObjects) {
  const auto bucket = *store.tenants[1].find("bbucket");
  ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  store.tenants[1].insert(bucket);
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "data"}), "200");
  simulator.run_for(72h);
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "data");
  EXPECT_EQ(count_keys("d"), 0);
}

TEST_F(LostBucketRecordTest, TheCollectorErasesNoObjectOfAnInterruptedCompletion) {
  run_call({"PUT", "/bucket/key", "data"});
  const Call completion = prepare_completion("/bucket/key");
  const auto no_fault = std::exchange(store.get_fault, [](Step step, const Bytes& key) {
    return step == Step::kCommit && key == "obucket/key" ? absl::UnavailableError("") : absl::OkStatus();
  });
  ASSERT_EQ(get_outcome(completion), "ServiceUnavailable");
  store.get_fault = no_fault;
  lose_bucket_record();
  simulator.run_for(72h);
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "part");
}

TEST_F(LostBucketRecordTest, APutInProgressDoesNotEmptyItsKey) {
  run_call({"PUT", "/bucket/key", "old"});
  store.get_delay = [this](Step step, const Bytes&) -> Duration {
    if (step != Step::kCommit) return 1ms;
    store.erase_record(1, "bbucket");
    return 1s;
  };
  EXPECT_NE(get_outcome({"PUT", "/bucket/key", "new"}), "200");
  EXPECT_EQ(count_keys("o"), 1);
}

class PendingProposalTest : public ClusterServiceTest {
 protected:
  // Runs `call` for `duration`. Returns false if it has ended by then.
  bool interrupt_call(Call call, Duration duration) {
    TaskScope scope;
    scope.spawn(discard_reply(std::move(call)));
    cluster_->get_simulator().run_for(duration);
    return !scope.is_empty();
  }

  static constexpr Duration kStep = 250us;
};

class PausedPutTest : public ClusterServiceTest {
 protected:
  // A plain write pauses before its commit, while its bucket is deleted and created again. It resumes `delay` after the
  // start of an exclusive PUT. Yields the outcome of that PUT and the key's content afterwards.
  std::string resume_write_after(Duration delay) {
    Simulator& simulator = cluster_->get_simulator();
    const std::string bucket = fmt::format("bucket{}", delay.count());
    const std::string path = "/" + bucket + "/key";
    run_call({"PUT", "/" + bucket});
    TenantStore store(cluster_->get_gateway_process(0), cluster_->get_gateway(0).get_objects(), tenant_.id);
    ObjectMetadata metadata{.size = 3};
    set_bucket_creation_time(metadata, simulator.run_task(BucketCache().retain_bucket(store, bucket)).value());
    const auto writer = simulator.run_task(store.write_bytes(make_object_key({bucket, "key"}), "old", {})).value();
    writer->set_precondition([]() -> Task<Status> { co_return absl::UnavailableError("another bucket has the name"); });
    EXPECT_EQ(run_call({"DELETE", "/" + bucket}).get_outcome(), "204");
    run_call({"PUT", "/" + bucket});

    std::string outcome;
    TaskScope scope;
    scope.spawn(store_outcome({"PUT", path, "new", {{"if-none-match", "*"}}}, outcome));
    simulator.run_for(delay);
    simulator.run_task(store.commit_object(*writer, encode_stored(metadata))).IgnoreError();
    simulator.run_for(3s);
    const Reply reply = run_call({"GET", path});
    return outcome + " " + (reply.status == 200 ? reply.body : reply.get_outcome());
  }

  Task<> store_outcome(Call call, std::string& outcome) {
    outcome = (co_await send_call(std::move(call))).get_outcome();
  }
};

TEST_F(PausedPutTest, DoesNotReplaceAnAcknowledgedObjectOfTheNextBucket) {
  EXPECT_EQ(resume_write_after(1s), "200 new");
}

TEST_F(PausedPutTest, AWriteThatItReplacesDuringItsCommitIsNotAcknowledged) {
  std::set<std::string> results;
  for (Duration delay = 0ms; delay < 10ms; delay += 20us) results.insert(resume_write_after(delay));
  EXPECT_THAT(results, ElementsAre("200 new", "ConditionalRequestConflict NoSuchKey"));
}

class PausedDeleteTest : public PausedPutTest {
 protected:
  // A delete pauses after its first check of the bucket, which is then deleted and created again. It resumes `delay`
  // after the start of a PUT with `fields`. Yields the outcome of that PUT and the key's content afterwards.
  std::string resume_delete_after(Duration delay, const Fields& fields) {
    Simulator& simulator = cluster_->get_simulator();
    Runtime& runtime = cluster_->get_gateway_process(0);
    const std::string bucket = fmt::format("bucket{}", delay.count());
    const std::string path = "/" + bucket + "/key";
    run_call({"PUT", "/" + bucket});
    const TimePoint put_time = runtime.now() + 1s;
    const DeletePrecondition precondition = [&](bool has_begun_commit) {
      return check_after_pause(runtime, put_time + delay, has_begun_commit);
    };
    TenantStore store(runtime, cluster_->get_gateway(0).get_objects(), tenant_.id);
    TaskScope scope;
    scope.spawn(discard_status(store.delete_object(make_object_key({bucket, "key"}), {}, nullptr, {}, &precondition)));
    EXPECT_EQ(run_call({"DELETE", "/" + bucket}).get_outcome(), "204");
    run_call({"PUT", "/" + bucket});
    simulator.run_for(put_time - runtime.now());
    const std::string outcome = run_call({"PUT", path, "new", fields}).get_outcome();
    simulator.run_for(4s);
    const Reply reply = run_call({"GET", path});
    return outcome + " " + (reply.status == 200 ? reply.body : reply.get_outcome());
  }

  static Task<Status> check_after_pause(Runtime& runtime, TimePoint resume_time, bool has_begun_commit) {
    if (has_begun_commit) co_return absl::UnavailableError("another bucket has the name");
    co_await sleep_until(runtime, resume_time);
    co_return absl::OkStatus();
  }

  static Task<> discard_status(Task<Status> task) { (co_await task).IgnoreError(); }
};

TEST_F(PausedDeleteTest, DeletesNoPlainWriteOfTheNextBucket) {
  EXPECT_EQ(resume_delete_after(1s, {}), "200 new");
  for (Duration delay = 0ms; delay < 10ms; delay += 100us) EXPECT_EQ(resume_delete_after(delay, {}), "200 new");
}

TEST_F(PausedDeleteTest, DeletesNoAcknowledgedConditionalWriteOfTheNextBucket) {
  const Fields exclusive = {{"if-none-match", "*"}};
  EXPECT_EQ(resume_delete_after(1s, exclusive), "200 new");
  for (Duration delay = 0ms; delay < 10ms; delay += 20us) {
    EXPECT_THAT(resume_delete_after(delay, exclusive),
                testing::AnyOf("200 new", "ConditionalRequestConflict NoSuchKey"));
  }
}

TEST_F(PendingProposalTest, ACompletionFollowsThatOfADeadGateway) {
  const auto prepare_completion = [this](const Bytes& data) {
    const std::string upload =
        "/bucket/key?uploadId=" + run_call({"POST", "/bucket/key?uploads="}).get_value("//UploadId");
    const std::string etag = run_call({"PUT", ServiceFixture::get_part_target(upload, 1), data}).fields["etag"];
    return Call{"POST", upload, make_completion_body({{1, etag}})};
  };
  for (Duration duration = kStep; interrupt_call(prepare_completion("old"), duration); duration += kStep) {
    EXPECT_EQ(run_call(prepare_completion("new")).get_outcome(), "200");
    EXPECT_EQ(run_call({"GET", "/bucket/key"}).body, "new") << duration.count();
  }
}

TEST_F(PendingProposalTest, ACopyOntoItselfTakesEffect) {
  const auto make_copy = [](const std::string& mode) {
    return Call{
        "PUT",
        "/bucket/key",
        "",
        {{"x-amz-copy-source", "bucket/key"}, {"x-amz-metadata-directive", "REPLACE"}, {"x-amz-meta-mode", mode}}};
  };
  run_call({"PUT", "/bucket/key", "data"});
  for (Duration duration = kStep; interrupt_call(make_copy("old"), duration); duration += kStep) {
    EXPECT_EQ(run_call(make_copy("new")).get_outcome(), "200");
    EXPECT_EQ(run_call({"HEAD", "/bucket/key"}).fields["x-amz-meta-mode"], "new") << duration.count();
  }
}

TEST_F(PendingProposalTest, AnExclusivePutDoesNotReachTheNextBucket) {
  const Fields exclusive = {{"if-none-match", "*"}};
  int index = 0;
  for (const Bytes& data : {Bytes("new"), make_random_bytes(kStripeSize + 1)}) {
    for (Duration duration = kStep;; duration += 2 * kStep) {
      const std::string bucket = fmt::format("/bucket{}", index++);
      run_call({"PUT", bucket});
      if (!interrupt_call({"PUT", bucket + "/key", "old", exclusive}, duration)) break;
      if (run_call({"DELETE", bucket}).status != 204) continue;
      run_call({"PUT", bucket});
      EXPECT_EQ(run_call({"PUT", bucket + "/key", data, exclusive}).get_outcome(), "200") << bucket;
      cluster_->get_simulator().run_for(100ms);
      EXPECT_TRUE(run_call({"GET", bucket + "/key"}).body == data) << bucket;
    }
  }
}

TEST_F(PendingProposalTest, ADeleteBucketUndoesNoLaterCreation) {
  int index = 0;
  for (const bool creates_bucket : {true, false}) {
    for (Duration duration = kBucketLeaseDuration * 11 / 10;; duration += 2 * kStep) {
      const std::string bucket = fmt::format("/bucket{}", index++);
      run_call({"PUT", bucket});
      if (!interrupt_call({"DELETE", bucket}, duration)) break;
      const Reply reply = run_call(creates_bucket ? Call{"PUT", bucket} : Call{"POST", bucket + "/key?uploads="});
      EXPECT_EQ(run_call({"PUT", bucket + "/key"}).get_outcome(), reply.get_outcome()) << bucket;
    }
  }
}

}  // namespace
}  // namespace tierq::s3
