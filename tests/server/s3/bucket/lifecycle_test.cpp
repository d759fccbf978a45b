#include <algorithm>

#include "net/http/text.h"
#include "server/s3/browser/form_call.h"
#include "server/s3/race_fixture.h"

namespace tierq::s3 {
namespace {

using testing::ElementsAre;

constexpr const char* kOneDay = "<Expiration><Days>1</Days></Expiration>";
constexpr const char* kPastDate = "<Expiration><Date>2000-01-01T00:00:00Z</Date></Expiration>";

Call make_rule_call(const std::string& elements, const char* state = "Enabled") {
  return {"PUT", "/bucket?lifecycle=",
          fmt::format("<LifecycleConfiguration><Rule><Status>{}</Status>{}</Rule></LifecycleConfiguration>", state,
                      elements)};
}

class LifecycleTest : public testing::Test, public RaceFixture {
 protected:
  void put_rule(const std::string& filter, const std::string& action) {
    ASSERT_EQ(get_outcome(make_rule_call("<Filter>" + filter + "</Filter>" + action)), "200");
  }

  void put_objects(int count) {
    for (int index = 0; index < count; ++index) run_call({"PUT", fmt::format("/bucket/{}", index), "old"});
  }

  Call make_presigned_v2_call(const char* method, Duration lifetime) {
    const auto expiry = (runtime.get_wall_time() + lifetime).time_since_epoch() / 1s;
    const std::string signature = encode_base64(digests.create_hmac(Algorithm::kSha1, kSecretKey)
                                                    .compute(fmt::format("{}\n\n\n{}\n/bucket/key", method, expiry)));
    const std::string target = fmt::format("/bucket/key?AWSAccessKeyId=first&Expires={}&Signature={}", expiry,
                                           http::encode_component(signature));
    return {method, target, "", {}, ""};
  }

  Call make_v2_form() { return make_form_call(*this, {{"key", "key"}}, "", R"({"bucket":"bucket"},{"key":"key"})"); }

  Call make_v4_form(Duration lifetime) {
    const absl::Time now = absl::FromUnixNanos(runtime.get_wall_time().time_since_epoch().count());
    const std::string date = absl::FormatTime("%Y%m%dT%H%M%SZ", now, absl::UTCTimeZone());
    const std::string scope = date.substr(0, 8) + "/us-east-1/s3/aws4_request";
    Fields fields{{"key", "key"},
                  {"x-amz-algorithm", "AWS4-HMAC-SHA256"},
                  {"x-amz-credential", "first/" + scope},
                  {"x-amz-date", date}};
    std::string conditions = R"({"bucket":"bucket"})";
    for (const auto& [name, value] : fields) conditions += fmt::format(R"(,{{"{}":"{}"}})", name, value);
    const std::string policy = encode_form_policy(runtime.get_wall_time() + lifetime, conditions);
    fields["policy"] = policy;
    fields["x-amz-signature"] = encode_hex(SignatureV4Verifier(digests).derive_key(kSecretKey, scope)->compute(policy));
    return make_form_call(*this, std::move(fields), "", conditions);
  }

