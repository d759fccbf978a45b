#pragma once

#include <string_view>
#include <vector>

#include "runtime/storage.h"
#include "storage/store/record.h"

// An object of several stripes is a *head*, which has the object's key and stripe 0, and one *tail stripe* for each
// further stripe. A tail stripe is a record of one stripe under a key of its own, and so in a group of its own. See
// docs/developers/protocol.md.
namespace tierq {

// The tail stripes that are collected together. It bounds the tombstones that an abandoned write costs per written
// stripe.
inline constexpr std::uint32_t kSegmentStripeCount = 64;

// The tail stripes [begin_stripe, end_stripe) of one write. It is the metadata of an *anchor*: a tail stripe that was
// committed before any other of its segment was known to be.
struct Segment {
  Bytes key;  // Of the head, with its tenant.
  Rank rank;
  std::uint32_t begin_stripe = 0;
  std::uint32_t end_stripe = 0;
};

// A segment that may be garbage. A node keeps it until the segment is known to be in use, or collected.
struct SegmentCheck {
  Segment segment;
  Bytes anchor_key;  // Empty if the head was replaced.
};

// Requires `head.whole_layout` and `stripe > 0`.
Segment find_segment(std::string_view key, const Record& head, std::uint32_t stripe);

// Both keys include the tenant.
Bytes make_tail_stripe_key(std::string_view key, Version version, std::uint32_t stripe);
bool is_tail_stripe_key(std::string_view key);

// The keys of all tail stripes that the segment of `tail_stripe_key` can have.
std::vector<Bytes> list_segment_keys(std::string_view tail_stripe_key);

// A tombstone under this key says that the writer of the head `version` has ended without sending its commit.
inline Bytes make_discard_marker_key(std::string_view key, Version version) {
  return make_tail_stripe_key(key, version, 0);
}

// It has the epoch of the head's `version`, so the two expire together. Nodes tell writes apart by their write ids.
Version make_tail_stripe_version(Version version, std::uint32_t stripe);

// The layout of the record that holds `stripe` of an object.
Layout get_tail_stripe_layout(const Layout& whole_layout, std::uint32_t stripe);

// The metadata of an anchor. Any other tail stripe has none.
Bytes encode_anchor_metadata(const Segment& segment);

// Returns no value unless `record` of `key` is an anchor.
std::optional<Segment> find_anchored_segment(std::string_view key, const Record& record);

// Adds the checks that are due when `record` replaces `previous`, atomically with that change.
void stage_segment_checks(WriteBatch& batch, std::string_view key, const Record& previous, const Record& record);

}  // namespace tierq
