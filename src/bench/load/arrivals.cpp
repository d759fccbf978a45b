#include "bench/load/arrivals.h"

#include <algorithm>
#include <cmath>

namespace tierq::load {

DemandSchedule::DemandSchedule(const scenario::TenantGroup& group, Duration run_duration)
    : active_{.begin = group.start, .end = std::min(group.stop, run_duration)},
      on_time_(run_duration),
      cycle_time_(run_duration) {
  if (group.on_off && group.on_off->off_time > Duration::zero()) {
    on_time_ = group.on_off->on_time;
    cycle_time_ = on_time_ + group.on_off->off_time;
  }
}

std::optional<Duration> DemandSchedule::find_time(double seconds) const {
  if (seconds >= to_seconds(active_.get_length())) return std::nullopt;
  const Duration demand_time = from_seconds(seconds);
  const std::int64_t cycle_count = demand_time / on_time_;
  if (cycle_count > active_.get_length() / cycle_time_) return std::nullopt;
  const Duration time = active_.begin + (cycle_count * cycle_time_) + (demand_time % on_time_);
  return active_.contains(time) ? std::optional(time) : std::nullopt;
}

std::optional<history::Interval> DemandSchedule::find_period(Duration time) const {
  const Duration offset = std::max(time - active_.begin, Duration::zero());
  Duration begin = active_.begin + offset - (offset % cycle_time_);
  if (offset % cycle_time_ >= on_time_) begin += cycle_time_;
  if (std::max(begin, time) >= active_.end) return std::nullopt;
  return history::Interval{.begin = begin, .end = std::min(begin + on_time_, active_.end)};
}

std::uint32_t ZipfTable::draw_rank(Random& random, std::uint32_t count) {
  std::vector<double>& sums = cumulative_weights_;
  while (sums.size() < count) sums.push_back((sums.empty() ? 0 : sums.back()) + std::pow(sums.size() + 1, -skew_));
  const double target = random.draw_fraction() * sums[count - 1];
  return static_cast<std::uint32_t>(std::upper_bound(sums.begin(), sums.begin() + count - 1, target) - sums.begin());
}

RequestStream::RequestStream(const scenario::Scenario& scenario, const scenario::TenantPlan& tenant,
                             std::uint32_t tenant_index, ZipfTable& key_ranks)
    : group_(scenario.groups[tenant.group_index]),
      tenant_(tenant),
      key_ranks_(key_ranks),
      schedule_(group_, scenario.duration),
      gateway_count_(group_.gateway_count.value_or(scenario.gateway_count)),
      requests_per_second_(group_.load * tenant.group_share / get_mean_price(scenario, group_)),
      random_(mix_bits(scenario.seed) + tenant_index) {}

RequestDraw RequestStream::draw_request() {
  RequestDraw draw;
  if (const double fraction = random_.draw_fraction(); fraction >= group_.read_fraction) {
    const double delete_end = group_.read_fraction + group_.delete_fraction;
    draw.operation = fraction < delete_end                          ? history::Operation::kDelete
                     : fraction < delete_end + group_.list_fraction ? history::Operation::kList
                                                                    : history::Operation::kPut;
  }
  std::size_t size_index = 0;
  for (double fraction = random_.draw_fraction(); size_index + 1 < group_.sizes.size(); ++size_index) {
    fraction -= group_.sizes[size_index].request_share;
    if (fraction < 0) break;
  }
  draw.range = &tenant_.key_ranges[size_index];
  draw.key = draw.range->first_key + (draw.operation == history::Operation::kList
                                          ? static_cast<std::uint32_t>(random_.draw_below(draw.range->key_count))
                                          : key_ranks_.draw_rank(random_, draw.range->key_count));
  draw.gateway_rank = static_cast<std::uint32_t>(random_.draw_below(gateway_count_));
  return draw;
}

std::optional<Duration> RequestStream::draw_arrival() {
  if (requests_per_second_ <= 0) return std::nullopt;
  demand_seconds_ += random_.draw_exponential(1) / requests_per_second_;
  return schedule_.find_time(demand_seconds_);
}

std::vector<std::uint16_t> list_tenant_gateways(const scenario::Scenario& scenario, const scenario::TenantPlan& tenant,
                                                std::uint32_t tenant_index) {
  std::uint32_t count = scenario.gateway_count;
  if (tenant.group_index < scenario.groups.size())
    count = scenario.groups[tenant.group_index].gateway_count.value_or(count);
  std::vector<std::uint16_t> gateways(count);
  for (std::uint32_t rank = 0; rank < count; ++rank) {
    gateways[rank] = static_cast<std::uint16_t>((tenant_index + rank) % scenario.gateway_count);
  }
  return gateways;
}

}  // namespace tierq::load
