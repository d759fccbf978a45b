#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>
#include <set>

#include "base/random.h"
#include "scheduling/qos/disk_driver.h"

namespace tierq::qos {
namespace {

// The least repair time in any 10 s window that starts or ends at a completion, counting whole slices only.
Duration get_min_repair_time(const std::vector<DiskDriver::Service>& history) {
  Duration minimum = Duration::max();
  Duration total{};
  std::size_t end = 0;
  const auto get_repair_time = [&](std::size_t index) {
    return history[index].request->io_class == IoClass::kRepair ? history[index].duration : Duration{};
  };
  for (std::size_t begin = 0; history[begin].end_time + 10s <= history.back().end_time; ++begin) {
    for (; history[end].end_time < history[begin].end_time + 10s; ++end) total += get_repair_time(end);
    total -= get_repair_time(begin);
    minimum = std::min(minimum, total);
  }
  return minimum;
}

TEST(DiskSchedulerProperty, RepairGetsItsFloorInEveryWindow) {
  EXPECT_TRUE(rc::check([] {
    const Cost unit = 1us * *rc::gen::inRange(2000, 20'000);
    const Cost slice = unit * *rc::gen::inRange(1, 5);
    DiskDriver disk({.unit_cost = unit, .longest_cost = 4 * unit});
    disk.slowdown = *rc::gen::element(1, 1, 10);
    disk.add_requests(1, IoClass::kRepair, slice);
    disk.add_requests(*rc::gen::inRange(0, 2), IoClass::kRebalance, slice);
    disk.add_requests(*rc::gen::inRange(0, 2), IoClass::kScrub, slice);

    // Repair first takes the idle disk, which is the most credit that it can lose to the tenants afterwards.
    disk.run_for(1ms * *rc::gen::inRange(0, 3000));
    for (TenantId tenant = *rc::gen::inRange(1U, 5U); tenant > 0; --tenant) {
      disk.add_requests(*rc::gen::inRange(1, 20), static_cast<IoClass>(tenant % kTierCount),
                        unit * *rc::gen::inRange(1, 5),
                        *rc::gen::arbitrary<bool>() ? make_reserved_feedback(tenant) : make_spare_feedback(tenant));
    }
    disk.run_for(25s);
    RC_ASSERT(to_seconds(get_min_repair_time(disk.history)) >= 1.5);
  }));
}

// Rounds of repair I/O of mixed costs arrive on a slow disk that reserved requests saturate.
TEST(DiskSchedulerProperty, RepairGetsItsFloorInAWindowInWhichItWaitsBriefly) {
  constexpr std::size_t kWindowTickCount = 10'000;  // A tick is 1 ms.
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    const Cost unit = 1ms * (4 + random.draw_below(60));
    const auto draw_cost = [&] { return unit * static_cast<int>(1 + random.draw_below(4)); };
    DiskDriver disk({.unit_cost = unit, .longest_cost = 4 * unit});
    for (TenantId tenant = 1; tenant <= 8; ++tenant) {
      Feedback feedback = make_reserved_feedback(tenant);
      feedback.has_priority = seed % 2 == 0;
      disk.add_requests(1, IoClass::kGold, draw_cost(), feedback);
    }

    std::vector<int> served_ticks{0};  // Both are cumulative.
    std::vector<int> waiting_ticks{0};
    int waiting_count = 0;
    while (served_ticks.size() < 20 * kWindowTickCount) {
      Request& request = *disk.scheduler.dequeue(disk.now);
      const bool is_repair = request.io_class == IoClass::kRepair;
      for (const TimePoint end = disk.now + request.cost; disk.now < end; disk.now += 1ms) {
        if (waiting_count == 0 && random.draw_below(3000) == 0) {
          waiting_count = 1 + static_cast<int>(random.draw_below(6));
          for (int index = 0; index < waiting_count; ++index) disk.add_requests(1, IoClass::kRepair, draw_cost());
        }
        served_ticks.push_back(served_ticks.back() + (is_repair ? 1 : 0));
        waiting_ticks.push_back(waiting_ticks.back() + (waiting_count > 0 ? 1 : 0));
      }
      disk.scheduler.complete(request, request.cost, disk.now);
      if (is_repair) {
        --waiting_count;
      } else {
        disk.scheduler.enqueue(request, disk.now);
      }
    }
    for (std::size_t end = kWindowTickCount; end < served_ticks.size(); ++end) {
      const int waiting = waiting_ticks[end] - waiting_ticks[end - kWindowTickCount];
      if (waiting < 1000) continue;
      ASSERT_GE(served_ticks[end] - served_ticks[end - kWindowTickCount], 0.15 * waiting)
          << "seed " << seed << ", tick " << end;
    }
  }
}

Request draw_request(Random& random) {
  Request request{.io_class = static_cast<IoClass>(random.draw_below(kIoClassCount)),
                  .cost = random.draw_duration(100us, 3ms)};
  request.feedback = {.tenant = static_cast<TenantId>(random.draw_below(40)),
                      .is_reserved = random.draw_bool(0.5),
                      .weight = static_cast<float>(random.draw_below(10)),
                      .deadline = random.draw_duration(-10ms, 30ms),
                      .limit_delay = random.draw_duration(-100ms, 30ms)};
  return request;
}

TEST(DiskSchedulerProperty, ServesEveryRequestOnceAndNeverBeforeItsTags) {
  EXPECT_TRUE(rc::check([](std::uint64_t seed) {
    Random random(seed);
    DiskScheduler scheduler({.capacity = 2});
    std::map<int, Request> queued;
    TimePoint now;
    for (int step = 0; step < 300 || !queued.empty(); ++step) {
      if (step < 300 && random.draw_bool(0.6)) {
        scheduler.enqueue(queued[step] = draw_request(random), now);
      } else if (!queued.empty() && random.draw_bool(0.1)) {
        const auto position = std::next(queued.begin(), static_cast<int>(random.draw_below(queued.size())));
        scheduler.cancel(position->second);
        queued.erase(position);
      } else if (const Request* request = scheduler.dequeue(now)) {
        RC_ASSERT(now - request->arrival_time >= request->feedback.limit_delay);
        scheduler.complete(*request, request->cost, now += request->cost);
        RC_ASSERT(std::erase_if(queued, [&](const auto& entry) { return &entry.second == request; }) == 1U);
      } else if (!queued.empty()) {
        RC_ASSERT(scheduler.estimate_backlog(IoClass::kGold) == Cost{});
        RC_ASSERT(scheduler.get_wakeup_time() > now && scheduler.get_wakeup_time() < now + 1s);
        now = scheduler.get_wakeup_time();
      }
    }
    RC_ASSERT(scheduler.dequeue(now) == nullptr);
    RC_ASSERT(scheduler.get_wakeup_time() == kNever);
  }));
}

TEST(TagHeapProperty, YieldsTheEarliestTagAcrossAWraparound) {
  EXPECT_TRUE(rc::check([](const std::vector<std::pair<std::int16_t, bool>>& entries) {
    std::vector<Request> items(entries.size());
    TagHeap<Request, &Request::queue_index> heap;
    std::multiset<std::int64_t> expected;
    for (std::size_t index = 0; index < items.size(); ++index) {
      heap.push(items[index], static_cast<VirtualTime>(std::int64_t{entries[index].first}));
    }
    for (std::size_t index = 0; index < items.size(); ++index) {
      entries[index].second ? heap.erase(items[index]) : static_cast<void>(expected.insert(entries[index].first));
    }
    for (const std::int64_t tag : expected) {
      RC_ASSERT(get_distance(heap.get_first_tag(), 0) == tag);
      heap.erase(heap.get_first());
    }
    RC_ASSERT(heap.empty());
  }));
}

TEST(TenantTableProperty, CountsLikeAMap) {
  EXPECT_TRUE(rc::check([](std::uint64_t seed) {
    Random random(seed);
    TenantTable table(1);
    std::map<TenantId, std::uint32_t> counts;
    for (int step = 0; step < 1000; ++step) {
      const auto tenant = static_cast<TenantId>(mix_bits(seed + random.draw_below(50)));
      if (counts[tenant] == 0 || random.draw_bool(0.3)) {
        TenantTable::Entry& entry = table.add_request(tenant);
        RC_ASSERT(entry.request_count == ++counts[tenant]);
        RC_ASSERT(counts[tenant] == 1 || entry.finish_tag == tenant);
        entry.finish_tag = tenant;
      } else {
        --counts[tenant];
        table.remove_request(tenant);
      }
    }
  }));
}

}  // namespace
}  // namespace tierq::qos
