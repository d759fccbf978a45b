// The shares by which clients divide a tenant while no sequencer hears them all.
#include <gtest/gtest.h>

#include <array>

#include "scheduling/qos/sequencer_model.h"

namespace tierq::qos {
namespace {

// For each client, the replica of the sequencer that it reaches, or -1.
using Replicas = std::array<int, SequencerModel::kClientCount>;

class ActiveShare : public testing::TestWithParam<Replicas> {
 protected:
  // The first two tenants use one and three of the four clients, and their weights are negligible.
  ActiveShare() {
    model_.has_client_counts = true;
    model_.select_replica = [](std::size_t client) {
      return GetParam()[client] < 0 ? std::nullopt : std::optional<std::size_t>(GetParam()[client]);
    };
    model_.run_for(14s);
  }

  void expect_reservations_granted_once(Duration begin) const {
    for (const std::size_t tenant : {0, 1}) {
      EXPECT_GE(model_.get_min_rate(tenant, begin), 5) << tenant;
      EXPECT_LE(model_.get_rate(tenant, begin, begin + 10s), 5 * 1.08) << tenant;
    }
  }

  SequencerModel model_{{{.reservation = 5, .weight = 0.01, .client_count = 1},
                         {.reservation = 5, .weight = 0.01, .client_count = 3},
                         {.weight = 100}}};
};

INSTANTIATE_TEST_SUITE_P(Links, ActiveShare,
                         testing::Values(Replicas{0, 0, 0, 1}, Replicas{0, 0, 0, -1}, Replicas{0, 1, 0, 1},
                                         Replicas{-1, 0, 1, 1}, Replicas{-1, -1, -1, -1}));

TEST_P(ActiveShare, IdleClientsWithholdNoPartOfAReservation) { expect_reservations_granted_once(2s); }

TEST_P(ActiveShare, AClientWithLittleDemandWithholdsNoPartOfAReservation) {
  SequencerModel model(
      {{.reservation = 5, .weight = 0.01, .client_count = 1, .last_client_load = 0.05}, {.weight = 100}});
  model.has_client_counts = true;
  model.select_replica = model_.select_replica;
  model.run_for(14s);
  EXPECT_GE(model.get_min_rate(0, 2s), 5);
  EXPECT_LE(model.get_rate(0, 2s, 12s), 5 * 1.08);
}

TEST_P(ActiveShare, ASequencerThatHearsAllClientsAgainGrantsTheReservationOnce) {
  model_.select_replica = [](std::size_t) { return 0; };
  model_.run_for(12s);
  expect_reservations_granted_once(12s);
}

}  // namespace
}  // namespace tierq::qos
