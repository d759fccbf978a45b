#include <gtest/gtest-spi.h>

#include "server/s3/browser/form_call.h"
#include "server/s3/cluster_service_fixture.h"
#include "server/s3/race_fixture.h"

namespace tierq::s3 {
namespace {

constexpr const char* kCorsBody =
    "<CORSConfiguration><CORSRule><AllowedOrigin>https://*.example.org</AllowedOrigin><AllowedMethod>PUT"
    "</AllowedMethod><AllowedMethod>GET</AllowedMethod><AllowedHeader>content-*</AllowedHeader></CORSRule>"
    "</CORSConfiguration>";

class BrowserTest : public testing::Test, public RaceFixture {
 protected:
  static Call make_unsigned_call(std::string method, std::string target, Fields fields = {}) {
    return {std::move(method), std::move(target), "", std::move(fields), ""};
  }

  std::string run_preflight(std::string target, const char* origin, const char* method, const char* headers) {
    const Fields fields{
        {"origin", origin}, {"access-control-request-method", method}, {"access-control-request-headers", headers}};
    return run_call(make_unsigned_call("OPTIONS", std::move(target), fields), 1).get_outcome();
  }

  std::string put_acl(const char* acl) { return get_outcome({"PUT", "/bucket?acl=", "", {{"x-amz-acl", acl}}}); }

  void make_bucket_public() {
    get_first_policy().classes.push_back({.name = "anonymous", .limit = ClassRate{100}});
    ASSERT_EQ(put_acl("public-read"), "200");
  }

