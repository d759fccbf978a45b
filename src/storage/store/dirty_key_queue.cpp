#include "storage/store/dirty_key_queue.h"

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

Result<std::vector<DirtyKeyQueue::Entry>> DirtyKeyQueue::scan_entries(const std::optional<Entry>& previous,
                                                                      std::size_t max_count) {
  const Bytes begin = previous
                          ? get_successor(make_entry_key(previous->generation, previous->disk_index, previous->key))
                          : make_storage_key(KeySpace::kDirtyKeyQueue);
  std::vector<Entry> entries;
  Status status = storage_.scan(begin, make_storage_key(KeySpace::kDirtyKeyQueue, generation_),
                                [&](std::string_view key, std::string_view /*value*/) {
                                  key.remove_prefix(sizeof(KeySpace));
                                  entries.push_back({.generation = consume_key_part<std::uint64_t>(key),
                                                     .disk_index = consume_key_part<std::uint8_t>(key),
                                                     .key = Bytes(key)});
                                  return entries.size() < max_count;
                                });
  if (!status.ok()) return status;
  return entries;
}

}  // namespace tierq
