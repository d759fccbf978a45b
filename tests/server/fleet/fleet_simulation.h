#pragma once

#include "bench/sim_cluster/sim_cluster.h"
#include "control/client/rollout.h"
#include "runtime/concurrent_loop.h"
#include "scheduling/registry/policies.h"

namespace tierq {

// A simulated cluster with one tenant under a steady load, for the operations on a whole fleet.
class FleetSimulation {
 public:
  // `layouts` are those of the keys, in turn.
  FleetSimulation(const SimClusterConfig& config, std::vector<Layout> layouts)
      : cluster_(config, *policy_), layouts_(std::move(layouts)) {}
  FleetSimulation(const FleetSimulation&) = delete;
  FleetSimulation& operator=(const FleetSimulation&) = delete;
  ~FleetSimulation() { get_simulator().cancel_all_tasks(); }

  // Blocking. Writes `key_count` keys, and waits until the leader knows their size.
  Status start_cluster(std::size_t key_count) {
    if (Status status = cluster_.start(); !status.ok()) return status;
    const Result<Tenant> tenant = cluster_.add_tenant("tenant");
    if (!tenant.ok()) return tenant.status();
    tenant_ = tenant->id;
    key_count_ = key_count;
    const auto write_key = [this](std::size_t key) { return put_object(key); };
    Status status = run_task(run_concurrently(get_gateway(), key_count, cluster_.get_node_count() / 2U, write_key));
    status.Update(cluster_.wait_until_settled());
    get_simulator().run_for(10s);
    return status;
  }

  // Poisson arrivals, on uniformly drawn keys.
  void start_load(double gets_per_second, double puts_per_second) {
    if (gets_per_second > 0) get_gateway().spawn(send_requests(gets_per_second, /*is_put=*/false));
    if (puts_per_second > 0) get_gateway().spawn(send_requests(puts_per_second, /*is_put=*/true));
  }

  // By rack. A node loses its power, and starts again after `reboot_duration`.
  Rollout::Options make_rollout_options(Duration reboot_duration) {
    return {.get_domain = [](const NodeStatus& node) { return node.info.rack; },
            .restart_node = [this, reboot_duration](
                                const NodeStatus& node,
                                TimePoint /*deadline*/) { return reboot_node(node.id, reboot_duration); },
            .save_state = [](const RolloutState& /*state*/) { return absl::OkStatus(); }};
  }

  // Blocking. From the first node that is out until the cluster has settled. Requires `nodes` to be up.
  Result<Duration> measure_repair(const std::set<NodeId>& nodes) {
    for (const NodeId node : nodes) cluster_.kill_process(cluster_.get_node_process(node));
    while (run_task(get_admin().get_status()).value().out_node_count == 0) get_simulator().run_for(100ms);
    return measure_moves();
  }

  // Blocking.
  Result<Duration> measure_moves() {
    const TimePoint start_time = get_simulator().now();
    get_simulator().run_for(1s);
    if (Status status = cluster_.wait_until_settled(24h); !status.ok()) return status;
    return get_simulator().now() - start_time;
  }

  Task<Status> put_object(std::size_t key) {
    const Layout layout = layouts_[key % layouts_.size()];
    const auto writer =
        co_await cluster_.get_gateway(0).get_objects().create_object(make_context(), make_key(key), layout);
    Status status = writer.status();
    for (std::uint32_t stripe = 0; stripe < layout.get_stripe_count() && status.ok(); ++stripe)
      status =
          co_await (*writer)->write_stripe(stripe, Bytes(layout.get_stripe_size(stripe), 'x'), make_context().deadline);
    co_return status.ok() ? co_await (*writer)->commit({}, make_context().deadline) : status;
  }

  template <typename T>
  T run_task(Task<T> task) {
    return get_simulator().run_task(std::move(task), 1000h);
  }

  SimCluster& get_cluster() { return cluster_; }
  Simulator& get_simulator() { return cluster_.get_simulator(); }
  AdminClient& get_admin() { return cluster_.get_admin(); }

  [[nodiscard]] std::uint64_t get_request_count() const { return request_count_; }
  [[nodiscard]] std::uint64_t get_failure_count() const { return failure_count_; }
  [[nodiscard]] const Status& get_first_failure() const { return first_failure_; }
  [[nodiscard]] const std::vector<NodeId>& get_rebooted_nodes() const { return rebooted_nodes_; }

 private:
  static constexpr Duration kRequestTimeout = 10s;

  // With the prefix of the keys that count as objects.
  static Bytes make_key(std::size_t key) { return "o" + std::to_string(key); }

  SimProcess& get_gateway() { return cluster_.get_gateway_process(0); }
  RequestContext make_context() { return {.tenant = tenant_, .deadline = get_gateway().now() + kRequestTimeout}; }

  Task<Status> reboot_node(NodeId node, Duration duration) {
    rebooted_nodes_.push_back(node);
    cluster_.kill_process(cluster_.get_node_process(node), CrashKind::kPowerLoss);
    co_await sleep_for(get_admin().get_runtime(), duration);
    co_return cluster_.restart_process(cluster_.get_node_process(node));
  }

  // Reads the first stripe.
  Task<Status> get_object(std::size_t key) {
    const auto reader = co_await cluster_.get_gateway(0).get_objects().open_object(make_context(), make_key(key));
    if (!reader.ok()) co_return reader.status();
    co_return (co_await (*reader)->read_stripe(0, make_context().deadline)).status();
  }

  Task<> send_request(bool is_put) {
    const std::size_t key = get_gateway().get_random().draw_below(key_count_);
    const Status status = co_await (is_put ? put_object(key) : get_object(key));
    ++request_count_;
    failure_count_ += status.ok() ? 0 : 1;
    first_failure_.Update(status);
  }

  Task<> send_requests(double rate, bool is_put) {
    while (true) {
      co_await sleep_for(get_gateway(), from_seconds(-std::log1p(-get_gateway().get_random().draw_fraction()) / rate));
      get_gateway().spawn(send_request(is_put));
    }
  }

  std::unique_ptr<Policy> policy_ = make_policy("tierq").value();
  SimCluster cluster_;
  std::vector<Layout> layouts_;
  TenantId tenant_ = 0;
  std::size_t key_count_ = 0;
  std::uint64_t request_count_ = 0;
  std::uint64_t failure_count_ = 0;
  Status first_failure_;
  std::vector<NodeId> rebooted_nodes_;
};

}  // namespace tierq
