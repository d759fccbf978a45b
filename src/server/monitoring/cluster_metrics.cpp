#include "server/monitoring/cluster_metrics.h"

#include "control/placement/price.h"
#include "server/monitoring/metric_set.h"
#include "server/monitoring/overview_view.h"

namespace tierq::monitoring {
namespace {

void describe_capacity(const ClusterStatus& status, MetricSet& metrics) {
  metrics.add_gauge("cluster_degraded", "1 while the reservations exceed 80% of the capacity.")
      .add_value(status.is_degraded);
  const auto shedding = metrics.add_gauge("cluster_shedding", "1 while the cluster sheds this class.");
  for (std::size_t index = 0; index < kSheddingOrder.size(); ++index) {
    shedding.add_value(index < status.shedding.size(), make_label("class", kSheddingOrder[index]));
  }
  metrics.add_gauge("cluster_capacity_units_per_second", "The service rate of the live disks.")
      .add_value(status.capacity);
  const auto reservation = metrics.add_gauge("cluster_reservation_units_per_second", "The reservations of a tier.");
  for (std::size_t tier = 0; tier < qos::kTierCount; ++tier) {
    reservation.add_value(status.tier_reservations[tier], make_label("class", kIoClassNames[tier]));
  }
  const auto headroom = metrics.add_gauge("cluster_headroom_units_per_second", "What can still be reserved.");
  headroom.add_value(status.get_headroom(status.capacity), {{"without", "nothing"}});
  headroom.add_value(status.get_headroom(status.outlook.capacity_without_two_nodes), {{"without", "two_nodes"}});
  if (const auto& rack = status.outlook.rack) {
    headroom.add_value(status.get_headroom(rack->remaining_capacity), {{"without", "largest_rack"}});
  }
  metrics.add_gauge("cluster_tenants", "Tenants.").add_value(status.tenant_count);
}

void describe_hardware(const ClusterStatus& status, MetricSet& metrics) {
  const auto nodes = metrics.add_gauge("cluster_nodes", "Nodes by state.");
  nodes.add_value(status.up_node_count, {{"state", "up"}});
  nodes.add_value(status.down_node_count, {{"state", "down"}});
  nodes.add_value(status.out_node_count, {{"state", "out"}});
  const auto disks = metrics.add_gauge("cluster_impaired_disks", "Disks that `tierq status` lists.");
  disks.add_value(status.slow_disks.size(), {{"state", "slow"}});
  disks.add_value(status.full_disks.size(), {{"state", "full"}});
  disks.add_value(status.failed_disks.size(), {{"state", "failed"}});
}

void describe_redundancy(const ClusterStatus& status, MetricSet& metrics) {
  const auto groups = metrics.add_gauge("cluster_groups", "Placement groups by the number of shards they may lack.");
  for (std::size_t count = 0; count < status.groups_by_missing_count.size(); ++count) {
    groups.add_value(status.groups_by_missing_count[count], {{"missing_shards", std::to_string(count)}});
  }
  metrics.add_gauge("cluster_unchecked_members", "Group members that are catching up and know of no missing shard.")
      .add_value(status.unchecked_slot_count);
  const auto backlog = metrics.add_gauge("cluster_backlog_bytes", "Shards that remain to be rebuilt or moved.");
  backlog.add_value(status.repair_backlog_bytes, {{"class", "repair"}});
  backlog.add_value(status.rebalance_backlog_bytes, {{"class", "rebalance"}});
  if (status.verification_age) {
    metrics.add_gauge("cluster_oldest_verification_seconds", "No shard of a live node has gone unread for longer.")
        .add_value(to_seconds(*status.verification_age));
  }
  if (status.repair_bytes_per_second) {
    metrics.add_gauge("cluster_repair_bytes_per_second", "The rate of repair over the last 5 s.")
        .add_value(*status.repair_bytes_per_second);
  }
  metrics.add_gauge("cluster_repair_late", "1 while repair cannot meet repair_deadline.")
      .add_value(status.is_repair_late);
}

void describe_space(const Overview& overview, MetricSet& metrics) {
  if (const std::optional<StorageUsage>& usage = overview.status.storage) {
    metrics.add_gauge("cluster_objects", "Stored objects.").add_value(usage->object_count);
    metrics.add_gauge("cluster_stored_bytes", "The size of the objects and parts.").add_value(usage->byte_count);
    metrics.add_gauge("cluster_used_bytes", "The size of their shards.").add_value(usage->shard_bytes);
    metrics.add_gauge("cluster_free_bytes", "The free space of the live nodes.").add_value(overview.status.free_bytes);
  }
  metrics.add_gauge("cluster_full_in_seconds", "Until the first node is full. Infinite without a measured growth.")
      .add_value(overview.status.days_until_full.value_or(std::numeric_limits<double>::infinity()) * to_seconds(24h));
  const auto used = metrics.add_gauge("cluster_node_used_bytes", "The size of a node's shards.");
  const auto free = metrics.add_gauge("cluster_node_free_bytes", "The free space of a node's file system.");
  for (const NodeOverview& node : overview.nodes) {
    if (node.used_bytes) used.add_value(*node.used_bytes, {{"node", std::to_string(node.id)}});
    if (node.free_bytes) free.add_value(*node.free_bytes, {{"node", std::to_string(node.id)}});
  }
}

void describe_traffic_classes(const Overview& overview, MetricSet& metrics) {
  const auto reservation = metrics.add_gauge("traffic_class_reservation_units_per_second", "Its part of the tenant's.");
  const auto limit = metrics.add_gauge("traffic_class_limit_units_per_second", "The maximum rate, if there is one.");
  const auto weight = metrics.add_gauge("traffic_class_weight", "The share of the tenant's other service.");
  const auto service =
      metrics.add_counter("traffic_class_served_units_total", "The prices of the completed operations.");
  const auto operations = metrics.add_counter("traffic_class_operations_total", "Completed operations.");
  const auto latency = metrics.add_counter("traffic_class_latency_seconds_total", "The sum of their latencies.");
  const auto busy = metrics.add_counter("traffic_class_busy_replies_total", "Operations that admission refused.");
  for (const TenantOverview& tenant : overview.tenants) {
    for (const ClassOverview& entry : list_class_overviews(tenant.policy, tenant.activity, tenant.totals)) {
      const Labels labels = {make_label("tenant", tenant.name)[0], {"traffic_class", entry.name}};
      reservation.add_value(entry.policy.reservation, labels);
      if (entry.policy.limit) limit.add_value(*entry.policy.limit, labels);
      weight.add_value(entry.policy.weight, labels);
      service.add_value(entry.totals.service, labels);
      operations.add_value(entry.totals.completed_count, labels);
      latency.add_value(entry.totals.latency_seconds, labels);
      busy.add_value(entry.totals.busy_count, labels);
    }
  }
}

}  // namespace

std::string format_cluster_metrics(const Result<Overview>& overview, bool is_ready) {
  MetricSet metrics;
  metrics.describe_process("controller", is_ready);
  metrics.add_gauge("controller_leader", "1 if this controller leads.").add_value(overview.ok());
  if (!overview.ok()) return metrics.take_text();
  metrics.add_gauge("map_epoch", "The version of the process's cluster map.").add_value(overview->status.epoch);
  describe_capacity(overview->status, metrics);
  describe_hardware(overview->status, metrics);
  describe_redundancy(overview->status, metrics);
  describe_space(*overview, metrics);
  if (const std::optional<std::uint32_t> count = overview->status.gateway_count) {
    metrics.add_gauge("cluster_gateways", "Gateways that report their usage.").add_value(*count);
  }
  metrics.add_gauge("cluster_report_interval_seconds", "The time between a gateway's usage reports.")
      .add_value(to_seconds(overview->report_interval));
  return metrics.take_text();
}

std::string format_tenant_metrics(const Result<Overview>& overview) {
  if (!overview.ok()) return "";
  MetricSet metrics;
  const auto reservation = metrics.add_gauge("tenant_reservation_units_per_second", "The guaranteed rate.");
  const auto limit = metrics.add_gauge("tenant_limit_units_per_second", "The maximum rate, if there is one.");
  const auto burst = metrics.add_gauge("tenant_burst_units", "The burst allowance, if there is a limit.");
  const auto weight = metrics.add_gauge("tenant_weight", "The share of spare capacity.");
  const auto service = metrics.add_counter("tenant_served_units_total", "The prices of the completed operations.");
  const auto operations = metrics.add_counter("tenant_operations_total", "Completed operations.");
  const auto latency = metrics.add_counter("tenant_latency_seconds_total", "The sum of their latencies.");
  const auto busy = metrics.add_counter("tenant_busy_replies_total", "Operations that admission refused.");
  const auto backlog = metrics.add_gauge("tenant_backlog_ratio", "The part of the time spent waiting for admission.");
  const auto throttled = metrics.add_gauge("tenant_throttled", "1, with the cause, while the tenant is throttled.");
  const auto objects = metrics.add_gauge("tenant_objects", "Stored objects.");
  const auto bytes = metrics.add_gauge("tenant_stored_bytes", "The size of the objects and parts.");
  const auto quota = metrics.add_gauge("tenant_quota_bytes", "The bound on that size, if there is one.");
  const DiskProfile& profile = overview->status.disk_profile;
  for (const auto& [name, policy, activity, cause, totals, storage, quota_bytes] : overview->tenants) {
    const Labels labels = make_label("tenant", name);
    reservation.add_value(policy.reservation, {labels[0], {"class", std::string(get_tier_name(policy.tier))}});
    weight.add_value(policy.weight, labels);
    if (policy.limit) {
      limit.add_value(*policy.limit, labels);
      burst.add_value(get_burst_units(policy, profile), labels);
    }
    if (quota_bytes) quota.add_value(*quota_bytes, labels);
    if (storage) {
      objects.add_value(storage->object_count, labels);
      bytes.add_value(storage->byte_count, labels);
    }
    service.add_value(totals.service, labels);
    operations.add_value(totals.completed_count, labels);
    latency.add_value(totals.latency_seconds, labels);
    busy.add_value(totals.busy_count, labels);
    backlog.add_value(activity.backlog_fraction, labels);
    if (cause != ThrottleCause::kNone)
      throttled.add_value(1, {labels[0], {"cause", std::string(get_cause_name(cause))}});
  }
  describe_traffic_classes(*overview, metrics);
  return metrics.take_text();
}

}  // namespace tierq::monitoring
