#pragma once

#include <boost/endian/conversion.hpp>
#include <concepts>
#include <cstring>
#include <string_view>

#include "base/types.h"

// The layout of a node's key space; see docs/developers/storage-format.md.
namespace tierq {

enum class KeySpace : char {
  kAuditProgress = 'A',
  kConfirmation = 'B',
  kShardCatalog = 'C',
  kShardData = 'D',
  kLogEntry = 'E',
  kErasedExtent = 'F',
  kSyncMarker = 'G',
  kLogSegment = 'H',
  kInventoryMark = 'I',
  kChangeJournal = 'J',
  kKeyIndex = 'K',
  kVoteMarker = 'L',
  kFeedJournal = 'M',
  kNodeMetadata = 'N',
  kSegmentCheck = 'P',
  kLimitClaims = 'Q',
  kRecord = 'R',
  kScrubCursor = 'S',
  kTombstoneQueue = 'T',
  kUsage = 'U',
  kVolume = 'V',
  kDirtyKeyQueue = 'W',

  // Written by the storage when it opens, and erased by the node. The prefix alone says that the files were damaged or
  // have never been checked. Any other key is followed by one whose value is unreadable.
  kDamageReport = 'X',
};

// Integers are big-endian, so that keys sort numerically.
template <std::unsigned_integral T>
void append_key_part(Bytes& key, T value) {
  const T big_endian = boost::endian::native_to_big(value);
  key.append(reinterpret_cast<const char*>(&big_endian), sizeof(big_endian));
}

inline void append_key_part(Bytes& key, std::string_view value) { key.append(value); }

template <typename... Parts>
Bytes make_storage_key(KeySpace space, const Parts&... parts) {
  Bytes key;
  key.reserve(96);
  key.push_back(static_cast<char>(space));
  (append_key_part(key, parts), ...);
  return key;
}

// An object's key in the cluster-wide key space.
inline Bytes make_tenant_key(TenantId tenant, std::string_view key) {
  Bytes result;
  result.reserve(sizeof(tenant) + key.size());
  append_key_part(result, tenant);
  return result.append(key);
}

// Requires `key` to hold at least sizeof(T) bytes.
template <std::unsigned_integral T>
T consume_key_part(std::string_view& key) {
  T big_endian = 0;
  std::memcpy(&big_endian, key.data(), sizeof(big_endian));
  key.remove_prefix(sizeof(big_endian));
  return boost::endian::big_to_native(big_endian);
}

// The tenant that `make_tenant_key` was given, or 0 if `key` is too short.
inline TenantId get_key_tenant(std::string_view key) {
  return key.size() < sizeof(TenantId) ? TenantId() : consume_key_part<TenantId>(key);
}

// The first key after all keys that start with `prefix`, which must contain a byte below 0xff.
inline Bytes get_prefix_end(Bytes prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

// The first key after `key`.
inline Bytes get_successor(std::string_view key) { return Bytes(key) + '\0'; }

}  // namespace tierq
