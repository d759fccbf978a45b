// Schedules one disk between a tenant and repair, which both always have requests queued. The program owns the requests
// and the clock; here the clock is virtual and every I/O takes exactly its cost.
#include <tierq/qos/disk_scheduler.h>

#include <iostream>
#include <vector>

namespace {

namespace qos = tierq::qos;
using namespace std::chrono_literals;

// Returns the percentage of the disk's time that repair gets beside `tenant_queue_depth` requests of a tenant.
double measure_repair_percentage(std::size_t tenant_queue_depth) {
  std::vector<qos::Request> requests(tenant_queue_depth,
                                     {.io_class = qos::IoClass::kGold,
                                      .cost = 500us,
                                      .feedback = {.tenant = 1, .is_reserved = true, .deadline = 0ms}});
  requests.insert(requests.end(), 4, {.io_class = qos::IoClass::kRepair, .cost = 2ms});

  qos::DiskScheduler scheduler({});
  qos::TimePoint now;
  for (qos::Request& request : requests) scheduler.enqueue(request, now);

  constexpr qos::Duration kRunTime = 60s;
  qos::Duration repair_time{};
  while (now.time_since_epoch() < kRunTime) {
    qos::Request* request = scheduler.dequeue(now);
    if (request == nullptr) {
      now = scheduler.get_wakeup_time();
      continue;
    }
    now += request->cost;  // A real program does the I/O here.
    scheduler.complete(*request, request->cost, now);
    if (request->io_class == qos::IoClass::kRepair) repair_time += request->cost;
    scheduler.enqueue(*request, now);
  }
  return 100.0 * repair_time / kRunTime;
}

}  // namespace

int main() {
  std::cout << "repair on a saturated disk: " << measure_repair_percentage(32) << "%\n"
            << "repair on an idle disk: " << measure_repair_percentage(0) << "%\n";
}
