#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "scheduling/qos/sequencer_model.h"

namespace tierq::qos {
namespace {

// Half of the 20 disks is reserved. With the margin, 9.7 disks are left for weights of 1, 2 and 7.
SequencerModel make_model(std::size_t shard_count = 1) {
  return SequencerModel({{.reservation = 8, .weight = 1, .price = 2},
                         {.reservation = 2, .weight = 2, .price = 4, .client_count = 1},
                         {.weight = 7, .price = 4}},
                        shard_count);
}

void expect_weights(const SequencerModel& model, Duration begin, Duration end, double tolerance) {
  EXPECT_NEAR(model.get_rate(0, begin, end) - 8.24, 0.97, 0.97 * tolerance);
  EXPECT_NEAR(model.get_rate(1, begin, end) - 2.06, 1.94, 1.94 * tolerance);
  EXPECT_NEAR(model.get_rate(2, begin, end), 6.79, 6.79 * tolerance);
}

TEST(Sequencer, SharesSpareCapacityByWeightOnAnyNumberOfShards) {
  for (const std::size_t shard_count : {1, 2, 3}) {
    SCOPED_TRACE(shard_count);
    SequencerModel model = make_model(shard_count);
    model.run_for(12s);
    expect_weights(model, 2s, 12s, 0.02);
  }
}

TEST(Sequencer, LostMessagesChangeNoShare) {
  SequencerModel model = make_model();
  Random random(2);
  model.select_replica = [&](std::size_t) {
    return random.draw_bool(0.5) ? std::optional<std::size_t>(0) : std::nullopt;
  };
  model.reply_loss = 0.5;
  model.run_for(12s);
  expect_weights(model, 2s, 12s, 0.02);
}

TEST(Sequencer, KeepsReservationsAgainstAnyWeight) {
  SequencerModel model({{.reservation = 15, .weight = 1e-3, .price = 3},
                        {.reservation = 0.005, .weight = 1e-3, .price = 16},
                        {.weight = 1e3, .price = 4}});
  model.run_for(25s);
  EXPECT_GE(model.get_min_rate(0), 15);
  EXPECT_GE(model.get_min_rate(1), 0.005);
  EXPECT_LE(model.get_rate(0, 0s, 25s), 15 * 1.04);
}

// One more request per window for each of the small tenants would need 5% of the disks.
TEST(Sequencer, ReleasesEarlyIfASmallTenantsWindowWouldEndShort) {
  std::vector<SequencerModel::Tenant> tenants{{.reservation = 13.4, .price = 4}};
  for (int index = 0; index < 200; ++index) {
    tenants.push_back({.reservation = 0.006 + (0.00006 * index), .price = 25, .client_count = 1});
  }
  SequencerModel model(tenants);
  model.speed = 0.99;
  model.run_for(25s);
  for (std::size_t index = 0; index < tenants.size(); ++index) {
    EXPECT_GE(model.get_min_rate(index), tenants[index].reservation) << index;
  }
}

TEST(Sequencer, PacesATenantAtItsLimit) {
  SequencerModel model({{.weight = 100, .limit = 3}, {.price = 4}});
  model.run_for(10s);
  EXPECT_NEAR(model.get_rate(0, 0s, 10s), 3, 0.02);
  EXPECT_NEAR(model.get_rate(1, 0s, 10s), 17, 0.1);
}

TEST(Sequencer, ShedsFromTheLowestTierInProportion) {
  SequencerModel model({{.tier = Tier::kGold, .reservation = 4, .weight = 16},
                        {.tier = Tier::kSilver, .reservation = 6},
                        {.tier = Tier::kSilver, .reservation = 2, .weight = 16, .client_count = 1},
                        {.tier = Tier::kBronze, .reservation = 3},
                        {.tier = Tier::kGold, .weight = 16}});
  model.run_for(2s);
  model.speed = 0.5;
  model.run_for(11s);
  EXPECT_GE(model.get_min_rate(0), 4);
  EXPECT_NEAR(model.get_rate(1, 3s, 13s), 0.75 * 5.88, 0.05);
  EXPECT_NEAR(model.get_rate(2, 3s, 13s), 0.25 * 5.88, 0.05);
  EXPECT_LT(model.get_rate(3, 3s, 13s) + model.get_rate(4, 3s, 13s), 0.01);
}

// Silver and bronze have different sequencers, and silver alone could use all that is left.
TEST(KnownIssueSequencer, SeveralSequencersShedFromTheLowestTier) {
  SequencerModel model({{.tier = Tier::kSilver, .reservation = 11}, {.tier = Tier::kBronze, .reservation = 4}},
                       /*shard_count=*/2);
  model.run_for(2s);
  model.speed = 0.5;
  model.run_for(11s);
  const double bronze_rate = model.get_rate(1, 3s, 13s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(bronze_rate, 0.01), "bronze_rate");
  EXPECT_GE(model.get_rate(0, 3s, 13s), 8);
}

TEST(Sequencer, AsksNothingWhileUncongestedOrUnderTheReservation) {
  SequencerModel uncongested({{.limit = 10, .load = 6}, {.price = 4, .load = 6}});
  uncongested.run_for(1s);
  uncongested.queued_count = 0;
  uncongested.run_for(5s);
  EXPECT_EQ(uncongested.queued_count, 0);

  // Only the second tenant's requests are queued.
  SequencerModel congested({{.reservation = 4, .load = 2}, {.price = 400, .client_count = 1}});
  congested.run_for(1s);
  congested.queued_count = 0;
  congested.run_for(5s);
  EXPECT_NEAR(static_cast<double>(congested.queued_count), congested.get_rate(1, 1s, 6s) * 2500 / 400, 10);
}

class SequencerFault : public testing::Test {
 protected:
  SequencerFault() { model_.run_for(3s); }

