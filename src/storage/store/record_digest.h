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

// The digests of one set of records. A release that knows only `versions` can still compare that.
struct RecordDigests {
  RecordDigest versions = 0;
  RecordDigest locations = 0;  // Does not depend on their order in a record.

  friend bool operator==(const RecordDigests&, const RecordDigests&) = default;

  // Removes `record` if `factor` is -1.
  void add_record(std::string_view key, const Record& record, std::int64_t factor = 1) {
    const RecordDigest hash = hash_record(key, record.version);
    versions += static_cast<RecordDigest>(factor) * hash;
    for (const auto& [shard_index, disk] : record.locations) {
      const std::uint64_t location =
          (std::uint64_t{disk.node} << 16U) | (std::uint64_t{disk.index} << 8U) | shard_index;
      locations += static_cast<RecordDigest>(factor) * mix_bits(hash + location);
    }
  }
};

}  // namespace tierq
