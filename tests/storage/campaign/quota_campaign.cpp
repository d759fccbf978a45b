#include "storage/campaign/quota_campaign.h"

#include <absl/cleanup/cleanup.h>

#include <array>
#include <deque>
#include <ranges>

#include "scheduling/registry/policies.h"

namespace tierq::campaign {
namespace {

constexpr Layout kLayout{16, 4 * kKiB};
constexpr std::size_t kTenantCount = 3;
constexpr int kFaultCount = 8;
constexpr Duration kRequestInterval = 250ms;  // Of each tenant.
constexpr Duration kRequestTimeout = 2s;
constexpr Duration kPromisedLag = 5s;
constexpr Duration kRecoveryTimeout = 15s;
constexpr std::int64_t kLagObjectCount = kPromisedLag / kRequestInterval;

SimClusterConfig draw_config(Random& random) {
  const std::size_t cell_count = 1 + random.draw_below(3);
  SimClusterConfig config{
      .simulator = {.seed = random.draw_bits()},
      .node_count = cell_count == 1 ? kMinAvailableNodeCount + random.draw_below(14) : 10 * cell_count,
      .gateway_count = 2,
      .reports_usage = true};
  if (cell_count > 1) config.controller.scatter_width = 9;
  config.node.disk_count = 1;
  config.controller.groups_per_disk = static_cast<std::uint32_t>(4 + random.draw_below(8));
  config.controller.out_timeout = random.draw_duration(5s, 60s);
  return config;
}

// All counts are of objects.
struct TenantUsage {
  TenantId id = 0;
  std::int64_t quota = 0;
  std::vector<Bytes> stored_keys;  // Acknowledged, and without a delete that may have applied.
  std::int64_t max_count = 0;      // Also those whose write may have applied, or whose delete may not have.
  std::int64_t in_flight_count = 0;
  std::int64_t max_in_flight_count = 0;  // Of the writes that had passed their first check of the quota.
  std::int64_t remaining_delete_count = 0;
};

class QuotaRun {
 public:
  QuotaRun(SimCluster& cluster, Random& random)
      : cluster_(cluster), simulator_(cluster.get_simulator()), random_(random) {}

  CampaignResult run_faults() {
    for (std::size_t index = 0; index < kTenantCount; ++index) {
      const auto quota = static_cast<std::int64_t>(50 + random_.draw_below(80));
      const auto added = cluster_.add_tenants(
          {{.name = fmt::format("tenant-{}", index), .terms = {.quota_bytes = quota * kLayout.modeled_size}}});
      if (!added.ok()) return {added.status()};
      tenants_.push_back({added->front().id, quota});
    }
    const ClusterMap map = simulator_.run_task(cluster_.get_admin().fetch_map()).value();
    for (const NodeInfo& node : map.nodes) cells_.push_back(node.cell);
    for (TenantUsage& tenant : tenants_) {
      for (auto count = random_.draw_below(tenant.quota); count > 0; --count)
        simulator_.run_task(write_object(tenant, 0));
    }
    run_load(kPromisedLag);
    for (int fault = 0; fault < kFaultCount && result_.status.ok(); ++fault) {
      inject_fault();
      last_fault_time_ = simulator_.now();
      run_load(random_.draw_bool(0.3) ? 0s : random_.draw_duration(1s, 16s));
    }
    if (result_.status.ok() && std::ranges::max(cells_) > 0) swap_running_cells();
    simulator_.cancel_all_tasks();
    result_.trace_hash = simulator_.get_trace_hash();
    return result_;
  }

 private:
  void run_load(Duration duration) {
    for (Duration time{}; time < duration; time += kRequestInterval) {
      for (TenantUsage& tenant : tenants_) {
        const std::size_t gateway = random_.draw_below(cluster_.get_gateway_count());
        const bool deletes = tenant.remaining_delete_count > 0 && !tenant.stored_keys.empty();
        if (deletes) --tenant.remaining_delete_count;
        cluster_.get_gateway_process(gateway).spawn(deletes ? delete_object(tenant, gateway)
                                                            : write_object(tenant, gateway));
      }
      simulator_.run_for(kRequestInterval);
    }
  }

  RequestContext make_context(const TenantUsage& tenant, std::size_t gateway) {
    ++result_.attempt_count;
    return {.tenant = tenant.id, .deadline = cluster_.get_gateway_process(gateway).now() + kRequestTimeout};
  }

