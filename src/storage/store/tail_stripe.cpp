#include "storage/store/tail_stripe.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

// No client protocol starts a key with this byte, and no listing's range includes it.
constexpr char kTailStripeKeyPrefix = '\xff';

std::uint32_t get_begin_stripe(std::uint32_t stripe) { return stripe - ((stripe - 1) % kSegmentStripeCount); }

}  // namespace

Segment find_segment(std::string_view key, const Record& head, std::uint32_t stripe) {
  const std::uint32_t begin = get_begin_stripe(stripe);
  const std::uint32_t stripe_count = head.get_object_layout().get_stripe_count();
  return {Bytes(key), head.get_rank(), begin, std::min(begin + kSegmentStripeCount, stripe_count)};
}

// The key's checksum stands for the key, which may already have the maximum size. With the write id, 96 bits differ.
Bytes make_tail_stripe_key(std::string_view key, Version version, std::uint32_t stripe) {
  Bytes tail_stripe_key(key.substr(0, sizeof(TenantId)));
  tail_stripe_key.push_back(kTailStripeKeyPrefix);
  append_key_part(tail_stripe_key, compute_crc32c(key));
  append_key_part(tail_stripe_key, version.epoch);
  append_key_part(tail_stripe_key, version.counter);
  append_key_part(tail_stripe_key, version.write_id);
  append_key_part(tail_stripe_key, stripe);
  return tail_stripe_key;
}

bool is_tail_stripe_key(std::string_view key) {
  return key.size() > sizeof(TenantId) && key[sizeof(TenantId)] == kTailStripeKeyPrefix;
}

std::vector<Bytes> list_segment_keys(std::string_view tail_stripe_key) {
  const std::string_view prefix = tail_stripe_key.substr(0, tail_stripe_key.size() - sizeof(std::uint32_t));
  tail_stripe_key.remove_prefix(prefix.size());
  const std::uint32_t begin = get_begin_stripe(consume_key_part<std::uint32_t>(tail_stripe_key));
  std::vector<Bytes> keys(kSegmentStripeCount, Bytes(prefix));
  for (std::uint32_t offset = 0; offset < kSegmentStripeCount; ++offset) append_key_part(keys[offset], begin + offset);
  return keys;
}

Version make_tail_stripe_version(Version version, std::uint32_t stripe) {
  version.write_id += stripe;
  return version;
}

Layout get_tail_stripe_layout(const Layout& whole_layout, std::uint32_t stripe) {
  // A scaled object divides its real bytes evenly, so its last stripe may have more of them than modeled ones.
  const std::uint64_t size = whole_layout.get_stripe_size(stripe);
  return {size, std::max(size, whole_layout.get_modeled_stripe_size(stripe)), whole_layout.modeled_stripe_size};
}

Bytes encode_anchor_metadata(const Segment& segment) { return wire::encode(segment); }

std::optional<Segment> find_anchored_segment(std::string_view key, const Record& record) {
  if (!record.exists || !is_tail_stripe_key(key) || record.metadata.empty()) return std::nullopt;
  return wire::decode<Segment>(record.metadata);
}

void stage_segment_checks(WriteBatch& batch, std::string_view key, const Record& previous, const Record& record) {
  if (previous.version == record.version) return;
  if (std::optional<Segment> segment = find_anchored_segment(key, record)) {
    batch.put(make_storage_key(KeySpace::kSegmentCheck, key),
              wire::encode(SegmentCheck{std::move(*segment), Bytes(key)}));
  }
  if (!previous.whole_layout) return;
  for (std::uint32_t stripe = 1; stripe < previous.whole_layout->get_stripe_count(); stripe += kSegmentStripeCount) {
    batch.put(
        make_storage_key(KeySpace::kSegmentCheck, get_successor(make_tail_stripe_key(key, previous.version, stripe))),
        wire::encode(SegmentCheck{find_segment(key, previous, stripe)}));
  }
}

}  // namespace tierq
