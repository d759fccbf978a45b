#include <absl/time/time.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "server/s3/cluster_service_fixture.h"

namespace tierq::s3 {
namespace {

using ReadConditionTest = ServiceTest;

TEST_F(ReadConditionTest, GetObjectAttributesEvaluatesThem) {
  upload_multipart_object("/bucket/key", {"data"});
  const std::string etag = run_call({"HEAD", "/bucket/key"}).fields["etag"];
  for (const char* attributes : {"ETag", "ObjectParts"}) {
    const auto get_attributes = [&](const char* name, const std::string& value) {
      return get_outcome(
          {"GET", "/bucket/key?attributes=", "", {{"x-amz-object-attributes", attributes}, {name, value}}});
    };
    EXPECT_EQ(get_attributes("if-match", "\"other\""), "PreconditionFailed");
    EXPECT_EQ(get_attributes("if-match", etag), "200");
    EXPECT_EQ(get_attributes("if-none-match", etag), "304");
  }
}

TEST_F(ReadConditionTest, TheDateOfAnObjectThatWasDeletedDuringAnUploadFails) {
  const std::string upload = simulator.run_task(create_upload("/bucket/key"));
  const std::string etag = run_call({"PUT", get_part_target(upload, 1), "new"}).fields["etag"];
  simulator.run_for(2s);
  run_call({"PUT", "/bucket/key", "old"});
  const std::string old_date = run_call({"HEAD", "/bucket/key"}).fields["last-modified"];
  run_call({"DELETE", "/bucket/key"});
  ASSERT_EQ(get_outcome({"POST", upload, make_completion_body({{1, etag}})}), "200");
  EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", old_date}}}), "200");
  EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-unmodified-since", old_date}}}), "PreconditionFailed");
  Reply head = run_call({"HEAD", "/bucket/key"});
  EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", head.fields["last-modified"]}}}), "304");
  EXPECT_THAT(head.fields, testing::Each(testing::Key(testing::Not(testing::StartsWith("x-tierq")))));
}

TEST_F(ReadConditionTest, TheDateOfAReplacedVersionFailsAlthoughTheClockWasAhead) {
  run_call({"PUT", "/bucket/key", "old"});
  const std::string old_date = run_call({"HEAD", "/bucket/key"}).fields["last-modified"];
  runtime.set_wall_clock_skew(-1min);
  for (int index = 0; index < 4; ++index) {
    simulator.run_for(3s);
    if (index == 2) {
      upload_multipart_object("/bucket/key", {"new"});
    } else {
      run_call({"PUT", "/bucket/key", "new"});
    }
    EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", old_date}}}), "200");
    EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-unmodified-since", old_date}}}), "PreconditionFailed");
    Reply head = run_call({"HEAD", "/bucket/key"});
    EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", head.fields["last-modified"]}}}), "304");
    EXPECT_THAT(head.fields, testing::Each(testing::Key(testing::Not(testing::StartsWith("x-tierq")))));
  }
}

TEST_F(ReadConditionTest, TheDateOfADeletedObjectDoesNotValidateItsSuccessor) {
  run_call({"PUT", "/bucket/key", "old"});
  const std::string old_date = run_call({"HEAD", "/bucket/key"}).fields["last-modified"];
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/key"}), "204");
  runtime.set_wall_clock_skew(-1min);
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "new"}), "200");
  const std::string outcome = get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", old_date}}});
  EXPECT_EQ(outcome, "200");
}

TEST_F(ReadConditionTest, ADeletedObjectFromTheSecondOfAnUploadsCreationDoesNotValidateItsResult) {
  const std::string upload = simulator.run_task(create_upload("/bucket/key"));
  run_call({"PUT", "/bucket/key", "old"});
  const std::string old_date = run_call({"HEAD", "/bucket/key"}).fields["last-modified"];
  const std::string etag = run_call({"PUT", get_part_target(upload, 1), "new"}).fields["etag"];
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/key"}), "204");
  simulator.run_for(2s);
  ASSERT_EQ(get_outcome({"POST", upload, make_completion_body({{1, etag}})}), "200");
  const std::string outcome = get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", old_date}}});
  EXPECT_EQ(outcome, "200");
}

