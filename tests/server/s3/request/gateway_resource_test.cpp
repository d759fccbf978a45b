// A gateway's queues, buffers and listings, shared among tenants.
#include <gtest/gtest-spi.h>

#include "server/s3/load_fixture.h"

namespace tierq::s3 {
namespace {

class GatewayResourceTest : public LoadTest {
 protected:
  // Floods a public bucket with anonymous GETs of `path`. Returns how many of ten such GETs in the default
  // class succeed within 500 ms each.
  std::ptrdiff_t count_reads_beside_flood(const std::string& path) {
    config_.gateway.buffer_memory = 48 * kMiB;
    start_cluster();
    Client& client = add_client();
    put_object(client, "/bucket/key", 2 * kStripeSize);
    Client& flood = add_class_client(client, {.name = "anonymous", .limit = ClassRate{10}});
    flood.access_key.clear();
    EXPECT_EQ(run_call(client, {"PUT", "/bucket?acl=", "", {{"x-amz-acl", "public-read"}}}).status, 200);
    start_loops(flood, {"GET", fmt::format("/{}:{}", client.tenant.name, path)}, 200);
    run_for(2s);
    for (int index = 0; index < 10; ++index) {
      start_call(client, {"GET", "/" + path});
      run_for(500ms);
    }
    EXPECT_GT(count_outcomes(flood, "200"), 0);
    return std::ranges::count_if(client.attempts, [](const Attempt& attempt) {
      return attempt.outcome == "200" && attempt.end_time - attempt.start_time < 500ms;
    });
  }
};

INSTANTIATE_TEST_SUITE_P(Seed, GatewayResourceTest, testing::Range(1, 4), testing::PrintToStringParamName());

TEST_P(GatewayResourceTest, RangeReadsObeyTheQueueBound) {
  config_.gateway_count = 3;
  start_cluster();
  Client& client = add_client();
  put_object(client, "/bucket/key", 4 * kKiB);
  for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
    cluster_->pause_process(cluster_->get_node_process(node));
  for (std::size_t index = 0; index < 13'000; ++index) {
    start_call(client, {"GET", "/bucket/key", "", {{"range", "bytes=0-4095"}}}, index % config_.gateway_count);
    if (index % 100 == 0) run_for(20ms);
  }
  run_for(1s);
  const std::ptrdiff_t queued_count = count_outcomes(client, "");
  EXPECT_LT(queued_count, 10'000);
}

TEST_P(GatewayResourceTest, BatchDeletesObeyTheQueueBound) {
  start_cluster();
  Client& client = add_client();
  set_policy({&client}, {.limit = 1000});
  for (int index = 0; index < 1200; ++index) {
    Bytes body = "<Delete>";
    for (int key = 0; key < 40; ++key) body += fmt::format("<Object><Key>{}-{}</Key></Object>", index, key);
    start_loops(client, {"POST", "/bucket?delete=", body + "</Delete>"}, 1);
  }
  std::size_t max_queued_count = 0;
  for (int step = 0; step < 50; ++step) {
    run_for(100ms);
    max_queued_count = std::max<std::size_t>(max_queued_count, cluster_->get_gateway(0).get_stats().queued_count);
  }
  EXPECT_LT(max_queued_count, 2 * 1200);
}

// No uploader returns any memory, and each takes most of what the earlier ones have left.
TEST_P(GatewayResourceTest, SlowUploadsLeaveBufferMemoryToAReservedTenant) {
  config_.gateway.buffer_memory = 48 * kMiB;
  start_cluster();
  Client& gold = add_client();
  put_object(gold, "/bucket/key", kStripeSize);
  set_policy({&gold}, {.tier = Tier::kGold, .reservation = 400});
  for (Client* uploader : add_clients(6)) {
    for (int key = 0; key < 14; ++key) {
      start_call(*uploader, {.method = "PUT",
                             .target = fmt::format("/bucket/{}", key),
                             .body = Bytes(kStripeSize, 'x'),
                             .last_byte_delay = 18s});
    }
    run_for(200ms);
  }
  for (int index = 0; index < 10; ++index) {
    start_call(gold, {"GET", "/bucket/key"});
    run_for(500ms);
  }
  const std::ptrdiff_t served_count = count_outcomes(gold, "200");
  EXPECT_EQ(served_count, 10);
}

TEST_P(GatewayResourceTest, AnonymousDownloadsLeaveBufferMemoryToTheirTenant) {
  EXPECT_EQ(count_reads_beside_flood("bucket/key"), 10);
}

TEST_P(GatewayResourceTest, TheListingsOfAThrottledClassBlockNoOtherClass) {
  EXPECT_EQ(count_reads_beside_flood("bucket"), 10);
}

// There are more throttled tenants than listings that a gateway runs at a time.
TEST_P(GatewayResourceTest, ThrottledListingsLeaveGrantsToAReservedTenant) {
  start_cluster();
  Client& gold = add_client();
  set_policy({&gold}, {.tier = Tier::kGold, .reservation = 50, .limit = 100});
  const std::vector<Client*> others = add_clients(400);
  set_policy(others, {.tier = Tier::kBronze, .limit = 1});
  for (Client* other : others) start_loops(*other, {"GET", "/"}, 1);
  run_for(15s);
  start_loops(gold, {"GET", "/"}, 8);
  run_for(10s);
  const std::ptrdiff_t served_count = count_outcomes(gold, "200");
  EXPECT_GE(served_count, 500);
}

// Each page takes several round trips.
TEST_P(GatewayResourceTest, ConcurrentListingsGetTheReservation) {
  start_cluster();
  Client& client = add_client();
  for (int key = 0; key < 300; ++key) put_object(client, fmt::format("/bucket/{}", key), 0);
  set_policy({&client}, {.tier = Tier::kGold, .reservation = 100, .limit = 150});
  cluster_->get_simulator().get_network().set_config({.latency = 5ms});
  start_loops(client, {"GET", "/bucket?list-type=2"}, 32);
  run_for(10s);
  const std::ptrdiff_t served_count = count_outcomes(client, "200");
  EXPECT_GE(served_count, 1000);
}

// The reservation needs more than eight stripes in flight.
TEST_P(GatewayResourceTest, OneLargeUploadGoesAtTheReservedRate) {
  constexpr std::size_t kStripeCount = 64;
  constexpr double kReservation = 2000;
  config_.node.disk_count = 6;
  config_.controller.groups_per_disk = 20;
  config_.node.disk_profile = {.io_time = 20ms, .bytes_per_second = 2'000'000};
  start_cluster();
  Client& client = add_client();
  set_policy({&client}, {.tier = Tier::kGold, .reservation = kReservation});
  const Duration start_time = get_time();
  put_object(client, "/bucket/key", kStripeCount * kStripeSize);
  const double upload_seconds = to_seconds(get_time() - start_time);
  const double bound = (kStripeCount * get_stripe_units(get_write_price) / kReservation) +
                       to_seconds(10 * config_.node.disk_profile.io_time);
  EXPECT_LE(upload_seconds, bound);
}

using KnownIssueGatewayResource = GatewayResourceTest;
INSTANTIATE_TEST_SUITE_P(Seed, KnownIssueGatewayResource, testing::Range(1, 4), testing::PrintToStringParamName());

// Each stripe takes several passes of the event loop, and other tenants lengthen those.
TEST_P(KnownIssueGatewayResource, OneLargeUploadGoesAtTheReservedRateOnABusyCpu) {
  constexpr std::size_t kStripeCount = 32;
  constexpr double kReservation = 1000;
  config_.gateway_cores = 0.1;
  config_.node.disk_count = 4;
  start_cluster();
  Client& client = add_client();
  Client& neighbor = add_client();
  set_policy({&client}, {.tier = Tier::kGold, .reservation = kReservation});
  const auto measure_upload_seconds = [&] {
    const Duration start_time = get_time();
    put_object(client, "/bucket/key", kStripeCount * kStripeSize);
    return to_seconds(get_time() - start_time);
  };
  const double bound = (kStripeCount * get_stripe_units(get_write_price) / kReservation) +
                       to_seconds(10 * config_.node.disk_profile.io_time);
  ASSERT_LE(measure_upload_seconds(), bound);
  for (int key = 0; key < 8; ++key) start_loops(neighbor, {"PUT", fmt::format("/bucket/{}", key), Bytes(kMiB, 'x')}, 1);
  start_loops(neighbor, {"HEAD", "/bucket/0"}, 200);
  run_for(500ms);
  const double upload_seconds = measure_upload_seconds();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(upload_seconds, bound), "upload_seconds");
  EXPECT_LT(upload_seconds, 8 * bound);
}

// A full page takes eleven round trips.
TEST_P(KnownIssueGatewayResource, ListingsOfFullPagesGetTheReservation) {
  start_cluster();
  Client& client = add_client();
  for (int key = 0; key < 1000; ++key) put_object(client, fmt::format("/bucket/{}", key), 0);
  set_policy({&client}, {.tier = Tier::kGold, .reservation = 20});
  cluster_->get_simulator().get_network().set_config({.latency = 20ms});
  start_loops(client, {"GET", "/bucket?list-type=2"}, 20);
  run_for(10s);
  const std::ptrdiff_t served_count = count_outcomes(client, "200");
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(served_count, 200), "served_count");
  EXPECT_GT(served_count, 80);
}

// As `SlowUploadsLeaveBufferMemoryToAReservedTenant`, with two classes of one tenant.
TEST_P(GatewayResourceTest, SlowUploadsLeaveBufferMemoryToAnotherClass) {
  config_.gateway.buffer_memory = 48 * kMiB;
  start_cluster();
  Client& owner = add_client();
  put_object(owner, "/bucket/key", kStripeSize);
  set_policy({&owner}, {.tier = Tier::kGold, .reservation = 400});
  Client& batch = add_class_client(owner, {.name = "batch"});
  Client& reader = add_class_client(owner, {.name = "interactive", .reservation = ClassRate{200}});
  const auto count_served_reads = [&] {
    reader.attempts.clear();
    for (int index = 0; index < 10; ++index) {
      start_call(reader, {"GET", "/bucket/key"});
      run_for(500ms);
    }
    return count_outcomes(reader, "200");
  };
  ASSERT_EQ(count_served_reads(), 10);
  for (int key = 0; key < 84; ++key) {
    start_call(batch, {.method = "PUT",
                       .target = fmt::format("/bucket/{}", key),
                       .body = Bytes(kStripeSize, 'x'),
                       .last_byte_delay = 18s});
  }
  run_for(1s);
  EXPECT_EQ(count_served_reads(), 10);
}

}  // namespace
}  // namespace tierq::s3
