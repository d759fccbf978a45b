#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace tierq {

// Predicts whether a key holds a stripe or a small object, so that its lookup can ask nine members or five. A wrong
// "stripe" costs four calls, and a wrong "small" one round trip. A gateway thread of a large cluster has seen few of
// the keys that it reads, so it predicts those from the tenant's fraction of stripes.
class StripePredictor {
 public:
  StripePredictor();

  // The fewer nodes a cluster has, the more calls share a packet, and the lower is the fraction that predicts a stripe.
  [[nodiscard]] bool predict_stripe(TenantId tenant, std::string_view key, std::size_t node_count) const;

  // `is_stripe` is false for a missing key.
  void record_read(TenantId tenant, std::string_view key, bool is_stripe);
  void record_write(std::string_view key, bool is_stripe);

 private:
  // Returns true if `key_hash` had an entry.
  bool store_entry(std::uint64_t key_hash, bool is_stripe);

  // A direct-mapped cache of keys: a fingerprint, and `is_stripe` in the lowest bit. Zero if empty.
  std::vector<std::uint16_t> entries_;

  // By tenant id. A moving average over the reads of keys without an entry.
  std::vector<float> stripe_fractions_;
};

}  // namespace tierq
