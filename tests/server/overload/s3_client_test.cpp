#include <absl/strings/match.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <functional>

#include "bench/sim_cluster/sim_cluster.h"
#include "control/placement/price.h"
#include "scheduling/registry/policies.h"
#include "server/s3/object/pipeline.h"
#include "server/s3/request/xml.h"
#include "server/s3/request_signer.h"
#include "server/s3/s3_server.h"
#include "server/s3/service.h"

// Clients that are throttled, slow or gone, against the S3 service of a simulated cluster.
namespace tierq::s3 {
namespace {

// The defaults of the AWS CLI, version 2.
constexpr std::uint64_t kPartSize = 8 * kMiB;
constexpr std::size_t kPartConcurrency = 10;
constexpr Duration kClientTimeout = 60s;

struct Call {
  std::string method;
  std::string target;
  std::uint64_t body_size = 0;  // Of zeros, unless `body` is set.
  Fields fields;
  Bytes body;
  std::uint64_t bytes_per_second = 0;  // In either direction; 0 for no bound.
  Duration timeout = kClientTimeout;   // For the response's head, from the end of the body.
};

struct Reply {
  int status = 0;  // 0 if the client hung up.
  std::string fields;
  std::string text;  // The start of the body.
  std::uint64_t body_size = 0;
};

class ScriptedExchange final : public http::Exchange {
 public:
  ScriptedExchange(Runtime& runtime, const Call& call, absl::AnyInvocable<void()> cancel)
      : runtime_(runtime),
        call_(call),
        head_{.method = call.method, .target = call.target, .content_length = call.body_size},
        cancellation_(runtime, std::move(cancel)),
        timeout_(runtime.get_timers(), [this] { cancellation_.request_cancel(); }) {
    for (const auto& [name, value] : call.fields) head_.fields.push_back({name, value});
    timeout_.start_at(runtime.now() + call.timeout);
  }

  [[nodiscard]] const http::RequestHead& get_request() const override { return head_; }
  Cancellation* get_cancellation() override { return &cancellation_; }

  Task<Result<std::size_t>> read_body(std::span<char> buffer) override {
    const auto size = std::min<std::uint64_t>({buffer.size(), call_.body_size - read_size_, 256 * kKiB});
    co_await wait_for_transfer(size);
    std::ranges::fill(buffer.first(size), '\0');
    if (!call_.body.empty()) call_.body.copy(buffer.data(), size, read_size_);
    read_size_ += size;
    timeout_.start_at(runtime_.now() + call_.timeout);
    co_return size;
  }

  Task<Status> send_head(http::ResponseHead head, std::uint64_t /*length*/, std::string_view prefix) override {
    timeout_.cancel();
    if (!cancellation_.is_requested()) reply = {head.status, head.fields, std::string(prefix.substr(0, kKiB))};
    return send_body(prefix);
  }

  Task<Status> send_body(std::string_view data) override {
    co_await wait_for_transfer(data.size());
    reply.body_size += data.size();
    co_return absl::OkStatus();
  }

  Reply reply;

 private:
  Task<> wait_for_transfer(std::size_t size) {
    if (call_.bytes_per_second == 0) co_return;
    co_await sleep_for(runtime_, from_seconds(static_cast<double>(size) / static_cast<double>(call_.bytes_per_second)));
  }

  Runtime& runtime_;
  const Call& call_;
  http::RequestHead head_;
  std::uint64_t read_size_ = 0;
  Cancellation cancellation_;
  Timer timeout_;
};

std::string find_between(const std::string& text, std::string_view prefix, std::string_view suffix) {
  const std::size_t begin = text.find(prefix) + prefix.size();
  return text.substr(begin, text.find(suffix, begin) - begin);
}

class S3ClientTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(cluster_.start(), absl::OkStatus());
    Gateway& gateway = cluster_.get_gateway(0);
    gateway.start_usage_reports();
    service_.emplace(runtime_, gateway.get_objects(), make_tenant_lookup(gateway));
  }

