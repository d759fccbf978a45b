#include "tierq/qos/spare_client.h"

#include <gtest/gtest.h>

#include <bit>

#include "base/random.h"
#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

// Two clients, at which tenants of total weight 1 and 3 wait.
class SpareClientTest : public testing::Test {
 protected:
  struct Client {
    SpareClient state{1ms};
    float weight = 1;
    VirtualTime virtual_time = 0;

    [[nodiscard]] double get_fraction() const { return state.get_window_fraction(virtual_time, weight); }
  };

  SpareClientTest() { run_rounds(400); }

  void exchange_report(std::size_t index, bool is_lost = false) {
    Client& client = clients_.at(index);
    const LoadReport report = client.state.complete_report(
        {.virtual_time = client.virtual_time, .waiting_weight = client.weight, .active_weight = client.weight}, now_);
    if (is_lost) return;
    client.state.accept_allocation(coordinator_.process_report(index, report, now_), client.virtual_time,
                                   client.virtual_time, client.weight, now_);
  }

  // In each round, the first `client_count` clients divide 100 ms of service by their fractions, and report.
  void run_rounds(int round_count, std::size_t client_count = 2) {
    for (int round = 0; round < round_count; ++round) {
      now_ += get_load_interval(2);
      for (std::size_t index = 0; index < client_count; ++index) {
        Client& client = clients_.at(index);
        const Cost service = from_seconds(0.1 * client.get_fraction());
        client.state.record_admission(service, now_);
        client.virtual_time += get_virtual_duration(service, client.weight);
        exchange_report(index, are_reports_lost_);
      }
    }
  }

  void expect_fractions_by_weight() const {
    EXPECT_NEAR(clients_[0].get_fraction(), 0.25, 0.02);
    EXPECT_NEAR(clients_[1].get_fraction(), 0.75, 0.02);
  }

  TimePoint now_{1h};
  bool are_reports_lost_ = false;
  SpareCoordinator coordinator_;

  // The scales are unrelated, and the shared one wraps around.
  std::array<Client, 2> clients_{{{.virtual_time = ~VirtualTime{1000}}, {.weight = 3, .virtual_time = 1ULL << 62U}}};
};

TEST_F(SpareClientTest, DividesTheWindowByWeight) { expect_fractions_by_weight(); }

TEST_F(SpareClientTest, AClientBeyondTheTargetWaitsForTheOther) {
  clients_[0].virtual_time += get_virtual_duration(800ms, 1);
  run_rounds(1);
  EXPECT_EQ(clients_[0].get_fraction(), 0);
  EXPECT_EQ(clients_[1].get_fraction(), 1);
  run_rounds(120);
  expect_fractions_by_weight();
}

TEST_F(SpareClientTest, ASilentClientStopsNoOther) {
  run_rounds(30, 1);
  EXPECT_GT(clients_[0].get_fraction(), 0.15);
  run_rounds(20, 1);
  EXPECT_EQ(clients_[0].get_fraction(), 1);
}

TEST_F(SpareClientTest, ClientsKeepTheirFractionsWithoutACoordinatorAndUnderANewOne) {
  are_reports_lost_ = true;
  run_rounds(400);
  expect_fractions_by_weight();
  are_reports_lost_ = false;
  coordinator_ = {};
  run_rounds(80);
  expect_fractions_by_weight();
}

TEST_F(SpareClientTest, RecoversFromArbitraryReports) {
  Random random(1);
  const auto draw_cost = [&] { return Cost(static_cast<std::int64_t>(random.draw_bits())); };
  const auto draw_weight = [&] { return std::bit_cast<float>(static_cast<std::uint32_t>(random.draw_bits())); };
  for (int count = 0; count < 1000; ++count) {
    coordinator_.process_report(
        2 + (count % 8),
        {random.draw_bits(), true, random.draw_bits(), random.draw_bits(), draw_weight(), draw_weight(), draw_cost(),
         draw_cost(), draw_cost(), draw_cost(), draw_cost(), draw_cost()},
        now_);
  }
  run_rounds(2000);
  expect_fractions_by_weight();
}

}  // namespace
}  // namespace tierq::qos
