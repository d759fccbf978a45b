// Each test stalls a request at every one of its store operations in turn, while other requests run on gateway 1.
#include <algorithm>
#include <set>

#include "server/s3/race_fixture.h"

namespace tierq::s3 {
namespace {

using testing::AnyOf;

enum class Interruption : std::uint8_t { kStall, kClose, kCrash };

class StalledRequestFixture : public RaceFixture {
 public:
  // Uploads `data` as the only part of "/bucket/key", and returns the call that completes the upload.
  Call prepare_completion(const Bytes& data = "part", Fields fields = {}) {
    const std::string upload = simulator.run_task(create_upload("/bucket/key"));
    const std::string etag = run_call({"PUT", get_part_target(upload, 1), data}).fields["etag"];
    return {"POST", upload, make_completion_body({{1, etag}}), std::move(fields)};
  }

  bool interrupt_call(const Call& call, int step_index, Interruption interruption) {
    if (!start_stalled_call(call, step_index)) return false;
    if (interruption == Interruption::kClose) close_stalled_connection();
    if (interruption == Interruption::kCrash) crash_stalled_gateway();
    return true;
  }

  std::string send_to_other_gateway(Call call) { return run_call(std::move(call), 1).get_outcome(); }
  void resume_stalled_call() { simulator.run_for(2 * kStallDuration); }

