#pragma once

#include "storage/protocol/messages.h"

namespace tierq {

// One stripe of one version. The references must outlive the tasks that use it.
struct StripeRef {
  const Bytes& key;
  const Record& record;
  std::uint32_t stripe;

  [[nodiscard]] ShardId get_shard_id(std::size_t shard_index) const {
    return {key, record.version, stripe, static_cast<std::uint8_t>(shard_index)};
  }
};

}  // namespace tierq