  // The tenant has the objects "small" and "large", unless `large_size` is 0.
  Tenant add_tenant(const std::string& name, const TenantPolicy& policy, std::uint64_t large_size = 0) {
    const Tenant tenant = cluster_.add_tenant(name, policy).value();
    const Fields preload{{"x-tierq-preload", "1"}};
    EXPECT_EQ(run_call(tenant, {"PUT", "/bucket", 0, preload}).status, 200);
    EXPECT_EQ(run_call(tenant, {"PUT", "/bucket/small", 4 * kKiB, preload}).status, 200);
    EXPECT_EQ(run_call(tenant, {"PUT", "/bucket/large", large_size, preload}).status, 200);
    return tenant;
  }

  Task<Reply> send_call(Tenant tenant, Call call) {
    call.body_size += call.body.size();
    call.fields.insert({{"host", "127.0.0.1"}, {"x-amz-content-sha256", "UNSIGNED-PAYLOAD"}});
    sign_request(digests_, {tenant.access_key, tenant.secret_key}, absl::FromChrono(runtime_.get_wall_time()),
                 call.method, call.target, call.fields);
    Signal ended(runtime_);
    ScriptedExchange exchange(runtime_, call, [&] { ended.notify(); });
    TaskScope handler;
    handler.spawn(handle_exchange(exchange, ended));
    co_await ended.wait();
    co_return exchange.reply;
  }

  Task<> handle_exchange(http::Exchange& exchange, Signal& ended) {
    co_await service_->handle_exchange(exchange);
    ended.notify();
  }

  Reply run_call(const Tenant& tenant, Call call) { return simulator_.run_task(send_call(tenant, std::move(call))); }

  // Each call has one attempt.
  Task<std::vector<Reply>> send_calls(Tenant tenant, std::vector<Call> calls, std::size_t concurrency) {
    Pipeline<Reply> pipeline(runtime_);
    std::vector<Reply> replies;
    for (std::size_t next = 0; replies.size() < calls.size(); replies.push_back(co_await pipeline.take_result())) {
      while (next < calls.size() && pipeline.get_size() < concurrency) {
        pipeline.start_task(send_call(tenant, calls[next++]));
      }
    }
    co_return replies;
  }

  // Sends `call` again and again, `interval` after each outcome.
  Task<> repeat_call(Tenant tenant, Call call, Duration interval, std::vector<std::pair<Reply, Duration>>& outcomes) {
    while (true) {
      const TimePoint start_time = runtime_.now();
      Reply reply = co_await send_call(tenant, call);
      outcomes.emplace_back(std::move(reply), runtime_.now() - start_time);
      co_await sleep_for(runtime_, interval);
    }
  }

  Task<> record_call(Tenant tenant, Call call) {
    const TimePoint start_time = runtime_.now();
    Reply reply = co_await send_call(std::move(tenant), std::move(call));
    outcomes_.emplace_back(std::move(reply), runtime_.now() - start_time);
  }

  // Sends `call` every `interval`, whatever the replies.
  Task<> spawn_calls(Tenant tenant, Call call, Duration interval) {
    while (true) {
      tasks_.spawn(record_call(tenant, call));
      co_await sleep_for(runtime_, interval);
    }
  }

  // Of 10 uploads, while another client of the tenant fills the queue for memory and cancels its uploads at `timeout`.
  std::int64_t count_failed_uploads_beside_cancellations(Duration timeout) {
    const Tenant tenant = add_tenant("limited", {.limit = 300});
    tasks_.spawn(spawn_calls(
        tenant, {.method = "PUT", .target = "/bucket/cancelled", .body_size = 3 * kMiB, .timeout = timeout}, 30ms));
    simulator_.run_for(25s);
    const std::vector<Call> uploads(10, {"PUT", "/bucket/file", 3 * kMiB});
    const std::vector<Reply> replies = simulator_.run_task(send_calls(tenant, uploads, 5));
    tasks_.cancel_all();
    return std::ranges::count_if(replies, [](const Reply& reply) { return reply.status != 200; });
  }

