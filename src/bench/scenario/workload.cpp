#include "bench/scenario/workload.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "control/placement/price.h"

namespace tierq::scenario {
namespace {

// Cold shards are long, so that few stored values stand for many modeled bytes. Shards per disk are bounded from both
// sides: enough to fill a disk's groups evenly, and few enough to preload in seconds.
constexpr double kColdShardSize = 4 * kMiB;
constexpr double kMinColdShardsPerDisk = 1200;
constexpr double kMaxColdShardsPerDisk = 4000;
constexpr std::uint64_t kColdPayloadSize = 192;

// At the repair floor, a longer I/O takes most of a window of the promise.
constexpr Duration kMaxColdShardTime = 1s;

// The names of a sample fit in one frame.
constexpr double kMaxSampleCount = 2'000'000;

Layout make_layout(std::uint64_t modeled_size, std::uint64_t size_scale) {
  Layout layout{.modeled_size = modeled_size};
  const std::uint64_t scaled_size = divide_rounding_up(modeled_size, size_scale);
  layout.size = std::min(modeled_size, std::max(scaled_size, kMinStripePayloadSize * layout.get_stripe_count()));
  return layout;
}

KeyRange plan_cold_data(const Scenario& scenario, std::uint32_t first_key) {
  const double object_count = count_cold_objects(scenario);
  if (is_cold_data_sampled(scenario)) {
    const double shards_per_node = static_cast<double>(scenario.cold_bytes_per_node) * kDataShardCount / kStripeSize;
    return {.layout = {.size = kColdPayloadSize, .modeled_size = kStripeSize},
            .first_key = first_key,
            .key_count = static_cast<std::uint32_t>(
                std::min({shards_per_node, kMaxSampleCount, static_cast<double>(scenario.max_cold_object_count)}))};
  }
  const auto shard_size = static_cast<std::uint64_t>(static_cast<double>(scenario.cold_bytes_per_node) *
                                                     scenario.node_count / kGroupSize / object_count);
  const std::uint64_t modeled_size = std::max(shard_size * kDataShardCount, kMaxSmallObjectSize + 1);
  return {.layout = {.size = scenario.cold_size_scale
                                 ? std::max(modeled_size / *scenario.cold_size_scale, kMinStripePayloadSize)
                                 : kColdPayloadSize,
                     .modeled_size = modeled_size,
                     .modeled_stripe_size = std::max(modeled_size, kStripeSize)},
          .first_key = first_key,
          .key_count = static_cast<std::uint32_t>(object_count)};
}

// The sum over all requests of one second of `get_amount(layout)`.
double estimate_rate(const Scenario& scenario, auto get_amount) {
  double open_loop_rate = 0;
  double saturated_rate = 0;
  for (const TenantGroup& group : scenario.groups) {
    double amount = 0;
    for (const SizeClass& size : group.sizes) {
      amount +=
          size.request_share * static_cast<double>(get_amount(make_layout(size.modeled_size, scenario.size_scale)));
    }
    const double amount_per_unit = amount / get_mean_price(scenario, group);
    if (group.saturate) {
      saturated_rate = std::max(saturated_rate, scenario.get_capacity() * amount_per_unit);
    } else {
      open_loop_rate += group.load * amount_per_unit;
    }
  }
  return std::max(open_loop_rate, saturated_rate);
}

}  // namespace

TenantPolicy TenantPlan::derive_policy(const TenantPolicy& group_policy) const {
  TenantPolicy policy = group_policy;
  policy.reservation *= group_share;
  if (policy.limit) *policy.limit *= group_share;
  for (TrafficClass& definition : policy.classes) {
    if (!definition.reservation.is_fraction) definition.reservation.value *= group_share;
    if (definition.limit && !definition.limit->is_fraction) definition.limit->value *= group_share;
  }
  return policy;
}

std::vector<TenantPlan> plan_tenants(const Scenario& scenario) {
  std::vector<TenantPlan> tenants;
  std::uint32_t next_key = 0;
  for (std::uint32_t group_index = 0; group_index < scenario.groups.size(); ++group_index) {
    const TenantGroup& group = scenario.groups[group_index];
    std::vector<double> weights(group.count);
    for (std::uint32_t rank = 0; rank < group.count; ++rank) weights[rank] = std::pow(rank + 1, -group.tenant_skew);
    const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);

    // Rounding the running total, not each part, keeps the sum at the group's key count.
    const std::uint32_t first_key = next_key;
    double running_total = 0;
    for (std::uint32_t rank = 0; rank < group.count; ++rank) {
      TenantPlan& tenant = tenants.emplace_back(TenantPlan{.name = fmt::format("{}-{}", group.name, rank),
                                                           .group_index = group_index,
                                                           .group_share = weights[rank] / total_weight,
                                                           .protocol = scenario.protocol});
      for (const SizeClass& size : group.sizes) {
        running_total += group.key_count * tenant.group_share * size.request_share;
        const auto end = std::max(next_key + 1, first_key + static_cast<std::uint32_t>(std::lround(running_total)));
        tenant.key_ranges.push_back({.layout = make_layout(size.modeled_size, scenario.size_scale),
                                     .first_key = next_key,
                                     .key_count = end - next_key});
        next_key = end;
      }
    }
  }
  if (scenario.cold_bytes_per_node > 0) {
    tenants.push_back({.name = "cold-data",
                       .group_index = static_cast<std::uint32_t>(scenario.groups.size()),
                       .key_ranges = {plan_cold_data(scenario, next_key)}});
  }
  return tenants;
}