  std::vector<std::string> list_keys() { return run_call({"GET", "/bucket"}).get_values("//Key"); }
};

TEST_F(LifecycleTest, KeepsADistantDateAndTakesAMissingTagValueForAnEmptyOne) {
  put_objects(1);
  for (const char* day : {"2262-04-11", "2262-04-12", "9999-12-31"}) {
    put_rule("", fmt::format("<Expiration><Date>{}T00:00:00Z</Date></Expiration>", day));
    simulator.run_for(1min);
    EXPECT_EQ(run_call({"GET", "/bucket?lifecycle="}).get_value("//Date"), fmt::format("{}T00:00:00.000Z", day));
  }
  run_call({"PUT", "/bucket/empty", "data", {{"x-amz-tagging", "state="}}});
  run_call({"PUT", "/bucket/kept", "data", {{"x-amz-tagging", "state=keep"}}});
  EXPECT_EQ(get_outcome(make_rule_call(std::string("<Filter><Tag><Key>state</Key><value>a</value></Tag></Filter>") +
                                       kPastDate)),
            "MalformedXML");
  put_rule("<Tag><Key>state</Key></Tag>", kPastDate);
  simulator.run_for(1min);
  EXPECT_THAT(list_keys(), ElementsAre("0", "kept"));
}

TEST_F(LifecycleTest, RulesFromBeforeTheAbandonmentOfTheirGroupDeleteNothing) {
  put_rule("", kOneDay);
  put_objects(3);
  simulator.run_for(12h);  // The passes store their cursors in later epochs than that of the rules.
  store.abandonment_epoch = 2;
  simulator.run_for(72h);
  EXPECT_EQ(list_keys().size(), 3);
  put_rule("", kOneDay);
  simulator.run_for(1min);
  EXPECT_EQ(list_keys().size(), 0);
}

TEST_F(LifecycleTest, ExpiresOldObjectsAndUploadsWithThePrefixAfterRestarts) {
  put_rule("<Prefix>tmp/</Prefix>", std::string(kOneDay) +
                                        "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></"
                                        "AbortIncompleteMultipartUpload>");
  for (const char* path : {"/bucket/tmp/a", "/bucket/tmp/renewed", "/bucket/tmp0"}) {
    run_call({"PUT", path, "data"});
    simulator.run_task(create_upload(path));
  }
  upload_multipart_object("/bucket/tmp/parts", {"data"});
  restart_gateway(0);
  restart_gateway(1);
  simulator.run_for(23h);
  EXPECT_EQ(count_keys("o") + count_keys("u"), 7);
  for (int round = 0; round < 3; ++round) {
    run_call({"PUT", "/bucket/tmp/renewed", "data"});
    simulator.run_for(12h);
  }
  EXPECT_THAT(list_keys(), ElementsAre("tmp/renewed", "tmp0"));
  EXPECT_THAT(run_call({"GET", "/bucket?uploads="}).get_values("//Key"), ElementsAre("tmp0"));
  EXPECT_EQ(count_keys("p"), 0);
}

TEST_F(LifecycleTest, AppliesEveryConditionOfAnEnabledRule) {
  run_call({"PUT", "/bucket/match", "data", {{"x-amz-tagging", "a=1&b=2"}}});
  run_call({"PUT", "/bucket/small", "", {{"x-amz-tagging", "a=1"}}});
  run_call({"PUT", "/bucket/tag", "data", {{"x-amz-tagging", "a=2"}}});
  ASSERT_EQ(get_outcome(make_rule_call(std::string("<Filter/>") + kPastDate, "Disabled")), "200");
  simulator.run_for(1s);
  put_rule("<And><Tag><Key>a</Key><Value>1</Value></Tag><ObjectSizeGreaterThan>0</ObjectSizeGreaterThan></And>",
           kPastDate);
  simulator.run_for(1s);
  EXPECT_THAT(list_keys(), ElementsAre("small", "tag"));
  EXPECT_EQ(run_call({"GET", "/bucket?lifecycle="}).get_value("//Filter/And/Tag/Key"), "a");
}

TEST_F(LifecycleTest, AcceptsWhatOtherClientsSend) {
  put_objects(1);
  EXPECT_EQ(get_outcome(make_rule_call(std::string("<Filter>tmp/</Filter>") + kPastDate)), "MalformedXML");
  put_rule("\r\n  ", "<Expiration><Date>2000-01-02</Date></Expiration>");
  EXPECT_EQ(run_call({"GET", "/bucket?lifecycle=&withUpdatedAt=true"}).get_value("//Date"), "2000-01-02T00:00:00.000Z");
  EXPECT_EQ(get_outcome({"PUT", "/bucket?tagging=", "<Tagging>\n<TagSet>\n</TagSet>\n</Tagging>"}),
            get_outcome({"PUT", "/bucket?tagging=", "<Tagging><TagSet/></Tagging>"}));
  simulator.run_for(1s);
  EXPECT_THAT(list_keys(), ElementsAre());
}

TEST_F(LifecycleTest, StartsAPassAfterConcurrentWritesOfTheRules) {
  randomize_delays(20ms);
  for (int round = 0; round < 10; ++round) {
    put_objects(1);
    for (int count = 0; count < 8; ++count) start_call(make_rule_call(std::string("<Filter/>") + kPastDate), 0);
    simulator.run_for(1min);
    ASSERT_THAT(list_keys(), ElementsAre()) << round;
  }
}

TEST_F(LifecycleTest, APassStartsBesideThatOfAnotherBucket) {
  put_objects(300);
  run_call({"PUT", "/other"});
  run_call({"PUT", "/other/key", "old"});
  store.max_page_size = 200;
  store.get_delay = [](Step step, const Bytes& /*key*/) { return step == Step::kDelete ? 200ms : 1ms; };
  put_rule("", kPastDate);
  Call call = make_rule_call(std::string("<Filter/>") + kPastDate);
  call.target = "/other?lifecycle=";
  ASSERT_EQ(get_outcome(call), "200");
  simulator.run_for(1s);
  EXPECT_EQ(count_keys("oother/"), 0);
  EXPECT_GT(count_keys("obucket/"), 0);
  simulator.run_for(1min);
  EXPECT_EQ(count_keys("obucket/"), 0);
}

TEST_F(LifecycleTest, APrefixOfWhitespaceIsNotEmpty) {
  for (const char* path : {"/bucket/%20a", "/bucket/b"}) run_call({"PUT", path, "data"});
  put_rule("<Prefix> </Prefix>", kPastDate);
  simulator.run_for(1s);
  EXPECT_THAT(list_keys(), ElementsAre("b"));
}

TEST_F(LifecycleTest, NeverRemovesANewerObject) {
  put_objects(1);
  put_rule("", kOneDay);
  bool is_deleting = false;
  store.get_delay = [&](Step step, const Bytes& /*key*/) {
    is_deleting |= step == Step::kDelete;
    return step == Step::kDelete ? 1000ms : 1ms;
  };
  ASSERT_TRUE(simulator.run_until([&] { return is_deleting; }, 72h));
  run_call({"PUT", "/bucket/0", "new"});
  simulator.run_for(23h);
  EXPECT_EQ(run_call({"GET", "/bucket/0"}).body, "new");
}

// The abort's 204 means that the upload never applied, so the object without tags must remain.
TEST(LifecycleRaceTest, AnUploadWhoseManifestHasExpiredCannotBeAborted) {
  int expired_count = 0;
  for (int step_index = 0;; ++step_index) {
    RaceFixture fixture;
    fixture.run_call({"PUT", "/bucket/key", "old"});
    const std::string upload =
        fixture.simulator.run_task(fixture.create_upload("/bucket/key", {{"x-amz-tagging", "a=1"}}));
    const std::string etag = fixture.run_call({"PUT", RaceFixture::get_part_target(upload, 1), "new"}).fields["etag"];
    if (!fixture.start_stalled_call({"POST", upload, make_completion_body({{1, etag}})}, step_index)) break;
    fixture.crash_stalled_gateway();
    fixture.run_call(
        make_rule_call(std::string("<Filter><Tag><Key>a</Key><Value>1</Value></Tag></Filter>") + kPastDate));
    fixture.simulator.run_for(1s);
    if (fixture.count_keys("o") > 0) continue;
    ++expired_count;
    EXPECT_EQ(fixture.get_outcome({"DELETE", upload}), "NoSuchUpload") << step_index;
  }
  EXPECT_GT(expired_count, 0);
}

TEST_F(LifecycleTest, AGatewayWhoseClockIsFarBehindDatesNoObject) {
  const std::vector<Call> calls{make_presigned_v2_call("PUT", 1h), make_v2_form(), make_v4_form(1h)};
  runtime.set_wall_clock_skew(-8 * 24h);
  for (const Call& call : calls) EXPECT_EQ(run_call(call).status, 403) << call.target << call.body;
  runtime.set_wall_clock_skew(-20min);
  EXPECT_EQ(get_outcome(calls.back()), "RequestTimeTooSkewed");
  EXPECT_EQ(count_keys("o"), 0);
  runtime.set_wall_clock_skew(-10min);
  for (const Call& call : calls) EXPECT_EQ(run_call(call).status / 100, 2) << call.target << call.body;
}

TEST_F(LifecycleTest, OnlyAnUploadHasABoundedLifetime) {
  EXPECT_EQ(get_outcome(make_presigned_v2_call("PUT", 8 * 24h)), "AccessDenied");
  EXPECT_EQ(get_outcome(make_presigned_v2_call("PUT", 7 * 24h)), "200");
  EXPECT_EQ(get_outcome(make_presigned_v2_call("GET", 100 * 24h)), "200");
  EXPECT_EQ(get_outcome(make_v4_form(8 * 24h)), "AccessDenied");
  const Call form = make_v4_form(7 * 24h);
  simulator.run_for(1h);
  EXPECT_EQ(get_outcome(form), "204");
}

TEST_F(LifecycleTest, AWallClockThatJumpsAheadExpiresNothing) {
  put_objects(1);
  put_rule("", "<Expiration><Days>30</Days></Expiration>");
  runtime.set_wall_clock_skew(1000 * 24h);
  simulator.run_for(72h);
  EXPECT_EQ(count_keys("o"), 1);
}

TEST_F(LifecycleTest, APassDeletesConcurrently) {
  put_objects(160);
  store.max_page_size = 100;
  store.get_delay = [](Step step, const Bytes& /*key*/) { return step == Step::kDelete ? 100ms : 1ms; };
  put_rule("", kPastDate);
  simulator.run_for(2s);
  EXPECT_EQ(count_keys("o"), 0);
}

TEST_F(LifecycleTest, APassStopsWhenItsRulesAreDeleted) {
  put_objects(200);
  store.max_page_size = 200;
  put_rule("", kPastDate);
  ASSERT_TRUE(simulator.run_until([&] { return count_keys("o") < 200; }, 1s));
  ASSERT_EQ(run_call({"DELETE", "/bucket?lifecycle="}, 1).status, 204);
  const std::size_t object_count = count_keys("o");
  ASSERT_GT(object_count, 2 * kMaxConcurrentExpiryCount);
  simulator.run_for(24h);
  EXPECT_EQ(count_keys("o"), object_count);
  EXPECT_EQ(get_outcome({"GET", "/bucket?lifecycle="}), "NoSuchLifecycleConfiguration");
}

// The pass pauses in each of its steps, while another gateway disables or deletes the rules.
TEST(LifecycleRaceTest, NothingExpiresAfterTheResponseToAChangeOfTheRules) {
  const std::string elements =
      "<Filter></Filter><AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation>"
      "</AbortIncompleteMultipartUpload>" +
      std::string(kPastDate);
  for (const Call& change : {make_rule_call(elements, "Disabled"), Call{"DELETE", "/bucket?lifecycle="}}) {
    for (int step_index = 0;; ++step_index) {
      RaceFixture fixture;
      fixture.store.max_page_size = 100;
      fixture.runtime.set_wall_clock_skew(-72h);
      fixture.simulator.run_task(fixture.create_upload("/bucket/upload"));
      fixture.runtime.set_wall_clock_skew(0s);
      for (int index = 0; index < 20; ++index) fixture.run_call({"PUT", fmt::format("/bucket/{}", index), "old"});
      ASSERT_EQ(fixture.get_outcome(make_rule_call(elements)), "200");
      int remaining_count = step_index;
      fixture.store.get_delay = [&](Step, const Bytes&) { return remaining_count-- == 0 ? 5000ms : 1ms; };
      const auto count_entries = [&] { return fixture.count_keys("o") + fixture.count_keys("u"); };
      fixture.simulator.run_for(1s);
      if (remaining_count >= 0) {
        EXPECT_EQ(count_entries(), 0);
        break;
      }
      ASSERT_LT(fixture.run_call(change, 1).status, 300) << step_index;
      const std::size_t entry_count = count_entries();
      fixture.simulator.run_for(1min);
      ASSERT_EQ(count_entries(), entry_count) << step_index;
    }
  }
}

// Its pass is stalled in the first deletes.
class StalledPassTest : public LifecycleTest {
 protected:
  void start_stalled_pass(bool is_finalized) {
    put_objects(2);
    put_rule("", kPastDate);
    store.is_finalized = is_finalized;
    store.get_delay = [](Step step, const Bytes&) { return step == Step::kDelete ? 5000ms : 1ms; };
    simulator.run_for(1s);
    store.get_delay = [](Step, const Bytes&) { return 1ms; };
  }
};

TEST_F(StalledPassTest, NothingFollowsRulesThatARecoveryHasDisabled) {
  store.write_timeout = 1min;
  start_stalled_pass(/*is_finalized=*/true);
  restart_gateway(0);
  simulator.run_for(store.write_timeout);
  store.abandonment_epoch = store.get_write_epochs().current;
  put_rule("<Prefix>unrelated</Prefix>", kPastDate);
  simulator.run_for(1min);
  EXPECT_EQ(count_keys("o"), 2);
}

class UnfinalizedLifecycleTest : public StalledPassTest {
 protected:
  void SetUp() override { start_stalled_pass(/*is_finalized=*/false); }
};

TEST_F(UnfinalizedLifecycleTest, NothingFollowsRulesThatAGatewayOfRelease7HasDeleted) {
  restart_gateway(0);
  const auto rules = std::ranges::find_if(
      store.tenants[1], [](const auto& entry) { return entry.first.starts_with('c') && entry.first.ends_with("/l"); });
  ASSERT_TRUE(simulator.run_task(TenantStore(runtime, store, 1).delete_object(rules->first)).ok());
  store.is_finalized = true;
  put_rule("<Prefix>unrelated</Prefix>", kPastDate);
  simulator.run_for(1min);
  EXPECT_EQ(count_keys("o"), 2);
}

TEST_F(UnfinalizedLifecycleTest, NothingExpiresAfterTheResponseToADeletionOfTheRules) {
  ASSERT_EQ(run_call({"DELETE", "/bucket?lifecycle="}, 1).status, 204);
  const std::size_t object_count = count_keys("o");
  simulator.run_for(1min);
  EXPECT_EQ(count_keys("o"), object_count);
}

TEST_F(LifecycleTest, ExpiresObjectsWithTheLongestKeys) {
  store.max_page_size = 100;
  for (int index = 0; index < 20; ++index) run_call({"PUT", fmt::format("/bucket/{:01024}", index), "old"});
  ASSERT_EQ(count_keys("o"), 20);
  put_rule("", kPastDate);
  simulator.run_for(1s);
  EXPECT_EQ(count_keys("o"), 0);
  EXPECT_EQ(count_keys("c"), 1);
}

TEST_F(LifecycleTest, AnotherGatewayFinishesAPassThroughFaults) {
  put_objects(20);
  put_rule("", kPastDate);
  ASSERT_TRUE(simulator.run_until([&] { return count_keys("o") < 12; }, 1s));
  restart_gateway(0);
  int step_count = 0;
  store.get_fault = [&](Step /*step*/, const Bytes& /*key*/) {
    return ++step_count % 23 == 0 ? absl::UnavailableError("") : absl::OkStatus();
  };
  simulator.run_for(kLifecycleInterval - 1h);
  EXPECT_EQ(count_keys("o"), 0);
}

TEST(LifecycleOwnerTest, AnotherGatewayWatchesNewRulesWhoseGatewayIsLost) {
  for (const Duration lifetime : {1s, 3600s}) {
    ServiceFixture fixture;
    fixture.simulator.run_for(2h);  // The listings after the gateways' starts have found nothing.
    ASSERT_EQ(fixture.get_outcome(make_rule_call(std::string("<Filter/>") + kPastDate)), "200");
    fixture.simulator.run_for(lifetime);
    fixture.stop_gateway(0);
    ASSERT_EQ(fixture.run_call({"PUT", "/bucket/key", "data"}, 1).status, 200);
    fixture.simulator.run_for(2h + kLifecycleInterval + 1min);
    EXPECT_EQ(fixture.count_keys("o"), 0) << lifetime / 1s;
  }
}

TEST_F(LifecycleTest, AFailedDeleteDelaysAPassOnlyBriefly) {
  put_objects(60);
  int delete_count = 0;
  store.get_fault = [&](Step step, const Bytes& /*key*/) {
    return step == Step::kDelete && ++delete_count % 7 == 0 ? absl::UnavailableError("") : absl::OkStatus();
  };
  put_rule("", kPastDate);
  simulator.run_for(2min);
  EXPECT_EQ(count_keys("o"), 0);
}

TEST_F(LifecycleTest, TheRulesOfADeletedBucketSpareItsSuccessor) {
  put_rule("", kPastDate);
  ASSERT_EQ(get_outcome({"DELETE", "/bucket"}), "204");
  run_call({"PUT", "/bucket"});
  put_objects(1);
  simulator.run_for(24h);
  EXPECT_EQ(count_keys("o"), 1);
}

TEST_F(LifecycleTest, RefusesWhatItWouldNotDo) {
  const std::string action = kOneDay;
  for (const auto& [elements, outcome] :
       Fields{{action, "MalformedXML"},
              {"<Filter><Prefx>a</Prefx></Filter>" + action, "MalformedXML"},
              {"<Filter>a</Filter>" + action, "MalformedXML"},
              {"<Filter/>", "InvalidRequest"},
              {"<ID>a&#1;</ID><Filter/>" + action, "InvalidArgument"},
              {"<ID>\xff</ID><Filter/>" + action, "InvalidArgument"},
              {"<Prefix>&#2;</Prefix>" + action, "InvalidArgument"},
              {"<Filter><Tag><Key>&#1;</Key><Value/></Tag></Filter>" + action, "InvalidArgument"},
              {"<Filter><Tag><Key>a</Key><Value>&#xFFFF;</Value></Tag></Filter>" + action, "InvalidArgument"},
              {"<Filter/><Expiration><Days>0</Days></Expiration>", "InvalidArgument"},
              {"<Filter/><Expiration><Date>2000-01-01T01:00:00Z</Date></Expiration>", "InvalidArgument"},
              {"<Filter/><Transition><Days>1</Days></Transition>" + action, "NotImplemented"}}) {
    EXPECT_EQ(get_outcome(make_rule_call(elements)), outcome) << elements;
  }
  store.is_finalized = false;
  EXPECT_EQ(get_outcome(make_rule_call("<Filter/>" + action)), "NotImplemented");
  EXPECT_EQ(count_keys("c"), 0);
}

}  // namespace
}  // namespace tierq::s3