  // A reservation that was granted twice would raise the first tenant's rate by several disks.
  void expect_no_double_dip() {
    model_.run_for(12s);
    EXPECT_GE(model_.get_min_rate(0), 8);
    EXPECT_GE(model_.get_min_rate(1), 2);
    EXPECT_LE(model_.get_rate(0, 5s, 15s), 8.24 + (1.3 * 0.97));
    EXPECT_GE(model_.get_rate(2, 5s, 15s), 0.9 * 6.79);
  }

  SequencerModel model_ = make_model();
};

TEST_F(SequencerFault, AllClientsGoOnAtTheirShares) {
  model_.select_replica = [](std::size_t) { return std::nullopt; };
  expect_no_double_dip();
}

TEST_F(SequencerFault, TheShareOfAnUnheardClientIsNotGivenAway) {
  model_.select_replica = [](std::size_t client) { return client < 2 ? std::optional<std::size_t>(0) : std::nullopt; };
  expect_no_double_dip();
}

TEST_F(SequencerFault, TwoSequencersGrantNoMoreThanOne) {
  model_.select_replica = [](std::size_t client) { return client % 2; };
  expect_no_double_dip();
}

TEST_F(SequencerFault, AClientThatRestartsDuringASilenceHasAShare) {
  model_.select_replica = [](std::size_t) { return std::nullopt; };
  model_.restart_client(3);
  expect_no_double_dip();
}

TEST_F(SequencerFault, RestartsOfTheSequencerGrantNothing) {
  for (int count = 0; count < 20; ++count) {
    model_.restart_sequencers();
    model_.run_for(500ms);
  }
  expect_weights(model_, 3s, 13s, 0.1);
}

TEST(Sequencer, IgnoresInvalidAndOvertakenReports) {
  Sequencer sequencer(1ms, 1s);
  EXPECT_TRUE(sequencer.process_report({.session_start = 1, .sequence = 2}, {}));
  EXPECT_FALSE(sequencer.process_report({.session_start = 1, .sequence = 1}, {}));
  EXPECT_FALSE(sequencer.process_report({.session_start = 1, .sequence = 3, .in_flight = -1ms}, {}));
  EXPECT_FALSE(sequencer.process_report({.session_start = 1, .sequence = 3, .receipts = {.cost = std::nan("")}}, {}));
}

TEST(LoadMeter, LatenessShrinksTheWindow) {
  const auto measure_window = [](Duration lateness) {
    LoadMeter meter(1ms);
    ReceiptTotals totals;
    for (int count = 0; count < 500'000; ++count) {
      const ReceiptTotals previous = totals;
      totals.add_receipt(1ms, {.lateness = lateness}, {});
      meter.record_receipts(previous, totals, 1e10, 2000, TimePoint(count * 500ns));
    }
    return meter.get_window(2000);
  };
  EXPECT_GT(measure_window(0ms), 3e10);
  EXPECT_LT(measure_window(20ms), 2e10);
  EXPECT_LT(measure_window(50ms), 0.6e10);
}

TEST(Shedding, FitsTiersFromGoldDown) {
  EXPECT_FALSE(plan_shedding({40, 40, 0}, 100).is_degraded());
  EXPECT_FALSE(plan_shedding({}, 0).is_degraded());
  const Shedding shedding = plan_shedding({40, 80, 0}, 100);
  EXPECT_TRUE(shedding.is_degraded());
  EXPECT_EQ(shedding.fitting_fractions[0], 1);
  EXPECT_NEAR(shedding.fitting_fractions[1], 0.5, 0.002);
  EXPECT_EQ(shedding.fitting_fractions[2], 0);
}

}  // namespace
}  // namespace tierq::qos