  // Sends `make_call(number)` at twice the limit of `policy` for `duration`, whatever the replies. In each 10 s but the
  // first, whole requests must complete at the reserved rate. A whole response has `body_size` bytes. `outcomes_` keeps
  // the last 10 s.
  void expect_reservation_at_twice_the_limit(const Tenant& tenant, const TenantPolicy& policy, Duration duration,
                                             std::uint64_t body_size, const std::function<Call(int)>& make_call) {
    const double start_units = get_charged_units();
    ASSERT_EQ(run_call(tenant, make_call(1)).status / 100, 2);
    const double price = get_charged_units() - start_units;
    const Duration interval = from_seconds(price / (2 * policy.limit.value_or(0)));
    int number = 1;
    for (Duration time{}; time < duration; time += 10s) {
      outcomes_.clear();
      for (const TimePoint end = runtime_.now() + 10s; runtime_.now() < end; simulator_.run_for(interval))
        tasks_.spawn(record_call(tenant, make_call(++number)));
      const auto success_count = std::ranges::count_if(outcomes_, [&](const auto& outcome) {
        return outcome.first.status / 100 == 2 && outcome.first.body_size == body_size;
      });
      if (time > 0s) EXPECT_GE(static_cast<double>(success_count) * price, 10 * policy.reservation) << to_seconds(time);
    }
    tasks_.cancel_all();
  }

  [[nodiscard]] double get_refused_fraction() const {
    const auto count = std::ranges::count_if(
        outcomes_, [](const auto& outcome) { return absl::StrContains(outcome.first.text, "SlowDown"); });
    return static_cast<double>(count) / static_cast<double>(outcomes_.size());
  }

  // Writes the object "file" by a multipart upload with one part.
  void upload_one_part(const Tenant& tenant, std::uint64_t size) {
    const std::string id = find_between(run_call(tenant, {"POST", "/bucket/file?uploads="}).text, "<UploadId>", "<");
    const Reply part = run_call(tenant, {"PUT", "/bucket/file?partNumber=1&uploadId=" + id, size});
    const Bytes body = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" +
                       find_between(part.fields, "ETag: ", "\r") + "</ETag></Part></CompleteMultipartUpload>";
    ASSERT_EQ(run_call(tenant, {"POST", "/bucket/file?uploadId=" + id, 0, {}, body}).status, 200);
  }

  // In I/O units, since the start of the gateway.
  double get_charged_units() {
    const auto service = cluster_.get_gateway(0).get_usage().service;
    return to_io_units({}, service[0] + service[1] + service[2]);
  }

  std::unique_ptr<Policy> policy_ = *make_policy("tierq");
  SimCluster cluster_{
      {.node = {.disk_count = 2, .test_mode = true}, .gateway = {.test_mode = true, .buffer_memory = 64 * kMiB}},
      *policy_};
  Simulator& simulator_ = cluster_.get_simulator();
  SimProcess& runtime_ = cluster_.get_gateway_process(0);
  DigestFactory digests_;
  std::optional<Service> service_;
  std::vector<std::pair<Reply, Duration>> outcomes_;
  std::vector<std::pair<Reply, Duration>> other_outcomes_;
  TaskScope tasks_;
};

TEST_F(S3ClientTest, CopiesALargeFileUpAndDownAtThePaceOfTheLimit) {
  constexpr std::uint64_t kSize = 100 * kMiB;
  constexpr double kLimit = 50;
  const Tenant tenant = add_tenant("limited", {.limit = kLimit});
  const TimePoint start_time = runtime_.now();
  const std::string id = find_between(run_call(tenant, {"POST", "/bucket/file?uploads="}).text, "<UploadId>", "<");
  std::vector<Call> uploads;
  std::vector<Call> downloads;
  for (std::uint64_t offset = 0; offset < kSize; offset += kPartSize) {
    const std::uint64_t size = std::min(kPartSize, kSize - offset);
    uploads.push_back({"PUT", fmt::format("/bucket/file?partNumber={}&uploadId={}", uploads.size() + 1, id), size});
    downloads.push_back({"GET", "/bucket/file", 0, {{"range", fmt::format("bytes={}-{}", offset, offset + size - 1)}}});
  }
  Bytes parts;
  for (int number = 1; const Reply& reply : simulator_.run_task(send_calls(tenant, uploads, kPartConcurrency))) {
    ASSERT_EQ(reply.status, 200) << reply.text;
    parts += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", number++,
                         find_between(reply.fields, "ETag: ", "\r"));
  }
  const Bytes body = "<CompleteMultipartUpload>" + parts + "</CompleteMultipartUpload>";
  ASSERT_EQ(run_call(tenant, {"POST", "/bucket/file?uploadId=" + id, 0, {}, body}).status, 200);

  std::uint64_t downloaded_size = 0;
  for (const Reply& reply : simulator_.run_task(send_calls(tenant, downloads, kPartConcurrency))) {
    ASSERT_EQ(reply.status, 206) << reply.text;
    downloaded_size += reply.body_size;
  }
  EXPECT_EQ(downloaded_size, kSize);
  EXPECT_NEAR(get_charged_units() / to_seconds(runtime_.now() - start_time), kLimit, kLimit / 10);
}

