// A gateway has committed a manifest, and has died before it closed the upload.
#include <string>
#include <utility>

#include "server/s3/race_fixture.h"

namespace tierq::s3 {
namespace {

constexpr const char* kPath = "/bucket/a/key";

class UnclosedUploadFixture : public RaceFixture {
 public:
  UnclosedUploadFixture() {
    store.write_timeout = 1min;
    const std::string upload = simulator.run_task(create_upload(kPath));
    const std::string etag = run_call({"PUT", get_part_target(upload, 1), "part"}).fields["etag"];
    completion = {"POST", upload, make_completion_body({{1, etag}})};
    const auto no_fault = std::exchange(store.get_fault, [](Step step, const Bytes&) {
      return step == Step::kDelete ? absl::UnavailableError("the gateway has crashed") : absl::OkStatus();
    });
    EXPECT_EQ(get_outcome(completion), "ServiceUnavailable");
    EXPECT_EQ(count_keys("o") + count_keys("u"), 2);
    store.get_fault = no_fault;
  }

  // A plain write that does nothing after its commit.
  void replace_manifest() {
    TenantStore tenant_store(runtime, store, 1);
    const Bytes metadata = encode_stored(ObjectMetadata{.size = 5});
    EXPECT_TRUE(simulator.run_task(tenant_store.put_object("obucket/a/key", "other", metadata)).ok());
  }

  Task<> store_reply(Call call, Reply& reply) { reply = co_await send_call(std::move(call), 1); }

  Call completion;
};

class ManifestVerifierTest : public testing::Test, public UnclosedUploadFixture {};

TEST(ManifestExposureTest, NoRetryAppliesAnObjectThatAnyResponseHasShown) {
  const std::vector<std::pair<Call, int>> cases = {
      {{"GET", kPath}, 200},
      {{"GET", kPath, "", {{"if-none-match", "*"}}}, 304},
      {{"GET", kPath, "", {{"range", "bytes=9-"}}}, 416},
      {{"GET", "/bucket/a/key?acl="}, 200},
      {{"GET", "/bucket/a/key?attributes=", "", {{"x-amz-object-attributes", "ETag"}}}, 200},
      {{"HEAD", kPath}, 200},
      {{"GET", "/bucket"}, 200},
      {{"GET", "/bucket?delimiter=%2F"}, 200},
      {{"GET", "/bucket?versions="}, 200},
      {{"PUT", kPath, "", {{"if-none-match", "*"}}}, 412},
      {{"PUT", kPath, "", {{"if-match", "*"}}}, 200},
      {{"PUT", "/bucket/copy", "", {{"x-amz-copy-source", kPath}}}, 200},
      {{"DELETE", "/bucket"}, 409}};
  for (const auto& [call, expected_status] : cases) {
    SCOPED_TRACE(fmt::format("{} {} {}", call.method, call.target, expected_status));
    UnclosedUploadFixture fixture;
    EXPECT_EQ(fixture.run_call(call, 1).status, expected_status);
    fixture.replace_manifest();
    fixture.simulator.run_for(3min);
    EXPECT_EQ(fixture.get_outcome(fixture.completion), "NoSuchUpload");
    EXPECT_EQ(fixture.run_call({"GET", kPath}).body, "other");
  }
}

TEST(ManifestExposureTest, AStalledReadShowsNoObjectOfAnAbortedUpload) {
  for (const bool is_listing : {false, true}) {
    UnclosedUploadFixture fixture;
    bool is_stalled = false;
    fixture.store.get_delay = [&](Step, const Bytes& key) -> Duration {
      return key.starts_with(kUploadKeyPrefix) && !std::exchange(is_stalled, true) ? 5s : 1ms;
    };
    Reply reply;
    TaskScope scope;
    scope.spawn(fixture.store_reply({"GET", is_listing ? "/bucket" : kPath}, reply));
    fixture.simulator.run_for(1s);
    fixture.replace_manifest();
    EXPECT_EQ(fixture.get_outcome({"DELETE", fixture.completion.target}), "204");
    fixture.simulator.run_for(10s);
    EXPECT_EQ(is_listing ? reply.get_value("//Contents/Size") : reply.body, is_listing ? "5" : "other");
  }
}

TEST_F(ManifestVerifierTest, AnUploadWhoseObjectNoResponseHasShownKeepsItsParts) {
  EXPECT_EQ(get_outcome({"PUT", kPath, "other"}), "200");
  simulator.run_for(72h);
  EXPECT_EQ(run_call({"GET", kPath}).body, "other");
  EXPECT_EQ(get_outcome(completion), "200");
  EXPECT_EQ(run_call({"GET", kPath}).body, "part");
}

TEST_F(ManifestVerifierTest, AReadFailsIfItCannotCloseTheUpload) {
  store.get_fault = [](Step step, const Bytes&) {
    return step == Step::kDelete ? absl::UnavailableError("no commit quorum") : absl::OkStatus();
  };
  EXPECT_EQ(get_outcome({"GET", kPath}), "ServiceUnavailable");
  EXPECT_EQ(run_call({"HEAD", kPath}).status, 503);
  EXPECT_EQ(get_outcome({"GET", "/bucket"}), "ServiceUnavailable");
}

TEST_F(ManifestVerifierTest, AGatewayVerifiesAManifestOnceAndFreeOfCharge) {
  store.priced_step_count = 0;
  EXPECT_EQ(run_call({"HEAD", kPath}).status, 200);
  EXPECT_EQ(store.priced_step_count, 1);
  store.get_fault = [](Step, const Bytes& key) {
    return key.starts_with(kUploadKeyPrefix) ? absl::UnavailableError("no read quorum") : absl::OkStatus();
  };
  EXPECT_EQ(run_call({"GET", kPath}).body, "part");
}

}  // namespace
}  // namespace tierq::s3