TEST_F(ReadConditionTest, TheDatesOfTwoReplacedObjectsDoNotValidateACompletion) {
  std::vector<std::string> old_dates;
  const std::string upload = simulator.run_task(create_upload("/bucket/key"));
  const std::string etag = run_call({"PUT", get_part_target(upload, 1), "new"}).fields["etag"];
  for (const Duration delay : {0s, 3s}) {
    simulator.run_for(delay);
    run_call({"PUT", "/bucket/key", "old"});
    old_dates.push_back(run_call({"HEAD", "/bucket/key"}).fields["last-modified"]);
  }
  ASSERT_EQ(get_outcome({"POST", upload, make_completion_body({{1, etag}})}), "200");
  for (const std::string& date : old_dates)
    EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", date}}}), "200");
}

Task<> send_slow_put(ServiceFixture& fixture, std::string body, Duration delay) {
  const Call call{.method = "PUT", .target = "/bucket/key", .body = std::move(body), .last_byte_delay = delay};
  EXPECT_EQ((co_await fixture.send_call(call)).status, 200);
}

// `aws s3 sync` skips a file of the same size unless it is newer than its object.
TEST_F(ReadConditionTest, AFileThatChangesDuringItsPutIsNewerThanTheObject) {
  TaskScope calls;
  calls.spawn(send_slow_put(*this, "old", 10s));
  simulator.run_for(5s);
  const WallTime change_time = runtime.get_wall_time();
  simulator.run_for(10s);
  EXPECT_THAT(http::parse_date(run_call({"HEAD", "/bucket/key"}).fields["last-modified"]),
              testing::Optional(testing::Lt(change_time)));
}

// The LastModified of the first object in the listing `target`.
WallTime get_listed_date(ServiceFixture& fixture, std::string target) {
  const std::string text = fixture.run_call({"GET", std::move(target)}).get_value("//LastModified");
  absl::Time time;
  EXPECT_TRUE(absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) << text;
  return WallTime(Duration(absl::ToUnixNanos(time)));
}

// Further syncs upload the changed file before the slow one puts the old content back.
TEST_F(ReadConditionTest, AFileThatChangesDuringItsPutIsNewerThanTheObjectAfterOverlappingWrites) {
  for (const bool is_multipart : {false, true}) {
    run_call({"PUT", "/bucket/key", "first"});
    std::vector<std::string> dates = {run_call({"HEAD", "/bucket/key"}).fields["last-modified"]};
    const std::string upload = simulator.run_task(create_upload("/bucket/key"));
    const std::string etag = run_call({"PUT", get_part_target(upload, 1), "old"}).fields["etag"];
    TaskScope calls;
    if (!is_multipart) calls.spawn(send_slow_put(*this, "old", 20s));
    simulator.run_for(5s);
    const WallTime change_time = runtime.get_wall_time();
    for (int index = 0; index < 3; ++index) {
      simulator.run_for(3s);
      if (index == 2) run_call({"DELETE", "/bucket/key"});
      run_call({"PUT", "/bucket/key", "new"});
      dates.push_back(run_call({"HEAD", "/bucket/key"}).fields["last-modified"]);
    }
    simulator.run_for(10s);
    if (is_multipart) run_call({"POST", upload, make_completion_body({{1, etag}})});
    Reply reply = run_call({"GET", "/bucket/key"});
    ASSERT_EQ(reply.body, "old");
    EXPECT_LT(get_listed_date(*this, "/bucket"), change_time);
    const std::string own_date = reply.fields["last-modified"];
    EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", own_date}}}), "304");
    EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-unmodified-since", own_date}}}), "200");
    EXPECT_THAT(reply.fields, testing::Each(testing::Key(testing::Not(testing::StartsWith("x-tierq")))));
    for (const std::string& date : dates)
      EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", date}}}), "200") << date;
  }
}

