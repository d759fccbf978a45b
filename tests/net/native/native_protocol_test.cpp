#include <gtest/gtest.h>

#include "bench/sim_cluster/sim_cluster.h"
#include "net/native/client.h"
#include "net/rpc/call.h"
#include "scheduling/registry/policies.h"

namespace tierq::native {
namespace {

class NativeProtocolTest : public testing::Test {
 protected:
  // The gateway is not in test mode.
  void SetUp() override {
    ASSERT_EQ(cluster_.start(), absl::OkStatus());
    const Result<Tenant> tenant = cluster_.add_tenant("first");
    ASSERT_TRUE(tenant.ok()) << tenant.status();
    credentials_ = {tenant->access_key, tenant->secret_key};
  }

  template <typename T>
  T run_task(Task<T> task) {
    return cluster_.get_simulator().run_task(std::move(task));
  }

  ObjectRequest make_request(Duration timeout = 10s) {
    return {.credentials = &credentials_, .key = "key", .deadline = process_.now() + timeout};
  }

  Status put_object(const Bytes& data, ObjectRequest request, Layout layout) {
    const auto produce_stripe = [&](std::uint32_t stripe) {
      return data.substr(layout.get_stripe_offset(stripe), layout.get_stripe_size(stripe));
    };
    const auto on_written = [](std::uint32_t /*stripe*/) {};
    return run_task(client_.put_object(std::move(request), layout, produce_stripe, on_written));
  }

  Status put_object(const Bytes& data) { return put_object(data, make_request(), Layout::for_size(data.size())); }

  Result<Bytes> get_object() {
    Bytes data;
    const auto consume_stripe = [&](const Layout& layout, std::uint32_t stripe, std::string_view part) {
      data.resize(layout.size);
      data.replace(layout.get_stripe_offset(stripe), part.size(), part);
    };
    const Status status = run_task(client_.get_object(make_request(), consume_stripe));
    return status.ok() ? Result<Bytes>(data) : status;
  }

  template <typename Request>
  Result<typename Request::Reply> call_gateway(Request request) {
    return run_task(rpc::call(client_.get_peer(), std::move(request), process_.now() + 10s));
  }

