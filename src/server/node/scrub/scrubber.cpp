#include "server/node/scrub/scrubber.h"

#include "base/codec.h"
#include "runtime/completion.h"
#include "runtime/storage_keys.h"
#include "server/node/index_prefetch.h"

namespace tierq {
namespace {

constexpr std::size_t kPageSize = 16;
constexpr Duration kPageInterval = 1ms;  // Lets other events run when the disks take no modeled time.
constexpr Duration kBusyDelay = 100ms;
constexpr Duration kScanRetryDelay = 1s;
constexpr Duration kSaveInterval = 1s;
constexpr std::size_t kMaxReportBatchSize = 1024;

void stage_cursor(WriteBatch& batch, std::uint8_t disk_index, const auto& cursor) {
  batch.put(make_storage_key(KeySpace::kScrubCursor, disk_index), wire::encode(cursor));
}

// The disk has refused the read or let it expire, so the status says nothing about the shard.
bool should_repeat_read(const Status& status) {
  return is_busy(status) || absl::IsDeadlineExceeded(status) || absl::IsUnavailable(status);
}

}  // namespace

Scrubber::Scrubber(NodeState node, Duration last_end_time, std::function<void()> on_finished)
    : node_(node), schedule_(node, last_end_time), on_finished_(std::move(on_finished)) {
  tasks_.spawn(apply_damage_reports());
  std::vector<std::optional<Cursor>> cursors(node_.disks.get_disk_count());
  for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index) cursors[index] = load_cursor(index);
  if (std::ranges::none_of(cursors, [](const auto& cursor) { return cursor.has_value(); })) return;
  running_disk_count_ = cursors.size();
  for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index)
    tasks_.spawn(scrub_disk(index, cursors[index].value_or(Cursor{}), /*is_retry=*/true));
}

// The marks are written without a suspension, and thus before the batch that ends any merge: no member is complete
// before they are listed. The prefix is erased last, together with cursors that make a restart resume the pass.
Task<> Scrubber::apply_damage_reports() {
  co_await sleep_for(node_.runtime, 0s);  // The membership table is filled first.
  const Bytes prefix = make_storage_key(KeySpace::kDamageReport);
  bool has_report = false;
  WriteBatch batch;
  std::vector<Bytes> keys;
  const auto write_batch = [&] {
    node_.storage.write(std::exchange(batch, {}), [this, keys = std::exchange(keys, {})](const Status& /*status*/) {
      for (const Bytes& key : keys) node_.memberships.check_key(key);
    });
  };
  const Status status = node_.storage.scan(prefix, get_prefix_end(prefix), [&](std::string_view key, auto /*value*/) {
    has_report = true;
    if (key != prefix) batch.erase(Bytes(key));
    if (const auto shard = ShardCatalog::parse_data_key(key.substr(prefix.size()))) {
      const auto& [disk_index, id] = *shard;
      if (disk_index < node_.disks.get_disk_count() && node_.disks.add_suspect_mark(disk_index, id) &&
          (keys.empty() || keys.back() != id.key)) {
        keys.push_back(id.key);
      }
    }
    if (batch.mutations.size() >= kMaxReportBatchSize) write_batch();
    return true;
  });
  if (!status.ok()) {
    node_.runtime.get_logger().error("all disks have failed: the damage reports are unreadable: {}",
                                     get_message(status));
    for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index) node_.disks.set_failed(index, true);
    co_return;
  }
  if (!has_report) co_return;
  batch.erase(prefix);
  for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index) stage_cursor(batch, index, Cursor{});
  write_batch();
  start_pass();
}

void Scrubber::start_pass() {
  is_repeat_requested_ = is_running();
  if (is_repeat_requested_) return;
  schedule_.record_pass_start();
  running_disk_count_ = node_.disks.get_disk_count();
  for (std::uint8_t disk_index = 0; disk_index < node_.disks.get_disk_count(); ++disk_index)
    tasks_.spawn(scrub_disk(disk_index, {}, /*is_retry=*/schedule_.is_disk_skipped(disk_index)));
}