// The limit pays for about one stripe per second, so 100 ranges exceed `kClientTimeout`.
TEST_F(S3ClientTest, AnswersThrottledRangesOfAMultipartObjectWithinTheReadTimeout) {
  const Tenant tenant = add_tenant("limited", {.limit = 20});
  const std::string id = find_between(run_call(tenant, {"POST", "/bucket/file?uploads="}).text, "<UploadId>", "<");
  const Reply part = run_call(tenant, {"PUT", "/bucket/file?partNumber=1&uploadId=" + id, 2 * kStripeSize});
  const Bytes body = "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>" +
                     find_between(part.fields, "ETag: ", "\r") + "</ETag></Part></CompleteMultipartUpload>";
  ASSERT_EQ(run_call(tenant, {"POST", "/bucket/file?uploadId=" + id, 0, {}, body}).status, 200);

  std::map<int, int> status_counts;
  for (const std::uint64_t offset : {std::uint64_t{0}, kStripeSize}) {
    const Fields range{{"range", fmt::format("bytes={}-{}", offset, offset + kStripeSize - 1)}};
    for (int client = 0; client < 100; ++client) {
      tasks_.spawn(repeat_call(tenant, {"GET", "/bucket/file", 0, range}, 1s, outcomes_));
      simulator_.run_for(20ms);
    }
    simulator_.run_for(90s);
    tasks_.cancel_all();
    for (const auto& [reply, latency] : std::exchange(outcomes_, {})) ++status_counts[reply.status];
  }
  const int timeout_count = status_counts[0];
  EXPECT_EQ(timeout_count, 0);
  EXPECT_GE(status_counts[206], 150);
}

TEST_F(S3ClientTest, AnswersThrottledGetsOfASmallMultipartObjectWithinTheReadTimeout) {
  const Tenant tenant = add_tenant("limited", {.limit = 20});
  upload_one_part(tenant, kStripeSize);
  for (int client = 0; client < 100; ++client) {
    tasks_.spawn(repeat_call(tenant, {"GET", "/bucket/file"}, 1s, outcomes_));
    simulator_.run_for(20ms);
  }
  simulator_.run_for(90s);
  std::map<int, int> status_counts;
  for (const auto& [reply, latency] : outcomes_) ++status_counts[reply.status];
  EXPECT_EQ(status_counts[0], 0);
  EXPECT_GE(status_counts[200], 75);
}

// Transfers keep four fifths of the limit, and the tenant's other requests get the rest.
TEST_F(S3ClientTest, GetsOfASmallMultipartObjectShareTheLimitWithTransfers) {
  constexpr std::size_t kRangeCount = 10;
  const Tenant tenant = add_tenant("limited", {.limit = 100}, kPartSize);
  upload_one_part(tenant, kStripeSize);
  const std::vector<Call> ranges(kRangeCount,
                                 {"GET", "/bucket/large", 0, {{"range", fmt::format("bytes=0-{}", kPartSize - 1)}}});
  TimePoint start_time = runtime_.now();
  simulator_.run_task(send_calls(tenant, ranges, kPartConcurrency));
  const Duration uncontended_duration = runtime_.now() - start_time;

  for (int client = 0; client < 30; ++client)
    tasks_.spawn(repeat_call(tenant, {"GET", "/bucket/file"}, 10ms, outcomes_));
  simulator_.run_for(20s);
  outcomes_.clear();
  start_time = runtime_.now();
  for (const Reply& reply : simulator_.run_task(send_calls(tenant, ranges, kPartConcurrency)))
    EXPECT_EQ(reply.body_size, kPartSize) << reply.text;
  EXPECT_LT(runtime_.now() - start_time, uncontended_duration * 3 / 2);
  const auto success_count =
      std::ranges::count_if(outcomes_, [](const auto& outcome) { return outcome.first.status == 200; });
  EXPECT_GE(success_count, kRangeCount * kPartSize / kStripeSize / 8);
}