TEST_F(ReadConditionTest, PutsThatStartAndEndInAnyOrderNeverShareADate) {
  constexpr int kPutCount = 40;
  TaskScope calls;
  const auto send_late_put = [&](Duration start_delay, Duration end_delay) -> Task<> {
    co_await sleep_for(runtime, start_delay);
    co_await send_slow_put(*this, "data", end_delay - start_delay);
  };
  for (int index = 0; index < kPutCount; ++index)
    calls.spawn(send_late_put(1s * runtime.get_random().draw_below((3 * index) + 1), 3s * (index + 1)));
  simulator.run_for(1s);
  std::set<std::string> dates;
  for (int index = 0; index < kPutCount; ++index) {
    simulator.run_for(3s);
    dates.insert(run_call({"HEAD", "/bucket/key"}).fields["last-modified"]);
  }
  EXPECT_EQ(dates.size(), kPutCount);
}

TEST_F(ReadConditionTest, PutsThatStartTogetherAndEndApartHaveDifferentDates) {
  for (const std::size_t size : {std::size_t{3}, 2 * kStripeSize}) {
    simulator.run_for(5s);
    TaskScope calls;
    calls.spawn(send_slow_put(*this, std::string(size, 'a'), 2s));
    calls.spawn(send_slow_put(*this, std::string(size, 'b'), 8s));
    simulator.run_for(5s);
    const std::string first_date = run_call({"HEAD", "/bucket/key"}).fields["last-modified"];
    simulator.run_for(5s);
    EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", first_date}}}), "200") << size;
  }
}

TEST_F(ReadConditionTest, PutsThatAreRewrittenTogetherAndEndApartHaveDifferentDates) {
  TaskScope calls;
  calls.spawn(send_slow_put(*this, std::string(2 * kStripeSize, 'a'), 4s));
  calls.spawn(send_slow_put(*this, std::string(8 * kStripeSize, 'b'), 5s));
  simulator.run_for(2s);
  run_call({"PUT", "/bucket/key", "third"});
  store.get_delay = [](Step step, const Bytes& /*key*/) { return step == Step::kRead ? 1000ms : 1ms; };
  simulator.run_for(6s);
  Reply first = run_call({"HEAD", "/bucket/key"});
  ASSERT_EQ(first.content_length, 2 * kStripeSize);
  simulator.run_for(10s);
  EXPECT_EQ(get_outcome({"HEAD", "/bucket/key", "", {{"if-modified-since", first.fields["last-modified"]}}}), "200");
}

TEST_F(ReadConditionTest, TheDateOfACompletionDoesNotValidateAPutOfTheNextSecond) {
  const auto run_into_next_second = [&] {
    const WallTime now = runtime.get_wall_time();
    simulator.run_for(std::chrono::floor<std::chrono::seconds>(now) + 1100ms - now);
  };
  run_into_next_second();
  run_call({"PUT", "/bucket/key", "first"});
  upload_multipart_object("/bucket/key", {"second"});
  for (int round = 0; round < 3; ++round) {
    const std::string date = run_call({"HEAD", "/bucket/key"}).fields["last-modified"];
    EXPECT_THAT(http::parse_date(date), testing::Optional(testing::Le(runtime.get_wall_time() + 1s)));
    if (round == 1) run_call({"DELETE", "/bucket/key"});
    run_into_next_second();
    for (int count = 0; count < 3; ++count) {
      run_call({"PUT", "/bucket/key", "third"});
      EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", date}}}), "200");
      EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-unmodified-since", date}}}), "PreconditionFailed");
      EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-range", date}, {"range", "bytes=1-"}}}), "200");
    }
  }
}

// The slow PUT claims its version after the fast one, but before that has committed, so it never reads the fast one.
TEST_F(ReadConditionTest, TheDateOfAPutDoesNotValidateAnOverlappingPutThatBeganEarlier) {
  int commit_count = 0;
  store.get_delay = [&](Step step, const Bytes& key) -> Duration {
    return step == Step::kCommit && key == "obucket/key" ? 100ms * ++commit_count : 1ms;
  };
  TaskScope calls;
  calls.spawn(send_slow_put(*this, "slow", 5s));
  simulator.run_for(4950ms);
  run_call({"PUT", "/bucket/key", "fast"});
  Reply first = run_call({"GET", "/bucket/key"});
  ASSERT_EQ(first.body, "fast");
  simulator.run_for(5s);
  ASSERT_EQ(run_call({"GET", "/bucket/key"}).body, "slow");
  EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", first.fields["last-modified"]}}}), "200");
  EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-unmodified-since", first.fields["last-modified"]}}}),
            "PreconditionFailed");
}

