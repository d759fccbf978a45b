#include "storage/store/log/log_format.h"

#include <fmt/format.h>

#include <charconv>

#include "base/codec.h"

namespace tierq {
namespace {

constexpr std::uint32_t kEntryMagic = 0x34'64'68'73;

// An entry is this, the `LogEntryHeader` and the data.
struct EntryPrefix {
  std::uint32_t magic = kEntryMagic;
  std::uint32_t checksum = 0;  // Of the `ChecksumSalt` and the header.
  std::uint32_t header_size = 0;
};

struct ChecksumSalt {
  std::uint64_t volume_id = 0;
  std::uint32_t segment = 0;
  std::uint32_t offset = 0;
};

constexpr std::size_t kPrefixSize = 12;

// The prefix and the header, without the key.
constexpr std::size_t kMaxFixedHeaderSize = 128;
static_assert(kMaxFixedHeaderSize + kMaxStoredKeySize <= kVolumeBlockSize);

constexpr std::uint64_t kScanChunkSize = 4 * kMiB;

// Bad sectors cost only their entries. More errors in one segment mean that the device has failed.
constexpr int kMaxUnreadableCount = 16;

std::uint32_t compute_header_checksum(const ChecksumSalt& salt, std::string_view header) {
  static_assert(std::has_unique_object_representations_v<ChecksumSalt>);
  return compute_crc32c(header, compute_crc32c({reinterpret_cast<const char*>(&salt), sizeof(salt)}));
}

// Advances `input` to the data.
std::optional<LogEntryHeader> consume_header(const ChecksumSalt& salt, std::string_view& input) {
  EntryPrefix prefix;
  if (!wire::consume_encoded(input, prefix) || prefix.magic != kEntryMagic || prefix.header_size > input.size())
    return std::nullopt;
  const std::string_view header = input.substr(0, prefix.header_size);
  input.remove_prefix(header.size());
  return compute_header_checksum(salt, header) == prefix.checksum ? wire::decode<LogEntryHeader>(header) : std::nullopt;
}

Bytes append_checksum(const Bytes& content) { return content + wire::encode(compute_crc32c(content)); }

// Fails with kDataLoss if the checksum does not match.
Result<Bytes> load_checksummed_file(Volume& volume, const std::string& name) {
  const auto file = volume.open_file(name);
  if (!file.ok()) return file.status();
  Result<Bytes> stored = (*file)->read(0, kVolumeBlockSize);
  if (!stored.ok()) return stored;
  Bytes content = stored->substr(0, stored->size() - std::min(stored->size(), sizeof(std::uint32_t)));
  if (append_checksum(content) != *stored) return absl::DataLossError(fmt::format("its file {} is damaged", name));
  return content;
}

Result<Bytes> read_entry_bytes(Volume& volume, LogAddress address, decltype(&VolumeFile::read) read) {
  const auto file = volume.open_file(make_segment_name(address.segment));
  if (!file.ok()) return absl::IsNotFound(file.status()) ? absl::DataLossError(file.status().message()) : file.status();
  return (**file.*read)(address.offset, address.size);
}

// Reads a file in large pieces.
class SequentialReader {
 public:
  explicit SequentialReader(VolumeFile& file) : file_(file) {}

  // The result is valid until the next call. Reads ahead up to `max_end`.
  Result<std::string_view> read(std::uint64_t offset, std::uint64_t size, std::uint64_t max_end) {
    if (offset < offset_ || offset + size > offset_ + chunk_.size()) {
      const std::uint64_t chunk_size = offset < failed_end_ ? 0 : std::min(kScanChunkSize, max_end - offset);
      Result<Bytes> chunk = file_.read(offset, std::max(size, chunk_size));
      if (!chunk.ok() && chunk_size > size) {
        failed_end_ = offset + chunk_size;
        chunk = file_.read(offset, size);
      }
      if (!chunk.ok()) return chunk.status();
      offset_ = offset;
      chunk_ = std::move(*chunk);
    }
    return std::string_view(chunk_).substr(offset - offset_, size);
  }

