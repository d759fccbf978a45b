#include "server/node/scrubber.h"

#include "base/codec.h"
#include "runtime/completion.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

constexpr std::size_t kPageSize = 16;
constexpr Duration kPageInterval = 1ms;  // Lets other events run when the disks take no modeled time.
constexpr Duration kBusyDelay = 100ms;
constexpr Duration kScanRetryDelay = 1s;
constexpr Duration kIoTimeout = 24h;
constexpr Duration kSaveInterval = 1s;

}  // namespace

Scrubber::Scrubber(NodeState node, std::function<void()> on_finished)
    : node_(node), on_finished_(std::move(on_finished)) {
  std::vector<std::optional<ShardId>> cursors(node_.disks.get_disk_count());
  for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index) cursors[index] = load_cursor(index);
  if (std::ranges::none_of(cursors, [](const auto& cursor) { return cursor.has_value(); })) return;
  running_disk_count_ = cursors.size();
  for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index)
    tasks_.spawn(scrub_disk(index, std::move(cursors[index])));
}

void Scrubber::start_pass() {
  is_repeat_requested_ = is_running();
  if (is_repeat_requested_) return;
  running_disk_count_ = node_.disks.get_disk_count();
  for (std::uint8_t disk_index = 0; disk_index < node_.disks.get_disk_count(); ++disk_index)
    tasks_.spawn(scrub_disk(disk_index, std::nullopt));
}

Task<> Scrubber::scrub_disk(std::uint8_t disk_index, std::optional<ShardId> previous) {
  TimePoint save_time = node_.runtime.now() + kSaveInterval;
  while (!node_.disks.is_failed(disk_index)) {
    co_await sleep_for(node_.runtime, kPageInterval);
    const auto entries = node_.disks.scan_catalog(disk_index, previous, kPageSize);
    if (!entries.ok()) {
      // Ending the pass would leave the remaining shards unread for another `scrub_interval`.
      co_await sleep_for(node_.runtime, kScanRetryDelay);
      continue;
    }
    if (entries->empty()) break;
    for (const CatalogEntry& entry : *entries) {
      const IoTags tags{.io_class = IoClass::kScrub, .modeled_size = entry.modeled_size, .timeout = kIoTimeout};
      const auto start_read = [&](const auto& callback) {
        node_.disks.read_shard(disk_index, entry.id, tags, /*verify_data=*/true, callback);
      };
      while (is_busy((co_await await_callback<Result<ShardView>>(node_.runtime, start_read)).status()))
        co_await sleep_for(node_.runtime, kBusyDelay);
      if (node_.runtime.now() < save_time) continue;
      save_cursor(disk_index, entry.id);
      save_time = node_.runtime.now() + kSaveInterval;
    }
    previous = entries->back().id;
  }
  if (previous) save_cursor(disk_index, *previous);
  if (--running_disk_count_ > 0) co_return;
  on_finished_();
  WriteBatch batch;
  for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index)
    batch.erase(make_storage_key(KeySpace::kScrubCursor, index));
  node_.storage.write(std::move(batch));
  if (is_repeat_requested_) start_pass();
}

// Without a readable cursor, the disk's pass starts from its first shard.
std::optional<ShardId> Scrubber::load_cursor(std::uint8_t disk_index) {
  const std::optional<Bytes> value =
      node_.storage.get(make_storage_key(KeySpace::kScrubCursor, disk_index)).value_or(std::nullopt);
  return value ? wire::decode<ShardId>(*value) : std::nullopt;
}

void Scrubber::save_cursor(std::uint8_t disk_index, const ShardId& id) {
  WriteBatch batch;
  batch.put(make_storage_key(KeySpace::kScrubCursor, disk_index), wire::encode(id));
  node_.storage.write(std::move(batch));
}

}  // namespace tierq
