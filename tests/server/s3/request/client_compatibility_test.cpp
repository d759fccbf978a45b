#include "server/s3/auth/authenticator.h"
#include "server/s3/service_fixture.h"

namespace tierq::s3 {
namespace {

TEST_F(ServiceTest, ACopyMayRepeatTheTagCountOfItsSource) {
  run_call({"PUT", "/bucket/key", "data", {{"x-amz-tagging", "a=b"}}});
  EXPECT_EQ(
      get_outcome({"PUT", "/bucket/copy", "", {{"x-amz-copy-source", "bucket/key"}, {"x-amz-tagging-count", "1"}}}),
      "200");
}

TEST_F(ServiceTest, ARepeatedContentLengthIsSignedOnce) {
  const Tenant tenant{.id = 1, .name = "first", .access_key = "first", .secret_key = kSecretKey};
  Fields fields{{"host", "127.0.0.1"}, {"content-length", "5"}, {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}};
  const absl::Time now = absl::FromUnixNanos(runtime.get_wall_time().time_since_epoch().count());
  sign_request(digests, {"first", kSecretKey}, now, "PUT", "/bucket/key", fields);
  Authenticator authenticator(digests, [&](std::string_view /*access_key*/) { return &tenant; });
  for (const std::string_view repeated_value : {"5", "6"}) {
    http::RequestHead head{.method = "PUT", .target = "/bucket/key"};
    for (const auto& [name, value] : fields) head.fields.push_back({name, value});
    head.fields.push_back({"content-length", repeated_value});
    EXPECT_EQ(authenticator.authenticate_request(Request::parse(head).value(), runtime.get_wall_time()).ok(),
              repeated_value == "5");
  }
}

TEST_F(ServiceTest, ADownloadThatIsCutOffCountsAsAServerError) {
  run_call({"PUT", "/bucket/key", make_random_bytes(3 * kStripeSize)});
  EXPECT_EQ(store.last_outcome, RequestOutcome::kOk);
  int read_count = 0;
  store.get_fault = [&](Step step, const Bytes& /*key*/) {
    return step == Step::kRead && ++read_count > 1 ? absl::DataLossError("injected") : absl::OkStatus();
  };
  const Reply reply = run_call({"GET", "/bucket/key"});
  EXPECT_EQ(reply.status, 200);
  EXPECT_EQ(reply.body.size(), kStripeSize);
  EXPECT_EQ(store.last_outcome, RequestOutcome::kServerError);
}

}  // namespace
}  // namespace tierq::s3