  // The content of "/bucket/key", or the error code.
  std::string read_key() {
    const Reply reply = run_call({"GET", "/bucket/key"}, 1);
    return reply.status == 200 ? reply.body : reply.get_outcome();
  }
};

// Calls `run_case` with a new fixture for each step index, until it returns false.
void run_for_each_step(const std::function<bool(StalledRequestFixture&, int)>& run_case) {
  for (int step_index = 0;; ++step_index) {
    SCOPED_TRACE(fmt::format("step {}", step_index));
    StalledRequestFixture fixture;
    if (run_case(fixture, step_index)) continue;
    EXPECT_GT(step_index, 1);
    return;
  }
}

// The parameters: the interruption, whether the key exists before, and whether the later write is a DELETE.
class InterruptedCompletionTest : public testing::TestWithParam<std::tuple<Interruption, bool, bool>> {
 protected:
  // `continue_upload` runs during the interruption, before the later write.
  static void expect_later_write_stays(
      const std::function<void(StalledRequestFixture&, const Call&)>& continue_upload) {
    run_for_each_step([&](StalledRequestFixture& fixture, int step_index) {
      const auto [interruption, key_exists, is_delete] = GetParam();
      if (key_exists) fixture.run_call({"PUT", "/bucket/key", "old"});
      const Call completion = fixture.prepare_completion();
      if (!fixture.interrupt_call(completion, step_index, interruption)) return false;
      continue_upload(fixture, completion);
      EXPECT_EQ(fixture.send_to_other_gateway({is_delete ? "DELETE" : "PUT", "/bucket/key", is_delete ? "" : "new"}),
                is_delete ? "204" : "200");
      fixture.resume_stalled_call();
      EXPECT_EQ(fixture.send_to_other_gateway(completion), "NoSuchUpload");
      fixture.simulator.run_for(is_delete ? 2min : 3h);
      EXPECT_EQ(fixture.read_key(), is_delete ? "NoSuchKey" : "new");
      EXPECT_EQ(fixture.count_keys("p") + fixture.count_keys("u"), 0);
      return true;
    });
  }
};

TEST_P(InterruptedCompletionTest, UndoesNoWriteAfterItsRetry) {
  expect_later_write_stays([](StalledRequestFixture& fixture, const Call& completion) {
    EXPECT_EQ(fixture.send_to_other_gateway(completion), "200");
    EXPECT_EQ(fixture.read_key(), "part");
  });
}

TEST_P(InterruptedCompletionTest, UndoesNoWriteAfterAnAbort) {
  expect_later_write_stays([](StalledRequestFixture& fixture, const Call& completion) {
    const std::string outcome = fixture.send_to_other_gateway({"DELETE", completion.target});
    EXPECT_EQ(outcome, fixture.read_key() == "part" ? "NoSuchUpload" : "204");
  });
}

TEST_P(InterruptedCompletionTest, IsNotAppliedAgainOnceItsObjectWasVisible) {
  expect_later_write_stays([](StalledRequestFixture& fixture, const Call& completion) {
    if (fixture.read_key() != "part") fixture.send_to_other_gateway(completion);
  });
}

INSTANTIATE_TEST_SUITE_P(All, InterruptedCompletionTest,
                         testing::Combine(testing::Values(Interruption::kStall, Interruption::kClose,
                                                          Interruption::kCrash),
                                          testing::Bool(), testing::Bool()));

TEST(CompletionTest, NeverAppliesAfterAnAcknowledgedAbort) {
  run_for_each_step([](StalledRequestFixture& fixture, int step_index) {
    const Call completion = fixture.prepare_completion();
    if (!fixture.interrupt_call(completion, step_index, Interruption::kStall)) return false;
    const bool is_aborted = fixture.send_to_other_gateway({"DELETE", completion.target}) == "204";
    fixture.simulator.run_for(3h);
    EXPECT_EQ(fixture.outcomes[0], is_aborted ? "NoSuchUpload" : "200");
    EXPECT_EQ(fixture.read_key(), is_aborted ? "NoSuchKey" : "part");
    return true;
  });
}

TEST(CompletionTest, SucceedsIfAnAbortFinishesItAndItsObjectIsReplaced) {
  for (const bool is_bucket_deleted : {false, true}) {
    int applied_count = 0;
    run_for_each_step([&](StalledRequestFixture& fixture, int step_index) {
      const std::string etag = fixture.run_call({"PUT", "/bucket/key", "old"}).fields["etag"];
      const Call completion = fixture.prepare_completion("part", {{"if-match", etag}});
      if (!fixture.interrupt_call(completion, step_index, Interruption::kStall)) return false;
      const bool is_applied = fixture.send_to_other_gateway({"DELETE", completion.target}) != "204";
      applied_count += is_applied ? 1 : 0;
      EXPECT_EQ(fixture.read_key(), is_applied ? "part" : "old");
      EXPECT_EQ(fixture.send_to_other_gateway({"PUT", "/bucket/key", "new"}), "200");
      if (is_bucket_deleted) {
        EXPECT_EQ(fixture.send_to_other_gateway({"DELETE", "/bucket/key"}), "204");
        EXPECT_EQ(fixture.send_to_other_gateway({"DELETE", "/bucket"}), "204");
      }
      fixture.resume_stalled_call();
      EXPECT_EQ(fixture.outcomes[0] == "200", is_applied) << fixture.outcomes[0];
      EXPECT_EQ(fixture.read_key(), is_bucket_deleted ? "NoSuchBucket" : "new");
      return true;
    });
    EXPECT_GT(applied_count, 0);
  }
}

TEST(CompletionTest, AnAbortThatLosesLeavesTheReplacedObjectToItsDownloads) {
  int completed_count = 0;
  run_for_each_step([&](StalledRequestFixture& fixture, int step_index) {
    const Call completion = fixture.prepare_completion();
    if (!fixture.interrupt_call({"DELETE", completion.target}, step_index, Interruption::kStall)) return false;
    if (fixture.send_to_other_gateway(completion) != "200") return true;
    ++completed_count;
    const auto part_key_count = fixture.count_keys("p");
    EXPECT_EQ(fixture.send_to_other_gateway({"PUT", "/bucket/key", "new"}), "200");
    fixture.simulator.run_for(kPartSweepInterval);
    EXPECT_EQ(fixture.outcomes[0], "NoSuchUpload");
    EXPECT_EQ(fixture.count_keys("p"), part_key_count);
    fixture.simulator.run_for(3h);
    EXPECT_EQ(fixture.count_keys("p"), 0);
    return true;
  });
  EXPECT_GT(completed_count, 0);
}

TEST(CompletionTest, AnAbortThatLosesToAnInterruptedAbortCollectsTheParts) {
  StalledRequestFixture fixture;
  const Call abort{"DELETE", fixture.prepare_completion().target};
  ASSERT_TRUE(fixture.interrupt_call(abort, 1, Interruption::kStall));
  fixture.store.on_change = [&](const Bytes& key) {
    const bool is_abort_mark = key.starts_with("u") && fixture.count_keys("u") > 0;
    return key.starts_with("g?") || is_abort_mark ? absl::OkStatus() : absl::UnavailableError("the reply is lost");
  };
  EXPECT_EQ(fixture.send_to_other_gateway(abort), "ServiceUnavailable");
  fixture.store.on_change = [](const Bytes&) { return absl::OkStatus(); };
  fixture.simulator.run_for(2 * kDeletedPartsDelay);
  EXPECT_EQ(fixture.outcomes[0], "NoSuchUpload");
  EXPECT_EQ(fixture.count_keys("p"), 0);
}

TEST(CompletionTest, ASweepDuringTheCompletionLeavesTheReplacedObjectToItsDownloads) {
  int swept_count = 0;
  run_for_each_step([&](StalledRequestFixture& fixture, int step_index) {
    const Call completion = fixture.prepare_completion();
    if (!fixture.interrupt_call(completion, step_index, Interruption::kCrash)) return false;
    bool has_swept = false;
    fixture.store.get_delay = [&](Step step, const Bytes& key) {
      has_swept |= step == Step::kOpen && key.starts_with('u');
      return 1ms;
    };
    for (Duration elapsed{}; !has_swept && elapsed < 2 * kPartSweepInterval; elapsed += 1s)
      fixture.simulator.run_for(1s);
    fixture.store.get_delay = [](Step, const Bytes&) { return 1ms; };
    if (!has_swept) return true;
    ++swept_count;
    EXPECT_EQ(fixture.send_to_other_gateway(completion), "200");
    const auto part_key_count = fixture.count_keys("p");
    EXPECT_EQ(fixture.send_to_other_gateway({"PUT", "/bucket/key", "new"}), "200");
    fixture.simulator.run_for(kPartSweepInterval);
    EXPECT_EQ(fixture.count_keys("p"), part_key_count);
    return true;
  });
  EXPECT_GT(swept_count, 0);
}

TEST(CompletionTest, ARetrySucceedsIfAnAbortFinishesItsAttemptAndItsObjectIsReplaced) {
  StalledRequestFixture fixture;
  const Call completion = fixture.prepare_completion();
  fixture.run_call({"PUT", "/bucket/key", "old"});
  fixture.delay_commits("obucket/key", 5s);
  for (int request = 0; request < 2; ++request) {
    fixture.start_call(completion, 0);
    fixture.simulator.run_for(1s);
  }
  fixture.delay_commits("obucket/key", 1ms);
  EXPECT_EQ(fixture.send_to_other_gateway({"DELETE", completion.target}), "NoSuchUpload");
  EXPECT_EQ(fixture.read_key(), "part");
  EXPECT_EQ(fixture.send_to_other_gateway({"PUT", "/bucket/key", "new"}), "200");
  fixture.resume_stalled_call();
  EXPECT_THAT(fixture.outcomes, testing::ElementsAre("200", "200"));
  EXPECT_EQ(fixture.read_key(), "new");
}

// The retry begins after the PUT's response, and races the first request, which closes the upload as superseded.
TEST(CompletionTest, ARetryAfterALaterWriteSucceedsOnlyIfItReplacesThatWrite) {
  std::set<std::string> retry_outcomes;
  for (Duration delay = 3950ms; delay < 4050ms; delay += 500us) {
    SCOPED_TRACE(fmt::format("delay {} s", to_seconds(delay)));
    StalledRequestFixture fixture;
    const Call completion = fixture.prepare_completion();
    fixture.delay_commits("obucket/key", 5s);
    fixture.start_call(completion, 0);
    fixture.simulator.run_for(1s);
    fixture.delay_commits("obucket/key", 1ms);
    EXPECT_EQ(fixture.send_to_other_gateway({"PUT", "/bucket/key", "new"}), "200");
    fixture.simulator.run_for(delay);
    const std::string outcome = fixture.send_to_other_gateway(completion);
    fixture.resume_stalled_call();
    EXPECT_EQ(fixture.read_key(), outcome == "200" ? "part" : "new");
    retry_outcomes.insert(outcome);
  }
  EXPECT_THAT(retry_outcomes, testing::ElementsAre("200", "NoSuchUpload"));
}

TEST(CompletionTest, AnAbortFailsIfTheObjectHasComeAndGoneMeanwhile) {
  StalledRequestFixture fixture;
  const Call completion = fixture.prepare_completion();
  // The manifest applies, and is deleted, while the abort's own delete of the key waits.
  int delete_count = 0;
  fixture.store.get_delay = [&](Step step, const Bytes& key) -> Duration {
    if (step == Step::kCommit && key == "obucket/key") return 1s;
    if (step != Step::kDelete) return 1ms;
    if (key == "obucket/key") return ++delete_count == 1 ? 3s : 1ms;
    return delete_count == 1 ? 10s : 1ms;
  };
  fixture.start_call(completion, 0);
  fixture.simulator.run_for(500ms);
  fixture.start_call({"DELETE", completion.target}, 1);
  fixture.simulator.run_for(1s);
  EXPECT_EQ(fixture.read_key(), "part");
  EXPECT_EQ(fixture.send_to_other_gateway({"DELETE", "/bucket/key"}), "204");
  fixture.simulator.run_for(20s);
  EXPECT_THAT(fixture.outcomes, testing::ElementsAre("200", "NoSuchUpload"));
}

TEST(CompletionTest, TheRetryOfAnExclusiveCreationSucceedsAfterACrash) {
  run_for_each_step([](StalledRequestFixture& fixture, int step_index) {
    const Call completion = fixture.prepare_completion("part", {{"if-none-match", "*"}});
    if (!fixture.interrupt_call(completion, step_index, Interruption::kCrash)) return false;
    EXPECT_EQ(fixture.send_to_other_gateway(completion), "200");
    EXPECT_EQ(fixture.read_key(), "part");
    return true;
  });
}

TEST(CompletionTest, ARetrySucceedsDaysAfterACrash) {
  run_for_each_step([](StalledRequestFixture& fixture, int step_index) {
    const Call completion = fixture.prepare_completion();
    if (!fixture.interrupt_call(completion, step_index, Interruption::kCrash)) return false;
    fixture.simulator.run_for(72h);
    EXPECT_EQ(fixture.send_to_other_gateway(completion), "200");
    EXPECT_EQ(fixture.read_key(), "part");
    return true;
  });
}

TEST(CompletionTest, FollowsAConcurrentConditionalWriteUnlessItsOwnConditionFails) {
  for (const bool is_exclusive : {false, true}) {
    run_for_each_step([&](StalledRequestFixture& fixture, int step_index) {
      const Fields exclusive = {{"if-none-match", "*"}};
      const Call completion = fixture.prepare_completion("part", is_exclusive ? exclusive : Fields());
      if (!fixture.interrupt_call(completion, step_index, Interruption::kStall)) return false;
      const bool has_lost =
          fixture.send_to_other_gateway({"PUT", "/bucket/key", "other", exclusive}) == "200" && is_exclusive;
      fixture.resume_stalled_call();
      EXPECT_EQ(fixture.outcomes[0], has_lost ? "PreconditionFailed" : "200");
      EXPECT_EQ(fixture.read_key(), has_lost ? "other" : "part");
      EXPECT_EQ(fixture.send_to_other_gateway({"POST", completion.target, completion.body}), "200");
      EXPECT_EQ(fixture.read_key(), "part");
      return true;
    });
  }
}

TEST(CompletionTest, SucceedsBesideAPlainWrite) {
  run_for_each_step([](StalledRequestFixture& fixture, int step_index) {
    if (!fixture.interrupt_call(fixture.prepare_completion(), step_index, Interruption::kStall)) return false;
    fixture.send_to_other_gateway({"PUT", "/bucket/key", "other"});
    fixture.simulator.run_for(3h);
    EXPECT_EQ(fixture.outcomes[0], "200");
    EXPECT_THAT(fixture.read_key(), AnyOf("part", "other"));
    EXPECT_EQ(fixture.count_keys("u"), 0);
    return true;
  });
}

TEST(CompletionTest, AllConcurrentUploadsOfOneKeySucceed) {
  StalledRequestFixture fixture;
  std::vector<Call> completions(50);
  for (Call& completion : completions) completion = fixture.prepare_completion();
  fixture.randomize_delays(10ms);
  for (std::size_t index = 0; index < completions.size(); ++index) fixture.start_call(completions[index], index % 2);
  fixture.simulator.run_for(3h);
  EXPECT_THAT(fixture.outcomes, testing::Each("200"));
  EXPECT_EQ(fixture.read_key(), "part");
  EXPECT_EQ(fixture.count_keys("p"), 1);
}

TEST(CompletionTest, ConcurrentUploadsOfOneKeyDoNotTakeTurns) {
  StalledRequestFixture fixture;
  std::vector<Call> completions(400);
  for (Call& completion : completions) completion = fixture.prepare_completion();
  fixture.randomize_delays(100ms);
  for (std::size_t index = 0; index < completions.size(); ++index) fixture.start_call(completions[index], index % 2);
  fixture.simulator.run_for(10s);
  EXPECT_EQ(std::ranges::count(fixture.outcomes, "200"), completions.size());
  fixture.simulator.run_for(3h);
  EXPECT_EQ(fixture.read_key(), "part");
  EXPECT_EQ(fixture.count_keys("p") + fixture.count_keys("u"), 1);
}

TEST(CompletionTest, FollowsConcurrentCompletionsThatHavePreconditions) {
  run_for_each_step([](StalledRequestFixture& fixture, int step_index) {
    const Call first = fixture.prepare_completion("first", {{"if-none-match", "*"}});
    Call second = fixture.prepare_completion("second");
    if (!fixture.interrupt_call(fixture.prepare_completion(), step_index, Interruption::kStall)) return false;
    if (const Reply reply = fixture.run_call(first, 1); reply.status == 200) {
      second.fields = {{"if-match", reply.get_value("//ETag")}};
      EXPECT_EQ(fixture.send_to_other_gateway(second), "200");
    }
    fixture.resume_stalled_call();
    EXPECT_EQ(fixture.outcomes[0], "200");
    EXPECT_EQ(fixture.read_key(), "part");
    return true;
  });
}

TEST(CompletionTest, ListsAnUploadThatThePreviousReleaseIsCompleting) {
  StalledRequestFixture fixture;
  const Call completion = fixture.prepare_completion();
  fixture.delay_commits("obucket/key", 5s);
  fixture.start_call(completion, 0);
  fixture.simulator.run_for(1s);
  auto& stored = fixture.store.tenants[1].lower_bound("u")->second;
  auto upload = *stored;
  upload.record.metadata.front() = 2;  // As version 0.6.0 stores it.
  stored = std::make_shared<decltype(upload)>(std::move(upload));
  EXPECT_EQ(fixture.run_call({"GET", "/bucket?uploads="}, 1).get_value("//Upload/Key"), "key");
  EXPECT_EQ(fixture.send_to_other_gateway({"GET", completion.target}), "200");
}

TEST(CompletionTest, CompletesAnUploadAfterAnotherWriteOfItsKey) {
  for (const Duration delay : {0h, 72h}) {
    run_for_each_step([&](StalledRequestFixture& fixture, int step_index) {
      const Call completion = fixture.prepare_completion();
      if (!fixture.interrupt_call(completion, step_index, Interruption::kCrash)) return false;
      if (fixture.read_key() == "part") return true;
      fixture.send_to_other_gateway({"PUT", "/bucket/key", "other"});
      fixture.simulator.run_for(delay);
      EXPECT_EQ(fixture.read_key(), "other");
      EXPECT_EQ(fixture.send_to_other_gateway(completion), "200");
      EXPECT_EQ(fixture.read_key(), "part");
      return true;
    });
  }
}

TEST(BucketIncarnationTest, AStalledPutErasesNoObjectOfALaterBucket) {
  for (const bool is_multipart : {false, true}) {
    run_for_each_step([&](StalledRequestFixture& fixture, int step_index) {
      if (!fixture.interrupt_call({"PUT", "/bucket/key", "old"}, step_index, Interruption::kStall)) return false;
      if (fixture.send_to_other_gateway({"DELETE", "/bucket"}) != "204") return true;
      EXPECT_EQ(fixture.send_to_other_gateway({"PUT", "/bucket"}), "200");
      const Call write = is_multipart ? fixture.prepare_completion("new")
                                      : Call{"PUT", "/bucket/key", "new", {{"if-none-match", "*"}}};
      EXPECT_EQ(fixture.send_to_other_gateway(write), "200");
      fixture.resume_stalled_call();
      EXPECT_EQ(fixture.read_key(), fixture.outcomes[0] == "200" ? "old" : "new");
      return true;
    });
  }
}

TEST(BucketIncarnationTest, ACompletionLeavesNothingInALaterBucket) {
  for (const Interruption interruption : {Interruption::kStall, Interruption::kCrash}) {
    run_for_each_step([&](StalledRequestFixture& fixture, int step_index) {
      const Call completion = fixture.prepare_completion();
      if (!fixture.interrupt_call(completion, step_index, interruption)) return false;
      if (fixture.send_to_other_gateway({"DELETE", "/bucket"}) != "204") return true;
      EXPECT_EQ(fixture.send_to_other_gateway({"PUT", "/bucket"}), "200");
      fixture.resume_stalled_call();
      EXPECT_NE(fixture.outcomes[0], "200");
      EXPECT_EQ(fixture.send_to_other_gateway(completion), "NoSuchUpload");
      EXPECT_EQ(fixture.read_key(), "NoSuchKey");
      return true;
    });
  }
}

TEST(BucketIncarnationTest, DeleteBucketSparesALaterBucketAndLeavesItNoUpload) {
  for (const Interruption interruption : {Interruption::kStall, Interruption::kClose, Interruption::kCrash}) {
    // Before its first step, a request has not seen any bucket.
    run_for_each_step([&](StalledRequestFixture& fixture, int step_index) {
      for (int index = 0; index < 4; ++index) fixture.simulator.run_task(fixture.create_upload("/bucket/abandoned"));
      if (!fixture.interrupt_call({"DELETE", "/bucket"}, step_index + 1, interruption)) return false;
      if (fixture.send_to_other_gateway({"HEAD", "/bucket"}) == "200")
        EXPECT_EQ(fixture.send_to_other_gateway({"DELETE", "/bucket"}), "204");
      EXPECT_EQ(fixture.send_to_other_gateway({"PUT", "/bucket"}), "200");
      EXPECT_THAT(fixture.run_call({"GET", "/bucket?uploads="}, 1).get_values("//Upload/Key"), testing::IsEmpty());
      const Call completion = fixture.prepare_completion();
      fixture.resume_stalled_call();
      EXPECT_EQ(fixture.send_to_other_gateway(completion), "200");
      return true;
    });
  }
}

TEST(BucketIncarnationTest, ACancelledDeletionErasesNoObjectAfterTheLossOfTheBucketsRecord) {
  for (const Interruption interruption : {Interruption::kStall, Interruption::kCrash}) {
    run_for_each_step([&](StalledRequestFixture& fixture, int step_index) {
      if (!fixture.interrupt_call({"DELETE", "/bucket"}, step_index, interruption)) return false;
      if (fixture.send_to_other_gateway({"PUT", "/bucket/key", "data"}) != "200") return true;
      fixture.resume_stalled_call();
      fixture.store.erase_record(1, "bbucket");
      fixture.simulator.run_for(3h);
      EXPECT_EQ(fixture.send_to_other_gateway({"PUT", "/bucket"}), "200");
      EXPECT_EQ(fixture.read_key(), "data");
      return true;
    });
  }
}

// The store in memory has no fences, so the earlier write passes the exclusive one at every step before its last read.
TEST(BucketIncarnationTest, AnExclusivePutThatAnOrphanReplacesIsNotAcknowledged) {
  std::set<std::string> results;
  run_for_each_step([&](StalledRequestFixture& fixture, int step_index) {
    Simulator& simulator = fixture.simulator;
    TenantStore store(fixture.runtime, fixture.store, 1);
    ObjectMetadata metadata{.size = 3};
    set_bucket_creation_time(metadata, simulator.run_task(BucketCache().retain_bucket(store, "bucket")).value());
    const auto writer = simulator.run_task(store.write_bytes("obucket/key", "old", {})).value();
    EXPECT_EQ(fixture.get_outcome({"DELETE", "/bucket"}), "204");
    EXPECT_EQ(fixture.get_outcome({"PUT", "/bucket"}), "200");
    if (!fixture.start_stalled_call({"PUT", "/bucket/key", "new", {{"if-none-match", "*"}}}, step_index)) return false;
    EXPECT_TRUE(simulator.run_task(store.commit_object(*writer, encode_stored(metadata))).ok());
    fixture.resume_stalled_call();
    results.insert(fixture.outcomes[0] + " " + fixture.read_key());
    return true;
  });
  EXPECT_THAT(results,
              testing::ElementsAre("200 new", "ConditionalRequestConflict NoSuchKey", "ServiceUnavailable NoSuchKey"));
}

TEST(BucketIncarnationTest, AWriteThatWasReadDoesNotGetNoSuchBucket) {
  for (const Fields& fields : {Fields{}, Fields{{"if-none-match", "*"}}}) {
    StalledRequestFixture fixture;
    // The commit outlasts the lease of the bucket, whose next lookup stalls.
    int delayed_count = 0;
    fixture.store.get_delay = [&](Step step, const Bytes&) {
      return (step == Step::kCommit || delayed_count > 0) && ++delayed_count <= 2 ? 2s : 1ms;
    };
    fixture.start_call({"PUT", "/bucket/key", "new", fields}, 0);
    fixture.simulator.run_for(3s);
    EXPECT_EQ(fixture.read_key(), "new");
    EXPECT_EQ(fixture.send_to_other_gateway({"DELETE", "/bucket/key"}), "204");
    EXPECT_EQ(fixture.send_to_other_gateway({"DELETE", "/bucket"}), "204");
    fixture.resume_stalled_call();
    EXPECT_EQ(fixture.outcomes[0], "ServiceUnavailable");
  }
}

TEST(BucketIncarnationTest, NoUploadOutlivesItsBucket) {
  run_for_each_step([](StalledRequestFixture& fixture, int step_index) {
    if (!fixture.interrupt_call({"POST", "/bucket/key?uploads="}, step_index, Interruption::kStall)) return false;
    EXPECT_EQ(fixture.send_to_other_gateway({"DELETE", "/bucket"}), "204");
    fixture.resume_stalled_call();
    EXPECT_EQ(fixture.outcomes[0], "NoSuchBucket");
    EXPECT_EQ(fixture.count_keys("u"), 0);
    return true;
  });
}

TEST(ClosedConnectionTest, DeleteBucketBeginsNoCommitAfterItsMark) {
  StalledRequestFixture fixture;
  fixture.store.on_change = [&](const Bytes&) {
    fixture.close_stalled_connection();
    return absl::OkStatus();
  };
  fixture.start_stalled_call({"DELETE", "/bucket"}, 1000);
  EXPECT_EQ(fixture.send_to_other_gateway({"HEAD", "/bucket"}), "200");
}

TEST(ClosedConnectionTest, UploadPartDoesNotReplaceALaterAttempt) {
  run_for_each_step([](StalledRequestFixture& fixture, int step_index) {
    const std::string upload = fixture.simulator.run_task(fixture.create_upload("/bucket/key"));
    const std::string part = ServiceFixture::get_part_target(upload, 1);
    if (!fixture.interrupt_call({"PUT", part, "old"}, step_index, Interruption::kClose)) return false;
    const std::string etag = fixture.run_call({"PUT", part, "new"}, 1).fields["etag"];
    fixture.resume_stalled_call();
    EXPECT_EQ(fixture.send_to_other_gateway({"POST", upload, make_completion_body({{1, etag}})}), "200");
    return true;
  });
}

TEST(ClosedConnectionTest, APutThatCancelsADeleteBucketUndoesNoLaterWrite) {
  run_for_each_step([](StalledRequestFixture& fixture, int step_index) {
    const auto no_fault = std::exchange(fixture.store.get_fault, [](Step step, const Bytes&) {
      return step == Step::kDelete ? absl::UnavailableError("") : absl::OkStatus();
    });
    fixture.run_call({"DELETE", "/bucket"});
    fixture.store.get_fault = no_fault;
    if (!fixture.interrupt_call({"PUT", "/bucket/key", "old"}, step_index, Interruption::kClose)) return false;
    EXPECT_EQ(fixture.send_to_other_gateway({"PUT", "/bucket/key", "new"}), "200");
    fixture.resume_stalled_call();
    EXPECT_EQ(fixture.read_key(), "new");
    return true;
  });
}

}  // namespace
}  // namespace tierq::s3