 private:
  VolumeFile& file_;
  std::uint64_t offset_ = 0;
  Bytes chunk_;
  std::uint64_t failed_end_ = 0;  // No readahead before this, because each attempt at a bad sector takes seconds.
};

// Adds the entries that begin between `start` and the end of its block. Returns the offset of the next block to scan.
// It searches for the magic number, because a block that was freed may have got new entries behind its zeros.
Result<std::uint32_t> scan_block(SequentialReader& reader, ChecksumSalt start, std::uint64_t max_end,
                                 SegmentScan& scan) {
  static const Bytes kMagicBytes = wire::encode(kEntryMagic);
  auto end = static_cast<std::uint32_t>(round_up_to_block(start.offset + 1));
  const Result<std::string_view> content = reader.read(start.offset, end - start.offset, max_end);
  if (!content.ok()) return content.status();
  const Bytes block(*content);
  const std::size_t earlier_count = scan.entries.size();
  for (std::size_t position = block.find(kMagicBytes); position != Bytes::npos;
       position = block.find(kMagicBytes, position + 1)) {
    const auto offset = static_cast<std::uint32_t>(start.offset + position);
    std::string_view input = std::string_view(block).substr(position);
    std::optional<LogEntryHeader> header = consume_header({start.volume_id, start.segment, offset}, input);
    if (!header) continue;
    const LogAddress address{start.segment, offset, get_entry_size(*header)};
    const Result<std::string_view> entry = reader.read(offset, address.size, max_end);
    if (!entry.ok()) return entry.status();
    if (!parse_log_entry(start.volume_id, address, header->id, {*entry}, /*verify_data=*/true).ok()) continue;
    scan.entries.push_back({std::move(*header), address});
    end = std::max(end, address.get_end());
    position += address.size - 1;
  }
  if (scan.entries.size() > earlier_count) return end;
  const auto block_offset = static_cast<std::uint32_t>(end - kVolumeBlockSize);
  if (start.offset > block_offset) {
    // The entries before `start` decide whether the block is freed.
    if (block.find_first_not_of('\0') != Bytes::npos) scan.garbage.push_back({start.segment, start.offset, 1});
    return end;
  }
  if (scan.garbage.empty() || scan.garbage.back().is_packed() || scan.garbage.back().get_end() != block_offset)
    scan.garbage.push_back({start.segment, block_offset});
  scan.garbage.back().size += kVolumeBlockSize;
  return end;
}

}  // namespace

std::string make_segment_name(std::uint32_t segment) { return fmt::format("{:08}.shards", segment); }

std::optional<std::uint32_t> parse_segment_name(const std::string& name) {
  std::uint32_t segment = 0;
  std::from_chars(name.data(), name.data() + name.size(), segment);
  return name == make_segment_name(segment) ? std::optional(segment) : std::nullopt;
}

Result<std::optional<Superblock>> load_superblock(Volume& volume) {
  const Result<Bytes> content = load_checksummed_file(volume, kSuperblockName);
  if (absl::IsNotFound(content.status())) return std::nullopt;
  if (!content.ok()) return content.status();
  std::string_view input = *content;
  if (std::uint32_t version = 0; wire::consume_encoded(input, version) && version > kLogFormatVersion) {
    return absl::FailedPreconditionError(
        fmt::format("it has format version {}, but this program reads up to version {}", version, kLogFormatVersion));
  }
  std::optional<Superblock> superblock = wire::decode<Superblock>(*content);
  if (!superblock) return absl::DataLossError(fmt::format("its file {} is malformed", kSuperblockName));
  return superblock;
}

Status save_superblock(Volume& volume, const Superblock& superblock) {
  return volume.create_file(kSuperblockName, append_checksum(wire::encode(superblock)));
}

std::optional<std::uint64_t> load_release_mark(Volume& volume) {
  return wire::decode<std::uint64_t>(load_checksummed_file(volume, kReleaseMarkName).value_or(""));
}

// It is overwritten, which needs no free space on most file systems. A torn mark counts as unknown.
Status save_release_mark(Volume& volume, std::uint64_t release_number) {
  const Bytes content = append_checksum(wire::encode(release_number));
  const auto file = volume.open_file(kReleaseMarkName);
  if (absl::IsNotFound(file.status())) return volume.create_file(kReleaseMarkName, content);
  if (!file.ok()) return file.status();
  const Status status = (*file)->write(0, std::array{VolumeFile::Buffer{content}});
  return status.ok() ? (*file)->sync() : status;
}

// The superblock comes after the mark, so that a missing mark is a sign of damage.
Status format_volume(Volume& volume, const Superblock& superblock, std::uint64_t release_number) {
  Status status = save_release_mark(volume, release_number);
  if (status.ok()) status = save_superblock(volume, superblock);
  return status.ok() ? volume.remove_file(kEmptyDiskMarkerName) : status;
}

LogAddress choose_address(std::uint32_t segment, std::uint32_t end, std::uint32_t size) {
  const auto next_block = static_cast<std::uint32_t>(round_up_to_block(end));
  return {segment, size <= kMaxPackedEntrySize && end + size <= next_block ? end : next_block, size};
}

std::uint32_t get_entry_size(const LogEntryHeader& header) {
  return static_cast<std::uint32_t>(kPrefixSize + wire::get_encoded_size(header) + header.data_size);
}

Bytes encode_entry_header(std::uint64_t volume_id, LogAddress address, const LogEntryHeader& header) {
  const Bytes encoded = wire::encode(header);
  return wire::encode(
             EntryPrefix{.checksum = compute_header_checksum({volume_id, address.segment, address.offset}, encoded),
                         .header_size = static_cast<std::uint32_t>(encoded.size())}) +
         encoded;
}

Result<ShardView> parse_log_entry(std::uint64_t volume_id, LogAddress address, const ShardId& id, SharedView entry,
                                  bool verify_data) {
  if (entry.file && (verify_data || entry.get_size() < kMinGatheredSize)) {
    Bytes content;
    entry.append_to(content);
    entry = SharedView::take_bytes(std::move(content));
  }
  Bytes start;
  if (entry.file) {
    const auto size = static_cast<std::uint32_t>(kMaxFixedHeaderSize + id.key.size());
    FileRange{entry.file->descriptor, entry.file->offset, size}.append_to(start);
  }
  std::string_view input = entry.file ? std::string_view(start) : entry.bytes;
  std::optional<LogEntryHeader> header = consume_header({volume_id, address.segment, address.offset}, input);
  if (!header || header->id != id || get_entry_size(*header) != entry.get_size() ||
      (verify_data && !verify_shard(input, id.shard_index, header->checksums))) {
    return absl::DataLossError(fmt::format("the entry at offset {} of {} is truncated or has a wrong checksum",
                                           address.offset, make_segment_name(address.segment)));
  }
  if (entry.file) {
    entry.file->offset += entry.file->size - header->data_size;
    entry.file->size = header->data_size;
  } else {
    entry.bytes = input;
  }
  return ShardView{std::move(header->checksums), std::move(entry)};
}

Result<ShardView> read_log_entry(Volume& volume, std::uint64_t volume_id, LogAddress address, const ShardId& id,
                                 bool verify_data) {
  Result<Bytes> content = read_entry_bytes(volume, address, &VolumeFile::read);
  if (!content.ok()) return content.status();
  return parse_log_entry(volume_id, address, id, SharedView::take_bytes(std::move(*content)), verify_data);
}

Result<ShardView> read_uncached_log_entry(Volume& volume, std::uint64_t volume_id, LogAddress address,
                                          const ShardId& id) {
  Result<Bytes> content = read_entry_bytes(volume, address, &VolumeFile::read_uncached);
  if (!content.ok()) return content.status();
  return parse_log_entry(volume_id, address, id, SharedView::take_bytes(std::move(*content)), /*verify_data=*/true);
}

Result<SegmentScan> scan_segment(VolumeFile& file, std::uint64_t volume_id, std::uint32_t segment,
                                 std::uint32_t offset) {
  const auto ranges = file.list_data_ranges();
  if (!ranges.ok()) return ranges.status();
  SegmentScan scan;
  int unreadable_count = 0;
  SequentialReader reader(file);
  for (const VolumeFile::Range& range : *ranges) {
    const std::uint64_t end = std::min<std::uint64_t>(range.end, kMaxLogOffset);
    if (range.begin >= end) break;
    offset = std::max(offset, static_cast<std::uint32_t>(range.begin - (range.begin % kVolumeBlockSize)));
    while (offset < end) {
      const Result<std::uint32_t> next_offset = scan_block(reader, {volume_id, segment, offset}, end, scan);
      if (!next_offset.ok() && (!absl::IsDataLoss(next_offset.status()) || ++unreadable_count > kMaxUnreadableCount))
        return next_offset.status();
      offset = next_offset.value_or(static_cast<std::uint32_t>(round_up_to_block(offset + 1)));
    }
  }
  return scan;
}

}  // namespace tierq