// The PUTs "first" and "third" start together. "second" takes `second_duration`, and replaces "first" without reading
// its record. "third" ends 3 s later. Returns the outcome of a GET with the date of "first" in If-Modified-Since.
std::string validate_date_of_unseen_version(ServiceFixture& fixture, Duration second_duration) {
  fixture.store.get_delay = [](Step step, const Bytes& key) -> Duration {
    return step == Step::kCommit && key == "obucket/key" ? 200ms : 1ms;
  };
  const auto send_put = [&](std::string body, Duration duration, Duration end_time) -> Task<> {
    co_await sleep_for(fixture.runtime, end_time - duration);
    co_await send_slow_put(fixture, std::move(body), duration);
  };
  TaskScope calls;
  calls.spawn(send_put("first", 5s, 10s));
  calls.spawn(send_put("second", second_duration, 10100ms));
  calls.spawn(send_put("third", 8s, 13s));
  fixture.simulator.run_for(10250ms);
  Reply first = fixture.run_call({"GET", "/bucket/key"});
  EXPECT_EQ(first.body, "first");
  fixture.simulator.run_for(5s);
  EXPECT_EQ(fixture.run_call({"GET", "/bucket/key"}).body, "third");
  return fixture.get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", first.fields["last-modified"]}}});
}

TEST_F(ReadConditionTest, TheDateOfAVersionThatAFastPutReplacedUnseenIsNotReused) {
  EXPECT_EQ(validate_date_of_unseen_version(*this, 10ms), "200");
}

TEST_F(ReadConditionTest, TheDateOfAVersionThatAnEarlierPutReplacedUnseenIsNotReused) {
  EXPECT_EQ(validate_date_of_unseen_version(*this, 9s), "200");
}

TEST_F(ReadConditionTest, TheDateOfAVersionThatADeleteReplacedUnseenIsNotReused) {
  store.get_delay = [](Step step, const Bytes& key) -> Duration {
    return step == Step::kCommit && key == "obucket/key" ? 200ms : 1ms;
  };
  TaskScope calls;
  calls.spawn(send_slow_put(*this, "first", 5s));
  calls.spawn(send_slow_put(*this, "third", 8s));
  const std::string start_date = http::format_date(runtime.get_wall_time());
  simulator.run_for(5100ms);
  ASSERT_EQ(get_outcome({"DELETE", "/bucket/key"}), "204");
  simulator.run_for(5s);
  ASSERT_EQ(run_call({"GET", "/bucket/key"}).body, "third");
  EXPECT_EQ(get_outcome({"GET", "/bucket/key", "", {{"if-modified-since", start_date}}}), "200");
}

TEST_F(ReadConditionTest, AListingShowsTheStartOfEveryWrite) {
  WallTime previous_end_time;
  for (int index = 0; index < 300; ++index) {
    const Duration duration = 100ms * (runtime.get_random().draw_below(2) * runtime.get_random().draw_below(30));
    simulator.run_for(3s * runtime.get_random().draw_below(2));
    const WallTime start_time = runtime.get_wall_time();
    const bool follows_pause = start_time > previous_end_time + 2s;
    const std::uint64_t kind = runtime.get_random().draw_below(3);
    if (kind == 0) {
      run_call({"DELETE", "/bucket/key"});
    } else if (kind == 1) {
      simulator.run_task(send_slow_put(*this, "data", duration));
    } else {
      const std::string upload = simulator.run_task(create_upload("/bucket/key"));
      const std::string etag = run_call({"PUT", get_part_target(upload, 1), "data"}).fields["etag"];
      simulator.run_for(duration);
      run_call({"POST", upload, make_completion_body({{1, etag}})});
    }
    previous_end_time = runtime.get_wall_time();
    if (kind == 0) continue;
    const WallTime listed_date = get_listed_date(*this, "/bucket");
    ASSERT_GE(listed_date, std::chrono::floor<std::chrono::seconds>(start_time));
    ASSERT_LT(listed_date, start_time + 20ms);
    if (follows_pause)
      ASSERT_EQ(http::format_date(listed_date), run_call({"HEAD", "/bucket/key"}).fields["last-modified"]);
  }
}

