#include "server/gateway/stripe/stripe_predictor.h"

#include <algorithm>
#include <utility>

#include "storage/store/key_location.h"

namespace tierq {
namespace {

constexpr std::size_t kEntryCount = std::size_t{1} << 19U;
constexpr std::size_t kTenantCount = std::size_t{1} << 13U;
constexpr float kInitialFraction = 0.5F;
constexpr float kSmoothing = 16;
constexpr float kMinFraction = 1e-3F;  // Avoids subnormal numbers, which are slow.

// The fraction that predicts a stripe grows with the nodes up to this number, at which hardly any calls share a packet.
constexpr std::size_t kUnbatchedNodeCount = 128;
constexpr float kMaxThreshold = 2.0F / 3;

std::uint64_t hash_key(std::string_view key) { return KeyLocation(key, 1).get_hash(); }

std::uint16_t make_entry(std::uint64_t key_hash, bool is_stripe) {
  return static_cast<std::uint16_t>(((key_hash >> 48U) & ~1U) | 2U | (is_stripe ? 1U : 0U));
}

bool matches_key(std::uint16_t entry, std::uint64_t key_hash) { return (entry | 1U) == make_entry(key_hash, true); }

}  // namespace

StripePredictor::StripePredictor() : entries_(kEntryCount), stripe_fractions_(kTenantCount, kInitialFraction) {}

bool StripePredictor::predict_stripe(TenantId tenant, std::string_view key, std::size_t node_count) const {
  const std::uint64_t key_hash = hash_key(key);
  const std::uint16_t entry = entries_[key_hash % kEntryCount];
  if (matches_key(entry, key_hash)) return (entry & 1U) != 0;
  const float threshold = kMaxThreshold * std::min(static_cast<float>(node_count) / kUnbatchedNodeCount, 1.0F);
  return stripe_fractions_[tenant % kTenantCount] > threshold;
}

void StripePredictor::record_read(TenantId tenant, std::string_view key, bool is_stripe) {
  if (store_entry(hash_key(key), is_stripe)) return;
  float& fraction = stripe_fractions_[tenant % kTenantCount];
  fraction += ((is_stripe ? 1.0F : 0.0F) - fraction) / kSmoothing;
  if (fraction < kMinFraction) fraction = 0;
}

void StripePredictor::record_write(std::string_view key, bool is_stripe) { store_entry(hash_key(key), is_stripe); }

bool StripePredictor::store_entry(std::uint64_t key_hash, bool is_stripe) {
  return matches_key(std::exchange(entries_[key_hash % kEntryCount], make_entry(key_hash, is_stripe)), key_hash);
}

}  // namespace tierq
