// Open bugs of the scheduling of S3 requests. A fix removes the test's EXPECT_NONFATAL_FAILURE, and the looser bound
// after it, which fails if the bug gets much worse.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "control/placement/price.h"
#include "server/s3/load_fixture.h"

namespace tierq::s3 {
namespace {

class KnownIssueS3Load : public LoadTest {
 protected:
  // The largest sum of body sizes in any 10 s.
  static std::size_t find_max_window_size(const std::vector<Transmission>& transmissions) {
    std::size_t size = 0;
    std::size_t max_size = 0;
    auto first = transmissions.begin();
    for (const Transmission& last : transmissions) {
      size += last.body_size;
      for (; first->time <= last.time - 10s; ++first) size -= first->body_size;
      max_size = std::max(max_size, size);
    }
    return max_size;
  }

  // Lowers each gateway's estimate of the price of the tenant's reads, and waits until they have left the window.
  void read_small_objects(Client& client) {
    put_object(client, "/bucket/small", 4 * kKiB);
    for (std::size_t index = 0; index < 30 * config_.gateway_count; ++index) {
      start_call(client, {"GET", "/bucket/small"}, index % config_.gateway_count);
      wait_for_calls(1min);
    }
    client.attempts.clear();
    run_for(12s);
  }

  // Of reading or writing one full stripe, in I/O units.
  double get_stripe_units(decltype(get_read_price) get_price) const {
    const DiskProfile& profile = config_.node.disk_profile;
    return to_io_units(profile, get_price(profile, Layout::for_size(kStripeSize), 0));
  }
};

INSTANTIATE_TEST_SUITE_P(Seed, KnownIssueS3Load, testing::Range(1, 4), testing::PrintToStringParamName());

TEST_P(KnownIssueS3Load, RangeReadsObeyTheQueueBound) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(queued_count, 10'000), "queued_count");
}

// The stripes of later parts are charged while an earlier stripe waits for the paused nodes, and are sent after it.
TEST_P(KnownIssueS3Load, MultipartReadsKeepTheLimitThroughAPause) {
  const TenantPolicy policy{.limit = 55};
  start_cluster();
  Client& client = add_client();
  for (int key = 0; key < 6; ++key) put_multipart_object(client, fmt::format("/bucket/{}", key), 3, 6 * kMiB);
  set_policy({&client}, policy);
  std::vector<Transmission> transmissions;
  for (NodeId first_node = 0; first_node < cluster_->get_node_count(); first_node += 4) {
    for (int step = 0; step < 12; ++step) {
      start_traced_call(client, {"GET", fmt::format("/bucket/{}", step % 6)}, transmissions);
      for (NodeId node = first_node; node < first_node + 4; ++node) {
        if (step == 2) cluster_->pause_process(cluster_->get_node_process(node));
        if (step == 7) cluster_->resume_process(cluster_->get_node_process(node));
      }
      run_for(2s);
    }
  }
  wait_for_calls(1min);
  const double window_units =
      static_cast<double>(find_max_window_size(transmissions)) / kStripeSize * get_stripe_units(get_read_price);
  const double bound = (10 * *policy.limit) + get_burst_units(policy, config_.node.disk_profile);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(window_units, bound), "window_units");
  EXPECT_LT(window_units, 1.6 * bound);
}

// Each uploader takes three quarters of the memory that the earlier ones have left.
TEST_P(KnownIssueS3Load, SlowUploadsLeaveBufferMemoryToAReservedTenant) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(served_count, 10), "served_count");
}

// A listing holds one of 256 grants while it waits for its tenant's limit.
TEST_P(KnownIssueS3Load, ThrottledListingsLeaveGrantsToAReservedTenant) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(served_count, 500), "served_count");
  EXPECT_GT(served_count, 5);
}

// Each gateway accepts downloads at the price of their manifests, and their stripes then expire in the tenant's queue.
TEST_P(KnownIssueS3Load, ThrottledDownloadsAreCompleteOrRefusedAsBusy) {
  config_.gateway_count = 3;
  start_cluster();
  Client& client = add_client();
  put_multipart_object(client, "/bucket/key", 2, 6 * kMiB);
  set_policy({&client}, {.limit = 30, .burst = 4s});
  read_small_objects(client);
  for (std::size_t index = 0; index < 64; ++index)
    start_call(client, {"GET", "/bucket/key"}, index % config_.gateway_count);
  wait_for_calls(5min);
  const std::ptrdiff_t failure_count = 64 - count_outcomes(client, "200") - count_outcomes(client, "SlowDown");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(failure_count, 0), "failure_count");
}

// The AWS CLI sends ten parts at a time.
TEST_P(KnownIssueS3Load, PartsOfAnUploadWaitForALowLimit) {
  start_cluster();
  Client& client = add_client();
  const std::string upload = create_upload(client, "/bucket/key");
  set_policy({&client}, {.limit = get_stripe_units(get_write_price) / 4});
  for (int number = 1; number <= 10; ++number)
    start_call(client, {"PUT", ServiceFixture::get_part_target(upload, number), Bytes(5 * kMiB, 'x')});
  wait_for_calls(5min);
  const std::ptrdiff_t served_count = count_outcomes(client, "200");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(served_count, 10), "served_count");
}

