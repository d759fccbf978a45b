#pragma once

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "runtime/volume.h"
#include "storage/store/node_metadata.h"
#include "storage/store/record.h"
#include "storage/store/shard.h"

// The files of a disk's volume; see docs/developers/storage-format.md. A function that takes a `Volume` or a
// `VolumeFile` blocks.
namespace tierq {

// A segment takes no more entries once they end above this size. Padding does not, so every earlier copy of such a
// segment is shorter than it.
inline constexpr std::uint32_t kLogSegmentSize = 256 * kMiB;

// Above the end of every entry.
inline constexpr std::uint32_t kMaxLogOffset = 2 * kLogSegmentSize;

// Entries up to this size share blocks, but never cross one. A larger entry has whole blocks.
inline constexpr std::uint32_t kMaxPackedEntrySize = kVolumeBlockSize / 2;

inline constexpr const char* kSuperblockName = "SUPERBLOCK";
inline constexpr const char* kReleaseMarkName = "RELEASED";

// The operator creates this file to declare that an unused volume replaces a lost one.
inline constexpr const char* kEmptyDiskMarkerName = "empty-disk";

struct Superblock {
  std::uint32_t format_version = kLogFormatVersion;  // The first field in every format version.
  std::uint64_t cluster_id = 0;
  NodeId node_id = 0;
  std::uint8_t disk_index = 0;
  std::uint64_t volume_id = 0;  // Random and not 0.
};

struct LogAddress {
  friend auto operator<=>(const LogAddress&, const LogAddress&) = default;

  [[nodiscard]] bool is_packed() const { return size <= kMaxPackedEntrySize; }

  // The first offset that another entry may have.
  [[nodiscard]] std::uint32_t get_end() const {
    return is_packed() ? offset + size : static_cast<std::uint32_t>(round_up_to_block(offset + size));
  }

  std::uint32_t segment = 0;
  std::uint32_t offset = 0;
  std::uint32_t size = 0;  // Of the header and the data.
};

struct LogEntryHeader {
  ShardId id;
  std::uint64_t modeled_size = 0;
  ShardChecksums checksums;
  std::uint32_t data_size = 0;
};

struct LogEntry {
  LogEntryHeader header;
  LogAddress address;
};

struct SegmentScan {
  std::vector<LogEntry> entries;    // The intact ones, in order.
  std::vector<LogAddress> garbage;  // The other allocated blocks: padding, and torn or damaged entries.
};

std::string make_segment_name(std::uint32_t segment);
std::optional<std::uint32_t> parse_segment_name(const std::string& name);

// Yields no value if there is none. Fails with kFailedPrecondition if it is of a later format.
Result<std::optional<Superblock>> load_superblock(Volume& volume);
Status save_superblock(Volume& volume, const Superblock& superblock);

// The release mark is at least the release number of every erasure whose space was freed. No value means unknown.
std::optional<std::uint64_t> load_release_mark(Volume& volume);
Status save_release_mark(Volume& volume, std::uint64_t release_number);

// Writes the release mark and the superblock, and removes the file `kEmptyDiskMarkerName`.
Status format_volume(Volume& volume, const Superblock& superblock, std::uint64_t release_number);

// The address of an entry of `size` bytes that follows the offset `end`.
LogAddress choose_address(std::uint32_t segment, std::uint32_t end, std::uint32_t size);

std::uint32_t get_entry_size(const LogEntryHeader& header);

// The result is valid only at `address` of that volume, so that no copy of it passes for an entry.
Bytes encode_entry_header(std::uint64_t volume_id, LogAddress address, const LogEntryHeader& header);

// `entry` is the content at `address`. Fails with kDataLoss unless it is the shard `id`. Without `verify_data`, the
// data is unchecked, and may be a file range.
Result<ShardView> parse_log_entry(std::uint64_t volume_id, LogAddress address, const ShardId& id, SharedView entry,
                                  bool verify_data);

// Reads an entry with one request to the device.
Result<ShardView> read_log_entry(Volume& volume, std::uint64_t volume_id, LogAddress address, const ShardId& id,
                                 bool verify_data);

// The same with `verify_data`, and never from the page cache.
Result<ShardView> read_uncached_log_entry(Volume& volume, std::uint64_t volume_id, LogAddress address,
                                          const ShardId& id);

// Reads and verifies all of a segment from `offset` on.
Result<SegmentScan> scan_segment(VolumeFile& file, std::uint64_t volume_id, std::uint32_t segment,
                                 std::uint32_t offset);

}  // namespace tierq
