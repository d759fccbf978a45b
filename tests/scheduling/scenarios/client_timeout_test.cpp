// A throttled tenant whose clients ask for over twice its rate, and give up.
#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <ostream>

#include "scheduling/scenarios/simulated_run.h"

namespace tierq {
namespace {

constexpr double kReservation = 400;
constexpr std::string_view kNative = "protocol = \"native\"";
constexpr std::string_view kS3 = "protocol = \"s3\"";
constexpr std::string_view kUnannounced = "protocol = \"s3\"\nannounce_timeouts = false";

struct ClientCase {
  std::string_view name;
  std::string_view cluster_keys;
  int read_fraction = 1;
  std::string_view size;
  std::string_view timeout;
};

std::ostream& operator<<(std::ostream& stream, const ClientCase& client) { return stream << client.name; }

class ClientTimeoutTest : public testing::TestWithParam<ClientCase> {};

INSTANTIATE_TEST_SUITE_P(Client, ClientTimeoutTest,
                         testing::Values(ClientCase{"UnannouncedSmallGets", kUnannounced, 1, "4KiB", "3s"},
                                         ClientCase{"UnannouncedSmallPuts", kUnannounced, 0, "4KiB", "1s"},
                                         ClientCase{"UnannouncedStripePuts", kUnannounced, 0, "512KiB", "6s"},
                                         ClientCase{"UnannouncedLargeGets", kUnannounced, 1, "16MiB", "4s"},
                                         ClientCase{"UnannouncedLargePuts", kUnannounced, 0, "6MiB", "5s"},
                                         ClientCase{"S3LargeGets", kS3, 1, "16MiB", "5s"},
                                         ClientCase{"S3LargePuts", kS3, 0, "12MiB", "4s"},
                                         ClientCase{"NativeLargeGets", kNative, 1, "16MiB", "5s"},
                                         ClientCase{"NativeLargePuts", kNative, 0, "12MiB", "8s"}),
                         testing::PrintToStringParamName());

SimulatedRun run_throttled_tenant(const ClientCase& client, std::string_view duration) {
  return SimulatedRun(make_scenario(duration,
                                    fmt::format(R"([[tenants]]
name = "throttled"
reservation = {}
limit = 560
load = 1300
read_fraction = {}
sizes = {{ "{}" = 1 }}
keys = 100
key_skew = 0
retry = "none"
timeout = "{}"
)",
                                                kReservation, client.read_fraction, client.size, client.timeout),
                                    client.cluster_keys));
}

TEST(AbandonedWrites, TakeNoMoreDiskTimeThanTheirTenantHasReserved) {
  const history::RunRecord record = run_scenario_file("reservations/abandoned_writes.toml", 1);
  const auto get_gold_rate = [&](history::Interval interval) {
    double units = 0;
    for (const history::Attempt& attempt : record.clients.attempts) {
      if (record.tenants[attempt.tenant].name == "gold-0" && attempt.is_success() &&
          interval.contains(attempt.completed))
        units += attempt.price_units;
    }
    return units / to_seconds(interval.get_length());
  };
  for (Duration begin = 2s; begin <= 30s; begin += 1s) EXPECT_GE(get_gold_rate({begin, begin + 10s}), 140) << begin;
}

void expect_more_refusals_than_errors(const SimulatedRun& run) {
  const std::vector<history::Attempt> attempts = run.list_attempts("throttled");
  const auto busy_count = std::ranges::count_if(attempts, &history::Attempt::is_busy);
  const auto error_count = std::ranges::count_if(attempts, [](const history::Attempt& attempt) {
    return attempt.outcome == history::Outcome::kError || attempt.outcome == history::Outcome::kTimeout;
  });
  EXPECT_GT(busy_count, error_count);
}

// The checker of the promise also counts the stripes of requests that fail, which are of no use to the client.
TEST_P(ClientTimeoutTest, WholeRequestsCompleteAtTheReservedRate) {
  const SimulatedRun run = run_throttled_tenant(GetParam(), "30s");
  double min_rate = run.get_completed_rate("throttled", {2s, 12s});
  for (Duration begin = 3s; begin <= 20s; begin += 1s)
    min_rate = std::min(min_rate, run.get_completed_rate("throttled", {begin, begin + 10s}));
  EXPECT_GE(min_rate, kReservation);
  if (GetParam().cluster_keys != kUnannounced) expect_more_refusals_than_errors(run);
}

// The gateway cannot tell these requests from those of a client that would wait.
TEST(KnownIssueClientTimeout, TheExcessIsRefusedBeforeAnUnannouncedTimeout) {
  const SimulatedRun run = run_throttled_tenant({"UnannouncedStripePuts", kUnannounced, 0, "512KiB", "3s"}, "12s");
  EXPECT_NONFATAL_FAILURE(expect_more_refusals_than_errors(run), "busy_count");
}

}  // namespace
}  // namespace tierq
