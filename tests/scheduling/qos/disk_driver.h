#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "base/types.h"
#include "tierq/qos/disk_scheduler.h"

namespace tierq::qos {

inline Feedback make_reserved_feedback(TenantId tenant) {
  return {.tenant = tenant, .is_reserved = true, .deadline = Duration{}};
}

// Feedback of a request that is not due for long.
inline Feedback make_spare_feedback(TenantId tenant, float weight = 1, float class_rate = 0) {
  return {.tenant = tenant, .weight = weight, .class_rate = class_rate, .deadline = 500ms};
}

// Runs one scheduler on virtual time with closed-loop requests, each of which is enqueued again when it completes.
class DiskDriver {
 public:
  struct Service {
    const Request* request = nullptr;
    TimePoint end_time;
    Duration duration{};
  };

  explicit DiskDriver(const DiskSchedulerConfig& config = {}) : scheduler(config) {}

  void add_requests(int count, IoClass io_class, Cost cost, const Feedback& feedback = {}) {
    for (int index = 0; index < count; ++index) {
      scheduler.enqueue(requests.emplace_back(Request{.io_class = io_class, .cost = cost, .feedback = feedback}), now);
    }
  }

  // Starts a new `history`.
  void run_for(Duration duration) {
    history.clear();
    duration_ = duration;
    for (const TimePoint end = now + duration; now < end;) {
      Request* request = scheduler.dequeue(now);
      if (request == nullptr) {
        now = std::min(scheduler.get_wakeup_time(), end);
        continue;
      }
      const Duration service_time = request->cost * slowdown;
      now += service_time;
      scheduler.complete(*request, service_time, now);
      history.push_back({.request = request, .end_time = now, .duration = service_time});
      scheduler.enqueue(*request, now);
    }
  }

  // Fractions of the last run.
  [[nodiscard]] double get_class_share(IoClass io_class) const {
    return get_share([&](const Request& request) { return request.io_class == io_class; });
  }
  [[nodiscard]] double get_tenant_share(TenantId tenant) const {
    return get_share([&](const Request& request) { return request.feedback.tenant == tenant; });
  }

  DiskScheduler scheduler;
  TimePoint now;
  int slowdown = 1;
  std::deque<Request> requests;
  std::vector<Service> history;

 private:
  [[nodiscard]] double get_share(const std::function<bool(const Request&)>& predicate) const {
    Duration total{};
    for (const Service& service : history) total += predicate(*service.request) ? service.duration : Duration{};
    return to_seconds(total) / to_seconds(duration_);
  }

  Duration duration_{};
};

}  // namespace tierq::qos
