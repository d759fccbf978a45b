#pragma once

#include <vector>

#include "base/types.h"
#include "tierq/qos/disk_scheduler.h"

// A discrete-event model of gateways and disks around the real `AdmissionQueue` and `DiskScheduler`. It has network
// delay, uniform keys, 6+3 stripes and 4 copies of small objects. It has no CPU cost, and divides each tenant's rates
// equally among its gateways.
namespace tierq::qos_model {

// Rates are fractions of the cluster's nominal capacity.
struct TenantSpec {
  Tier tier = Tier::kSilver;
  double reservation = 0;
  double weight = 1;
  double limit = 0;           // Zero means none.
  double load = 0;            // Poisson arrivals.
  int concurrency = 0;        // Closed-loop requests per gateway.
  std::vector<int> gateways;  // Empty means all.
  double read_fraction = 0.9;
  double stripe_fraction = 0.3;
  Duration start{};
  Duration stop = Duration::max();
};

struct ModelSpec {
  int disk_count = 36;  // A multiple of 9.
  int gateway_count = 4;
  Duration io_time = 500us;
  Duration network_delay = 100us;  // One way.
  Duration warmup = 2s;
  Duration duration = 10s;  // Measured, after the warm-up.
  std::uint64_t slice_size = 256 * kKiB;
  bool has_repair = false;
  double slowdown = 1;  // Multiplies the service time of the first `slow_disk_count` disks.
  int slow_disk_count = 0;
  double feedback_loss = 0;     // The probability that a request loses its feedback.
  bool ignores_limits = false;  // The gateways' token sources grant every limit token.
  bool exchanges_virtual_time = true;
  qos::ClassTreeConfig tree;
  std::vector<TenantSpec> tenants;
  std::uint64_t seed = 1;
};

struct TenantResult {
  double rate = 0;
  double spare_rate = 0;       // The part admitted without reservation tokens.
  double min_window_rate = 0;  // Over 10 s windows, every 100 ms.
  double max_window_rate = 0;
  std::vector<Duration> stripe_read_latencies;
};

struct ModelResult {
  std::vector<TenantResult> tenants;
  double tenant_utilization = 0;
  double repair_share = 0;
  double mean_queue_length = 0;      // Per disk.
  std::size_t max_total_queued = 0;  // At all disks together.
  double delayed_fraction = 0;       // Of the requests that were not admitted on arrival.

  // Of the stripe reads of the tenants from `first_tenant` on, in milliseconds.
  [[nodiscard]] double get_latency_percentile(double fraction, std::size_t first_tenant = 0) const;
};

// The factor by which the model's gateways exceed a reservation.
inline constexpr double kLedgerMargin = 1.03;

ModelResult run_model(const ModelSpec& spec);

// The largest relative difference between a closed-loop tenant's spare rate and its share by weight.
double get_weight_error(const ModelSpec& spec, const ModelResult& result);

// Tenants whose reservations and loads follow a Zipf distribution and sum to the arguments, in all three tiers.
std::vector<TenantSpec> make_zipf_tenants(int count, double reservation, double load);

}  // namespace tierq::qos_model
