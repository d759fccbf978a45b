#include "server/controller/health/activity_monitor.h"

#include "server/controller/tenants/throttle_cause.h"

namespace tierq {
namespace {

constexpr Duration kSampleInterval = 1s;
constexpr std::size_t kHistoryLength = 300;

// The first sample precedes the nodes' reports, and a rate needs two of them.
constexpr std::uint64_t kWarmUpSampleCount = 2;

// A status visits every slot of every group. This keeps that work to a small part of the leader's time.
constexpr Duration kMinStatusLifetime = 500ms;
constexpr Duration kStatusLifetimePerGroup = 10us;

// How long the status shows a rollout after its last report, and when it takes a running one for interrupted.
constexpr Duration kRolloutLifetime = 1h;
constexpr Duration kRolloutTimeout = 30 * RolloutProgress::kReportInterval;
constexpr std::size_t kMaxRolloutTextSize = 1024;

struct TenantRow {
  const Tenant* tenant;
  const TenantActivity* activity;
  ThrottleCause cause;
};

bool is_before(const TenantRow& left, const TenantRow& right, TenantOrder order) {
  const auto get_key = [order](const TenantRow& row) -> std::pair<double, double> {
    if (order == TenantOrder::kName) return {};
    if (order == TenantOrder::kThrottle) return {static_cast<double>(row.cause), row.activity->service_rate};
    return {order == TenantOrder::kLatency ? to_seconds(row.activity->mean_latency) : 0, row.activity->service_rate};
  };
  const auto comparison = get_key(left) <=> get_key(right);
  return std::is_neq(comparison) ? std::is_gt(comparison) : left.tenant->name < right.tenant->name;
}

}  // namespace

ActivityMonitor::ActivityMonitor(const ControlState& state, const MapManager& maps, const HealthMonitor& health,
                                 Runtime& runtime)
    : state_(state),
      map_(maps.get_map()),
      reports_(maps.get_reports()),
      health_(health),
      runtime_(runtime),
      usage_(map_.disk_profile),
      shortages_(state, reports_),
      recorder_(state.get_tenants(), map_, runtime.now()) {}

void ActivityMonitor::advance_recorder() {
  recorder_.advance_time(runtime_.now(), runtime_.get_wall_time().time_since_epoch(), usage_.get_report_interval());
}

control::ReportSchedule ActivityMonitor::store_report(control::ReportUsage request) {
  advance_recorder();
  recorder_.store_report(request, runtime_.get_wall_time().time_since_epoch());
  shortages_.record_report(request.report, runtime_.now());
  usage_.store_report({request.process_id != 0 ? request.process_id : request.thread_id, request.thread_id},
                      std::move(request.report), runtime_.now());
  return recorder_.get_schedule(runtime_.now());
}

bool ActivityMonitor::is_activity_measured() const { return sample_count_ > kWarmUpSampleCount; }

ClusterStatus ActivityMonitor::make_status() const {
  ClusterStatus status = health_.make_status();
  if (status.is_degraded) status.scarce_resources.emplace_back(kDiskTime);
  shortages_.describe_shortages(status, runtime_.now());
  if (usage_.get_gateway_count() > 0 || is_activity_measured()) status.gateway_count = usage_.get_gateway_count();
  describe_rollout(status);
  describe_growth(status);
  return status;
}

void ActivityMonitor::store_rollout(RolloutProgress progress) {
  for (std::string* text : {&progress.domain, &progress.activity})
    text->resize(std::min(text->size(), kMaxRolloutTextSize));
  rollout_ = std::move(progress);
  rollout_time_ = runtime_.now();
}

void ActivityMonitor::describe_rollout(ClusterStatus& status) const {
  const Duration age = runtime_.now() - rollout_time_;
  if (!rollout_ || age >= kRolloutLifetime) return;
  status.rollout = rollout_;
  if (rollout_->phase != RolloutPhase::kRunning || age < kRolloutTimeout) return;
  status.rollout->phase = RolloutPhase::kStopped;
  status.rollout->activity = "stopped: `tierq rollout` no longer reports";
}

// A node gets the part of the growth that it has of the shards.
void ActivityMonitor::describe_growth(ClusterStatus& status) const {
  status.growth_bytes_per_second = growth_.get_bytes_per_second();
  const double rate = status.growth_bytes_per_second.value_or(0);
  if (rate <= 0 || !status.storage) return;
  for (std::size_t index = 0; index < map_.nodes.size(); ++index) {
    const auto id = static_cast<NodeId>(index);
    const std::uint64_t used_bytes = health_.get_storage().get_used_bytes(id).value_or(0);
    if (used_bytes == 0 || map_.nodes[id].draining) continue;
    const double share =
        static_cast<double>(used_bytes) / static_cast<double>(std::max<std::int64_t>(status.storage->shard_bytes, 1));
    const double days =
        static_cast<double>(health_.get_storage().get_free_bytes(id).value_or(0)) / (share * rate * to_seconds(24h));
    status.days_until_full = std::min(days, status.days_until_full.value_or(days));
  }
}

void ActivityMonitor::take_sample(TimePoint now) {
  advance_recorder();
  if (!history_.empty() && now < history_.back().first + kSampleInterval) return;
  if (sample_count_++ <= kWarmUpSampleCount) history_.clear();
  usage_.expire_gateways(now);
  shortages_.take_sample(usage_, health_.get_capacity(), health_.get_recent_deliverable_fraction(), now);
  if (const auto storage = health_.get_storage().estimate_cluster_usage())
    growth_.record_total(storage->shard_bytes, now);
  HistorySample sample = sample_nodes();
  sample.tiers = usage_.summarize_traffic().tiers;
  if (sample.repair_backlog_bytes == 0) earlier_repaired_bytes_ = reports_.get_repaired_bytes();
  history_.emplace_back(now, sample);
  if (history_.size() > kHistoryLength) history_.pop_front();
}

HistorySample ActivityMonitor::sample_nodes() {
  HistorySample cluster;
  double total_disk_count = 0;
  nodes_.resize(map_.nodes.size());
  for (std::size_t id = 0; id < nodes_.size(); ++id) {
    NodeSample& node = nodes_[id];
    const NodeReport* report = map_.nodes[id].up ? reports_.find_report(static_cast<NodeId>(id)) : nullptr;
    const auto disk_count = static_cast<double>(std::ranges::count(map_.nodes[id].disks, false, &DiskInfo::failed));
    if (report == nullptr || disk_count == 0 || report->activity.uptime < node.counters.uptime) {
      node = {};
      continue;
    }
    const double seconds = to_seconds(report->activity.uptime - node.counters.uptime);
    for (std::size_t index = 0; index < qos::kIoClassCount; ++index) {
      if (seconds > 0 && node.counters.uptime > 0ns) {
        const Duration service_time = report->activity.service_time[index] - node.counters.service_time[index];
        node.disk_fractions[index] = std::clamp(to_seconds(service_time) / seconds / disk_count, 0.0, 1.0);
      }
      cluster.disk_fractions[index] += node.disk_fractions[index] * disk_count;
    }
    node.counters = report->activity;
    total_disk_count += disk_count;
    cluster.repair_backlog_bytes += report->repair_backlog_bytes;
  }
  for (double& fraction : cluster.disk_fractions) fraction /= std::max(total_disk_count, 1.0);
  return cluster;
}

void ActivityMonitor::update_summaries(TimePoint now, bool needs_tenants) {
  take_sample(now);
  if (now >= status_expiry_) {
    status_ = make_status();
    status_expiry_ = now + std::max(kMinStatusLifetime, kStatusLifetimePerGroup * status_.group_count);
  }
  if (now >= usage_expiry_ && is_activity_measured()) {
    traffic_ = usage_.summarize_traffic();
    usage_expiry_ = now + usage_.get_report_interval() / 2;
  }
  if (needs_tenants && now >= tenants_expiry_ && is_activity_measured()) {
    tenants_ = usage_.summarize_tenants();
    tenants_expiry_ = now + usage_.get_report_interval() / 2;
  }
}

const TenantActivity& ActivityMonitor::get_activity(TenantId tenant) const {
  static const TenantActivity kIdleActivity;
  const auto entry = tenants_.find(tenant);
  return entry == tenants_.end() ? kIdleActivity : entry->second;
}

// `total` is the cluster's usage.
TenantOverview ActivityMonitor::describe_tenant(const Tenant& tenant, const std::optional<StorageUsage>& total) const {
  const TenantActivity& activity = get_activity(tenant.id);
  return {tenant.name,
          tenant.policy,
          activity,
          find_throttle_cause(tenant.policy, activity, usage_.get_window(), status_),
          usage_.get_totals(tenant.id),
          total ? std::optional(health_.get_storage().estimate_tenant_usage(tenant.id, *total)) : std::nullopt,
          state_.get_terms(tenant.id).quota_bytes};
}

control::GetTenantOverview::Reply ActivityMonitor::make_tenant_overview(const Tenant& tenant, TimePoint now) {
  update_summaries(now, /*needs_tenants=*/true);
  return {describe_tenant(tenant, status_.storage), usage_.get_window()};
}

Overview ActivityMonitor::make_overview(const OverviewQuery& query, TimePoint now) {
  update_summaries(now, /*needs_tenants=*/query.max_tenant_count > 0);
  Overview overview{.status = status_,
                    .window = usage_.get_window(),
                    .report_interval = usage_.get_report_interval(),
                    .traffic = traffic_,
                    .disk_fractions = history_.back().second.disk_fractions,
                    .repaired_bytes = reports_.get_repaired_bytes() - earlier_repaired_bytes_};
  if (query.max_tenant_count > 0) describe_tenants(query, overview);
  if (query.with_nodes_and_history) {
    describe_nodes(overview);
    for (const auto& [time, sample] : history_) overview.history.emplace_back(sample).age = now - time;
  }
  return overview;
}

void ActivityMonitor::describe_tenants(const OverviewQuery& query, Overview& overview) const {
  std::vector<TenantRow> rows;
  for (const auto& [id, tenant] : state_.get_tenants().get_tenants()) {
    if (tenant.name.find(query.name_filter) == std::string::npos) continue;
    const TenantActivity& activity = get_activity(id);
    rows.push_back({&tenant, &activity, find_throttle_cause(tenant.policy, activity, overview.window, status_)});
    if (rows.back().cause != ThrottleCause::kNone) ++overview.throttled_tenant_count;
  }
  overview.matching_tenant_count = static_cast<std::uint32_t>(rows.size());
  const auto end =
      rows.begin() + static_cast<std::ptrdiff_t>(std::min<std::size_t>(rows.size(), query.max_tenant_count));
  std::partial_sort(rows.begin(), end, rows.end(), [&](const TenantRow& left, const TenantRow& right) {
    const bool is_left_exact = left.tenant->name == query.name_filter;
    const bool is_right_exact = right.tenant->name == query.name_filter;
    return is_left_exact != is_right_exact ? is_left_exact : is_before(left, right, query.order);
  });
  rows.erase(end, rows.end());
  overview.tenants.reserve(rows.size());
  const std::optional<StorageUsage> total = health_.get_storage().estimate_cluster_usage();
  for (const TenantRow& row : rows) overview.tenants.push_back(describe_tenant(*row.tenant, total));
}

void ActivityMonitor::describe_nodes(Overview& overview) const {
  std::vector<DiskId> impaired_disks = status_.failed_disks;
  std::ranges::copy(status_.full_disks, std::back_inserter(impaired_disks));
  std::ranges::transform(status_.slow_disks, std::back_inserter(impaired_disks), &SlowDisk::disk);
  std::ranges::sort(impaired_disks);
  impaired_disks.erase(std::ranges::unique(impaired_disks).begin(), impaired_disks.end());
  for (std::size_t index = 0; index < nodes_.size(); ++index) {
    const auto id = static_cast<NodeId>(index);
    const NodeInfo& info = map_.nodes[id];
    if (info.address.empty()) continue;
    const NodeReport* report = info.up ? reports_.find_report(id) : nullptr;
    overview.nodes.push_back({.id = id,
                              .is_up = info.up,
                              .is_out = info.out,
                              .is_draining = info.draining,
                              .disk_fractions = nodes_[id].disk_fractions,
                              .queued_count = nodes_[id].counters.queued_count,
                              .impaired_disk_count = static_cast<std::uint32_t>(
                                  std::ranges::equal_range(impaired_disks, id, {}, &DiskId::node).size()),
                              .repair_backlog_bytes = report == nullptr ? 0 : report->repair_backlog_bytes,
                              .used_bytes = health_.get_storage().get_used_bytes(id),
                              .free_bytes = health_.get_storage().get_free_bytes(id),
                              .rack = info.rack,
                              .zone = info.zone,
                              .is_in_maintenance = state_.get_maintenance().find_max_downtime(id).has_value()});
    describe_disks(overview.nodes.back());
  }
}

void ActivityMonitor::describe_disks(NodeOverview& node) const {
  node.disks.resize(map_.nodes[node.id].disks.size());
  for (std::size_t index = 0; index < node.disks.size(); ++index) {
    const DiskId disk{node.id, static_cast<std::uint8_t>(index)};
    node.disks[index].relative_speed = static_cast<float>(reports_.get_relative_speed(disk));
    if (node.impaired_disk_count == 0) continue;
    node.disks[index].is_failed = std::ranges::count(status_.failed_disks, disk) > 0;
    node.disks[index].is_full = reports_.is_full(disk);
    node.disks[index].is_slow = std::ranges::count(status_.slow_disks, disk, &SlowDisk::disk) > 0;
  }
}

}  // namespace tierq
