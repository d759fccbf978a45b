#include <gtest/gtest.h>

#include <cstdlib>
#include <vector>

#include "base/random.h"
#include "tierq/qos/disk_scheduler.h"

namespace {

std::size_t& get_allocation_count() {
  static std::size_t count = 0;
  return count;
}

}  // namespace

// NOLINTBEGIN(*-no-malloc,*-owning-memory)
void* operator new(std::size_t size) {
  ++get_allocation_count();
  void* memory = std::malloc(std::max<std::size_t>(size, 1));
  if (memory == nullptr) throw std::bad_alloc();
  return memory;
}

void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept { return std::malloc(size); }
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, std::size_t /*size*/) noexcept { std::free(memory); }
// NOLINTEND(*-no-malloc,*-owning-memory)

namespace tierq::qos {
namespace {

TEST(DiskScheduler, AllocatesNothingWithinItsCapacity) {
  constexpr std::size_t kTenantCount = 3000;
  const std::size_t initial_count = get_allocation_count();
  DiskScheduler scheduler({.capacity = kTenantCount});
  std::vector<Request> requests(kTenantCount);
  Random random(1);
  TimePoint now;
  const auto enqueue_request = [&](Request& request) {
    request.io_class = static_cast<IoClass>(random.draw_below(kIoClassCount));
    request.cost = random.draw_duration(500us, 1ms);
    request.feedback = {.tenant = static_cast<TenantId>(random.draw_below(10 * kTenantCount)),
                        .weight = static_cast<float>(random.draw_below(16)),
                        .deadline = random.draw_duration({}, 2s) - 1s,
                        .limit_delay = random.draw_bool(0.1) ? 10ms : 0ms};
    scheduler.enqueue(request, now);
  };

  const std::size_t setup_count = get_allocation_count();
  ASSERT_GT(setup_count, initial_count);
  for (Request& request : requests) enqueue_request(request);
  for (int cycle = 0; cycle < 100'000; ++cycle) {
    Request* request = scheduler.dequeue(now);
    if (request == nullptr) {
      now = scheduler.get_wakeup_time();  // Only scrub is queued, and it is at its ceiling.
      continue;
    }
    now += request->cost;
    scheduler.complete(*request, request->cost, now);
    enqueue_request(*request);
  }
  EXPECT_EQ(get_allocation_count(), setup_count);
}

}  // namespace
}  // namespace tierq::qos