  Task<> write_object(TenantUsage& tenant, std::size_t gateway) {
    const RequestContext context = make_context(tenant, gateway);
    const TimePoint start_time = simulator_.now();
    const Bytes key = fmt::format("n{}", result_.attempt_count);
    const auto writer = co_await cluster_.get_gateway(gateway).get_objects().create_object(context, key, kLayout);
    if (writer.ok() || absl::IsOutOfRange(writer.status())) has_checked_quota_[gateway] = true;
    if (!writer.ok()) co_return check_refusal(tenant, writer.status(), start_time);
    tenant.max_in_flight_count = std::max(tenant.max_in_flight_count, ++tenant.in_flight_count);
    const absl::Cleanup finish_write = [&tenant] { --tenant.in_flight_count; };
    Status status = co_await (*writer)->write_stripe(0, Bytes(kLayout.size, 'x'), context.deadline);
    if (!status.ok()) co_return check_refusal(tenant, status, start_time);
    ++tenant.max_count;
    status = co_await (*writer)->commit({}, context.deadline);
    if (!status.ok()) co_return check_refusal(tenant, status, start_time);
    tenant.stored_keys.push_back(key);
    ++result_.success_count;
    ++result_.write_check_count;
    if (std::ssize(tenant.stored_keys) > tenant.quota + tenant.max_in_flight_count + kLagObjectCount)
      add_violation(tenant, "has passed its quota");
  }

  // The lookup first spares the counts the deletes in unavailable groups, whose outcome the client cannot know.
  Task<> delete_object(TenantUsage& tenant, std::size_t gateway) {
    const RequestContext context = make_context(tenant, gateway);
    ObjectService& objects = cluster_.get_gateway(gateway).get_objects();
    const Bytes key = tenant.stored_keys[random_.draw_below(tenant.stored_keys.size())];
    if (!(co_await objects.head_object(context, key)).ok() || std::erase(tenant.stored_keys, key) == 0) co_return;
    if (!(co_await objects.delete_object(context, key)).ok()) co_return;
    --tenant.max_count;
    ++result_.success_count;
  }

  void check_refusal(TenantUsage& tenant, const Status& status, TimePoint start_time) {
    if (status.message().find("storage quota") == std::string_view::npos) return;
    if (!absl::IsOutOfRange(status)) {
      const bool lacks_ledger = status.message().find("too few nodes") != std::string_view::npos;
      if (lacks_ledger && !is_partitioned_ && start_time > last_fault_time_ + kPromisedLag)
        add_violation(tenant, "got an error for lack of a measurement");
      if (lacks_ledger) return;
      if (!is_partitioned_ && !has_stopped_process() && start_time > last_fault_time_ + kRecoveryTimeout)
        add_violation(tenant, "got 503 for its quota without a fault");
    } else if (tenant.max_count + kLagObjectCount < tenant.quota) {
      add_violation(tenant, "was refused below its quota");
    }
    if (random_.draw_bool(0.1)) tenant.remaining_delete_count = static_cast<std::int64_t>(random_.draw_below(60));
  }

  [[nodiscard]] bool has_stopped_process() const {
    return std::ranges::any_of(outages_, [](const auto& processes) { return !processes.empty(); });
  }

  void add_violation(const TenantUsage& tenant, std::string_view description) {
    if (!result_.status.ok()) return;
    result_.status = absl::InternalError(fmt::format(
        "at {:.1f} s, tenant {} {}: it has {} to {} objects of {}", to_seconds(simulator_.now().time_since_epoch()),
        tenant.id, description, tenant.stored_keys.size(), tenant.max_count, tenant.quota));
  }

  // A cell, a random set of nodes, all nodes or all controllers.
  std::vector<SimProcess*> draw_processes() {
    std::vector<SimProcess*> processes;
    const std::uint64_t kind = random_.draw_below(6);
    for (std::size_t index = 0; kind == 0 && index < cluster_.get_controller_count(); ++index)
      processes.push_back(&cluster_.get_controller_process(index));
    const bool is_cell = kind >= 3 && std::ranges::max(cells_) > 0;
    const std::uint16_t cell = cells_[random_.draw_below(cells_.size())];
    const double fraction = kind == 1 ? 1 : random_.draw_fraction() / 2;
    for (NodeId node = 0; kind > 0 && node < cluster_.get_node_count(); ++node) {
      if (is_cell ? cells_[node] == cell : random_.draw_bool(fraction))
        processes.push_back(&cluster_.get_node_process(node));
    }
    std::erase_if(processes,
                  [this](SimProcess* process) { return std::ranges::count(outages_ | std::views::join, process) > 0; });
    return processes;
  }

