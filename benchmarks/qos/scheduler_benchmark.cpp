#include <benchmark/benchmark.h>

#include <vector>

#include "base/random.h"
#include "tierq/qos/disk_scheduler.h"

namespace tierq {
namespace {

enum class Mix : std::uint8_t { kReserved, kSpare };

// One iteration is a dequeue, a completion and an enqueue. Each of `state.range(0)` tenants has one request queued.
void measure_cycle(benchmark::State& state, Mix mix) {
  const auto tenant_count = static_cast<std::size_t>(state.range(0));
  qos::DiskScheduler scheduler({.capacity = tenant_count});
  std::vector<qos::Request> requests(tenant_count);
  Random random(1);
  TimePoint now;
  for (std::size_t index = 0; index < tenant_count; ++index) {
    qos::Request& request = requests[index];
    request.io_class = static_cast<IoClass>(index % qos::kTierCount);
    request.cost = random.draw_duration(500us, 1ms);
    request.feedback = {.tenant = static_cast<TenantId>(index + 1),
                        .is_reserved = mix == Mix::kReserved,
                        .weight = static_cast<float>(1 + random.draw_below(16))};
    request.feedback.deadline = mix == Mix::kReserved ? -random.draw_duration({}, 8ms) : 500ms;
    scheduler.enqueue(request, now);
  }
  for ([[maybe_unused]] auto iteration : state) {
    qos::Request& request = *scheduler.dequeue(now);
    now += request.cost;
    scheduler.complete(request, request.cost, now);
    scheduler.enqueue(request, now);
  }
}

BENCHMARK_CAPTURE(measure_cycle, reserved, Mix::kReserved)->Arg(8)->Arg(3000);
BENCHMARK_CAPTURE(measure_cycle, spare, Mix::kSpare)->Arg(8)->Arg(3000);

}  // namespace
}  // namespace tierq
