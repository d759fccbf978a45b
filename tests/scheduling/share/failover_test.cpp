#include <gtest/gtest.h>

#include "scheduling/share/share_cluster.h"

namespace tierq::test {
namespace {

constexpr Duration kFaultTime = 12s;
constexpr Duration kEndTime = 26s;

// The first sequencer is the last member of the group.
constexpr std::size_t kFirstSequencer = kGroupSize - 1;

// The first tenant is held at its limit, so each of its requests asks. The second is under its reservation.
class SequencerFailover : public testing::Test {
 protected:
  SequencerFailover() { cluster_.run_for(kFaultTime); }

  void finish_run() {
    cluster_.run_for(kEndTime - cluster_.now());
    const TestTenant& limited = cluster_.get_tenants()[0];
    EXPECT_GE(limited.history.get_min_window(2s, kEndTime), 10 * limited.policy.reservation);
    EXPECT_LE(limited.history.get_max_window(), get_window_bound(limited.policy));
    Duration max_gap{};
    const auto& completions = limited.history.completions;
    for (auto event = TenantHistory::find_first(completions, kFaultTime); event != completions.end(); ++event) {
      max_gap = std::max(max_gap, event->time - std::prev(event)->time);
    }
    RecordProperty("max_gap_ms", static_cast<int>(max_gap / 1ms));
    EXPECT_LE(max_gap, 100ms);
    for (const Duration wait : cluster_.get_tenants()[1].history.waits) EXPECT_LE(wait, 5ms);
  }

  ShareCluster cluster_{{},
                        {{.policy = {.reservation = 900, .limit = 1000}, .load = 500, .timeout = 400ms},
                         {.policy = {.reservation = 1000}, .load = 100}}};
};

TEST_F(SequencerFailover, SurvivesTheLossOfTheSequencerAndItsSuccessor) {
  cluster_.crash_host(kFirstSequencer, CrashKind::kPowerLoss);
  cluster_.crash_host(kFirstSequencer - 1);
  finish_run();
}

TEST_F(SequencerFailover, SurvivesAPauseOfTheSequencer) {
  cluster_.get_process(kFirstSequencer).pause();
  cluster_.run_for(5s);
  cluster_.get_process(kFirstSequencer).resume();
  finish_run();
}

TEST_F(SequencerFailover, SurvivesTheReplacementOfEveryMember) {
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    cluster_.replace_member(slot, static_cast<NodeId>((slot + kGroupSize) % 12));
    cluster_.run_for(500ms);
  }
  finish_run();
}

TEST_F(SequencerFailover, SurvivesTheLossOfEveryReport) {
  cluster_.set_drop_probability(1);
  cluster_.run_for(8s);
  cluster_.set_drop_probability(0);
  finish_run();
}

TEST_F(SequencerFailover, SurvivesALossyNetwork) {
  cluster_.get_simulator().get_network().set_config({.loss_probability = 0.05, .reorder_probability = 0.05});
  finish_run();
}

// A gateway that stayed would release nothing for 50 ms before each silence.
TEST(LossySequencer, IsLeftUntilItAnswersReliably) {
  ShareCluster cluster({.gateway_count = 1},
                       {{.policy = {.reservation = 900, .limit = 1000}, .load = 2000, .timeout = 400ms}});
  cluster.run_for(2s);
  cluster.set_drop_probability(kFirstSequencer, 0.9);
  cluster.run_for(7s);
  const auto& completions = cluster.get_tenants()[0].history.completions;
  for (auto event = TenantHistory::find_first(completions, 5s); event != completions.end(); ++event)
    ASSERT_LE(event->time - std::prev(event)->time, 25ms);
}

}  // namespace
}  // namespace tierq::test
