#pragma once

#include "runtime/storage.h"
#include "storage/store/shard.h"

// A shard as a value of the index, as in storage formats 1 to 4.
namespace tierq {

// Fails with kNotFound if there is no value, and with kDataLoss if it is corrupt. The bulk of `value` is the data.
Result<ShardView> parse_shard_value(std::string_view storage_key, std::uint8_t shard_index, bool verify_data,
                                    Result<std::optional<StoredValue>> value);

void stage_shard_value(WriteBatch& batch, Bytes storage_key, std::uint8_t shard_index, Shard shard);

}  // namespace tierq
