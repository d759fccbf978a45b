#include "storage/engine/row_cache.h"

#include <absl/hash/hash.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace tierq {
namespace {

constexpr std::size_t kMinCapacity = 256 * kKiB;

// The capacity per bucket. Rows of 90 bytes then fill five of its seven slots.
constexpr std::size_t kBytesPerBucket = 512;

constexpr unsigned kTagBits = 8;

std::uint8_t get_key_space(std::string_view key) { return key.empty() ? 0 : key.front(); }

std::uint64_t get_position(std::uint64_t slot) { return slot >> kTagBits; }

std::span<char> map_memory(std::size_t size) {
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  check_invariant(memory != MAP_FAILED, "cannot map the row cache: index_memory exceeds the address space");
  return {static_cast<char*>(memory), size};
}

}  // namespace

// The key and the value follow.
struct RowCache::RowHeader {
  static constexpr std::uint16_t kAbsent = 0xffff;

  static RowHeader load_header(const char* data) {
    RowHeader header;
    std::memcpy(&header, data, sizeof(header));
    return header;
  }

  std::uint16_t key_size = 0;
  std::uint16_t value_size = 0;
};

RowCache::RowCache(const Config& config, std::size_t max_capacity) : memory_(map_memory(max_capacity)) {
  for (const char space : config.read_spaces) read_spaces_.set(static_cast<std::uint8_t>(space));
  for (const char space : config.written_spaces) written_spaces_.set(static_cast<std::uint8_t>(space));
  reserve_capacity(kMinCapacity);
}

RowCache::~RowCache() { munmap(memory_.data(), memory_.size()); }

// The buckets and the log grow from fixed addresses, so no row is ever taken for a bucket. The slots that remain have
// positions below `min_positions_`.
void RowCache::reserve_capacity(std::uint64_t byte_count) {
  if (byte_count <= capacity_ || capacity_ == memory_.size()) return;
  capacity_ = std::min<std::uint64_t>(std::max<std::uint64_t>(byte_count, 2 * capacity_), memory_.size());
  const std::span<char> max_log = memory_.subspan(memory_.size() / kBytesPerBucket * sizeof(Bucket));
  buckets_ = {reinterpret_cast<Bucket*>(memory_.data()), capacity_ / kBytesPerBucket};
  log_ = max_log.first(std::min(max_log.size(), capacity_ - buckets_.size_bytes()));
  min_positions_.fill(end_position_);
}

RowCache::KeyHash RowCache::hash_key(std::string_view key) const {
  const std::size_t hash = absl::HashOf(key);
  return {buckets_[(hash >> kTagBits) % buckets_.size()], static_cast<std::uint8_t>(hash)};
}

// Rows before it are overwritten.
std::uint64_t RowCache::get_min_position() const { return end_position_ - std::min(end_position_, log_.size()); }

RowCache::Row RowCache::read_row(std::uint64_t position) const {
  const char* data = get_row_data(position);
  const RowHeader header = RowHeader::load_header(data);
  if (header.value_size == RowHeader::kAbsent) return {};
  return {std::string_view(data + sizeof(header) + header.key_size, header.value_size)};
}

std::uint64_t* RowCache::find_slot(KeyHash hash, std::string_view key) const {
  const std::uint64_t min_position = std::max(get_min_position(), min_positions_[get_key_space(key)]);
  for (std::uint64_t& slot : hash.bucket.slots) {
    if (static_cast<std::uint8_t>(slot) != hash.tag || get_position(slot) < min_position) continue;
    const char* data = get_row_data(get_position(slot));
    if (key == std::string_view(data + sizeof(RowHeader), RowHeader::load_header(data).key_size)) return &slot;
  }
  return nullptr;
}

std::optional<RowCache::Row> RowCache::find_row(std::string_view key) {
  if (!read_spaces_[get_key_space(key)]) return std::nullopt;
  const KeyHash hash = hash_key(key);
  std::uint64_t* slot = find_slot(hash, key);
  if (slot == nullptr) return std::nullopt;
  // A row that is used in the last quarter of its lifetime is appended again, so hot rows stay.
  if (const std::uint64_t position = get_position(*slot); end_position_ - position > log_.size() / 4 * 3) {
    const Row row = read_row(position);
    const Bytes value(row.value.value_or(""));  // The append may overwrite the row.
    *slot = (append_row(key, row.value ? Row{value} : Row{}) << kTagBits) | hash.tag;
  }
  return read_row(get_position(*slot));
}

// No row wraps around the end of the log.
std::uint64_t RowCache::append_row(std::string_view key, Row row) {
  const std::string_view value = row.value.value_or("");
  const RowHeader header{static_cast<std::uint16_t>(key.size()),
                         row.value ? static_cast<std::uint16_t>(value.size()) : RowHeader::kAbsent};
  const std::size_t size = sizeof(header) + key.size() + value.size();
  if (const std::size_t rest = log_.size() - (end_position_ % log_.size()); rest < size) end_position_ += rest;
  char* data = get_row_data(end_position_);
  std::memcpy(data, &header, sizeof(header));
  std::ranges::copy(value, std::ranges::copy(key, data + sizeof(header)).out);
  return std::exchange(end_position_, end_position_ + size);
}

// Requires that `key` has no row. It replaces the bucket's oldest.
void RowCache::store_row(KeyHash hash, std::string_view key, Row row) {
  if (key.size() + row.value.value_or("").size() > kMaxRowSize) return;
  *std::ranges::min_element(hash.bucket.slots) = (append_row(key, row) << kTagBits) | hash.tag;
}

void RowCache::fill_row(std::string_view key, Row row) {
  if (!read_spaces_[get_key_space(key)] || erased_spaces_[get_key_space(key)]) return;
  const KeyHash hash = hash_key(key);
  if (hash.bucket.group_number != group_number_ && find_slot(hash, key) == nullptr) store_row(hash, key, row);
}

// Drops all rows of the key spaces that the range touches, and returns those.
RowCache::SpaceSet RowCache::erase_range(std::string_view begin, std::string_view end) {
  SpaceSet spaces;
  for (std::size_t space = get_key_space(begin); space <= get_key_space(end); ++space) {
    min_positions_[space] = end_position_;
    spaces.set(space);
  }
  return spaces;
}

void RowCache::start_batch(const WriteBatch& batch) {
  for (const auto& [kind, key, value, bulk] : batch.mutations) {
    if (kind == WriteBatch::Kind::kEraseRange) {
      erased_spaces_ |= erase_range(key, value);
    } else if (read_spaces_[get_key_space(key)]) {
      const KeyHash hash = hash_key(key);
      hash.bucket.group_number = group_number_;
      if (std::uint64_t* slot = find_slot(hash, key)) *slot = 0;
    }
  }
}

void RowCache::finish_batch(const WriteBatch& batch) {
  for (const auto& [kind, key, value, bulk] : batch.mutations) {
    if (kind == WriteBatch::Kind::kEraseRange) {
      erase_range(key, value);
    } else if (written_spaces_[get_key_space(key)] && read_spaces_[get_key_space(key)]) {
      const KeyHash hash = hash_key(key);
      if (std::uint64_t* slot = find_slot(hash, key)) *slot = 0;
      if (kind == WriteBatch::Kind::kPut) store_row(hash, key, {value});
    }
  }
}

void RowCache::finish_group() {
  ++group_number_;
  erased_spaces_.reset();
}

}  // namespace tierq
