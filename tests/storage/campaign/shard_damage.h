#pragma once

#include <vector>

#include "runtime/sim/sim_storage.h"
#include "storage/store/shard_catalog.h"

namespace tierq::campaign {

// A shard in the log of one of a node's disks.
struct LoggedShard {
  [[nodiscard]] SimFile& get_file(SimDisk& disk) const {
    return disk.get_directory(disk_index).files.at(make_segment_name(address.segment));
  }

  // Inverts the last byte of the entry. A second call undoes that.
  void toggle_damage(SimDisk& disk) const {
    const std::uint64_t offset = address.offset + address.size - 1;
    Bytes byte = get_file(disk).read(offset, 1);
    byte[0] = static_cast<char>(~byte[0]);
    get_file(disk).write(offset, std::move(byte));
  }

  std::uint8_t disk_index = 0;
  LogAddress address;
  ShardId id;
};

// What the index lists, by disk and in the order of the log.
inline std::vector<LoggedShard> list_logged_shards(Storage& storage, std::uint8_t disk_count) {
  std::vector<LoggedShard> shards;
  for (std::uint8_t index = 0; index < disk_count; ++index) {
    auto entries = ShardCatalog(storage, index).scan_log({}, {UINT32_MAX}, SIZE_MAX);
    for (auto& [address, id] : entries.value()) shards.push_back({index, address, std::move(id)});
  }
  return shards;
}

}  // namespace tierq::campaign
