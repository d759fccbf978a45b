#include <fmt/core.h>

#include "control/metering/usage.h"
#include "server/monitoring/metric_set.h"
#include "server/monitoring/route.h"
#include "server/node/node.h"

namespace tierq::monitoring {
namespace {

Status check_readiness(const Result<NodeStats>& stats) {
  if (!stats.ok() || stats->unsynced_group_count == 0) return stats.status();
  return absl::UnavailableError(fmt::format("the node does not vote in {} groups yet", stats->unsynced_group_count));
}

void describe_disks(const std::vector<DiskStats>& disks, MetricSet& metrics) {
  const auto busy = metrics.add_counter("disk_busy_seconds_total", "Service time of a disk.");
  const auto pending =
      metrics.add_counter("disk_repair_pending_seconds_total", "Time during which a disk had repair I/O to serve.");
  Duration expired_time{};
  for (std::size_t index = 0; index < disks.size(); ++index) {
    const std::string disk = std::to_string(index);
    for (std::size_t io_class = 0; io_class < qos::kIoClassCount; ++io_class) {
      busy.add_value(to_seconds(disks[index].service_time[io_class]),
                     {{"disk", disk}, {"class", std::string(kIoClassNames[io_class])}});
    }
    pending.add_value(to_seconds(disks[index].repair_pending_time), {{"disk", disk}});
    expired_time += disks[index].expired_time;
  }
  metrics.add_counter("node_expired_io_seconds_total", "Disk time of I/O that started after its deadline.")
      .add_value(to_seconds(expired_time));
}

std::string format_metrics(const Result<NodeStats>& stats) {
  MetricSet metrics;
  metrics.describe_process("node", check_readiness(stats).ok());
  if (!stats.ok()) return metrics.take_text();
  describe_disks(stats->disks, metrics);
  metrics.add_gauge("map_epoch", "The version of the process's cluster map.").add_value(stats->map_epoch);
  metrics.add_gauge("node_queued_requests", "I/O that waits at the node's disks.").add_value(stats->queued_count);
  metrics.add_gauge("node_unsynced_groups", "Groups in which the node does not vote yet.")
      .add_value(stats->unsynced_group_count);
  metrics.add_counter("node_corrupt_shards_total", "Shards that were unreadable or failed their checksum.")
      .add_value(stats->corrupt_shard_count);
  const auto restored = metrics.add_counter("node_restored_bytes_total", "Shards rebuilt on or moved to the node.");
  restored.add_value(stats->repaired_bytes, {{"class", "repair"}});
  restored.add_value(stats->rebalanced_bytes, {{"class", "rebalance"}});
  return metrics.take_text();
}

}  // namespace

std::vector<Route> make_routes(Node& node) {
  return {{"/readyz", kTextType,
           [&node](std::string /*query*/) -> Task<Result<Renderer>> {
             co_return render_readiness(check_readiness(node.get_stats()));
           }},
          {"/metrics", kMetricsType, [&node](std::string /*query*/) -> Task<Result<Renderer>> {
             co_return [stats = node.get_stats()] { return format_metrics(stats); };
           }}};
}

}  // namespace tierq::monitoring