  Call make_form(Fields fields, const Bytes& file, const std::string& conditions = "", const std::string& suffix = "") {
    fields.emplace("key", "in/${filename}");
    return make_form_call(*this, std::move(fields), file,
                          R"({"bucket":"bucket"},["starts-with","$key","in/"])" + conditions, suffix);
  }
};

TEST_F(BrowserTest, CorsRulesDecidePreflightsAndResponses) {
  const char* origin = "https://app.example.org";
  EXPECT_EQ(run_preflight("/first:bucket/key", origin, "PUT", ""), "AccessForbidden");
  ASSERT_EQ(get_outcome({"PUT", "/bucket?cors=", kCorsBody}), "200");
  EXPECT_EQ(run_preflight("/first:bucket/key", origin, "PUT", "Content-Type"), "200");
  EXPECT_EQ(run_preflight("/bucket/key?AWSAccessKeyId=first", origin, "PUT", ""), "200");
  EXPECT_EQ(run_preflight("/bucket/key?AWSAccessKeyId=second", origin, "PUT", ""), "AccessForbidden");
  EXPECT_EQ(run_preflight("/bucket/key", origin, "PUT", ""), "AccessForbidden");
  EXPECT_EQ(run_preflight("/first:bucket/key", origin, "DELETE", ""), "AccessForbidden");
  EXPECT_EQ(run_preflight("/first:bucket/key", origin, "PUT", "content-type, other"), "AccessForbidden");
  EXPECT_EQ(run_preflight("/first:bucket/key", "https://example.org", "PUT", ""), "AccessForbidden");
  EXPECT_EQ(run_call({"GET", "/bucket/missing", "", {{"origin", origin}}}).fields["access-control-allow-origin"],
            origin);
  ASSERT_EQ(get_outcome({"DELETE", "/bucket?cors="}), "204");
  EXPECT_EQ(run_preflight("/first:bucket/key", origin, "PUT", ""), "AccessForbidden");
  EXPECT_EQ(get_outcome({"PUT", "/bucket?cors=", "<CORSConfiguration/>"}), "MalformedXML");
  Bytes oversized = kCorsBody;
  oversized.insert(oversized.find("https"), 20'000, 'x');
  EXPECT_EQ(get_outcome({"PUT", "/bucket?cors=", oversized}), "InvalidRequest");
}

TEST_F(BrowserTest, AnUnsignedRequestEndsWithItsConnection) {
  make_bucket_public();
  const Reply reply = run_call(make_unsigned_call("GET", "/first:bucket"));
  EXPECT_EQ(reply.get_outcome(), "200");
  EXPECT_TRUE(reply.is_cancellable);
}

TEST_F(BrowserTest, UnsignedRequestsCauseABoundedNumberOfLookups) {
  make_bucket_public();
  for (int index = 0; index < 100; ++index)
    start_call(make_unsigned_call("GET", fmt::format("/first:b{}/key", index)), 0);
  simulator.run_for(1s);
  EXPECT_EQ(std::ranges::count(outcomes, "AccessDenied"), 16);
  EXPECT_EQ(std::ranges::count(outcomes, "SlowDown"), 84);
}

TEST_F(BrowserTest, RequestsForOtherNamesDoNotBlockAPublicBucketInUse) {
  make_bucket_public();
  const Call listing = make_unsigned_call("GET", "/first:bucket");
  ASSERT_EQ(get_outcome(listing), "200");
  simulator.run_for(1s);
  for (int index = 0; index < 100; ++index) start_call(make_unsigned_call("GET", fmt::format("/first:b{}", index)), 0);
  simulator.run_for(10ms);
  EXPECT_EQ(get_outcome(listing), "200");
}

TEST_F(BrowserTest, SignedCrossOriginRequestsCauseABoundedNumberOfLookups) {
  for (int index = 0; index < 100; ++index)
    start_call({"GET", fmt::format("/b{}/key", index), "", {{"origin", "https://example.org"}}}, 0);
  simulator.run_for(1s);
  EXPECT_EQ(std::ranges::count(outcomes, "NoSuchBucket"), 64);
  EXPECT_EQ(std::ranges::count(outcomes, "SlowDown"), 36);
}

TEST_F(BrowserTest, TheSuccessorOfAPublicBucketIsPrivateAtOnce) {
  make_bucket_public();
  start_call({"DELETE", "/bucket"}, 0);
  simulator.run_for(kBucketLeaseDuration - 20ms);
  ASSERT_EQ(run_call(make_unsigned_call("GET", "/first:bucket"), 1).status, 200);
  ASSERT_TRUE(simulator.run_until([&] { return outcomes.back() == "204"; }, 1s));
  ASSERT_EQ(get_outcome({"PUT", "/bucket"}), "200");
  ASSERT_EQ(get_outcome({"PUT", "/bucket/secret", "data"}), "200");
  EXPECT_EQ(run_call(make_unsigned_call("GET", "/first:bucket/secret"), 1).get_outcome(), "AccessDenied");
}

TEST_F(BrowserTest, AGatewayThatHasMissedTheFinalizationStillMakesABucketPrivate) {
  make_bucket_public();
  store.is_finalized = false;
  EXPECT_EQ(put_acl("public-read"), "NotImplemented");
  EXPECT_EQ(get_outcome({"PUT", "/bucket?cors=", kCorsBody}), "NotImplemented");
  ASSERT_EQ(put_acl("private"), "200");
  EXPECT_EQ(count_keys("c"), 0);
}

TEST_F(BrowserTest, AFormWritesOnlyToTheBucketThatItsPolicyWasCheckedAgainst) {
  Call call = make_form_call(*this, {{"key", "key"}}, "data", R"(["starts-with","$bucket","first"],{"key":"key"})");
  call.target = "/first:first:bucket";
  EXPECT_EQ(get_outcome(call), "InvalidBucketName");
  EXPECT_EQ(count_keys("o"), 0);
}

TEST_F(BrowserTest, OnlyAPublicBucketServesAnonymousReads) {
  run_call({"PUT", "/bucket/key", "data"});
  const Call read = make_unsigned_call("GET", "/first:bucket/key");
  EXPECT_EQ(get_outcome(read), "AccessDenied");
  EXPECT_EQ(put_acl("public-read"), "AccessDenied");  // The tenant lacks the class.
  make_bucket_public();
  EXPECT_EQ(run_call(read, 1).body, "data");
  EXPECT_EQ(run_call(make_unsigned_call("GET", "/first:bucket")).get_value("//Key"), "key");
  for (const auto& [target, method] : Fields{{"/first:bucket/new", "PUT"},
                                             {"/first:bucket/key", "DELETE"},
                                             {"/first:", "GET"},
                                             {"/bucket/key", "GET"},
                                             {"/second:bucket/key", "GET"},
                                             {"/first:bucket?uploads=", "GET"},
                                             {"/first:bucket/key?response-content-type=a", "GET"}}) {
    EXPECT_EQ(get_outcome(make_unsigned_call(method, target)), "AccessDenied") << target;
  }
  EXPECT_EQ(get_outcome({"GET", "/first%3Abucket/key", "", {}, "second"}), "AccessDenied");
  ASSERT_EQ(put_acl("private"), "200");
  EXPECT_EQ(run_call(read, 1).get_outcome(), "AccessDenied");
}

TEST_F(BrowserTest, AnObjectAcceptsPublicReadOnlyInAPublicBucket) {
  const Fields acl{{"x-amz-acl", "public-read"}};
  const std::vector<Call> calls{{"PUT", "/bucket/key", "data", acl},
                                {"PUT", "/bucket/copy", "", {*acl.begin(), {"x-amz-copy-source", "bucket/key"}}},
                                {"POST", "/bucket/key?uploads=", "", acl},
                                make_form({{"acl", "public-read"}}, "data", R"(,{"acl":"public-read"})")};
  for (const Call& call : calls) EXPECT_EQ(get_outcome(call), "NotImplemented") << call.target;
  make_bucket_public();
  for (const Call& call : calls) EXPECT_LT(run_call(call).status, 300) << call.target;
}

TEST_F(BrowserTest, AFormsChecksumIsVerifiedWithoutACondition) {
  EXPECT_EQ(get_outcome(make_form({{"x-amz-checksum-crc32", "rfPzYw=="}}, "other")), "BadDigest");
  EXPECT_EQ(get_outcome(make_form({{"x-amz-checksum-crc32", "rfPzYw=="}}, "data")), "204");
}

TEST_F(BrowserTest, ADelayedAnonymousReadSeesNoObjectOfThePrivateBucket) {
  make_bucket_public();
  store.get_delay = [](Step step, const Bytes& key) {
    return step == Step::kOpen && key == "obucket/secret" ? 2000ms : 1ms;
  };
  start_call(make_unsigned_call("GET", "/first:bucket/secret"), 1);
  simulator.run_for(100ms);
  ASSERT_EQ(put_acl("private"), "200");
  run_call({"PUT", "/bucket/secret", "data"});
  simulator.run_for(5s);
  EXPECT_EQ(outcomes.back(), "AccessDenied");
}

TEST_F(BrowserTest, ADelayedAnonymousReadOfAPartBeginsNoResponseOfThePrivateBucket) {
  make_bucket_public();
  upload_multipart_object("/bucket/key", {"data"});
  const Call read = make_unsigned_call("GET", "/first:bucket/key");
  ASSERT_EQ(run_call(read).body, "data");
  store.get_delay = [](Step step, const Bytes& key) {
    return step == Step::kRead && key.starts_with('p') ? 2000ms : 1ms;
  };
  start_call(read, 1);
  start_call(make_unsigned_call("GET", "/first:bucket/key?partNumber=1"), 1);
  simulator.run_for(100ms);
  ASSERT_EQ(put_acl("private"), "200");
  simulator.run_for(5s);
  EXPECT_THAT(outcomes, testing::ElementsAre("AccessDenied", "AccessDenied"));
}

using KnownIssueAnonymousResponse = BrowserTest;

// The object's lookup outlasts the lease on the ACL. The last check then reads the ACL, and after it the CORS rules.
TEST_F(KnownIssueAnonymousResponse, DoesNotBeginAfterItsBucketBecamePrivate) {
  make_bucket_public();
  run_call({"PUT", "/bucket/key", "data"});
  const auto read_with_slow_lookup = [&](int slow_lookup_index) {
    EXPECT_EQ(put_acl("public-read"), "200");
    simulator.run_for(1s);
    store.get_delay = [slow_lookup_index, index = std::optional<int>()](Step step, const Bytes& key) mutable {
      if (key == "obucket/key" && step == Step::kOpen) {
        index = 0;
        return 500ms;
      }
      return index && key.starts_with('c') && (*index)++ == slow_lookup_index ? 3000ms : 1ms;
    };
    start_call(make_unsigned_call("GET", "/first:bucket/key"), 1);
    simulator.run_for(600ms);
    EXPECT_EQ(put_acl("private"), "200");
    EXPECT_EQ(outcomes.back(), "");
    simulator.run_for(5s);
    return outcomes.back();
  };
  EXPECT_EQ(read_with_slow_lookup(0), "AccessDenied");
  const std::string outcome = read_with_slow_lookup(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "AccessDenied"), "200");
}

using KnownIssuePublicBucket = BrowserTest;

TEST_F(KnownIssuePublicBucket, TheBucketsAclOpensOnlyItsListing) {
  run_call({"PUT", "/bucket/key", "data", {{"x-amz-acl", "private"}}});
  make_bucket_public();
  const std::string outcome = get_outcome(make_unsigned_call("GET", "/first:bucket/key"));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "AccessDenied"), "200");
}