// `aws s3 cp` begins with one of these requests. The limit admits only a sixth of the GETs.
TEST_F(S3ClientTest, AdmitsTheFirstRequestOfACopyBesideThrottledMultipartGets) {
  const Tenant tenant = add_tenant("limited", {.limit = 25});
  upload_one_part(tenant, 4 * kMiB);
  for (int client = 0; client < 30; ++client) {
    tasks_.spawn(repeat_call(tenant, {"GET", "/bucket/file"}, 1s, outcomes_));
    simulator_.run_for(370ms);
  }
  simulator_.run_for(30s);
  for (int count = 0; count < 5; ++count) {
    for (const Call& call : {Call{"POST", "/bucket/key?uploads="}, Call{"HEAD", "/bucket/file"}}) {
      EXPECT_EQ(run_call(tenant, call).status, 200) << call.method;
      simulator_.run_for(700ms);
    }
  }
}

TEST_F(S3ClientTest, RequestsWithAnExactPriceDoNotStarveMultipartGets) {
  const Tenant tenant = add_tenant("limited", {.limit = 25});
  upload_one_part(tenant, 4 * kMiB);
  for (int client = 0; client < 30; ++client) {
    tasks_.spawn(repeat_call(tenant, {"GET", "/bucket/file"}, 1s, outcomes_));
    for (int count = 0; count < 3; ++count)
      tasks_.spawn(repeat_call(tenant, {"HEAD", "/bucket/small"}, 10ms, other_outcomes_));
    simulator_.run_for(370ms);
  }
  outcomes_.clear();
  simulator_.run_for(60s);
  // The whole limit pays for 28 GETs.
  EXPECT_GE(std::ranges::count_if(outcomes_, [](const auto& outcome) { return outcome.first.status == 200; }), 18);
}

const TenantPolicy kThrottledPolicy{.reservation = 100, .limit = 125};

// A part's pointer follows its data.
TEST_F(S3ClientTest, PartsAboveTheLimitCompleteAtTheReservedRate) {
  for (const bool is_announced : {true, false}) {
    const Tenant tenant = add_tenant(is_announced ? "announced" : "unannounced", kThrottledPolicy);
    const std::string id = find_between(run_call(tenant, {"POST", "/bucket/file?uploads="}).text, "<UploadId>", "<");
    expect_reservation_at_twice_the_limit(tenant, kThrottledPolicy, is_announced ? 30s : 110s, 0, [&](int number) {
      Call call{"PUT", fmt::format("/bucket/file?partNumber={}&uploadId={}", number, id), 1};
      call.fields = {{"x-tierq-modeled-size", std::to_string(kMiB)}};
      if (is_announced) call.fields.emplace("x-tierq-timeout-ms", "5000");
      return call;
    });
    EXPECT_GT(get_refused_fraction(), 0.4);
  }
}

TEST_F(S3ClientTest, RangesAboveTheLimitCompleteAtTheReservedRate) {
  constexpr std::uint64_t kSize = 4 * kMiB;
  const Tenant tenant = add_tenant("limited", kThrottledPolicy, 2 * kSize);
  upload_one_part(tenant, kSize);
  for (const auto& [target, offset] :
       {std::pair{"/bucket/large", 0UL}, {"/bucket/large", kSize}, {"/bucket/file", 0}}) {
    SCOPED_TRACE(fmt::format("{} at offset {}", target, offset));
    const Fields fields{{"range", fmt::format("bytes={}-{}", offset, offset + kSize - 1)},
                        {"x-tierq-timeout-ms", "5000"}};
    expect_reservation_at_twice_the_limit(tenant, kThrottledPolicy, 30s, kSize,
                                          [&](int /*number*/) { return Call{"GET", target, 0, fields}; });
    EXPECT_GT(get_refused_fraction(), 0.4);
  }
}