std::uint64_t estimate_stored_bytes(std::span<const TenantPlan> tenants) {
  constexpr double kOverheadPerValue = 150;  // Key, record or checksum.
  double total = 0;
  for (const TenantPlan& tenant : tenants) {
    for (const KeyRange& range : tenant.key_ranges) {
      const auto shard_count = static_cast<double>(range.layout.get_shard_count());
      const double payload_size = static_cast<double>(range.layout.size) * shard_count /
                                  static_cast<double>(range.layout.get_required_shard_count());
      const double value_count = (shard_count * range.layout.get_stripe_count()) + kGroupSize;
      total += range.key_count * (payload_size + (value_count * kOverheadPerValue));
    }
  }
  return static_cast<std::uint64_t>(std::min(total, 0x1p63));
}

Cost get_object_price(const DiskProfile& profile, const Layout& layout, bool write) {
  const auto get_price = write ? get_write_price : get_read_price;
  const std::uint32_t last_stripe = layout.get_stripe_count() - 1;
  return (get_price(profile, layout, 0) * last_stripe) + get_price(profile, layout, last_stripe);
}

std::uint32_t count_nodes_at(const Scenario& scenario, Duration time) {
  std::uint32_t node_count = scenario.node_count;
  for (const Event& event : scenario.events) {
    if (event.action != Action::kAddNodes) continue;
    for (std::uint32_t index = 0; index < event.repeat_count && event.at + (index * event.interval) <= time; ++index)
      node_count += event.count.value_or(0);
  }
  return node_count;
}

double get_mean_price(const Scenario& scenario, const TenantGroup& group) {
  const DiskProfile& profile = scenario.disk_profile;
  const double write_fraction = std::max(0.0, 1 - group.read_fraction - group.delete_fraction - group.list_fraction);
  const double miss_fraction =
      group.delete_fraction > 0 ? group.delete_fraction / (group.delete_fraction + write_fraction) : 0;
  double price = (group.delete_fraction + (group.read_fraction * miss_fraction)) *
                 to_io_units(profile, get_metadata_price(profile));
  price += group.list_fraction * to_io_units(profile, get_list_price(profile, scenario.node_count));
  for (const SizeClass& size : group.sizes) {
    const Layout layout = Layout::for_size(size.modeled_size);
    const double read_price = to_io_units(profile, get_object_price(profile, layout, /*write=*/false));
    const double write_price = to_io_units(profile, get_object_price(profile, layout, /*write=*/true));
    price += size.request_share *
             ((group.read_fraction * (1 - miss_fraction) * read_price) + (write_fraction * write_price));
  }
  return price;
}

bool is_cold_data_sampled(const Scenario& scenario) {
  if (scenario.cold_bytes_per_node == 0 || scenario.cold_size_scale) return false;
  const double shard_size = static_cast<double>(scenario.cold_bytes_per_node) * scenario.node_count / kGroupSize /
                            count_cold_objects(scenario);
  return shard_size > std::max(kColdShardSize, to_seconds(kMaxColdShardTime) *
                                                   static_cast<double>(scenario.disk_profile.bytes_per_second));
}

double count_cold_objects(const Scenario& scenario) {
  const double disk_count = static_cast<double>(scenario.node_count) * scenario.disks_per_node;
  const double bytes_per_disk = static_cast<double>(scenario.cold_bytes_per_node) / scenario.disks_per_node;
  const double stripes_per_disk = bytes_per_disk * kDataShardCount / kStripeSize;
  double shards_per_disk =
      std::min({std::clamp(bytes_per_disk / kColdShardSize, kMinColdShardsPerDisk, kMaxColdShardsPerDisk),
                stripes_per_disk, static_cast<double>(scenario.max_cold_object_count) * kGroupSize / disk_count});

  // An object has at most one stripe of real bytes.
  if (scenario.cold_size_scale) {
    shards_per_disk = std::max(shards_per_disk, stripes_per_disk / static_cast<double>(*scenario.cold_size_scale));
  }
  return std::ceil(shards_per_disk * disk_count / kGroupSize);
}

double estimate_request_rate(const Scenario& scenario) {
  return estimate_rate(scenario, [](const Layout& /*layout*/) { return 1; });
}

double estimate_stripe_rate(const Scenario& scenario) {
  return estimate_rate(scenario, [](const Layout& layout) { return layout.get_stripe_count(); });
}

double estimate_byte_rate(const Scenario& scenario) {
  return estimate_rate(scenario, [](const Layout& layout) { return layout.size; });
}

}  // namespace tierq::scenario
