// Prints the figures of docs/scheduling.md from the cluster model. An argument selects the cases that contain it.
#include <fmt/format.h>

#include <cmath>
#include <future>
#include <string>

#include "scheduling/qos_model/cluster_model.h"

namespace tierq::qos_model {
namespace {

struct Case {
  std::string name;
  ModelSpec spec;
  std::size_t first_measured_tenant = 0;
};

ModelSpec make_open_loop(double load, bool has_repair) {
  return {.disk_count = 216, .has_repair = has_repair, .tenants = make_zipf_tenants(300, 0.6, load)};
}

// Tenant i uses gateway i mod 4 alone, and the gateways' total weights are 1 : 4 : 16 : 64.
ModelSpec make_saturated(double reservation, int tenant_count = 12) {
  ModelSpec spec{.disk_count = 216, .duration = 30s, .tenants = make_zipf_tenants(tenant_count, reservation, 0)};
  for (int index = 0; index < tenant_count; ++index) {
    TenantSpec& tenant = spec.tenants[index];
    tenant.weight = std::pow(4, index % 4);
    tenant.gateways = {index % 4};
    tenant.concurrency = 16 + (6000 / tenant_count) + static_cast<int>(5000 * tenant.reservation);
  }
  return spec;
}

std::vector<Case> make_cases() {
  std::vector<Case> cases;
  const auto add_case = [&](std::string name, ModelSpec spec) -> ModelSpec& {
    return cases.emplace_back(std::move(name), std::move(spec)).spec;
  };
  for (const double load : {0.62, 0.8}) {
    add_case(fmt::format("load {}", load), make_open_loop(load, false));
    for (const std::uint64_t slice : {128, 256, 512, 1024}) {
      add_case(fmt::format("load {} repair {} KiB", load, slice), make_open_loop(load, true)).slice_size = slice * kKiB;
    }
  }
  for (const bool has_repair : {false, true}) {
    ModelSpec& spec = add_case(has_repair ? "load 0.62 hdd repair" : "load 0.62 hdd", make_open_loop(0.62, has_repair));
    spec.io_time = 8ms;
    spec.slice_size = 1'600'000;
    spec.duration = 60s;
  }
  add_case("load 0 repair", {.has_repair = true});

  for (const double reservation : {0.0, 0.4, 0.8}) {
    add_case(fmt::format("weights reserved {}", reservation), make_saturated(reservation));
  }
  add_case("weights reserved 0.4 no exchange", make_saturated(0.4)).exchanges_virtual_time = false;
  add_case("weights reserved 0.4 lossy", make_saturated(0.4)).feedback_loss = 0.5;
  add_case("weights reserved 0.4 1 ms network", make_saturated(0.4)).network_delay = 1ms;
  add_case("weights reserved 0.4 hdd", make_saturated(0.4)).io_time = 8ms;
  add_case("weights reserved 0.4 300 tenants", make_saturated(0.4, 300));
  add_case("weights reserved 0.79 repair", make_saturated(0.79)).has_repair = true;
  for (TenantSpec& tenant : add_case("weights writes", make_saturated(0.4)).tenants) tenant.read_fraction = 0;
  for (TenantSpec& tenant : add_case("weights mixed", make_saturated(0.4)).tenants) {
    tenant.read_fraction = tenant.gateways[0] % 2;
    tenant.stripe_fraction = tenant.gateways[0] < 2 ? 1 : 0;
  }
  ModelSpec& writes = add_case("weights writes 0.79 repair", make_saturated(0.79));
  writes.has_repair = true;
  for (TenantSpec& tenant : writes.tenants) tenant.read_fraction = 0;

  for (const bool is_saturated : {false, true}) {
    ModelSpec& spec = add_case(is_saturated ? "isolation saturated" : "isolation idle", make_saturated(0.74));
    if (!is_saturated) spec.tenants.clear();
    cases.back().first_measured_tenant = spec.tenants.size();
    spec.tenants.push_back({.tier = Tier::kBronze, .reservation = 0.05, .load = 0.025});
  }
  return cases;
}

std::string run_case(const Case& item) {
  const ModelResult result = run_model(item.spec);
  double worst_window = NAN;
  for (std::size_t index = 0; index < result.tenants.size(); ++index) {
    const TenantSpec& tenant = item.spec.tenants[index];
    if (tenant.concurrency == 0 || tenant.reservation == 0) continue;
    worst_window = std::fmin(worst_window, result.tenants[index].min_window_rate / tenant.reservation);
  }
  return fmt::format("{:36} {:7.1f} {:7.1f} {:8.1f} {:8.1f} {:6.1f} {:6.1f} {:8.2f} {:8.1f} {:8.3f}\n", item.name,
                     100 * result.tenant_utilization, 100 * result.repair_share,
                     result.get_latency_percentile(0.99, item.first_measured_tenant),
                     result.get_latency_percentile(0.999, item.first_measured_tenant), result.mean_queue_length,
                     static_cast<double>(result.max_total_queued) / item.spec.disk_count, 100 * result.delayed_fraction,
                     100 * get_weight_error(item.spec, result), worst_window);
}

}  // namespace
}  // namespace tierq::qos_model

int main(int argc, char** argv) {
  const std::string filter = argc > 1 ? argv[1] : "";
  std::vector<std::future<std::string>> rows;
  for (const auto& item : tierq::qos_model::make_cases()) {
    if (item.name.find(filter) == std::string::npos) continue;
    rows.push_back(std::async(std::launch::async, tierq::qos_model::run_case, item));
  }
  fmt::print("{:36} tenant% repair%   p99 ms  p999 ms  queue   peak delayed% weight% reserved\n", "case");
  for (auto& row : rows) fmt::print("{}", row.get());
}
