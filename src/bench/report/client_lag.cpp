#include "bench/report/client_lag.h"

namespace tierq::report {
namespace {

// Lag is part of latency. It is negligible below the first bound, or below this fraction of the p99 latency.
constexpr Duration kNegligibleLag = 1ms;
constexpr int kLatencyDivisor = 5;
constexpr Duration kStallTime = 1s;

Duration find_p99(std::vector<Duration>& values) {
  if (values.empty()) return {};
  const auto position = values.begin() + static_cast<std::ptrdiff_t>(values.size() * 99 / 100);
  std::ranges::nth_element(values, position);
  return *position;
}

}  // namespace

ClientLag measure_client_lag(const check::RunView& view) {
  const history::RunRecord& record = view.get_record();
  ClientLag lag;
  std::vector<Duration> lags;
  std::vector<Duration> latencies;
  for (const history::Attempt& attempt : record.clients.attempts) {
    const auto& outages =
        view.get_outages().get_intervals(history::Role::kClient, record.tenants[attempt.tenant].client);
    const history::Interval arrival{.begin = attempt.scheduled - check::kExcuseDelay,
                                    .end = attempt.scheduled + kStallTime};
    if (check::overlaps_any(outages, arrival)) continue;
    if (attempt.is_success()) latencies.push_back(attempt.completed - attempt.scheduled);
    if (attempt.is_retry) continue;
    if (attempt.outcome == history::Outcome::kCancelled && attempt.completed == attempt.sent) ++lag.unsent_count;
    lag.maximum = std::max(lag.maximum, lags.emplace_back(attempt.sent - attempt.scheduled));
  }
  lag.p99 = find_p99(lags);
  lag.kept_up = lag.unsent_count == 0 && lag.maximum < kStallTime &&
                lag.p99 <= std::max(kNegligibleLag, find_p99(latencies) / kLatencyDivisor);
  return lag;
}

}  // namespace tierq::report