Task<Result<std::optional<std::vector<CatalogEntry>>>> Scrubber::scan_page(std::uint8_t disk_index, Cursor& cursor,
                                                                           LogAddress end) {
  const auto get_shards = [&]() -> ShardStore& { return node_.disks.get_shards(disk_index); };  // It can be replaced.
  if (!cursor.next_address && get_shards().has_shard_values()) {
    auto entries = co_await node_.disks.scan_catalog(disk_index, cursor.last_value, kPageSize);
    if (!entries.ok()) co_return entries.status();
    if (!entries->empty()) {
      cursor.last_value = entries->back().id;
      std::erase_if(*entries, [](const CatalogEntry& entry) { return entry.address.has_value(); });
      co_return std::move(*entries);
    }
  }
  if (!get_shards().has_log()) co_return std::nullopt;
  const auto listed =
      co_await node_.disks.scan_log(disk_index, cursor.next_address.value_or(LogAddress{}), end, kPageSize);
  if (!listed.ok()) co_return listed.status();
  if (listed->empty()) co_return std::nullopt;
  std::vector<Bytes> storage_keys;
  for (const ListedEntry& entry : *listed)
    storage_keys.push_back(get_shards().get_catalog().make_catalog_key(entry.id));
  co_await prefetch_index_keys(node_, std::move(storage_keys));
  std::vector<CatalogEntry> entries;
  for (const auto& [address, id] : *listed) {
    if (auto entry = get_shards().find_entry(id).value_or(CatalogEntry{.id = id})) entries.push_back(std::move(*entry));
    cursor.next_address = {address.segment, address.offset + 1};
  }
  co_return entries;
}

// The pass ends at what was the end of the log at its start. Later entries were verified when they were written.
Task<> Scrubber::scrub_disk(std::uint8_t disk_index, Cursor cursor, bool is_retry) {
  const LogAddress end = node_.disks.get_shards(disk_index).get_log_end();
  (co_await node_.write_records({})).IgnoreError();  // Scans then see all entries up to there.
  // The index has no direct reads. Whatever is cached after the eviction has come from the device during this pass.
  if (!cursor.next_address && node_.disks.get_shards(disk_index).has_shard_values()) {
    const Bytes prefix = make_storage_key(KeySpace::kShardData, disk_index);
    co_await await_callback<bool>(node_.runtime, [&](const auto& callback) {
      node_.storage.evict_range(prefix, get_prefix_end(prefix), [callback] { callback(true); });
    });
  }
  TimePoint save_time = node_.runtime.now() + kSaveInterval;
  bool is_complete = false;
  while (!node_.disks.is_failed(disk_index)) {
    co_await sleep_for(node_.runtime, kPageInterval);
    Cursor next = cursor;
    const auto page = co_await scan_page(disk_index, next, end);
    if (!page.ok()) {
      // Ending the pass would leave the remaining shards unread for another `scrub_interval`.
      co_await sleep_for(node_.runtime, kScanRetryDelay);
      continue;
    }
    const std::optional<std::vector<CatalogEntry>>& entries = *page;
    is_complete = !entries;
    if (!entries) break;
    for (const CatalogEntry& entry : *entries) {
      if (is_retry && entry.is_suspect) continue;
      const auto start_read = [&](const auto& callback) { node_.disks.scrub_shard(disk_index, entry, callback); };
      while (should_repeat_read((co_await await_callback<Result<ShardView>>(node_.runtime, start_read)).status()))
        co_await sleep_for(node_.runtime, kBusyDelay);
      if (node_.disks.is_failed(disk_index)) {
        next = cursor;
        break;
      }
      if (!next.next_address) {
        cursor.last_value = entry.id;
      } else if (entry.address && entry.address < next.next_address) {
        cursor.next_address = {entry.address->segment, entry.address->offset + 1};
      }
      if (node_.runtime.now() < save_time) continue;
      save_cursor(disk_index, cursor);
      save_time = node_.runtime.now() + kSaveInterval;
    }
    cursor = std::move(next);
  }
  save_cursor(disk_index, cursor);
  if (!is_complete) skipped_disks_.push_back(disk_index);
  if (--running_disk_count_ > 0) co_return;
  schedule_.record_pass_end(std::exchange(skipped_disks_, {}));
  on_finished_();
  WriteBatch batch;
  for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index)
    batch.erase(make_storage_key(KeySpace::kScrubCursor, index));
  node_.storage.write(std::move(batch));
  if (is_repeat_requested_) start_pass();
}

// Without a readable cursor, the disk's pass starts from its first shard.
std::optional<Scrubber::Cursor> Scrubber::load_cursor(std::uint8_t disk_index) {
  const std::optional<Bytes> value =
      node_.storage.get(make_storage_key(KeySpace::kScrubCursor, disk_index)).value_or(std::nullopt);
  return value ? wire::decode<Cursor>(*value) : std::nullopt;
}

void Scrubber::save_cursor(std::uint8_t disk_index, const Cursor& cursor) {
  WriteBatch batch;
  stage_cursor(batch, disk_index, cursor);
  node_.storage.write(std::move(batch));
}

}  // namespace tierq
