#pragma once

#include "base/checksum.h"
#include "base/random.h"
#include "storage/store/record.h"

namespace tierq {

// The sum of `hash_record` over a set of records, modulo 2^64, so one record can be added or removed by itself. Write
// ids are random, so no choice of keys makes two sets collide. The hash is part of the storage format.
using RecordDigest = std::uint64_t;

// Zero for a key that was never written.
inline RecordDigest hash_record(std::string_view key, Version version) {
  if (version == Version{}) return 0;
  const std::uint64_t epoch_and_key = (std::uint64_t{version.epoch} << 32U) | compute_crc32c(key);
  return mix_bits(mix_bits(mix_bits(epoch_and_key) + version.counter) + version.write_id);
}

}  // namespace tierq