  void inject_fault() {
    const std::size_t gateway = random_.draw_below(has_checked_quota_.size());
    if (random_.draw_bool(0.3) && has_checked_quota_[1 - gateway]) {
      start_process(cluster_.get_gateway_process(gateway));
      has_checked_quota_[gateway] = false;
    }
    const Duration process_interval = random_.draw_bool(0.25) ? kRequestInterval : 0s;
    const auto visit_processes = [&](const std::vector<SimProcess*>& processes, auto change_process) {
      for (SimProcess* process : processes) {
        change_process(*process);
        last_fault_time_ = simulator_.now();
        run_load(process_interval);
      }
    };
    if (random_.draw_bool(0.15)) {
      replace_partition();
    } else if (random_.draw_below(3) < outages_.size()) {
      std::swap(outages_[random_.draw_below(outages_.size())], outages_.back());
      visit_processes(outages_.back(), std::bind_front(&QuotaRun::start_process, this));
      outages_.pop_back();
      cluster_.heal_partitions();
      is_partitioned_ = false;
    } else if (random_.draw_bool(0.35)) {
      visit_processes(draw_processes(), std::bind_front(&QuotaRun::start_process, this));
    } else {
      visit_processes(outages_.emplace_back(draw_processes()), [this,
                                                                kind = random_.draw_below(3)](SimProcess& process) {
        simulator_.get_supervisor().get_logger().info("{} {}", kind == 0 ? "pausing" : "killing", process.get_name());
        kind == 0 ? cluster_.pause_process(process)
                  : cluster_.kill_process(process, kind == 1 ? CrashKind::kKill : CrashKind::kPowerLoss);
      });
    }
  }

  // One cell misses the writes of the others, and then runs alone. No process runs both before and after that change.
  void swap_running_cells() {
    cluster_.heal_partitions();
    is_partitioned_ = false;
    for (SimProcess* process : outages_ | std::views::join) start_process(*process);
    outages_.assign(1, {});
    const auto run_phase = [this] {
      last_fault_time_ = simulator_.now();
      run_load(random_.draw_duration(2 * kPromisedLag, 6 * kPromisedLag));
    };
    run_phase();
    const std::uint16_t cell = cells_[random_.draw_below(cells_.size())];
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      if (cells_[node] == cell) cluster_.kill_process(*outages_.back().emplace_back(&cluster_.get_node_process(node)));
    }
    run_phase();
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      SimProcess& process = cluster_.get_node_process(node);
      cells_[node] == cell ? start_process(process) : cluster_.kill_process(process);
    }
    for (std::size_t index = 0; index < cluster_.get_controller_count(); ++index)
      start_process(cluster_.get_controller_process(index));
    for (std::size_t index = 0; index < cluster_.get_gateway_count(); ++index)
      start_process(cluster_.get_gateway_process(index));
    run_phase();
  }

  // Cuts some processes off from the other nodes. The gateways reach both sides.
  void replace_partition() {
    cluster_.heal_partitions();
    const std::vector<SimProcess*> processes = draw_processes();
    for (const SimProcess* process : processes)
      simulator_.get_supervisor().get_logger().info("partitioning {}", process->get_name());
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      SimProcess* other = &cluster_.get_node_process(node);
      if (std::ranges::count(processes, other) == 0) simulator_.get_network().add_partition(processes, {other});
    }
    is_partitioned_ = !processes.empty();
  }

  // Resumes a paused process, and restarts any other.
  void start_process(SimProcess& process) {
    simulator_.get_supervisor().get_logger().info("starting {}", process.get_name());
    process.is_paused() ? cluster_.resume_process(process) : result_.add_failure(cluster_.restart_process(process));
  }

  SimCluster& cluster_;
  Simulator& simulator_;
  Random& random_;
  std::deque<TenantUsage> tenants_;
  std::vector<std::uint16_t> cells_;               // By node.
  std::vector<std::vector<SimProcess*>> outages_;  // The processes that each fault has stopped.
  std::array<bool, 2> has_checked_quota_{};        // By gateway, since its start.
  bool is_partitioned_ = false;
  TimePoint last_fault_time_;
  CampaignResult result_;
};

}  // namespace

CampaignResult run_quota_campaign(std::uint64_t seed) {
  Random random(seed);
  const std::unique_ptr<Policy> policy = make_policy("tierq").value();
  SimCluster cluster(draw_config(random), *policy);
  if (Status status = cluster.start(); !status.ok()) return {status};
  return QuotaRun(cluster, random).run_faults();
}

}  // namespace tierq::campaign
