#include <algorithm>
#include <cmath>

#include "scheduling/qos_model/cluster_model.h"

namespace tierq::qos_model {

double ModelResult::get_latency_percentile(double fraction, std::size_t first_tenant) const {
  std::vector<Duration> latencies;
  for (std::size_t index = first_tenant; index < tenants.size(); ++index) {
    const std::vector<Duration>& part = tenants[index].stripe_read_latencies;
    latencies.insert(latencies.end(), part.begin(), part.end());
  }
  if (latencies.empty()) return NAN;
  const auto position = latencies.begin() + static_cast<int>(fraction * static_cast<double>(latencies.size()));
  std::ranges::nth_element(latencies, position);
  return to_seconds(*position) * 1000;
}

double get_weight_error(const ModelSpec& spec, const ModelResult& result) {
  std::vector<double> spare_per_weight;
  double total_spare = 0;
  double total_weight = 0;
  for (std::size_t index = 0; index < spec.tenants.size(); ++index) {
    const TenantSpec& tenant = spec.tenants[index];
    if (tenant.concurrency == 0 || tenant.limit > 0 || tenant.stop != Duration::max()) continue;
    const double spare = result.tenants[index].spare_rate;
    spare_per_weight.push_back(spare / tenant.weight);
    total_spare += spare;
    total_weight += tenant.weight;
  }
  double error = 0;
  for (const double value : spare_per_weight)
    error = std::max(error, std::abs((value * total_weight / total_spare) - 1));
  return error;
}

std::vector<TenantSpec> make_zipf_tenants(int count, double reservation, double load) {
  double harmonic_sum = 0;
  for (int rank = 1; rank <= count; ++rank) harmonic_sum += 1.0 / rank;
  std::vector<TenantSpec> tenants;
  for (int rank = 1; rank <= count; ++rank) {
    const double part = 1 / harmonic_sum / rank;
    tenants.push_back({.tier = static_cast<Tier>(rank % 3), .reservation = reservation * part, .load = load * part});
  }
  return tenants;
}

}  // namespace tierq::qos_model
