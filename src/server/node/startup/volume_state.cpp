#include "server/node/startup/volume_state.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "runtime/storage_keys.h"
#include "storage/store/log/log_format.h"

namespace tierq {
namespace {

Bytes make_replacement_tag_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("replaced")); }

Bytes make_detachment_key(std::uint8_t disk_index) {
  return make_storage_key(KeySpace::kNodeMetadata, std::string_view("detached"), disk_index);
}

}  // namespace

bool is_disk_detached(Storage& storage, std::uint8_t disk_index) {
  return storage.get(make_detachment_key(disk_index)).value_or(std::nullopt).has_value();
}

void stage_disk_detachment(WriteBatch& batch, std::uint8_t disk_index, bool is_detached) {
  is_detached ? batch.put(make_detachment_key(disk_index), {}) : batch.erase(make_detachment_key(disk_index));
}

std::uint32_t load_replacement_tag(Storage& storage) {
  const std::optional<Bytes> encoded = storage.get(make_replacement_tag_key()).value_or(std::nullopt);
  return wire::decode<std::uint32_t>(encoded.value_or("")).value_or(0);
}

void stage_disk_replacement(WriteBatch& batch, NodeMetadata& metadata, std::uint8_t disk_index, bool has_other_store_id,
                            Random& random) {
  if (disk_index != 0 || has_other_store_id) {
    metadata.store_ids[disk_index] = random.draw_bits();
    return;
  }
  const Bytes prefix = make_storage_key(KeySpace::kInventoryMark);
  batch.erase_range(prefix, get_prefix_end(prefix));
  batch.put(make_replacement_tag_key(), wire::encode(static_cast<std::uint32_t>(random.draw_bits() | 1U)));
}

Status make_volume_refusal(const Volume& volume, std::uint8_t disk_index, std::string_view cause) {
  return absl::FailedPreconditionError(
      fmt::format("cannot use {} as disk {}: {}", volume.get_name(), disk_index, cause));
}

std::string describe_missing_marker() {
  return fmt::format(
      "the directory is empty, as it is without its mount. Mount the new volume, and create the file {} in it",
      kEmptyDiskMarkerName);
}

std::string describe_hole_failure(const Status& hole_status) {
  if (!absl::IsUnimplemented(hole_status)) return "the node cannot write there: " + get_message(hole_status);
  return fmt::format("deletes would free no space on its file system, because {}. Use ext4 or XFS with blocks of 4 KiB",
                     get_message(hole_status));
}

}  // namespace tierq
