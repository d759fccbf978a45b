#include "server/controller/tenants/usage_table.h"

#include <ranges>
#include <set>

#include "control/placement/price.h"

namespace tierq {
namespace {

// Shorter windows make the rates of small tenants and the tail quantiles jump.
constexpr Duration kMinWindow = 3s;

constexpr Duration kMaxReportDelay = 1s;

LatencyQuantiles estimate_quantiles(const LatencyHistogram& histogram) {
  return {histogram.estimate_quantile(0.5), histogram.estimate_quantile(0.99), histogram.estimate_quantile(0.999)};
}

// Adds the latencies of the tiers from `begin` to `end` to `traffic`.
void describe_latencies(const GatewayUsage& usage, std::size_t begin, std::size_t end, Traffic& traffic) {
  LatencyHistogram reads;
  LatencyHistogram writes;
  for (std::size_t tier = begin; tier < end; ++tier) {
    reads.add_histogram(usage.latencies[tier][static_cast<std::size_t>(OperationKind::kRead)]);
    writes.add_histogram(usage.latencies[tier][static_cast<std::size_t>(OperationKind::kWrite)]);
  }
  traffic.read_latency = estimate_quantiles(reads);
  traffic.write_latency = estimate_quantiles(writes);
}

// Adds the classes of `usage` to `sums`, times `factor`. Their queues count only in the latest report.
void add_classes(const TenantUsage& usage, const DiskProfile& profile, double factor, bool is_latest,
                 std::vector<ClassAmounts>& sums) {
  if (sums.size() < usage.classes.size()) sums.resize(usage.classes.size());
  for (std::size_t index = 0; index < usage.classes.size(); ++index) {
    const ClassUsage& part = usage.classes[index];
    sums[index].add_scaled({to_io_units(profile, part.service), static_cast<double>(part.completed_count),
                            static_cast<double>(part.busy_count), to_seconds(part.latency_sum)},
                           factor);
    if (is_latest) sums[index].queued_count += part.queued_count;
  }
}

}  // namespace

void UsageTable::store_report(ReporterId reporter, UsageReport report, TimePoint now) {
  for (const TenantUsage& usage : report.tenants) {
    TenantTotals& totals = totals_[usage.tenant];
    totals.service += to_io_units(profile_, usage.service);
    totals.completed_count += usage.completed_count;
    totals.busy_count += usage.busy_count;
    totals.latency_seconds += to_seconds(usage.latency_sum);
    add_classes(usage, profile_, 1, /*is_latest=*/false, totals.classes);
  }
  if (report.duration >= control::kMinReportInterval / 2) add_to_window(reporter, std::move(report));
  // The next report may be sent up to half an interval late.
  const Duration interval = get_report_interval();
  expiry_times_[reporter] = now + interval + (interval - control::kMinReportInterval) / 2 + kMaxReportDelay;
}

void UsageTable::add_to_window(ReporterId reporter, UsageReport report) {
  GatewayReports& gateway = gateways_[reporter];
  if (!gateway.reports.empty()) entry_count_ -= gateway.reports.back().tenants.size();
  entry_count_ += report.tenants.size();
  gateway.duration += report.duration;
  gateway.reports.push_back(std::move(report));
  while (gateway.duration - gateway.reports.front().duration >= kMinWindow) {
    gateway.duration -= gateway.reports.front().duration;
    gateway.reports.pop_front();
  }
}

void UsageTable::expire_gateways(TimePoint now) {
  std::erase_if(expiry_times_, [&](const auto& entry) {
    if (entry.second >= now) return false;
    if (const auto gateway = gateways_.extract(entry.first))
      entry_count_ -= gateway.mapped().reports.back().tenants.size();
    return true;
  });
}

std::size_t UsageTable::get_gateway_count() const {
  std::set<std::uint64_t> process_ids;
  for (const auto& [reporter, expiry_time] : expiry_times_) process_ids.insert(reporter.process_id);
  return process_ids.size();
}

Duration UsageTable::get_window() const {
  const Duration interval = get_report_interval();
  return interval * divide_rounding_up(kMinWindow.count(), interval.count());
}

ClusterTraffic UsageTable::summarize_traffic() const {
  ClusterTraffic traffic{.gateway_count = static_cast<std::uint32_t>(get_gateway_count())};
  GatewayUsage all_gateways;
  for (const auto& [reporter, gateway] : gateways_) {
    GatewayUsage usage;
    for (const UsageReport& report : gateway.reports) usage.add_usage(report.total);
    all_gateways.add_usage(usage);
    const double seconds = to_seconds(gateway.duration);
    for (std::size_t outcome = 0; outcome < usage.request_counts.size(); ++outcome) {
      traffic.request_rates[outcome] += static_cast<double>(usage.request_counts[outcome]) / seconds;
    }
    for (std::size_t tier = 0; tier < qos::kTierCount; ++tier) {
      traffic.tiers[tier].service_rate += to_io_units(profile_, usage.service[tier]) / seconds;
      for (const LatencyHistogram& histogram : usage.latencies[tier]) {
        traffic.tiers[tier].operation_rate += static_cast<double>(histogram.get_count()) / seconds;
      }
    }
  }
  for (std::size_t tier = 0; tier < qos::kTierCount; ++tier) {
    describe_latencies(all_gateways, tier, tier + 1, traffic.tiers[tier]);
    traffic.total.service_rate += traffic.tiers[tier].service_rate;
    traffic.total.operation_rate += traffic.tiers[tier].operation_rate;
  }
  describe_latencies(all_gateways, 0, qos::kTierCount, traffic.total);
  return traffic;
}

absl::flat_hash_map<TenantId, TenantActivity> UsageTable::summarize_tenants() const {
  struct Sum {
    TenantActivity activity;
    double latency_rate = 0;  // Seconds per second.
    std::optional<std::uint64_t> process_id;
    const GatewayReports* gateway = nullptr;
    Duration backlog_time{};  // At `gateway`, like the next.
    Duration limit_time{};
    std::array<Duration, kResourceNames.size()> shortage_times{};
  };
  absl::flat_hash_map<TenantId, Sum> sums;
  for (const auto& [reporter, gateway] : gateways_) {
    const double seconds = to_seconds(gateway.duration);
    for (const UsageReport& report : gateway.reports) {
      for (const TenantUsage& usage : report.tenants) {
        Sum& sum = sums[usage.tenant];
        TenantActivity& activity = sum.activity;
        if (std::exchange(sum.gateway, &gateway) != &gateway) {
          if (std::exchange(sum.process_id, reporter.process_id) != reporter.process_id) ++activity.gateway_count;
          sum.backlog_time = sum.limit_time = {};
          sum.shortage_times = {};
        }
        activity.service_rate += to_io_units(profile_, usage.service) / seconds;
        activity.operation_rate += usage.completed_count / seconds;
        activity.unserved_rate += to_io_units(profile_, usage.unserved_cost) / seconds;
        activity.busy_rate += usage.busy_count / seconds;
        if (&report == &gateway.reports.back()) activity.queued_count += usage.queued_count;
        add_classes(usage, profile_, 1 / seconds, &report == &gateway.reports.back(), activity.classes);
        activity.max_latency = std::max(activity.max_latency, usage.max_latency);
        sum.latency_rate += to_seconds(usage.latency_sum) / seconds;
        sum.backlog_time += usage.backlog_time;
        sum.limit_time += usage.limit_time;
        for (std::size_t index = 0; index < kResourceNames.size(); ++index) {
          sum.shortage_times[index] += usage.shortage_times[index];
          activity.shortage_fractions[index] = std::max(activity.shortage_fractions[index],
                                                        std::min(to_seconds(sum.shortage_times[index]) / seconds, 1.0));
        }
        if (const double fraction = to_seconds(sum.backlog_time) / seconds; fraction > activity.backlog_fraction) {
          activity.backlog_fraction = fraction;
          activity.limit_fraction = to_seconds(sum.limit_time) / seconds;
        }
      }
    }
  }
  absl::flat_hash_map<TenantId, TenantActivity> activities(sums.size());
  for (auto& [tenant, sum] : sums) {  // The order of iteration does not affect the result.
    if (sum.activity.operation_rate > 0) {
      sum.activity.mean_latency = from_seconds(sum.latency_rate / sum.activity.operation_rate);
    }
    activities.emplace(tenant, sum.activity);
  }
  return activities;
}

absl::flat_hash_map<TenantId, double> UsageTable::compute_peak_rates() const {
  std::vector<absl::flat_hash_map<TenantId, double>> periods;  // The latest first.
  for (const auto& [reporter, gateway] : gateways_) {
    periods.resize(std::max(periods.size(), gateway.reports.size()));
    auto period = periods.begin();
    for (const UsageReport& report : std::views::reverse(gateway.reports)) {
      for (const TenantUsage& usage : report.tenants)
        (*period)[usage.tenant] += to_io_units(profile_, usage.service) / to_seconds(report.duration);
      ++period;
    }
  }
  absl::flat_hash_map<TenantId, double> peak_rates;
  for (const auto& period : periods) {
    for (const auto& [tenant, rate] : period) peak_rates[tenant] = std::max(peak_rates[tenant], rate);
  }
  return peak_rates;
}

TenantTotals UsageTable::get_totals(TenantId tenant) const {
  const auto entry = totals_.find(tenant);
  return entry == totals_.end() ? TenantTotals{} : entry->second;
}

}  // namespace tierq
