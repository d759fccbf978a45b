#include "runtime/sim/simulator.h"

#include <gmock/gmock.h>

#include "runtime/recording_connection.h"
#include "runtime/signal.h"

namespace tierq {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Two processes with one established connection, of which `outgoing` and `incoming.front()` are the ends.
struct ConnectedPair {
  explicit ConnectedPair(const SimulatorConfig& config = {}) : simulator(config) {
    listener = *server.listen("server:1", [this](auto connection) { incoming.emplace_back(std::move(connection)); });
    simulator.run_for(1ms);
  }

  void send_request(std::string_view frame) {
    outgoing.connection->send_frame(frame);
    simulator.run_for(1ms);
  }

  // Sends the numbers below `count` and returns those that arrive.
  std::vector<int> send_numbers(int count) {
    for (int number = 0; number < count; ++number) outgoing.connection->send_frame(std::to_string(number));
    simulator.run_for(1s);
    std::vector<int> numbers;
    for (const Bytes& frame : incoming.front().frames) numbers.push_back(std::stoi(frame));
    return numbers;
  }

  Simulator simulator;
  SimProcess& client = simulator.add_process("client");
  SimProcess& server = simulator.add_process("server");
  std::deque<RecordingConnection> incoming;
  std::unique_ptr<Listener> listener;
  RecordingConnection outgoing{client.connect("server:1")};
};

TEST(SimNetworkTest, DeliversAfterTheLatency) {
  ConnectedPair pair({.network = {.latency = 400us, .jitter = 0us}});
  pair.outgoing.connection->send_frame("a");
  ASSERT_TRUE(pair.simulator.run_until([&] { return !pair.incoming.front().frames.empty(); }, 1s));
  EXPECT_EQ(pair.simulator.now(), TimePoint(1ms + 400us));
}

TEST(SimNetworkTest, LossyLinkDelaysFramesAndLosesNone) {
  ConnectedPair pair({.network = {.latency = 1us, .jitter = 0us}});
  pair.server.set_link_fault({.round_trip = 20ms, .loss_probability = 0.05});
  for (int number = 0; number < 1000; ++number) pair.outgoing.connection->send_frame(std::to_string(number));
  const std::vector<Bytes>& frames = pair.incoming.front().frames;
  pair.simulator.run_for(10ms);
  EXPECT_THAT(frames, IsEmpty());
  pair.simulator.run_for(39ms);
  EXPECT_LT(frames.size(), 200);  // The first lost frame holds up the rest.
  pair.simulator.run_for(1s);
  ASSERT_EQ(frames.size(), 1000);
  EXPECT_TRUE(std::ranges::is_sorted(frames, {}, [](const Bytes& frame) { return std::stoi(frame); }));
}

TEST(SimNetworkTest, LinkCapacityBoundsTheRateAndItsQueueTheDelayOfOtherConnections) {
  for (const bool is_incoming : {false, true}) {
    ConnectedPair pair;
    const RecordingConnection other(pair.client.connect("server:1"));
    pair.simulator.run_for(1ms);
    // One segment per millisecond.
    (is_incoming ? pair.server : pair.client)
        .set_link_capacity({.bits_per_second = 12e6, .queue_length = 100, .segment_overhead = 40});
    const TimePoint start_time = pair.simulator.now();
    pair.outgoing.connection->send_frame(Bytes(1000 * LinkCapacity::kSegmentSize, 'x'));
    pair.simulator.run_for(1ms);
    other.connection->send_frame("a");
    ASSERT_TRUE(pair.simulator.run_until([&] { return !pair.incoming.back().frames.empty(); }, 2s));
    EXPECT_NEAR(to_seconds(pair.simulator.now() - start_time), 0.1, 0.003);
    ASSERT_TRUE(pair.simulator.run_until([&] { return !pair.incoming.front().frames.empty(); }, 2s));
    EXPECT_NEAR(to_seconds(pair.simulator.now() - start_time), 1, 0.003);
  }
}

TEST(SimNetworkTest, JitterKeepsTheOrder) {
  const std::vector<int> numbers = ConnectedPair({.network = {.jitter = 500us}}).send_numbers(1000);
  EXPECT_EQ(numbers.size(), 1000U);
  EXPECT_TRUE(std::ranges::is_sorted(numbers));
}

TEST(SimNetworkTest, InjectsLossAndReordering) {
  const std::vector<int> numbers =
      ConnectedPair({.network = {.loss_probability = 0.2, .reorder_probability = 0.1}}).send_numbers(5000);
  EXPECT_NEAR(static_cast<double>(numbers.size()), 4000, 150);
  EXPECT_FALSE(std::ranges::is_sorted(numbers));
}

TEST(SimNetworkTest, ResetClosesEachEndOnce) {
  ConnectedPair pair({.network = {.reset_probability = 0.05}});
  EXPECT_LT(pair.send_numbers(1000).size(), 200U);
  EXPECT_EQ(pair.outgoing.close_count, 1);
  EXPECT_EQ(pair.incoming.front().close_count, 1);
}

TEST(SimNetworkTest, OversizedFrameClosesTheConnection) {
  ConnectedPair pair;
  pair.send_request(Bytes(kMaxFrameSize + 1, 'x'));
  EXPECT_THAT(pair.incoming.front().frames, IsEmpty());
  EXPECT_EQ(pair.outgoing.close_count, 1);
}

TEST(SimNetworkTest, BacklogAtAPausedReceiverClosesTheConnection) {
  ConnectedPair pair;
  pair.server.pause();
  const Bytes frame(kMaxFrameSize, 'x');
  for (std::size_t sent_bytes = 0; sent_bytes <= kMaxSendBacklog; sent_bytes += frame.size()) pair.send_request(frame);
  EXPECT_EQ(pair.outgoing.close_count, 0);
  pair.send_request("over the limit");
  EXPECT_EQ(pair.outgoing.close_count, 1);
}

TEST(SimNetworkTest, RefusesUnknownHostsAndPorts) {
  ConnectedPair pair;
  for (const char* address : {"server:2", "unknown:1", "no port"}) {
    const RecordingConnection refused(pair.client.connect(address));
    pair.simulator.run_for(1ms);
    EXPECT_EQ(refused.close_count, 1) << address;
  }
}

TEST(SimNetworkTest, ListenValidatesTheAddress) {
  ConnectedPair pair;
  const auto listen_on = [&](const char* address) { return pair.server.listen(address, [](auto) {}); };
  EXPECT_TRUE(absl::IsAlreadyExists(listen_on("0.0.0.0:1").status()));
  EXPECT_TRUE(absl::IsInvalidArgument(listen_on("client:2").status()));
  EXPECT_TRUE(absl::IsInvalidArgument(listen_on("server:70000").status()));
  EXPECT_EQ((*listen_on("127.0.0.1:0"))->get_address(), "server:32768");
}

TEST(SimNetworkTest, OneWayPartitionIsSilentAndHeals) {
  ConnectedPair pair;
  pair.simulator.get_network().block_direction(pair.client, pair.server);
  pair.incoming.front().connection->send_frame("reverse");
  pair.send_request("lost");
  pair.simulator.get_network().heal_partitions();
  pair.send_request("healed");
  EXPECT_THAT(pair.incoming.front().frames, ElementsAre("healed"));
  EXPECT_THAT(pair.outgoing.frames, ElementsAre("reverse"));
  EXPECT_EQ(pair.outgoing.close_count, 0);
}

TEST(SimNetworkTest, IsolationSparesTheSupervisor) {
  ConnectedPair pair;
  const SimNetwork& network = pair.simulator.get_network();
  pair.server.set_isolation(Isolation::kOutgoing);
  EXPECT_TRUE(network.is_blocked(pair.server, pair.client));
  EXPECT_FALSE(network.is_blocked(pair.client, pair.server));
  pair.server.set_isolation(Isolation::kTwoWay);
  EXPECT_TRUE(network.is_blocked(pair.client, pair.server));
  EXPECT_FALSE(network.is_blocked(pair.server, pair.simulator.get_supervisor()));
}

TEST(SimProcessTest, ResumeDeliversFramesBeforeExpiredTimers) {
  ConnectedPair pair;
  std::optional<std::size_t> frame_count_at_expiry;
  Timer timer(pair.server.get_timers(), [&] { frame_count_at_expiry = pair.incoming.front().frames.size(); });
  const TimePoint pause_time = pair.server.now();
  timer.start_at(pause_time + 1ms);
  pair.server.pause();
  pair.simulator.run_for(5s);
  pair.send_request("sent after the expiry");
  EXPECT_THAT(pair.incoming.front().frames, IsEmpty());
  pair.server.resume();
  pair.simulator.run_for(0s);
  EXPECT_EQ(frame_count_at_expiry, 1U);
  EXPECT_EQ(pair.server.now() - pause_time, 5s + 1ms);
}

TEST(SimProcessTest, KillClosesConnectionsAndCancelsTasks) {
  ConnectedPair pair;
  pair.server.spawn(sleep_for(pair.server, 1h));
  pair.server.crash();
  pair.incoming.front().connection->send_frame("after the crash");
  const RecordingConnection refused(pair.client.connect("server:1"));
  pair.simulator.run_for(1ms);
  EXPECT_THAT(pair.outgoing.frames, IsEmpty());
  EXPECT_EQ(pair.outgoing.close_count, 1);
  EXPECT_EQ(refused.close_count, 1);
  EXPECT_EQ(pair.incoming.front().close_count, 0);
  EXPECT_EQ(pair.server.get_timers().get_next_expiry(), kNever);
}

TEST(SimProcessTest, PowerLossIsSilentUntilAFrameReachesTheRestartedHost) {
  ConnectedPair pair;
  pair.server.crash(CrashKind::kPowerLoss);
  pair.incoming.clear();
  pair.send_request("to the dead host");
  pair.server.restart();
  pair.simulator.run_for(1s);
  EXPECT_EQ(pair.outgoing.close_count, 0);
  pair.send_request("to the restarted host");
  EXPECT_EQ(pair.outgoing.close_count, 1);
}

TEST(SimProcessTest, ClocksAndSeedsDifferByProcessAndByStart) {
  ConnectedPair pair;
  EXPECT_NE(pair.client.now(), pair.server.now());
  pair.server.set_wall_clock_skew(-30s);
  EXPECT_EQ(pair.client.get_wall_time() - pair.server.get_wall_time(), 30s);
  const TimePoint old_time = pair.server.now();
  const Bytes old_secret = pair.server.generate_secret(16);
  pair.server.crash();
  pair.server.restart();
  EXPECT_NE(pair.server.now(), old_time);
  EXPECT_NE(pair.server.generate_secret(16), old_secret);
}

TEST(SimulatorTest, SupervisorMayWakeAnotherProcess) {
  Simulator simulator;
  Signal signal(simulator.add_process("process"));
  Timer timer(simulator.get_supervisor().get_timers(), [&] { signal.notify(); });
  timer.start_at(TimePoint(2s));
  const auto wait_for_signal = [&]() -> Task<bool> { co_return co_await signal.wait(); };
  EXPECT_TRUE(simulator.run_task(wait_for_signal()));
  EXPECT_EQ(simulator.now(), TimePoint(2s));
}

TEST(SimulatorTest, RunsTimersThatAreDaysAway) {
  Simulator simulator;
  simulator.run_task(sleep_for(simulator.add_process("process"), 100h), 1000h);
  EXPECT_EQ(simulator.now(), TimePoint(100h));
}

TEST(SimulatorTest, SameSeedGivesTheSameTrace) {
  const auto compute_trace_hash = [](std::uint64_t seed, std::string_view last_frame) {
    ConnectedPair pair({.seed = seed, .network = {.loss_probability = 0.1, .reorder_probability = 0.1}});
    pair.send_numbers(500);
    pair.simulator.get_network().set_config({});
    pair.send_request(last_frame);
    return pair.simulator.get_trace_hash();
  };
  EXPECT_EQ(compute_trace_hash(1, "a"), compute_trace_hash(1, "a"));
  EXPECT_NE(compute_trace_hash(1, "a"), compute_trace_hash(2, "a"));
  EXPECT_NE(compute_trace_hash(1, "a"), compute_trace_hash(1, "b"));
}

}  // namespace
}  // namespace tierq
