#include "server/gateway/gateway.h"
#include "server/monitoring/metric_set.h"
#include "server/monitoring/route.h"

namespace tierq::monitoring {
namespace {

std::string format_metrics(const GatewayStats& stats, const GatewayUsage& usage) {
  MetricSet metrics;
  metrics.describe_process("gateway", stats.ready);
  metrics.add_gauge("map_epoch", "The version of the process's cluster map.").add_value(stats.map_epoch);
  metrics.add_gauge("gateway_queued_requests", "Operations that wait for admission.").add_value(stats.queued_count);
  const auto requests = metrics.add_counter("gateway_requests_total", "Replies to S3 and native requests.");
  for (std::size_t outcome = 0; outcome < kOutcomeNames.size(); ++outcome) {
    requests.add_value(usage.request_counts[outcome], make_label("outcome", kOutcomeNames[outcome]));
  }
  const auto durations = metrics.add_histogram("gateway_operation_duration_seconds",
                                               "Latency of completed operations, admission included.");
  for (std::size_t tier = 0; tier < qos::kTierCount; ++tier) {
    for (std::size_t kind = 0; kind < kOperationKindNames.size(); ++kind) {
      durations.add_histogram(usage.latencies[tier][kind], {{"class", std::string(kIoClassNames[tier])},
                                                            {"operation", std::string(kOperationKindNames[kind])}});
    }
  }
  return metrics.take_text();
}

}  // namespace

std::vector<Route> make_routes(Gateway& gateway, std::function<Task<GatewaySnapshot>()> collect_snapshot) {
  return {{"/readyz", kTextType,
           [&gateway](std::string /*query*/) -> Task<Result<Renderer>> {
             co_return render_readiness(gateway.is_ready()
                                            ? absl::OkStatus()
                                            : absl::UnavailableError("the gateway lacks the map or the tenants"));
           }},
          {"/metrics", kMetricsType,
           [collect_snapshot = std::move(collect_snapshot)](std::string /*query*/) -> Task<Result<Renderer>> {
             const GatewaySnapshot snapshot = co_await collect_snapshot();
             co_return [snapshot] { return format_metrics(snapshot.stats, snapshot.usage); };
           }}};
}

}  // namespace tierq::monitoring
