#include "storage/store/dirty_key_queue.h"

#include "runtime/range_read.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxStagedKeyCount = 2048;

Bytes make_entry_key(std::uint64_t generation, std::uint8_t disk_index, std::string_view key) {
  return make_storage_key(KeySpace::kDirtyKeyQueue, generation, disk_index, key);
}

}  // namespace

void DirtyKeyQueue::stage_key(WriteBatch& batch, std::uint8_t disk_index, std::string_view key) {
  if (staged_keys_.size() >= kMaxStagedKeyCount) staged_keys_.clear();
  Bytes storage_key = make_entry_key(generation_, disk_index, key);
  if (staged_keys_.insert(storage_key).second) batch.put(std::move(storage_key), {});
}

void DirtyKeyQueue::stage_removal(WriteBatch& batch, const Entry& entry) {
  batch.erase(make_entry_key(entry.generation, entry.disk_index, entry.key));
}

void DirtyKeyQueue::start_generation() {
  ++generation_;
  staged_keys_.clear();
}

Task<Result<std::vector<DirtyKeyQueue::Entry>>> DirtyKeyQueue::scan_entries(Runtime& runtime,
                                                                            std::optional<Entry> previous,
                                                                            std::size_t max_count) {
  ScanRange range{make_storage_key(KeySpace::kDirtyKeyQueue), make_storage_key(KeySpace::kDirtyKeyQueue, generation_),
                  max_count};
  if (previous) range.begin = get_successor(make_entry_key(previous->generation, previous->disk_index, previous->key));
  const Result<RangeEntries> rows = co_await read_range(runtime, storage_, std::move(range));
  if (!rows.ok()) co_return rows.status();
  std::vector<Entry> entries;
  for (const auto& [storage_key, value] : *rows) {
    std::string_view key = std::string_view(storage_key).substr(sizeof(KeySpace));
    entries.push_back({.generation = consume_key_part<std::uint64_t>(key),
                       .disk_index = consume_key_part<std::uint8_t>(key),
                       .key = Bytes(key)});
  }
  co_return entries;
}

}  // namespace tierq
