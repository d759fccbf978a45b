#include "server/gateway/gateway.h"

#include <map>

#include "control/client/lease_renewer.h"
#include "control/client/replica_loader.h"
#include "control/client/report_sender.h"
#include "control/client/tenant_poller.h"
#include "scheduling/resources/cpu_account.h"
#include "server/gateway/native/native_server.h"
#include "server/gateway/object/object_store.h"
#include "server/gateway/spare_node_prober.h"
#include "server/gateway/startup_cache.h"

namespace tierq {
namespace {

// Each class gets its reservation, and an equal part of what the classes leave of the tenant's.
void set_class_accounts(ResourceScheduler& resources, TenantId id, const TenantPolicy& policy) {
  const std::vector<TrafficClass> classes = policy.list_classes();
  double unassigned_rate = policy.reservation;
  double total_weight = 0;
  double class_count = 0;
  for (const TrafficClass& traffic_class : classes) {
    if (traffic_class.is_vacant()) continue;
    ++class_count;
    unassigned_rate -= policy.resolve_class(traffic_class).reservation;
    total_weight += traffic_class.weight;
  }
  for (ClassIndex index = 0; index <= kMaxClassCount; ++index) {
    const bool exists = index < classes.size() && !classes[index].is_vacant();
    const double reservation = exists ? std::min(policy.resolve_class(classes[index]).reservation +
                                                     (std::max(unassigned_rate, 0.0) / class_count),
                                                 policy.reservation)
                                      : 0;
    resources.reservations.set_class_rate(make_budget_account(id, index), class_count > 1 ? reservation : 0);
    if (index == 0) continue;  // The default class uses the tenant's own CPU account.
    const TenantId account = get_cpu_account(id, index);
    exists ? resources.cpu.set_tenant(account, policy.tier, reservation,
                                      policy.weight * classes[index].weight / total_weight)
           : resources.cpu.remove_tenant(account);
  }
}

class ObjectGateway final : public Gateway {
 public:
  ObjectGateway(const GatewayConfig& config, Runtime& runtime, const Policy& policy)
      : process_id_(config.process_id),
        client_(runtime, config.access.cluster_secret),
        server_(runtime, config.access.cluster_secret),
        maps_(client_, config.access, /*requires_groups=*/true),
        tenants_(client_, config.access, [this](TenantId id, const Tenant* tenant) { update_tenant(id, tenant); }),
        objects_(maps_, tenants_, tenant_poller_, policy, config),
        native_server_(server_, objects_, tenants_, runtime, config.test_mode),
        cache_(config) {
    server_.add_secret(config.access.alternate_secret, rpc::Access::kCluster);
    server_.set_tenant_key_finder([this](std::string_view access_key) -> Result<const std::string*> {
      if (const Tenant* tenant = tenants_.find_by_access_key(access_key))
        return &tenant->get_key(access_key).secret_key;
      if (!tenants_.is_loaded()) return absl::UnavailableError("the gateway has not loaded the tenants yet");
      if (Status status = objects_.check_keys_current(); !status.ok()) return status;
      return nullptr;
    });
    tenants_.set_version_listener([this] {
      if (Admission* admission = objects_.get_admission()) admission->set_policy_version(tenants_.get_version());
      objects_.get_quotas().handle_tenant_change();
    });
    maps_.add_listener([this] { start_pipeline_if_ready(); });
    server_.register_handler<GetGatewayStats>(
        [this](GetGatewayStats /*request*/, auto responder) { responder.send_reply(get_stats()); });
    maps_.add_listener([this] { cache_.set_map(maps_.get_map()); });
    apply_cache();
  }

  Status listen(const std::string& address) { return address.empty() ? absl::OkStatus() : server_.listen(address); }

  [[nodiscard]] std::string get_address() const override { return server_.get_address(); }
  [[nodiscard]] bool is_ready() const override { return objects_.get_admission() != nullptr && tenants_.is_loaded(); }
  void start_drain() override { native_server_.start_drain(); }
  [[nodiscard]] bool has_requests() const override { return native_server_.has_requests(); }
  ObjectService& get_objects() override { return objects_; }
  [[nodiscard]] const TenantClient& get_tenants() const override { return tenants_; }
  ControllerLink& get_controller_link() override { return maps_.get_controller_link(); }
  [[nodiscard]] GatewayUsage get_usage() const override { return objects_.get_usage(); }

  void start_usage_reports() override {
    ControllerLink& link = maps_.get_controller_link();
    usage_reporter_.emplace(link, [this, thread_id = link.get_runtime().get_random().draw_bits()](Duration lost_time) {
      spare_node_prober_.start_probes();
      return control::ReportUsage{thread_id, take_usage_report(), lost_time, process_id_, maps_.list_failing_nodes()};
    });
  }

