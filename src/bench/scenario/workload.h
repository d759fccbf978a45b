#pragma once

#include <span>
#include <vector>

#include "base/layout.h"
#include "bench/scenario/scenario.h"

// The tenants, objects and request rates that a scenario implies.
namespace tierq::scenario {

// Every object has at least this many real bytes in each stripe, so that each stripe read can be verified.
inline constexpr std::uint64_t kMinStripePayloadSize = 16;

// Objects of one size. A key never changes its size, so the price of a request is known before it is sent.
struct KeyRange {
  Layout layout;
  std::uint32_t first_key = 0;  // The keys of all tenants are numbered together, from 0.
  std::uint32_t key_count = 0;
};

struct TenantPlan {
  std::string name;
  std::uint32_t group_index = 0;
  double group_share = 0;                 // Its part of the group's rates.
  std::vector<KeyRange> key_ranges;       // One for each size class of the group.
  Protocol protocol = Protocol::kNative;  // S3 cannot write the long stripes of the cold data.

  [[nodiscard]] std::uint32_t get_key_count() const {
    return key_ranges.back().first_key + key_ranges.back().key_count - key_ranges.front().first_key;
  }

  [[nodiscard]] TenantPolicy derive_policy(const TenantPolicy& group_policy) const;
};

// The tenants of all groups in order. With cold data, one more tenant follows that owns it and sends no requests; its
// `group_index` is the group count.
std::vector<TenantPlan> plan_tenants(const Scenario& scenario);

// The real bytes that the nodes store after the preload, redundancy included.
std::uint64_t estimate_stored_bytes(std::span<const TenantPlan> tenants);

// The price of reading or writing all stripes of an object.
Cost get_object_price(const DiskProfile& profile, const Layout& layout, bool write);

// The size of the cluster, on which the price of a listing depends.
std::uint32_t count_nodes_at(const Scenario& scenario, Duration time);

// The mean price of a request of `group`, in I/O units. A read of a deleted key costs the metadata price, and is
// counted at its frequency in the steady state.
double get_mean_price(const Scenario& scenario, const TenantGroup& group);

// Whether the cold data is too large for `max_cold_objects` objects, because one shard would take a disk for seconds.
// The run then stores a sample of it, in stripes of the ordinary size.
bool is_cold_data_sampled(const Scenario& scenario);

// The objects that hold the cold data.
double count_cold_objects(const Scenario& scenario);

// The requests, stripes and real bytes per second that all groups together ask for, as far as the disks can serve a
// saturating group.
double estimate_request_rate(const Scenario& scenario);
double estimate_stripe_rate(const Scenario& scenario);
double estimate_byte_rate(const Scenario& scenario);

}  // namespace tierq::scenario
