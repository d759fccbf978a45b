#pragma once

#include <string_view>

#include "base/types.h"

namespace tierq {

// The byte after the tenant in a key. It alone tells how a record's metadata may be read. The values are stored; see
// docs/developers/s3-format.md.
enum class KeyKind : char {
  kNone = '\0',
  kBucket = 'b',
  kConfigurationOrConsensus = 'c',  // `is_consensus_record` tells them apart.
  kDeletedBucket = 'd',
  kCollectionEntry = 'g',
  kNativeObject = 'n',
  kObject = 'o',
  kPart = 'p',
  kUpload = 'u',
  kTailStripe = '\xff',
};

// `key` includes the tenant.
inline KeyKind get_key_kind(std::string_view key) {
  return key.size() > sizeof(TenantId) ? static_cast<KeyKind>(key[sizeof(TenantId)]) : KeyKind::kNone;
}

}  // namespace tierq
