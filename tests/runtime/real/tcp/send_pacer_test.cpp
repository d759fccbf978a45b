#include "runtime/tcp/send_pacer.h"

#include <gtest/gtest.h>

#include <vector>

namespace tierq {
namespace {

constexpr TimePoint kStart = TimePoint{} + 1h;

struct PacedLoad {
  int send_count = 0;
  Duration max_delay{};
};

// Queues one frame per `frame_interval` for a second, on each of `peer_count` connections in turn.
PacedLoad pace_load(std::size_t peer_count, Duration round_trip_time, Duration frame_interval) {
  SendPacer pacer;
  PacedLoad load;
  std::vector<TimePoint> send_times(peer_count, kNever);
  std::size_t frame_count = 0;
  for (TimePoint now = kStart; now < kStart + 1s; now += frame_interval) {
    if (TimePoint& send_time = send_times[frame_count++ % peer_count]; send_time == kNever) {
      send_time = pacer.schedule_send(round_trip_time, now);
      load.max_delay = std::max(load.max_delay, send_time - now);
    }
    for (TimePoint& send_time : send_times) {
      if (send_time > now) continue;
      send_time = kNever;
      pacer.record_send(round_trip_time, now);
      ++load.send_count;
    }
  }
  return load;
}

TEST(SendPacerTest, PacketRateDoesNotGrowWithPeerCount) {
  constexpr int kExpectedCount = SendPacer::kWindow * (1s / 1ms);
  for (const std::size_t peer_count : {15, 30, 60}) {
    EXPECT_NEAR(pace_load(peer_count, 1ms, 10us).send_count, kExpectedCount, kExpectedCount * 0.02) << peer_count;
  }
}

TEST(SendPacerTest, DefersNothingAtLightLoad) { EXPECT_EQ(pace_load(60, 1ms, 100us).max_delay, 0ms); }

TEST(SendPacerTest, DefersNothingOnAFastNetwork) {
  EXPECT_EQ(pace_load(60, 50us, 10us).max_delay, 0ms);
  EXPECT_EQ(pace_load(60, 0us, 10us).max_delay, 0ms);
}

TEST(SendPacerTest, BoundsTheDelay) {
  constexpr Duration kFrameInterval = 20us;
  EXPECT_EQ(pace_load(600, 1ms, kFrameInterval).max_delay, 4ms - kFrameInterval);
  EXPECT_EQ(pace_load(600, 80ms, kFrameInterval).max_delay, 8ms - kFrameInterval);
}

TEST(SendPacerTest, DistantPeersBarelyDelayANearOne) {
  SendPacer pacer;
  for (int count = 0; count < 1000; ++count) pacer.record_send(80ms, kStart);
  EXPECT_EQ(pacer.schedule_send(50us, kStart), kStart + 200us);
}

}  // namespace
}  // namespace tierq
