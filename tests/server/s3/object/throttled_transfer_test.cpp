// Transfers, copies and batch deletes of a tenant at its limit.
#include <algorithm>

#include "server/s3/load_fixture.h"

namespace tierq::s3 {
namespace {

// The largest sum of body sizes in any 10 s.
std::size_t find_max_window_size(const std::vector<Transmission>& transmissions) {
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

class ThrottledTransferTest : public LoadTest {};

INSTANTIATE_TEST_SUITE_P(Seed, ThrottledTransferTest, testing::Range(1, 4), testing::PrintToStringParamName());

// A stripe of a later part must not be charged while an earlier stripe waits for the paused nodes.
TEST_P(ThrottledTransferTest, MultipartReadsKeepTheLimitThroughAPause) {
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
  EXPECT_LE(window_units, bound);
}

// The second pause begins while committed writes wait for the quota that the burst after the first one has used.
TEST_P(ThrottledTransferTest, RepliesToWritesKeepTheLimitThroughPauses) {
  const TenantPolicy policy{.limit = 200};
  start_cluster();
  Client& client = add_client();
  set_policy({&client}, policy);
  for (int key = 0; key < 100; ++key) {
    start_loops(client, {"PUT", fmt::format("/bucket/{}", key), Bytes(4 * kKiB, 'x')}, 1);
    run_for(20ms);
  }
  for (Duration gap = 9500ms; gap <= 10'500ms; gap += 100ms) {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      cluster_->pause_process(cluster_->get_node_process(node));
    run_for(5s);
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      cluster_->resume_process(cluster_->get_node_process(node));
    run_for(gap);
  }
  std::vector<Transmission> replies;
  for (const Attempt& attempt : client.attempts) {
    if (attempt.outcome == "200") replies.push_back({attempt.end_time, 1});
  }
  std::ranges::sort(replies, {}, &Transmission::time);
  const DiskProfile& profile = config_.node.disk_profile;
  const double window_units = static_cast<double>(find_max_window_size(replies)) *
                              to_io_units(profile, get_write_price(profile, Layout::for_size(4 * kKiB), 0));
  EXPECT_LE(window_units, (10 * *policy.limit) + get_burst_units(policy, profile));
  EXPECT_GT(window_units, 10 * *policy.limit);
}

// Each gateway accepts downloads at the price of their manifests, so their stripes form a long queue.
TEST_P(ThrottledTransferTest, ThrottledDownloadsAreCompleteOrRefusedAsBusy) {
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
  EXPECT_EQ(failure_count, 0);
}

// The AWS CLI sends ten parts at a time.
TEST_P(ThrottledTransferTest, PartsOfAnUploadWaitForALowLimit) {
  start_cluster();
  Client& client = add_client();
  const std::string upload = create_upload(client, "/bucket/key");
  set_policy({&client}, {.limit = get_stripe_units(get_write_price) / 4});
  for (int number = 1; number <= 10; ++number)
    start_call(client, {"PUT", ServiceFixture::get_part_target(upload, number), Bytes(5 * kMiB, 'x')});
  wait_for_calls(5min);
  const std::ptrdiff_t served_count = count_outcomes(client, "200");
  EXPECT_EQ(served_count, 10);
}

// The ranges always have a continuation queued.
TEST_P(ThrottledTransferTest, ThrottledRangeReadsDoNotStarveASmallUpload) {
  start_cluster();
  Client& client = add_client();
  put_object(client, "/bucket/large", 3 * kMiB);
  set_policy({&client}, {.limit = 30});
  start_loops(client, {"GET", "/bucket/large", "", {{"range", fmt::format("bytes=0-{}", (3 * kMiB) - 1)}}}, 5);
  run_for(5s);
  const std::string outcome = run_call(client, {"PUT", "/bucket/small", "content"}).get_outcome();
  EXPECT_EQ(outcome, "200");
}

// s3cmd ignores the error entries of a response with the status 200.
TEST_P(ThrottledTransferTest, AThrottledBatchDeleteSucceedsOnlyIfItDeletesEveryKey) {
  start_cluster();
  Client& client = add_client();
  set_policy({&client}, {.limit = 20});
  Bytes body = "<Delete>";
  for (int key = 0; key < 1000; ++key) body += fmt::format("<Object><Key>{}</Key></Object>", key);
  const Reply reply = run_call(client, {"POST", "/bucket?delete=", body + "</Delete>"});
  EXPECT_EQ(reply.status, 200);
  EXPECT_EQ(reply.get_values("//Deleted/Key").size(), 1000);
}

TEST_P(ThrottledTransferTest, AThrottledCopySendsBytesWithinTheReadTimeoutOfTheAwsCli) {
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
  EXPECT_LT(max_silence_seconds, 60);
}

TEST_P(ThrottledTransferTest, ACopyThatFailsAfterItsStatusEndsWithAnErrorDocument) {
  start_cluster();
  Client& client = add_client();
  put_object(client, "/bucket/source", 24 * kMiB);
  set_policy({&client}, {.limit = 30});
  Timer fault(cluster_->get_gateway_process(0).get_timers(), [this] {
    for (NodeId node = 0; node < cluster_->get_node_count(); ++node)
      cluster_->pause_process(cluster_->get_node_process(node));
  });
  fault.start_at(cluster_->get_gateway_process(0).now() + 5s);
  const Reply reply = run_call(client, {"PUT", "/bucket/target", "", {{"x-amz-copy-source", "/bucket/source"}}});
  EXPECT_EQ(reply.status, 200);
  EXPECT_TRUE(reply.body.starts_with("<?xml"));
  EXPECT_EQ(reply.get_value("/Error/Code"), "ServiceUnavailable");
}

// Requests overtake continuations, so nothing else bounds the number of downloads in progress.
TEST_P(ThrottledTransferTest, NewDownloadsAreRefusedWhileThoseInProgressUseTheLimit) {
  start_cluster();
  Client& client = add_client();
  put_multipart_object(client, "/bucket/key", 4, 6 * kMiB);
  set_policy({&client}, {.limit = 30});
  std::deque<std::vector<Transmission>> downloads;
  for (int index = 0; index < 600; ++index) {
    start_traced_call(client, {"GET", "/bucket/key"}, downloads.emplace_back());
    run_for(200ms);
  }
  wait_for_calls(20min);
  int complete_count = 0;
  for (const std::vector<Transmission>& download : downloads) {
    if (download.empty()) continue;
    ++complete_count;
    EXPECT_EQ(download.size(), 16);
    for (std::size_t index = 1; index < download.size(); ++index)
      EXPECT_LT(to_seconds(download[index].time - download[index - 1].time), 30);
  }
  EXPECT_GT(complete_count, 10);
}

// The lookups are admitted at the price of a small read, and then all the stripes wait.
TEST_P(ThrottledTransferTest, RangesThatBeginInALaterStripeAreCompleteOrRefusedAsBusy) {
  start_cluster();
  Client& client = add_client();
  put_object(client, "/bucket/key", 2 * kStripeSize);
  set_policy({&client}, {.limit = get_stripe_units(get_read_price) / 2});
  const Call call{"GET", "/bucket/key", "", {{"range", fmt::format("bytes={}-", kStripeSize)}}};
  for (int index = 0; index < 50; ++index) start_call(client, call);
  wait_for_calls(5min);
  EXPECT_GT(count_outcomes(client, "SlowDown"), 0);
  EXPECT_EQ(count_outcomes(client, "206") + count_outcomes(client, "SlowDown"), 50);
}

// A range waits for its lookup and then for its stripe.
TEST_P(ThrottledTransferTest, ThrottledRangesAreAnsweredWithinTheReadTimeoutOfTheAwsCli) {
  start_cluster();
  Client& client = add_client();
  put_object(client, "/bucket/key", 2 * kStripeSize);
  set_policy({&client}, {.limit = get_stripe_units(get_read_price) * 2});
  for (int index = 0; index < 300; ++index) {
    start_call(client, {"GET", "/bucket/key", "", {{"range", fmt::format("bytes={}-", kStripeSize)}}});
    run_for(100ms);
  }
  wait_for_calls(5min);
  Duration max_latency{};
  for (const Attempt& attempt : client.attempts)
    max_latency = std::max(max_latency, attempt.end_time - attempt.start_time);
  EXPECT_LT(to_seconds(max_latency), 60);
  EXPECT_GT(count_outcomes(client, "206"), 50);
}

// Each ListParts waits behind a stripe of every part.
TEST_P(ThrottledTransferTest, AWaitingListingDoesNotBlockAnother) {
  start_cluster();
  Client& client = add_client();
  const std::string upload = create_upload(client, "/bucket/key");
  set_policy({&client}, {.limit = get_stripe_units(get_write_price) / 2});
  for (int number = 1; number <= 10; ++number)
    start_loops(client, {"PUT", ServiceFixture::get_part_target(upload, number), Bytes(8 * kMiB, 'x')}, 1);
  start_loops(client, {"GET", upload}, 5);
  for (int index = 0; index < 20; ++index) ASSERT_EQ(run_call(client, {"GET", "/"}).get_outcome(), "200");
}

// Like `aws s3 cp --recursive` with files below its multipart threshold.
TEST_P(ThrottledTransferTest, TenConcurrentTransfersWaitForALowLimit) {
  start_cluster();
  const Call upload{"PUT", "/bucket/target", Bytes(4 * kMiB, 'x')};
  const Call copy{"PUT", "/bucket/target", "", {{"x-amz-copy-source", "/bucket/source"}}};
  for (const Call& call : {upload, copy, Call{"GET", "/bucket/source"}}) {
    Client& client = add_client();
    put_object(client, "/bucket/source", 4 * kMiB);
    const bool is_read = call.method == "GET";
    set_policy({&client}, {.limit = get_stripe_units(is_read ? get_read_price : get_write_price) * 2 / 3});
    for (int index = 0; index < 10; ++index) {
      Call own_call = call;
      if (!is_read) own_call.target += std::to_string(index);
      start_loops(client, own_call, 1);
    }
    run_for(90s);
    EXPECT_GT(count_outcomes(client, "200"), 5) << call.method << ' ' << call.body.size();
    EXPECT_EQ(count_outcomes(client, "200") + 10, client.attempts.size()) << call.method << ' ' << call.body.size();
  }
}

// Each of its small operations waits behind a stripe of every part.
TEST_P(ThrottledTransferTest, AThrottledCompletionSendsBytesWithinTheReadTimeoutOfTheAwsCli) {
  start_cluster();
  Client& client = add_client();
  const std::string upload = create_upload(client, "/bucket/key");
  const std::string etag = run_call(client, {"PUT", ServiceFixture::get_part_target(upload, 1), "x"}).fields["etag"];
  const std::string other_upload = create_upload(client, "/bucket/other");
  set_policy({&client}, {.limit = get_stripe_units(get_write_price) / 2});
  for (int number = 1; number <= 10; ++number)
    start_loops(client, {"PUT", ServiceFixture::get_part_target(other_upload, number), Bytes(8 * kMiB, 'x')}, 1);
  run_for(5s);
  const TimePoint start_time = cluster_->get_gateway_process(0).now();
  const Reply reply = run_call(client, {"POST", upload, make_completion_body({{1, etag}})});
  EXPECT_EQ(reply.get_value("/CompleteMultipartUploadResult/Key"), "key");
  EXPECT_GT(cluster_->get_gateway_process(0).now() - start_time, 60s);
  EXPECT_LT(to_seconds(reply.head_time - start_time), 60);
}

// The lookup of each condition has been charged when the upload waits for its body.
TEST_P(ThrottledTransferTest, SlowConditionalUploadsLeaveTheReservationToOtherRequests) {
  const TenantPolicy policy{.reservation = 15, .limit = 20};
  start_cluster();
  Client& client = add_client();
  put_object(client, "/bucket/key", 1);
  set_policy({&client}, policy);
  for (int index = 0; index < 180; ++index) {
    Call call{"PUT", fmt::format("/bucket/{}", index), "x", {{"if-none-match", "*"}}};
    call.last_byte_delay = 10min;
    start_call(client, std::move(call));
    run_for(75ms);
  }
  run_for(12s);
  start_loops(client, {"HEAD", "/bucket/key"}, 10);
  run_for(10s);
  EXPECT_GE(count_outcomes(client, "200"), 10 * policy.reservation);
}

// The reads are first admitted at the price of the earlier small ones.
TEST_P(ThrottledTransferTest, ABurstOfLargeReadsGetsTheReservation) {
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
  EXPECT_GE(window_units, 10 * policy.reservation);
}

}  // namespace
}  // namespace tierq::s3
