#pragma once

#include <algorithm>
#include <vector>

#include "base/types.h"

namespace tierq::test {

// What one tenant's clients sent and got, over all gateways. Times are virtual, and amounts are in I/O units.
struct TenantHistory {
  struct Event {
    Duration time;
    double units;
  };

  static constexpr Duration kWindow = 10s;

  [[nodiscard]] double sum_completions(Duration begin, Duration end) const {
    double sum = 0;
    for (auto event = find_first(completions, begin); event != completions.end() && event->time <= end; ++event) {
      sum += event->units;
    }
    return sum;
  }

  [[nodiscard]] double sum_arrivals() const {
    double sum = 0;
    for (const Event& event : arrivals) sum += event.units;
    return sum;
  }

  // Over every window that starts at `begin` or later.
  [[nodiscard]] double get_max_window(Duration begin = {}) const {
    double maximum = 0;
    double sum = 0;
    auto first = find_first(completions, begin);
    for (auto last = first; last != completions.end(); ++last) {
      sum += last->units;
      for (; first->time < last->time - kWindow; ++first) sum -= first->units;
      maximum = std::max(maximum, sum);
    }
    return maximum;
  }

  // Over the windows in [begin, end], in steps of 100 ms.
  [[nodiscard]] double get_min_window(Duration begin, Duration end) const {
    double minimum = sum_completions(begin, begin + kWindow);
    for (; begin + kWindow <= end; begin += 100ms) minimum = std::min(minimum, sum_completions(begin, begin + kWindow));
    return minimum;
  }

  // The longest time by which the total completed trails an ideal FIFO server of `rate` that starts idle at `begin`.
  [[nodiscard]] Duration get_max_lateness(double rate, Duration begin, Duration end) const {
    Duration lateness{};
    Duration ideal_time{};
    double balance = 0;
    auto completion = find_first(completions, begin);
    Duration completion_time{};
    for (auto arrival = find_first(arrivals, begin); arrival != arrivals.end(); ++arrival) {
      ideal_time = std::max(ideal_time, arrival->time) + from_seconds(arrival->units / rate);
      if (ideal_time > end) break;
      for (balance -= arrival->units; balance < -1e-6; balance += completion++->units) {
        if (completion == completions.end()) return std::max(lateness, end - ideal_time);
        completion_time = completion->time;
      }
      lateness = std::max(lateness, completion_time - ideal_time);
    }
    return lateness;
  }

  static std::vector<Event>::const_iterator find_first(const std::vector<Event>& events, Duration time) {
    return std::ranges::lower_bound(events, time, {}, &Event::time);
  }

  std::vector<Event> arrivals;
  std::vector<Event> completions;
  std::vector<Duration> refusal_waits;
  std::vector<Duration> waits;  // Of the completed requests that waited for a grant or for limit share.
};

}  // namespace tierq::test