TEST_F(ReadConditionTest, ADeleteOfAMissingKeyDelaysNoDateBeforeTheFinalization) {
  store.is_finalized = false;
  TaskScope calls;
  calls.spawn(send_slow_put(*this, "old", 10s));
  simulator.run_for(2s);
  const WallTime change_time = runtime.get_wall_time();
  simulator.run_for(3s);
  run_call({"DELETE", "/bucket/key"});
  simulator.run_for(10s);
  EXPECT_LT(get_listed_date(*this, "/bucket"), change_time);
}

TEST_F(ReadConditionTest, ACopyDoesNotInheritTheListedDateOfAnOvertakenWrite) {
  TaskScope calls;
  calls.spawn(send_slow_put(*this, "slow", 10s));
  simulator.run_for(5s);
  run_call({"PUT", "/bucket/key", "fast"});
  simulator.run_for(10s);
  const WallTime copy_time = runtime.get_wall_time();
  ASSERT_EQ(get_outcome({"PUT", "/bucket/copy", "", {{"x-amz-copy-source", "/bucket/key"}}}), "200");
  EXPECT_GT(get_listed_date(*this, "/bucket?prefix=copy"), copy_time - 1s);
}

// A mirror in another cluster has the date of its upload, and a sync replaces it only by a newer object.
TEST_F(ReadConditionTest, ACopyOfAnOldObjectIsNewerThanAMirrorOfItsPredecessor) {
  run_call({"PUT", "/bucket/backup", "old"});
  run_call({"PUT", "/bucket/key", "new"});
  simulator.run_for(1h);
  const WallTime mirror_time = runtime.get_wall_time();
  simulator.run_for(1h);
  ASSERT_EQ(get_outcome({"PUT", "/bucket/key", "", {{"x-amz-copy-source", "/bucket/backup"}}}), "200");
  EXPECT_GT(get_listed_date(*this, "/bucket?prefix=key"), mirror_time);
}

// `aws s3 sync` between buckets skips an object of the same size unless it is newer than its copy. No date can pass
// both this test and `AFileThatChangesDuringItsPutIsNewerThanTheObject`.
using KnownIssueObjectDate = ServiceTest;

TEST_F(KnownIssueObjectDate, ASlowPutIsNewerThanACopyOfItsPredecessor) {
  run_call({"PUT", "/bucket/key", "old"});
  TaskScope calls;
  calls.spawn(send_slow_put(*this, "new", 10s));
  simulator.run_for(5s);
  ASSERT_EQ(get_outcome({"PUT", "/bucket/copy", "", {{"x-amz-copy-source", "/bucket/key"}}}), "200");
  simulator.run_for(10s);
  const bool is_newer = get_listed_date(*this, "/bucket?prefix=key") > get_listed_date(*this, "/bucket?prefix=copy");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_newer), "is_newer");
}

using ClusterReadConditionTest = ClusterServiceTest;

TEST_F(ClusterReadConditionTest, TombstonesPassOnTheDateOfADeletedObject) {
  run_call({"PUT", "/bucket/key", "old"});
  const std::string old_date = run_call({"HEAD", "/bucket/key"}).fields["last-modified"];
  for (int count = 0; count < 2; ++count) ASSERT_EQ(run_call({"DELETE", "/bucket/key"}).get_outcome(), "204");
  cluster_->get_simulator().run_for(10s);
  cluster_->get_gateway_process(0).set_wall_clock_skew(-1min);
  ASSERT_EQ(run_call({"PUT", "/bucket/key", "new"}).get_outcome(), "200");
  EXPECT_EQ(run_call({"GET", "/bucket/key", "", {{"if-modified-since", old_date}}}).get_outcome(), "200");
}

}  // namespace
}  // namespace tierq::s3
