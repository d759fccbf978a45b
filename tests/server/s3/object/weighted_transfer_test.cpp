// Transfers of a tenant whose weight gives it less than one stripe per `kStoreTimeout`.
#include "server/s3/load_fixture.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

class WeightedTransferTest : public LoadTest {
 protected:
  WeightedTransferTest() {
    config_.node.disk_count = 1;
    config_.node.disk_profile.io_time = 100ms;
    start_cluster();
    client_ = &add_client();
  }

  // Another tenant saturates the disks for three minutes, from just after the start of `call`.
  Attempt run_beside_flood(Call call) {
    constexpr int kKeyCount = 100;
    Client& neighbor = add_client();
    for (int key = 0; key < kKeyCount; ++key) put_object(neighbor, fmt::format("/bucket/{}", key), 100);
    set_policy({&neighbor}, {.weight = 1000});
    start_call(*client_, std::move(call));
    run_for(20ms);
    for (int key = 0; key < kKeyCount; ++key) start_loops(neighbor, {"GET", fmt::format("/bucket/{}", key)}, 4);
    const Duration flood_end = get_time() + 3min;
    while (client_->attempts.back().outcome.empty() && get_time() < flood_end) run_for(1s);
    set_policy({client_}, {.weight = 1000});
    while (client_->attempts.back().outcome.empty() && get_time() < flood_end + 1min) run_for(1s);
    return client_->attempts.back();
  }

  void expect_slow_success(Call call) {
    const Attempt attempt = run_beside_flood(std::move(call));
    EXPECT_EQ(attempt.outcome, "200");
    EXPECT_GT(attempt.end_time - attempt.start_time, kStoreTimeout);
  }

  Client* client_ = nullptr;
};

INSTANTIATE_TEST_SUITE_P(Seed, WeightedTransferTest, testing::Range(1, 3), testing::PrintToStringParamName());

TEST_P(WeightedTransferTest, ADownloadIsComplete) {
  put_object(*client_, "/bucket/key", 10 * kStripeSize);
  expect_slow_success({"GET", "/bucket/key"});
}

TEST_P(WeightedTransferTest, ADownloadOfSeveralPartsIsComplete) {
  put_multipart_object(*client_, "/bucket/key", 3, 5 * kMiB);
  expect_slow_success({"GET", "/bucket/key"});
}

TEST_P(WeightedTransferTest, AnUploadSucceeds) {
  expect_slow_success({"PUT", "/bucket/key", Bytes(10 * kStripeSize, 'x')});
}

TEST_P(WeightedTransferTest, TheUploadOfAPartSucceeds) {
  const std::string upload = create_upload(*client_, "/bucket/key");
  expect_slow_success({"PUT", ServiceFixture::get_part_target(upload, 1), Bytes(8 * kMiB, 'x')});
}

TEST_P(WeightedTransferTest, AnUploadEndsByTheTimeoutOfItsClient) {
  const Attempt attempt =
      run_beside_flood({"PUT", "/bucket/key", Bytes(10 * kStripeSize, 'x'), {{std::string(kTimeoutField), "50000"}}});
  EXPECT_EQ(attempt.outcome, "ServiceUnavailable");
  EXPECT_NEAR(to_seconds(attempt.end_time - attempt.start_time), 50, 0.1);
}

}  // namespace
}  // namespace tierq::s3