TEST_F(BrowserTest, ASlowLookupOfTheBucketsAccessEndsAtTheRequestsDeadline) {
  make_bucket_public();
  store.get_delay = [](Step /*step*/, const Bytes& key) { return key.starts_with('c') ? 2000ms : 1ms; };
  const Fields preflight{{"origin", "https://example.org"}, {"access-control-request-method", "GET"}};
  for (Call call : {Call{"GET", "/bucket/key", "", {{"origin", "https://example.org"}}},
                    Call{"PUT", "/bucket/key", "", {{"x-amz-acl", "public-read"}}}, Call{"GET", "/bucket?acl="},
                    make_unsigned_call("GET", "/first:bucket/key"),
                    make_unsigned_call("OPTIONS", "/first:bucket/key", preflight)}) {
    call.fields["x-tierq-timeout-ms"] = "500";
    const TimePoint start_time = runtime.now();
    EXPECT_EQ(get_outcome(call), "ServiceUnavailable") << call.method << call.target;
    EXPECT_LE(runtime.now() - start_time, 501ms) << call.method << call.target;
  }
}

TEST_F(BrowserTest, AChangeOfAccessFailsIfItsDeadlinePrecedesTheExpiryOfTheCaches) {
  const TimePoint start_time = runtime.now();
  EXPECT_EQ(get_outcome({"PUT", "/bucket?cors=", kCorsBody, {{"x-tierq-timeout-ms", "100"}}}), "ServiceUnavailable");
  EXPECT_LE(runtime.now() - start_time, 101ms);
}

