#include "server/node/gc/last_use_table.h"

#include <algorithm>

#include "base/codec.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxEntryCount = 100'000;

// A use is stored only if the previous one is this old.
constexpr Duration kResolution = 1s;

Bytes make_prefix() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("used")); }

Bytes make_entry_key(std::uint64_t write_id) {
  Bytes key = make_prefix();
  append_key_part(key, write_id);
  return key;
}

}  // namespace

// An entry that cannot be read only begins its delay anew.
LastUseTable::LastUseTable(NodeState node) : node_(node) {
  const Bytes prefix = make_prefix();
  const auto load_entry = [&](std::string_view key, std::string_view value) {
    key.remove_prefix(prefix.size());
    if (const std::optional<Duration> time = wire::decode<Duration>(value); time && key.size() == sizeof(std::uint64_t))
      times_.emplace(consume_key_part<std::uint64_t>(key), std::min(WallTime(*time), node_.runtime.get_wall_time()));
    return true;
  };
  node_.storage.scan(prefix, get_prefix_end(prefix), load_entry).IgnoreError();
}

void LastUseTable::add_version(Version version) {
  if (times_.size() < kMaxEntryCount && !times_.contains(version.write_id)) store_time(version.write_id);
}

void LastUseTable::record_use(Version version) {
  const auto entry = times_.find(version.write_id);
  if (entry != times_.end() && node_.runtime.get_wall_time() >= entry->second + kResolution)
    store_time(version.write_id);
}

bool LastUseTable::has_delay_passed(Version version) const {
  const auto entry = times_.find(version.write_id);
  return entry != times_.end() &&
         node_.runtime.get_wall_time() >= entry->second + kResolution + node_.config.collection_delay;
}

void LastUseTable::erase_version(Version version) {
  if (!times_.contains(version.write_id)) return;
  WriteBatch batch;
  batch.erase(make_entry_key(version.write_id));
  node_.storage.write(std::move(batch));
}

void LastUseTable::clear_entries() {
  if (std::exchange(times_, {}).empty()) return;
  WriteBatch batch;
  batch.erase_range(make_prefix(), get_prefix_end(make_prefix()));
  node_.storage.write(std::move(batch));
}

void LastUseTable::store_time(std::uint64_t write_id) {
  const WallTime time = times_[write_id] = node_.runtime.get_wall_time();
  WriteBatch batch;
  batch.put(make_entry_key(write_id), wire::encode(time.time_since_epoch()));
  node_.storage.write(std::move(batch));
}

}  // namespace tierq
