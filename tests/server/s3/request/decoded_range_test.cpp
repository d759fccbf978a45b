// Small ranges whose shards are missing, each of which takes six reads and pays for one.
#include <fmt/format.h>

#include "server/s3/load_fixture.h"

namespace tierq::s3 {
namespace {

using DecodedRangeTest = LoadTest;
INSTANTIATE_TEST_SUITE_P(Seed, DecodedRangeTest, testing::Values(1));

TEST_P(DecodedRangeTest, BronzeIsShedForThemAndGoldKeepsItsReservation) {
  config_.node.disk_profile = {.io_time = 40ms, .bytes_per_second = 200'000'000};
  config_.controller.out_timeout = 1h;
  start_cluster();
  cluster_->get_gateway(0).start_usage_reports();
  Client& bronze = add_client();
  Client& gold = add_client();
  constexpr int kObjectCount = 400;
  for (int index = 0; index < kObjectCount; ++index) put_object(bronze, fmt::format("/bucket/{}", index), 96 * kKiB);
  // Together that is 77% of the capacity of ten nodes.
  constexpr double kGoldReservation = 76;
  set_policy({&bronze}, {.tier = Tier::kBronze, .reservation = 310});
  set_policy({&gold}, {.tier = Tier::kGold, .reservation = kGoldReservation});
  Random random(1);
  const auto read_ranges = [&](Duration duration) {
    for (const Duration end_time = get_time() + duration; get_time() < end_time; run_for(2500us)) {
      const std::string range = fmt::format("bytes={0}-{0}", random.draw_below(96 * kKiB));
      start_call(bronze, {"GET", fmt::format("/bucket/{}", random.draw_below(kObjectCount)), "", {{"range", range}}});
    }
  };
  for (int index = 0; index < 60; ++index)
    start_loops(gold, {"PUT", fmt::format("/bucket/{}", index), Bytes(4 * kKiB, 'x')}, 1);
  const auto get_status = [&] {
    return cluster_->get_simulator().run_task(cluster_->get_admin().get_status()).value();
  };
  read_ranges(8s);
  EXPECT_FALSE(get_status().is_degraded);

  for (const NodeId node : {2, 5}) cluster_->kill_process(cluster_->get_node_process(node));
  read_ranges(7s);  // The reservation goes unserved only once the queues have filled.
  for (int window = 0; window < 2; ++window) {
    const ClusterStatus status = get_status();
    EXPECT_THAT(status.scarce_resources, testing::ElementsAre("reconstruction"));
    EXPECT_THAT(status.shedding, testing::AllOf(testing::Contains("bronze"), testing::Not(testing::Contains("gold"))));
    const std::ptrdiff_t earlier_count = count_outcomes(gold, "200");
    read_ranges(10s);
    EXPECT_GE(4.0 * static_cast<double>(count_outcomes(gold, "200") - earlier_count), 10 * kGoldReservation);
  }
}

}  // namespace
}  // namespace tierq::s3
