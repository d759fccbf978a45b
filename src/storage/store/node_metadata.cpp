#include "storage/store/node_metadata.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/codec.h"
#include "runtime/storage_keys.h"

namespace tierq {

Result<std::optional<NodeMetadata>> load_node_metadata(Storage& storage) {
  const auto value = storage.get(make_storage_key(KeySpace::kNodeMetadata));
  if (!value.ok()) return value.status();
  const std::optional<Bytes>& encoded = *value;
  if (!encoded) return std::nullopt;
  std::string_view input = *encoded;
  std::uint32_t format_version = 0;
  if (wire::consume_encoded(input, format_version) && format_version > kCurrentFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("the storage has format version {}, but this program reads up to version {}", format_version,
                    kCurrentFormatVersion));
  }
  std::optional<NodeMetadata> metadata = wire::decode<NodeMetadata>(*encoded);
  if (!metadata) return absl::DataLossError("the stored node metadata is malformed");
  metadata->format_version = std::max(metadata->format_version, kPreviousFormatVersion);
  return metadata;
}

void stage_node_metadata(WriteBatch& batch, const NodeMetadata& metadata) {
  batch.put(make_storage_key(KeySpace::kNodeMetadata), wire::encode(metadata));
}

}  // namespace tierq
