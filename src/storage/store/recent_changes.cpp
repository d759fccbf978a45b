#include "storage/store/recent_changes.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "runtime/storage_keys.h"

namespace tierq {
namespace {

using KeySize = std::uint32_t;

}  // namespace

void RecentChanges::PackedKeys::append_key(std::string_view key) {
  data.append(key);
  append_key_part(data, static_cast<KeySize>(key.size()));
  ++count;
}

std::vector<std::string_view> RecentChanges::PackedKeys::list_newest_first() const {
  std::vector<std::string_view> keys;
  keys.reserve(count);
  for (std::string_view rest = data; !rest.empty();) {
    std::string_view size_bytes = rest.substr(rest.size() - sizeof(KeySize));
    const auto size = consume_key_part<KeySize>(size_bytes);
    keys.push_back(rest.substr(rest.size() - sizeof(KeySize) - size, size));
    rest.remove_suffix(sizeof(KeySize) + size);
  }
  return keys;
}

void RecentChanges::PackedKeys::remove_duplicates() {
  absl::flat_hash_set<std::string_view> seen_keys(2 * count);
  std::vector<std::string_view> keys;
  keys.reserve(count);
  for (const std::string_view key : list_newest_first()) {
    if (seen_keys.insert(key).second) keys.push_back(key);
  }
  if (keys.size() == count) return;
  PackedKeys distinct_keys;
  for (const std::string_view key : std::views::reverse(keys)) distinct_keys.append_key(key);
  *this = std::move(distinct_keys);
}

void RecentChanges::add_key(MembershipInterval membership_interval, std::string_view key) {
  Log& log = logs_[membership_interval];
  log.open_chunk.append_key(key);
  if (log.open_chunk.count < kChunkKeyCount) return;
  // So a few hot keys do not displace the others.
  log.open_chunk.remove_duplicates();
  if (log.open_chunk.count > kChunkKeyCount / 2) seal_chunk(membership_interval, log);
}

void RecentChanges::seal_chunk(MembershipInterval membership_interval, Log& log) {
  // The copy has no spare capacity, and the open chunk keeps its buffer.
  log.sealed_chunks.push_back({log.open_chunk, sealed_chunk_count_++, now_});
  log.sealed_key_count += std::exchange(log.open_chunk.count, 0);
  byte_count_ += log.open_chunk.data.size();
  log.open_chunk.data.clear();
  if (log.has_surplus()) long_logs_.insert(membership_interval);
  while (byte_count_ > max_byte_count_ && !long_logs_.empty()) {
    const auto get_priority = [&](MembershipInterval candidate) { return logs_.at(candidate).priority; };
    truncate_log(*std::ranges::min_element(long_logs_, {}, get_priority), kNever);
  }
}

void RecentChanges::truncate_log(MembershipInterval membership_interval, TimePoint max_seal_time) {
  Log& log = logs_.at(membership_interval);
  for (; log.has_surplus() && log.sealed_chunks.front().seal_time <= max_seal_time; log.sealed_chunks.pop_front()) {
    log.sealed_key_count -= log.sealed_chunks.front().keys.count;
    byte_count_ -= log.sealed_chunks.front().keys.data.size();
  }
  if (!log.has_surplus()) long_logs_.erase(membership_interval);
}

void RecentChanges::expire_entries(TimePoint now) {
  now_ = now;
  for (const MembershipInterval membership_interval : std::vector(long_logs_.begin(), long_logs_.end())) {
    if (logs_.at(membership_interval).priority == 0) truncate_log(membership_interval, now - kMinAge);
  }
}

void RecentChanges::clear_membership_interval(MembershipInterval membership_interval) {
  const auto log = logs_.extract(membership_interval);
  if (!log) return;
  for (const SealedChunk& chunk : log.mapped().sealed_chunks) byte_count_ -= chunk.keys.data.size();
  long_logs_.erase(membership_interval);
}

void RecentChanges::set_retention(MembershipInterval membership_interval, std::uint8_t priority) {
  logs_[membership_interval].priority = priority;
}

bool RecentChanges::has_retained_log() const {
  return std::ranges::any_of(logs_, [](const auto& entry) { return entry.second.priority > 0; });
}

std::vector<Bytes> RecentChanges::list_keys(MembershipInterval membership_interval, std::size_t max_count) const {
  std::vector<Bytes> keys;
  const auto entry = logs_.find(membership_interval);
  if (entry == logs_.end()) return keys;
  absl::flat_hash_set<std::string_view> seen_keys;
  const auto add_keys = [&](const PackedKeys& chunk) {
    for (const std::string_view key : chunk.list_newest_first()) {
      if (keys.size() < max_count && seen_keys.insert(key).second) keys.emplace_back(key);
    }
  };
  add_keys(entry->second.open_chunk);
  // The limit bounds the time that a retained log of few distinct keys takes.
  const std::size_t max_chunk_count = 2 * std::max(max_count, kMinKeyCount) / kChunkKeyCount;
  for (const SealedChunk& chunk :
       std::views::reverse(entry->second.sealed_chunks) | std::views::take(max_chunk_count)) {
    if (keys.size() == max_count) break;
    add_keys(chunk.keys);
  }
  return keys;
}

RecentChanges::Chunk RecentChanges::read_chunk(MembershipInterval membership_interval,
                                               std::optional<std::uint64_t> cursor) const {
  Chunk result;
  const auto entry = logs_.find(membership_interval);
  if (entry == logs_.end()) return result;
  const std::deque<SealedChunk>& chunks = entry->second.sealed_chunks;
  auto position = cursor ? std::ranges::lower_bound(chunks, *cursor, {}, &SealedChunk::number) : chunks.end();
  if (cursor && position == chunks.begin()) return result;
  if (cursor) --position;
  const PackedKeys& chunk = cursor ? position->keys : entry->second.open_chunk;
  for (const std::string_view key : chunk.list_newest_first()) result.keys.emplace_back(key);
  std::ranges::sort(result.keys);
  result.keys.erase(std::ranges::unique(result.keys).begin(), result.keys.end());
  if (position != chunks.begin()) result.next_cursor = cursor ? position->number : sealed_chunk_count_;
  return result;
}

std::size_t RecentChanges::get_entry_count(MembershipInterval membership_interval) const {
  const auto entry = logs_.find(membership_interval);
  return entry == logs_.end() ? 0 : entry->second.sealed_key_count + entry->second.open_chunk.count;
}

}  // namespace tierq