  std::unique_ptr<Policy> policy_ = *make_policy("tierq");
  SimCluster cluster_{{.node = {.disk_count = 1}, .gateway = {}}, *policy_};
  SimProcess& process_ = cluster_.add_client();
  rpc::Client rpc_client_{process_, ""};
  Client client_{rpc_client_.get_peer(cluster_.get_gateway_address(0))};
  Credentials credentials_;
};

TEST_F(NativeProtocolTest, StoresObjectsOfAnyNumberOfStripes) {
  for (const std::uint64_t size : {std::uint64_t{0}, 4 * kKiB, kStripeSize, (kStripeWindow + 2) * kStripeSize + 1}) {
    const Bytes data = process_.generate_secret(size);
    ASSERT_EQ(put_object(data), absl::OkStatus());
    const Result<Bytes> result = get_object();
    ASSERT_TRUE(result.ok()) << result.status();
    EXPECT_TRUE(*result == data) << size;
  }
  EXPECT_EQ(run_task(client_.delete_object(make_request())), absl::OkStatus());
  EXPECT_TRUE(absl::IsNotFound(get_object().status()));
}

TEST_F(NativeProtocolTest, SeparatesTenants) {
  ASSERT_EQ(put_object("data"), absl::OkStatus());
  const Result<Tenant> other = cluster_.add_tenant("second");
  ASSERT_TRUE(other.ok());
  credentials_.secret_key = other->secret_key;
  EXPECT_TRUE(absl::IsUnauthenticated(get_object().status()));
  credentials_.access_key = other->access_key;
  EXPECT_TRUE(absl::IsNotFound(get_object().status()));
}

TEST_F(NativeProtocolTest, EnforcesTheScopeOfAKey) {
  const Bytes data(2 * kStripeSize, 'x');
  ASSERT_EQ(put_object(data), absl::OkStatus());
  std::uint64_t nonce = 0;
  const auto use_key = [&](const KeyScope& scope) {
    const TenantChange change{
        .action = TenantAction::kAddKey, .name = "first", .key_scope = scope, .key_nonce = ++nonce};
    const AddedKey key = run_task(cluster_.get_admin().change_tenants({change})).value().front().added_keys.back();
    credentials_ = {key.access_key, key.secret_key};
    cluster_.get_simulator().run_for(100ms);
  };
  using enum absl::StatusCode;
  const auto expect_codes = [&](absl::StatusCode read_code, absl::StatusCode write_code) {
    EXPECT_EQ(get_object().status().code(), read_code);
    EXPECT_EQ(run_task(client_.list_keys(make_request())).status().code(), read_code);
    EXPECT_EQ(run_task(client_.delete_object(make_request())).code(), write_code);
    EXPECT_EQ(put_object(data).code(), write_code);
  };
  use_key({.is_read_only = true});
  expect_codes(kOk, kPermissionDenied);
  use_key({.bucket = "bucket"});
  expect_codes(kPermissionDenied, kPermissionDenied);
  use_key({.expiry_time = process_.get_wall_time().time_since_epoch() + 5s});
  expect_codes(kOk, kOk);
  cluster_.get_simulator().run_for(5s);
  expect_codes(kUnauthenticated, kUnauthenticated);
}

TEST_F(NativeProtocolTest, RefusesScaledObjectsAndPreloadingOutsideTestMode) {
  EXPECT_TRUE(absl::IsPermissionDenied(put_object("data", make_request(), {.size = 4, .modeled_size = kMiB})));
  ObjectRequest request = make_request();
  request.preload = true;
  EXPECT_TRUE(absl::IsPermissionDenied(put_object("data", request, Layout::for_size(4))));
}

TEST_F(NativeProtocolTest, AuthenticatesAgainAfterAGatewayRestart) {
  ASSERT_EQ(put_object("data"), absl::OkStatus());
  ASSERT_EQ(cluster_.restart_process(cluster_.get_gateway_process(0)), absl::OkStatus());
  ASSERT_EQ(cluster_.wait_until_serving(), absl::OkStatus());
  cluster_.get_simulator().run_for(1s);
  EXPECT_EQ(get_object().value_or("missing"), "data");
}

TEST_F(NativeProtocolTest, DropsARequestThatExpiredWhileTheGatewayWasPaused) {
  ASSERT_EQ(put_object("old"), absl::OkStatus());
  cluster_.pause_process(cluster_.get_gateway_process(0));
  EXPECT_TRUE(absl::IsDeadlineExceeded(put_object("new", make_request(300ms), Layout::for_size(3))));
  cluster_.resume_process(cluster_.get_gateway_process(0));
  cluster_.get_simulator().run_for(1s);
  EXPECT_EQ(get_object().value_or("missing"), "old");
}

TEST_F(NativeProtocolTest, ADrainingGatewayFinishesAnOpenStreamAndRefusesNewRequests) {
  Gateway& gateway = cluster_.get_gateway(0);
  const Layout layout = Layout::for_size(3 * kStripeSize);
  const auto produce_stripe = [](std::uint32_t /*stripe*/) { return Bytes(kStripeSize, 'x'); };
  const auto on_written = [&](std::uint32_t stripe) {
    if (stripe == 0) gateway.start_drain();
    EXPECT_TRUE(gateway.has_requests());
  };
  EXPECT_EQ(run_task(client_.put_object(make_request(), layout, produce_stripe, on_written)), absl::OkStatus());
  EXPECT_TRUE(is_busy(get_object().status()));
  EXPECT_FALSE(gateway.has_requests());
}

TEST_F(NativeProtocolTest, RefusesToCommitAnIncompleteObject) {
  const Result<Challenge> challenge = call_gateway(GetChallenge{});
  ASSERT_TRUE(challenge.ok());
  const Bytes stripe(kStripeSize, 'x');
  const Result<PutReply> reply =
      call_gateway(Put{.header = {.access_key = credentials_.access_key,
                                  .proof = compute_proof(credentials_.secret_key, challenge->nonce),
                                  .key = "key",
                                  .timeout = 10s},
                       .layout = Layout::for_size(3 * kStripeSize),
                       .data = stripe});
  ASSERT_TRUE(reply.ok()) << reply.status();
  EXPECT_TRUE(call_gateway(WriteStripe{reply->stream_id, 2, stripe}).ok());
  EXPECT_TRUE(absl::IsInvalidArgument(call_gateway(WriteStripe{reply->stream_id, 2, stripe}).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(call_gateway(WriteStripe{reply->stream_id, 1, "short"}).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(call_gateway(Commit{reply->stream_id}).status()));
  EXPECT_TRUE(absl::IsNotFound(get_object().status()));
}

}  // namespace
}  // namespace tierq::native