TEST_F(BrowserTest, AFormStoresItsFile) {
  for (const std::size_t size : {std::uint64_t{0}, std::uint64_t{100'000}, (5 * kMiB) + 1}) {
    const Bytes file = make_random_bytes(size);
    ASSERT_EQ(get_outcome(make_form({{"Content-Type", "a/b"}}, file, R"(,{"content-type":"a/b"})")), "204");
    Reply reply = run_call({"GET", "/bucket/in/a%3Bb"});
    EXPECT_TRUE(reply.body == file) << size;
    EXPECT_EQ(reply.fields["content-type"], "a/b");
  }
}

// A form is parsed before its signature is checked.
TEST_F(BrowserTest, ATruncatedOrCorruptFormIsAClientError) {
  const Call form = make_form({}, "data");
  for (std::size_t offset = 0; offset < form.body.size(); ++offset) {
    Call truncated = form;
    truncated.body.resize(offset);
    const int status = run_call(truncated).status;
    EXPECT_EQ(status / 100, offset < form.body.rfind("--\r\n") ? 4 : 2) << offset;
    for (const char byte : {'\0', '\r', '"', ';', '=', '\xff'}) {
      Call corrupt = form;
      corrupt.body[offset] = byte;
      EXPECT_LT(run_call(corrupt).status, 500) << offset;
    }
  }
}

TEST_F(BrowserTest, AFieldAfterTheFileIsNeverStored) {
  const std::string submit = "--Boundary\r\nContent-Disposition: form-data; name=\"submit\"\r\n\r\nGo\r\n";
  for (const Bytes& file : {Bytes("data"), make_random_bytes(5 * kMiB)}) {
    ASSERT_EQ(get_outcome(make_form({}, file, "", submit)), "204");
    EXPECT_TRUE(run_call({"GET", "/bucket/in/a%3Bb"}).body == file) << file.size();
  }
}

TEST_F(BrowserTest, ThePolicyBoundsTheSizeOfALargeFileExactly) {
  const std::string condition = fmt::format(R"(,["content-length-range",{0},{0}])", 2 * kStripeSize);
  EXPECT_EQ(get_outcome(make_form({}, Bytes((2 * kStripeSize) - 1, 'x'), condition)), "EntityTooSmall");
  EXPECT_EQ(get_outcome(make_form({}, Bytes((2 * kStripeSize) + 1, 'x'), condition)), "EntityTooLarge");
  EXPECT_EQ(count_keys("o"), 0);
  EXPECT_EQ(get_outcome(make_form({}, Bytes(2 * kStripeSize, 'x'), condition)), "204");
}

TEST_F(BrowserTest, AFormMustMeetItsPolicyAndItsKeysScope) {
  add_key("reader", {.is_read_only = true});
  add_key("bound", {.bucket = "bucket", .prefix = "in/other/"});
  EXPECT_EQ(get_outcome(make_form({{"AWSAccessKeyId", "reader"}}, "data")), "AccessDenied");
  EXPECT_EQ(get_outcome(make_form({{"AWSAccessKeyId", "bound"}}, "data")), "AccessDenied");
  EXPECT_EQ(get_outcome(make_form({{"key", "out"}}, "data")), "AccessDenied");
  EXPECT_EQ(get_outcome(make_form({{"x-amz-meta-a", "b"}}, "data")), "AccessDenied");
  EXPECT_EQ(get_outcome(make_form({{"signature", "AAAA"}}, "data")), "SignatureDoesNotMatch");
  EXPECT_EQ(get_outcome(make_form({}, "data", R"(,["content-length-range",0,3])")), "EntityTooLarge");
  EXPECT_EQ(get_outcome(make_form({}, "data", R"(,["content-length-range",5,9])")), "EntityTooSmall");
  EXPECT_EQ(get_outcome(make_form({}, "data", R"(,["unknown","$key","a"])")), "InvalidPolicyDocument");
  EXPECT_EQ(get_outcome(make_form({{"x-ignore-a", Bytes(30'000, 'x')}}, "data")), "MaxPostPreDataLengthExceededError");
  const Call expired = make_form({}, "data");
  simulator.run_for(1h);
  EXPECT_EQ(get_outcome(expired), "AccessDenied");
  EXPECT_EQ(count_keys("o"), 0);
}

TEST_F(BrowserTest, APreflightComparesABoundedNumberOfPatterns) {
  Bytes rules = kCorsBody;
  for (int index = 0; index < 100; ++index)
    rules.insert(rules.find("<AllowedHeader>"), fmt::format("<AllowedHeader>x-{}</AllowedHeader>", index));
  ASSERT_EQ(get_outcome({"PUT", "/bucket?cors=", rules}), "200");
  const auto send_names = [this](int count) {
    std::string names;
    for (int index = 0; index < count; ++index) names += fmt::format("Content-{},", index);
    return run_preflight("/first:bucket/key", "https://app.example.org", "PUT", names.c_str());
  };
  EXPECT_EQ(send_names(50), "200");
  EXPECT_EQ(send_names(1000), "AccessForbidden");
}

TEST_F(BrowserTest, TheCacheReleasesABucketsRulesWhenTheirLeaseEnds) {
  ASSERT_EQ(get_outcome({"PUT", "/bucket?cors=", kCorsBody}), "200");
  BucketCache buckets;
  AccessCache cache(runtime, store, buckets, nullptr);
  const std::weak_ptr<const BucketAccess> access =
      simulator.run_task(cache.find_access(1, "bucket", /*is_trusted=*/true, kNever)).value();
  EXPECT_FALSE(access.expired());
  simulator.run_for(kBucketLeaseDuration);
  EXPECT_TRUE(access.expired());
}

TEST_F(BrowserTest, ExpiredFormsAndKeysOfOtherBucketsDoNotBlockAPublicBucketInUse) {
  make_bucket_public();
  add_key("bound", {.bucket = "other"});
  Call expired = make_form({}, "data");
  expired.fields["origin"] = "https://example.org";
  simulator.run_for(1h);
  for (Call call : {expired, Call{"GET", "", "", {{"origin", "https://example.org"}}, "bound"}}) {
    const Call listing = make_unsigned_call("GET", "/first:bucket");
    ASSERT_EQ(get_outcome(listing), "200");
    simulator.run_for(1s);
    for (int index = 0; index < 100; ++index) {
      call.target = fmt::format("/missing{}", index);
      start_call(call, 0);
    }
    simulator.run_for(10ms);
    EXPECT_EQ(get_outcome(listing), "200") << call.method;
  }
}

TEST_F(BrowserTest, AnObjectRefusesThePrivateAclInAPublicBucket) {
  const Fields acl{{"x-amz-acl", "private"}};
  const std::vector<Call> calls{{"PUT", "/bucket/key", "data", acl},
                                {"PUT", "/bucket/copy", "", {*acl.begin(), {"x-amz-copy-source", "bucket/key"}}},
                                {"POST", "/bucket/key?uploads=", "", acl},
                                {"PUT", "/bucket/key", "data", {{"x-amz-acl", "bucket-owner-full-control"}}},
                                make_form({{"acl", "private"}}, "data", R"(,{"acl":"private"})")};
  for (const Call& call : calls) EXPECT_LT(run_call(call).status, 300) << call.target;
  make_bucket_public();
  for (const Call& call : calls) EXPECT_EQ(get_outcome(call), "NotImplemented") << call.target;
  ASSERT_EQ(put_acl("private"), "200");
  for (const Call& call : calls) EXPECT_LT(run_call(call).status, 300) << call.target;
}

TEST_F(BrowserTest, AnObjectRefusesThePrivateAclWhileAPublicBucketLacksItsClass) {
  make_bucket_public();
  get_first_policy().classes.clear();
  EXPECT_EQ(get_outcome({"PUT", "/bucket/key", "data", {{"x-amz-acl", "private"}}}), "NotImplemented");
}

TEST_F(BrowserTest, SignedUploadsWithAnAclReachAnyNumberOfBuckets) {
  make_bucket_public();
  for (int index = 0; index < 100; ++index) run_call({"PUT", fmt::format("/bucket{}", index)});
  for (int index = 0; index < 100; ++index)
    start_call({"PUT", fmt::format("/bucket{}/key", index), "data", {{"x-amz-acl", "private"}}}, 0);
  simulator.run_for(1s);
  EXPECT_EQ(std::ranges::count(outcomes, "200"), 100);
}

TEST_F(BrowserTest, TheAbandonmentOfABucketsOwnGroupLeavesItsObjectsPrivate) {
  make_bucket_public();
  run_call({"PUT", "/bucket/key", "data"});
  simulator.run_for(store.write_timeout);
  store.abandonment_epoch = store.get_write_epochs().current;
  store.abandoned_key_prefix = "b";
  const Call read = make_unsigned_call("GET", "/first:bucket/key");
  EXPECT_EQ(get_outcome(read), "AccessDenied");

  store.erase_record(1, make_bucket_key("bucket"));
  simulator.run_for(1s);
  EXPECT_EQ(get_outcome({"PUT", "/bucket", "", {{"x-amz-acl", "public-read"}}}), "BucketAlreadyOwnedByYou");
  EXPECT_EQ(get_outcome(read), "AccessDenied");
}

TEST_F(BrowserTest, CreateBucketPublishesNoExistingObject) {
  get_first_policy().classes.push_back({.name = "anonymous", .limit = ClassRate{100}});
  const Call creation{"PUT", "/bucket", "", {{"x-amz-acl", "public-read"}}};
  const Call read = make_unsigned_call("GET", "/first:bucket/key");
  run_call({"PUT", "/bucket/key", "data"});
  EXPECT_EQ(get_outcome(creation), "BucketAlreadyOwnedByYou");
  EXPECT_EQ(get_outcome(read), "AccessDenied");

  run_call({"DELETE", "/bucket/key"});
  EXPECT_EQ(get_outcome(creation), "200");
  run_call({"PUT", "/bucket/key", "data"});
  EXPECT_EQ(get_outcome(creation), "200");
  EXPECT_EQ(get_outcome(read), "200");
}

TEST_F(BrowserTest, TheFileNameReplacesItsVariableInEveryFieldWithinTheSizeLimit) {
  const std::string conditions = R"(,["starts-with","$content-disposition",""],["content-length-range","1","9"])";
  ASSERT_EQ(get_outcome(make_form({{"Content-Disposition", "inline; filename=${filename}"}}, "data", conditions)),
            "204");
  EXPECT_EQ(run_call({"GET", "/bucket/in/a%3Bb"}).fields["content-disposition"], "inline; filename=a;b");
  EXPECT_EQ(get_outcome(make_form({}, "ten bytes.", conditions)), "EntityTooLarge");

  Call form = make_form({{"key", "in/${filename}${filename}${filename}"}}, "data");
  form.body.insert(form.body.find("a;b"), 8000, 'x');
  EXPECT_EQ(get_outcome(form), "MaxPostPreDataLengthExceededError");
}

class ClusterFormTest : public ClusterServiceTest {
 protected:
  Reply run_form(Call form) {
    tenant_.access_key = "first";
    tenant_.secret_key = ServiceFixture::kSecretKey;
    return cluster_->get_simulator().run_task(
        call_service(*service_, cluster_->get_gateway_process(0), "", std::move(form)));
  }
};

// The gateway learns the file's size only at its end, which can be several stripes before that of the form.
TEST_F(ClusterFormTest, StoresAFileWhateverFollowsItsBoundary) {
  ServiceFixture signer;
  const std::string field =
      "--Boundary\r\nContent-Disposition: form-data; name=\"a\"\r\n\r\n" + Bytes(2 * kStripeSize, 'x') + "\r\n";
  for (const std::uint64_t size : {kStripeSize, kStripeSize + 1, (3 * kStripeSize) - 1, 3 * kStripeSize}) {
    for (const std::string& suffix : {std::string(), field}) {
      const Bytes file = make_random_bytes(size);
      Call form = make_form_call(signer, {{"key", "key"}}, file, R"({"bucket":"bucket"},{"key":"key"})", suffix);
      form.body.resize(form.body.size() - 2);  // The last line break is optional.
      ASSERT_EQ(run_form(form).get_outcome(), "204") << size;
      EXPECT_TRUE(run_call({"GET", "/bucket/key"}).body == file) << size;
    }
  }
}

}  // namespace
}  // namespace tierq::s3