  [[nodiscard]] GatewayStats get_stats() const override {
    return {.ready = is_ready(),
            .map_epoch = maps_.get_map().epoch,
            .queued_count = static_cast<std::uint32_t>(objects_.get_queued_count()),
            .call_count = client_.get_call_count()};
  }

 private:
  void apply_cache() {
    const StartupCache::Contents& cached = cache_.get_contents();
    if (cached.node_addresses.empty()) return;
    tasks_.spawn(load_state_from_nodes(maps_, tenants_, cached.cluster_id, cached.node_addresses));
  }

  // A pause makes reserved work overdue in one period only.
  UsageReport take_usage_report() {
    UsageReport report = objects_.get_meter().take_report();
    const auto overdue_times = objects_.get_resources().cpu.take_overdue_times();
    const auto* const first_tier =
        std::ranges::find_if(overdue_times, [&](Duration time) { return time > report.duration / 2; });
    const auto tier_count = static_cast<std::uint8_t>(overdue_times.end() - first_tier);
    report.cpu_shed_tier_count = std::min(tier_count, overdue_tier_count_);
    overdue_tier_count_ = tier_count;
    const Duration lateness = client_.get_runtime().get_loop_meter().get_lateness();
    report.loop_lateness = std::min(lateness, std::exchange(loop_lateness_, lateness));
    const Duration round_trip_time = measure_round_trip_time();
    report.round_trip_time = std::min(round_trip_time, std::exchange(round_trip_time_, round_trip_time));
    return report;
  }

  Duration measure_round_trip_time() {
    std::vector<Duration> times(kAvoidableNodeCount + 1);
    const std::vector<NodeInfo>& nodes = maps_.get_map().nodes;
    for (std::size_t id = 0; id < nodes.size(); ++id) {
      if (nodes[id].up) times.push_back(maps_.get_node_peer(static_cast<NodeId>(id)).get_round_trip_time());
    }
    std::ranges::nth_element(times, times.begin() + kAvoidableNodeCount, std::greater());
    return times[kAvoidableNodeCount];
  }

  void start_pipeline_if_ready() {
    if (objects_.get_admission() != nullptr || maps_.get_map().groups.empty()) return;
    objects_.start_pipeline();
    objects_.get_admission()->set_policy_version(tenants_.get_version());
    for (const auto& [id, policy] : std::exchange(early_policies_, {}))
      objects_.get_admission()->set_tenant(id, policy);
  }

  void update_tenant(TenantId id, const Tenant* tenant) {
    objects_.get_resources().reservations.set_reservation(id, tenant == nullptr ? 0 : tenant->policy.reservation);
    CpuScheduler& cpu = objects_.get_resources().cpu;
    tenant == nullptr ? cpu.remove_tenant(id)
                      : cpu.set_tenant(id, tenant->policy.tier, tenant->policy.reservation, tenant->policy.weight);
    set_class_accounts(objects_.get_resources(), id, tenant == nullptr ? TenantPolicy() : tenant->policy);
    if (Admission* admission = objects_.get_admission()) {
      admission->set_policy_version(tenants_.get_version());
      tenant == nullptr ? admission->remove_tenant(id) : admission->set_tenant(id, tenant->policy);
    } else if (tenant == nullptr) {
      early_policies_.erase(id);
    } else {
      early_policies_[id] = tenant->policy;
    }
  }

  std::uint64_t process_id_;
  rpc::Client client_;
  rpc::Server server_;
  MapClient maps_;
  LeaseRenewer lease_renewer_{maps_};
  SpareNodeProber spare_node_prober_{maps_};
  std::map<TenantId, TenantPolicy> early_policies_;  // Those that arrived before the map.
  TenantClient tenants_;
  TenantPoller tenant_poller_{maps_, tenants_};
  ObjectStore objects_;
  NativeServer native_server_;
  StartupCache cache_;
  std::uint8_t overdue_tier_count_ = 0;  // In the previous report's period.
  Duration loop_lateness_{};             // At the previous report, like the next.
  Duration round_trip_time_{};
  std::optional<ReportSender<control::ReportUsage>> usage_reporter_;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<Gateway>> Gateway::start(const GatewayConfig& config, Runtime& runtime, const Policy& policy) {
  auto gateway = std::make_unique<ObjectGateway>(config, runtime, policy);
  if (Status status = gateway->listen(config.listen_address); !status.ok()) return status;
  return gateway;
}

}  // namespace tierq