TEST_F(S3ClientTest, WholeMultipartObjectsAboveTheLimitCompleteAtTheReservedRate) {
  constexpr std::uint64_t kSize = 12 * kMiB;
  const Tenant tenant = add_tenant("limited", kThrottledPolicy);
  upload_one_part(tenant, kSize);
  expect_reservation_at_twice_the_limit(tenant, kThrottledPolicy, 30s, kSize, [](int /*number*/) {
    return Call{"GET", "/bucket/file", 0, {{"x-tierq-timeout-ms", "8000"}}};
  });
  EXPECT_GT(get_refused_fraction(), 0.4);
}

// The gateway has buffers for a dozen of these uploads, so they wait for memory before they wait for admission.
TEST_F(S3ClientTest, UploadsThatWaitForMemoryCompleteAtTheReservedRate) {
  const TenantPolicy policy{.reservation = 240, .limit = 300};
  for (const bool is_announced : {true, false}) {
    const Tenant tenant = add_tenant(is_announced ? "announced" : "unannounced", policy);
    expect_reservation_at_twice_the_limit(tenant, policy, 30s, 0, [&](int number) {
      Call call{
          .method = "PUT", .target = fmt::format("/bucket/{}", number % 50), .body_size = 3 * kMiB, .timeout = 5s};
      if (is_announced) call.fields.emplace("x-tierq-timeout-ms", "4900");
      return call;
    });
  }
}

// The interrupted parts look like those of a client with a short timeout.
TEST_F(S3ClientTest, AnInterruptedUploadDoesNotFailTheNextOne) {
  const Tenant tenant = add_tenant("limited", {.limit = 12});
  const std::string id = find_between(run_call(tenant, {"POST", "/bucket/file?uploads="}).text, "<UploadId>", "<");
  std::vector<Call> uploads;
  for (int number = 1; number <= 15; ++number)
    uploads.push_back({"PUT", fmt::format("/bucket/file?partNumber={}&uploadId={}", number, id), 4 * kMiB});
  for (const Call& call : std::span(uploads).first(kPartConcurrency)) tasks_.spawn(record_call(tenant, call));
  simulator_.run_for(8s);
  tasks_.cancel_all();
  for (const Reply& reply : simulator_.run_task(send_calls(tenant, uploads, kPartConcurrency)))
    EXPECT_EQ(reply.status, 200) << reply.text;
}

// With 8.5 s, a request that is passed over has little time left before its own deadline of 10 s.
TEST_F(S3ClientTest, CancellationsOfOneClientDoNotFailAnother) {
  for (const Duration timeout : {1000ms, 8500ms}) {
    SCOPED_TRACE(to_seconds(timeout));
    const Tenant tenant = add_tenant(fmt::format("limited-{}", timeout.count()), {.limit = 50});
    const std::string id = find_between(run_call(tenant, {"POST", "/bucket/file?uploads="}).text, "<UploadId>", "<");
    tasks_.spawn(spawn_calls(tenant, {.method = "GET", .target = "/bucket/small", .timeout = timeout}, 13ms));
    simulator_.run_for(timeout * 4);

    const std::vector<Call> reads(40, {"GET", "/bucket/small"});
    for (const Reply& reply : simulator_.run_task(send_calls(tenant, reads, 10)))
      EXPECT_EQ(reply.status, 200) << reply.text;
    std::vector<Call> uploads;
    for (int number = 1; number <= 20; ++number)
      uploads.push_back({"PUT", fmt::format("/bucket/file?partNumber={}&uploadId={}", number, id), 4 * kMiB});
    for (const Reply& reply : simulator_.run_task(send_calls(tenant, uploads, kPartConcurrency)))
      EXPECT_EQ(reply.status, 200) << reply.text;
    tasks_.cancel_all();
  }
}

TEST_F(S3ClientTest, CancellationsInTheWaitForMemoryDoNotFailAnotherClient) {
  EXPECT_EQ(count_failed_uploads_beside_cancellations(8s), 0);
}

using KnownIssueS3Client = S3ClientTest;

TEST_F(KnownIssueS3Client, CancellationsShortlyBeforeTheDeadlineForMemoryDoNotFailAnotherClient) {
  const std::int64_t failure_count = count_failed_uploads_beside_cancellations(8500ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
  EXPECT_LT(failure_count, 5);
}

TEST_F(KnownIssueS3Client, AnUploadThatWaitsForMemoryIsRefusedBeforeAnUnannouncedTimeout) {
  const Tenant tenant = add_tenant("limited", {.limit = 300});
  tasks_.spawn(
      spawn_calls(tenant, {.method = "PUT", .target = "/bucket/file", .body_size = 3 * kMiB, .timeout = 3s}, 30ms));
  simulator_.run_for(10s);
  const double refused_fraction = get_refused_fraction();
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(refused_fraction, 0.3), "refused_fraction");
  tasks_.cancel_all();
}

