#include "storage/store/shard_value.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace tierq {
namespace {

using Checksum = std::uint32_t;

// A value is the data, its `ShardChecksums` without their count, and this.
struct Footer {
  std::uint8_t checksum_count = 0;
  std::uint32_t magic = 0;  // Distinguishes the footer from the last bytes of a value of storage format 1.
  Checksum checksum = 0;    // Of the storage key and the checksums, so that a shard under another name is detected.
};

constexpr std::uint32_t kFooterMagic = 0x32'64'68'73;
constexpr std::size_t kFooterSize = 9;

Checksum compute_keyed_checksum(std::string_view storage_key, std::string_view bytes) {
  return compute_crc32c(bytes, compute_crc32c(storage_key));
}

// Removes the trailer from `shard.data` and sets `shard.checksums`. Returns false if there is no valid trailer.
bool consume_trailer(std::string_view storage_key, Shard& shard) {
  const std::string_view value = shard.data;
  if (value.size() < kFooterSize) return false;
  const Footer footer = wire::decode<Footer>(value.substr(value.size() - kFooterSize)).value_or(Footer{});
  const std::size_t list_size = footer.checksum_count * sizeof(Checksum);
  if (footer.magic != kFooterMagic || value.size() < kFooterSize + list_size) return false;
  const std::size_t data_size = value.size() - kFooterSize - list_size;
  std::string_view list = value.substr(data_size, list_size);
  if (footer.checksum != compute_keyed_checksum(storage_key, list)) return false;
  for (Checksum checksum = 0; wire::consume_encoded(list, checksum);) shard.checksums.push_back(checksum);
  shard.data.resize(data_size);
  return true;
}

// The same for storage format 1, whose trailer is one checksum of the storage key and the data.
bool consume_format1_trailer(std::string_view storage_key, Shard& shard) {
  const std::string_view value = shard.data;
  if (value.size() < sizeof(Checksum)) return false;
  const std::string_view data = value.substr(0, value.size() - sizeof(Checksum));
  shard.checksums = {compute_crc32c(data)};
  if (wire::decode<Checksum>(value.substr(data.size())) != compute_keyed_checksum(storage_key, data)) return false;
  shard.data.resize(data.size());
  return true;
}

}  // namespace

Result<ShardView> parse_shard_value(std::string_view storage_key, std::uint8_t shard_index, bool verify_data,
                                    Result<std::optional<StoredValue>> value) {
  if (!value.ok()) return value.status();
  std::optional<StoredValue>& stored = *value;
  if (!stored) return absl::NotFoundError("the shard is not on this disk");
  Shard shard{.data = std::move(stored->bytes)};
  const bool is_intact = consume_trailer(storage_key, shard)
                             ? !verify_data || verify_shard(shard.data, shard_index, shard.checksums)
                             : consume_format1_trailer(storage_key, shard);
  if (!is_intact) return absl::DataLossError("shard checksum mismatch");
  return ShardView{std::move(shard.checksums),
                   stored->bulk.file ? std::move(stored->bulk) : SharedView::take_bytes(std::move(shard.data))};
}

void stage_shard_value(WriteBatch& batch, Bytes storage_key, std::uint8_t shard_index, Shard shard) {
  Bytes& value = shard.data;
  const std::size_t data_size = value.size();
  for (const Checksum checksum : shard.checksums) wire::append_encoded(value, checksum);
  wire::append_encoded(value, Footer{static_cast<std::uint8_t>(shard.checksums.size()), kFooterMagic,
                                     compute_keyed_checksum(storage_key, std::string_view(value).substr(data_size))});
  batch.put(std::move(storage_key), std::move(value));
  if (const std::optional<Checksum> checksum = find_shard_checksum(shard.checksums, shard_index))
    batch.mutations.back().bulk = {data_size, *checksum};
}

}  // namespace tierq
