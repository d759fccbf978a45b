#include "tierq/qos/spare_coordinator.h"

#include <tuple>

#include "tierq/qos/tags.h"

namespace tierq::qos {
namespace {

constexpr Duration kClientLifetime = std::chrono::seconds(1);
constexpr std::size_t kMaxClientCount = 4096;

// A client that has missed this many reports keeps its part of the window, but no longer holds virtual time back.
constexpr int kStaleReportCount = 4;

// Sums over the clients cannot overflow.
constexpr Cost kMaxCost{std::int64_t{1} << 50U};
constexpr float kMaxWeight = 1e12F;
constexpr double kMaxDistance = 1e18;

}  // namespace

void SpareCoordinator::record_report(std::uint64_t client, LoadReport report, TimePoint now) {
  std::erase_if(clients_, [now](const auto& pair) { return pair.second.report_time + kClientLifetime < now; });
  if (clients_.size() >= kMaxClientCount && !clients_.contains(client)) return;
  for (Cost* cost : {&report.backlog, &report.in_flight, &report.reserved_in_flight, &report.recent_service,
                     &report.recent_reserved_service, &report.total_window}) {
    *cost = std::clamp(*cost, Cost{}, kMaxCost);
  }
  for (float* weight : {&report.waiting_weight, &report.active_weight}) {
    *weight = *weight > 0 ? std::min(*weight, kMaxWeight) : 0;
  }
  if (clients_.empty()) virtual_time_ = report.virtual_time;
  if (!report.is_aligned) report.virtual_time = virtual_time_;
  clients_[client] = {.report = report, .next_tag = report.virtual_time + report.next_distance, .report_time = now};
}

// Finds the target at which the deficits sum to `service`. Virtual time follows the clients that are below it.
void SpareCoordinator::set_target(std::uint64_t client, Cost service, SpareAllocation& allocation) {
  std::ranges::sort(contenders_, {}, [](const Contender& entry) { return std::tie(entry.distance, entry.client); });
  const auto deficit = static_cast<double>(get_virtual_duration(service, 1));
  double weight_sum = 0;
  double distance_sum = 0;
  double target = 0;
  for (const Contender& contender : contenders_) {
    if (weight_sum > 0 && contender.distance >= target) break;
    weight_sum += contender.weight;
    distance_sum += contender.weight * contender.distance;
    target = (distance_sum + deficit) / weight_sum;
  }
  for (const Contender& contender : contenders_) {
    const auto distance = static_cast<std::int64_t>(std::clamp(target - contender.distance, 0.0, kMaxDistance));
    if (contender.client != client) {
      allocation.peer_deficit += std::min(get_virtual_service(distance, contender.weight), kMaxCost);
    }
  }
  const auto to_virtual_time = [this](double distance) {
    return virtual_time_ + static_cast<std::int64_t>(std::clamp(distance, -kMaxDistance, kMaxDistance));
  };
  allocation.target = to_virtual_time(target);
  if (weight_sum > 0) virtual_time_ = to_virtual_time(distance_sum / weight_sum);
}

SpareAllocation SpareCoordinator::process_report(std::uint64_t client, const LoadReport& report, TimePoint now) {
  record_report(client, report, now);
  SpareAllocation allocation{.client_count = static_cast<std::uint32_t>(clients_.size())};
  const TimePoint stale_time = now - (kStaleReportCount * get_load_interval(allocation.client_count));
  Cost service{};
  double window_sum = 0;
  contenders_.clear();
  for (const auto& [id, entry] : clients_) {
    const LoadReport& load = entry.report;
    // The clients with the most service have the most samples of the disks' queues.
    service += load.recent_service + Cost(1);
    window_sum += static_cast<double>(load.recent_service.count() + 1) * static_cast<double>(load.total_window.count());
    allocation.total_waiting_weight += load.waiting_weight;
    allocation.total_reserved_service += load.recent_reserved_service;
    allocation.total_backlog += load.backlog;
    if (id != client) {
      (load.waiting_weight > 0 ? allocation.peer_in_flight : allocation.other_in_flight) += load.in_flight;
      allocation.other_in_flight += load.reserved_in_flight;
      allocation.peer_weight += load.active_weight;
    }
    if (load.waiting_weight == 0) continue;
    const auto distance = static_cast<double>(get_distance(entry.next_tag, virtual_time_));
    const double max_lag = entry.report_time < stale_time ? 0 : static_cast<double>(load.max_lag);
    contenders_.push_back({.distance = std::max(distance, -max_lag), .weight = load.waiting_weight, .client = id});
  }
  allocation.total_window = Cost(static_cast<std::int64_t>(window_sum / static_cast<double>(service.count())));
  allocation.total_service = service;
  set_target(client, service, allocation);
  // A client whose disks are uncongested may run ahead, and then takes the others along.
  for (const auto& [id, entry] : clients_) {
    const VirtualTime max_lag = contenders_.empty() ? 0 : entry.report.max_lag;
    virtual_time_ = get_later(virtual_time_, entry.report.virtual_time - max_lag);
  }
  allocation.virtual_time = virtual_time_;
  return allocation;
}

}  // namespace tierq::qos