// The first stripe of each range counts as a continuation, and continuations precede all other requests.
TEST_P(KnownIssueS3Load, ThrottledRangeReadsDoNotStarveASmallUpload) {
  start_cluster();
  Client& client = add_client();
  put_object(client, "/bucket/large", 3 * kMiB);
  set_policy({&client}, {.limit = 30});
  start_loops(client, {"GET", "/bucket/large", "", {{"range", fmt::format("bytes=0-{}", (3 * kMiB) - 1)}}}, 5);
  run_for(5s);
  const std::string outcome = run_call(client, {"PUT", "/bucket/small", "content"}).get_outcome();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(outcome, "200"), "SlowDown");
}

// s3cmd ignores the error entries of a response with the status 200.
TEST_P(KnownIssueS3Load, AThrottledBatchDeleteSucceedsOnlyIfItDeletesEveryKey) {
  start_cluster();
  Client& client = add_client();
  set_policy({&client}, {.limit = 20});
  Bytes body = "<Delete>";
  for (int key = 0; key < 1000; ++key) body += fmt::format("<Object><Key>{}</Key></Object>", key);
  const Reply reply = run_call(client, {"POST", "/bucket?delete=", body + "</Delete>"});
  const std::size_t refused_count = reply.status == 200 ? reply.get_values("//Error[Code='SlowDown']/Key").size() : 0;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(refused_count, 0), "refused_count");
  EXPECT_LT(refused_count, 850);
}

TEST_P(KnownIssueS3Load, AThrottledCopySendsBytesWithinTheReadTimeoutOfTheAwsCli) {
  start_cluster();
  Client& client = add_client();
  put_object(client, "/bucket/source", 24 * kMiB);
  set_policy({&client}, {.limit = (get_stripe_units(get_read_price) + get_stripe_units(get_write_price)) / 6});
  std::vector<Transmission> transmissions{{.time = get_time()}};
  start_traced_call(client, {"PUT", "/bucket/target", "", {{"x-amz-copy-source", "/bucket/source"}}}, transmissions);
  wait_for_calls(3min);
  ASSERT_GT(transmissions.size(), 1);
  double max_silence_seconds = 0;
  for (std::size_t index = 1; index < transmissions.size(); ++index) {
    max_silence_seconds =
        std::max(max_silence_seconds, to_seconds(transmissions[index].time - transmissions[index - 1].time));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_silence_seconds, 60), "max_silence_seconds");
  EXPECT_LT(max_silence_seconds, 140);
}

// The reads are admitted at the price of the earlier small ones, so they use the quota of a window at once.
TEST_P(KnownIssueS3Load, ABurstOfLargeReadsGetsTheReservation) {
  const TenantPolicy policy{.tier = Tier::kGold, .reservation = 50, .limit = 60};
  start_cluster();
  Client& client = add_client();
  put_object(client, "/bucket/large", 6 * kMiB);
  set_policy({&client}, policy);
  read_small_objects(client);
  const Duration start_time = get_time();
  std::vector<Transmission> transmissions;
  for (int index = 0; index < 64; ++index) start_traced_call(client, {"GET", "/bucket/large"}, transmissions);
  while (get_time() < start_time + 25s) {
    run_for(400ms);
    start_traced_call(client, {"GET", "/bucket/large"}, transmissions);
  }
  wait_for_calls(3min);
  double window_units = 10 * *policy.limit;
  for (Duration begin = start_time + 1s; begin < start_time + 15s; begin += 100ms) {
    double size = 0;
    for (const Transmission& transmission : transmissions) {
      if (transmission.time >= begin && transmission.time < begin + 10s)
        size += static_cast<double>(transmission.body_size);
    }
    window_units = std::min(window_units, size / kStripeSize * get_stripe_units(get_read_price));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(window_units, 10 * policy.reservation), "window_units");
  EXPECT_GT(window_units, 50);
}

// A gateway runs one listing of a tenant at a time, and each takes several round trips.
TEST_P(KnownIssueS3Load, ConcurrentListingsGetTheReservation) {
  start_cluster();
  Client& client = add_client();
  for (int key = 0; key < 300; ++key) put_object(client, fmt::format("/bucket/{}", key), 0);
  set_policy({&client}, {.tier = Tier::kGold, .reservation = 100, .limit = 150});
  cluster_->get_simulator().get_network().set_config({.latency = 5ms});
  start_loops(client, {"GET", "/bucket?list-type=2"}, 32);
  run_for(10s);
  const std::ptrdiff_t served_count = count_outcomes(client, "200");
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(served_count, 1000), "served_count");
  EXPECT_GT(served_count, 100);
}

// The reservation needs more stripes in flight than one transfer has.
TEST_P(KnownIssueS3Load, OneLargeUploadGoesAtTheReservedRate) {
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
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(upload_seconds, bound), "upload_seconds");
  EXPECT_LT(upload_seconds, 3 * bound);
}

}  // namespace
}  // namespace tierq::s3
