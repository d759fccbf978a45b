// Measures the traffic, waits and memory of the share protocols in the simulator, for Zipf tenants that each use every
// gateway.

#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <malloc.h>

#include <array>

#include "scheduling/share/share_cluster.h"

namespace tierq::test {
namespace {

// The claims grow for one window, and are steady afterwards.
constexpr Duration kWarmupTime = 11s;
constexpr Duration kMeasuredTime = 3s;
constexpr std::size_t kGroupsPerNode = 133;

std::deque<TestTenant> make_tenants(std::size_t gateway_count, std::size_t tenant_count, std::size_t request_rate) {
  const TestTenant prototype{.large_fraction = 0.3, .large_units = 11};
  const double mean_units = 1 + (prototype.large_fraction * (prototype.large_units - 1));
  double harmonic_sum = 0;
  for (std::size_t rank = 1; rank <= tenant_count; ++rank) harmonic_sum += 1 / static_cast<double>(rank);
  std::deque<TestTenant> tenants(tenant_count, prototype);
  for (std::size_t index = 0; index < tenant_count; ++index) {
    const double load = static_cast<double>(request_rate) * mean_units / harmonic_sum / static_cast<double>(index + 1);
    tenants[index].policy = {.reservation = 1.1 * load, .limit = 1.8 * load};
    tenants[index].load = load / static_cast<double>(gateway_count);
  }
  return tenants;
}

void measure_period(ShareCluster& cluster, std::string_view name, Duration duration) {
  const SimNetwork& network = cluster.get_simulator().get_network();
  const std::uint64_t prior_frame_count = network.get_frame_count();
  const std::uint64_t prior_byte_count = network.get_byte_count();
  cluster.run_for(duration);
  std::size_t request_count = 0;
  std::vector<Duration> waits;
  for (const TenantHistory& history : cluster.take_histories()) {
    request_count += history.arrivals.size();
    waits.insert(waits.end(), history.waits.begin(), history.waits.end());
  }
  std::ranges::sort(waits, std::greater());
  const auto get_wait_milliseconds = [&](std::size_t rank) {
    return rank < waits.size() ? 1000 * to_seconds(waits[rank]) : 0;
  };
  const auto message_count = static_cast<double>(network.get_frame_count() - prior_frame_count);
  fmt::print(
      "{}: {:.0f} messages/s, {:.3f} per request, {:.1f} MB/s; {:.2f}% of requests waited, p99 {:.1f} ms, p99.9 {:.1f} "
      "ms\n",
      name, message_count / to_seconds(duration), message_count / static_cast<double>(request_count),
      static_cast<double>(network.get_byte_count() - prior_byte_count) / 1e6 / to_seconds(duration),
      100 * static_cast<double>(waits.size()) / static_cast<double>(request_count),
      get_wait_milliseconds(request_count / 100), get_wait_milliseconds(request_count / 1000));
  std::ignore = std::fflush(stdout);
}

// Returns the heap memory that `release` frees, in MiB.
double measure_release(const std::function<void()>& release) {
  const auto get_heap_size = [] { return static_cast<double>(mallinfo2().uordblks + mallinfo2().hblkhd); };
  const double prior_size = get_heap_size();
  release();
  return (prior_size - get_heap_size()) / static_cast<double>(kMiB);
}

void run_benchmark(std::size_t node_count, std::size_t gateway_count, std::size_t tenant_count,
                   std::size_t request_rate) {
  ShareCluster cluster({node_count, gateway_count, node_count * kGroupsPerNode},
                       make_tenants(gateway_count, tenant_count, request_rate));
  measure_period(cluster, "first second", 1s);
  measure_period(cluster, "warm-up", kWarmupTime - 1s);
  measure_period(cluster, "steady", kMeasuredTime);

  const double gateway_size = measure_release([&] {
    for (TenantId tenant = 1; tenant <= tenant_count; ++tenant) cluster.get_admission(0).remove_tenant(tenant);
  });
  double max_node_size = 0;
  for (std::size_t node = 0; node < node_count; ++node) {
    max_node_size = std::max(max_node_size, measure_release([&] { cluster.destroy_share_server(node); }));
  }
  fmt::print("memory: {:.1f} MiB at a gateway, {:.1f} MiB at the fullest node; {} sequencers\n", gateway_size,
             max_node_size, share::select_claim_groups(cluster.get_map()).size());
}

}  // namespace
}  // namespace tierq::test

int main(int argc, char** argv) {
  std::array<std::size_t, 4> values{};
  bool is_valid = argc == 5;
  for (std::size_t index = 0; is_valid && index < values.size(); ++index) {
    is_valid = absl::SimpleAtoi(argv[index + 1], &values[index]) && values[index] > 0;
  }
  if (!is_valid || values[0] < tierq::kGroupSize || values[0] > 1000) {
    fmt::print(stderr, "usage: share_benchmark NODES(9-1000) GATEWAYS TENANTS REQUESTS_PER_SECOND\n");
    return 2;
  }
  tierq::test::run_benchmark(values[0], values[1], values[2], values[3]);
}