TEST_F(S3ClientTest, ChargesNothingForClientsThatHaveGone) {
  const Tenant tenant = add_tenant("limited", {.limit = 10});
  for (const char* method : {"GET", "HEAD", "DELETE"}) {
    const double start_units = get_charged_units();
    for (int client = 0; client < 20; ++client) {
      tasks_.spawn(repeat_call(tenant, {.method = method, .target = "/bucket/small", .timeout = 1s}, 10ms, outcomes_));
      simulator_.run_for(37ms);
    }
    simulator_.run_for(20s);
    tasks_.cancel_all();
    const auto success_count = std::ranges::count_if(
        std::exchange(outcomes_, {}), [](const auto& outcome) { return outcome.first.status / 100 == 2; });
    EXPECT_GE(success_count, 190) << method;
    EXPECT_NEAR(get_charged_units() - start_units, static_cast<double>(success_count), 10) << method;
  }
}

TEST_F(S3ClientTest, SlowUploadsHoldNoTokensWhileTheirDataArrives) {
  const Tenant tenant = add_tenant("limited", {.reservation = 6, .limit = 12});
  std::vector<Call> uploads;
  while (uploads.size() < 8) {
    uploads.push_back({"PUT", fmt::format("/bucket/{}", uploads.size()), kStripeSize, {}, {}, 32 * kKiB});
  }
  ASSERT_EQ(run_call(tenant, {"GET", "/bucket/small"}).status, 200);
  tasks_.spawn(repeat_call(tenant, {"GET", "/bucket/small"}, 2s, outcomes_));
  for (const Reply& reply : simulator_.run_task(send_calls(tenant, uploads, uploads.size()))) {
    EXPECT_EQ(reply.status, 200) << reply.text;
  }
  ASSERT_GE(outcomes_.size(), 23);  // The data takes 48 s.
  for (const auto& [reply, latency] : std::span(outcomes_).first(23)) {
    EXPECT_EQ(reply.status, 200);
    EXPECT_LT(latency, 100ms);
  }
}

TEST_F(S3ClientTest, SlowReadersStayWithinTheBuffersAndDelayNobodyElse) {
  const Tenant bronze = add_tenant("bronze", {.tier = Tier::kBronze}, 4 * kStripeSize);
  const Tenant gold = add_tenant("gold", {.tier = Tier::kGold, .reservation = 1000}, kStripeSize);
  for (int client = 0; client < 100; ++client) {
    tasks_.spawn(repeat_call(bronze, {"GET", "/bucket/large", 0, {}, {}, 32 * kKiB}, 1s, other_outcomes_));
  }
  simulator_.run_for(1s);
  tasks_.spawn(repeat_call(gold, {"GET", "/bucket/large"}, 200ms, outcomes_));
  simulator_.run_for(12s);

  EXPECT_GE(outcomes_.size(), 50);
  for (const auto& [reply, latency] : std::span(outcomes_).subspan(1)) {
    EXPECT_EQ(reply.body_size, kStripeSize);
    EXPECT_LT(latency, 10ms);
  }
  EXPECT_LE(cluster_.get_gateway(0).get_objects().get_resources().buffers.get_used_amount(), 52 * kMiB);
  ASSERT_FALSE(other_outcomes_.empty());
  EXPECT_EQ(other_outcomes_.front().first.status, 503);
  EXPECT_THAT(other_outcomes_.front().first.text, testing::HasSubstr("buffer memory"));
  const Overview overview = simulator_.run_task(cluster_.get_admin().get_overview({.max_tenant_count = 2})).value();
  for (const TenantOverview& tenant : overview.tenants) {
    EXPECT_EQ(tenant.cause, tenant.name == "bronze" ? ThrottleCause::kMemory : ThrottleCause::kNone);
  }
  EXPECT_EQ(overview.tenants.size(), 2);
}

}  // namespace
}  // namespace tierq::s3
