#include "tierq/qos/spare_coordinator.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>

#include "base/random.h"

namespace tierq::qos {
namespace {

TEST(SpareCoordinator, AllocatesFiniteAmountsForArbitraryReports) {
  Random random(1);
  const auto draw_number = [&] { return random.draw_bits() >> random.draw_below(64) << random.draw_below(64); };
  const auto draw_cost = [&] { return Cost(static_cast<std::int64_t>(draw_number())); };
  const auto draw_weight = [&] { return std::bit_cast<float>(static_cast<std::uint32_t>(random.draw_bits())); };
  SpareCoordinator coordinator;
  TimePoint now;
  for (int count = 0; count < 20'000; ++count) {
    now += random.draw_bool(0.02) ? 2000ms : 1ms;
    const LoadReport report{draw_number(), random.draw_bool(0.8), draw_number(), draw_number(),
                            draw_weight(), draw_weight(),         draw_cost(),   draw_cost(),
                            draw_cost(),   draw_cost(),           draw_cost(),   draw_cost()};
    const SpareAllocation result = coordinator.process_report(random.draw_below(50), report, now);
    ASSERT_GE(std::min({result.peer_deficit, result.peer_in_flight, result.other_in_flight, result.total_backlog,
                        result.total_service, result.total_reserved_service, result.total_window}),
              Cost{});
    ASSERT_TRUE(std::isfinite(result.peer_weight + result.total_waiting_weight));
  }
}

}  // namespace
}  // namespace tierq::qos
