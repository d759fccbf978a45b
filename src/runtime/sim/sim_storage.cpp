#include "runtime/sim/sim_storage.h"

#include <fmt/format.h>

#include "runtime/signal.h"

namespace tierq {

Status SimDisk::apply_batch(const WriteBatch& batch) {
  if (failing_) return absl::DataLossError("sync failed: injected write failure");
  std::uint64_t put_bytes = 0;
  for (const WriteBatch::Mutation& mutation : batch.mutations) {
    if (mutation.kind == WriteBatch::Kind::kPut) put_bytes += mutation.key.size() + mutation.value.size();
  }
  if (!has_space(put_bytes)) {
    return absl::OutOfRangeError(fmt::format("disk full: {} bytes to write, {} free", put_bytes, get_free_bytes()));
  }
  for (const auto& [kind, key, value, bulk] : batch.mutations) {
    if (kind == WriteBatch::Kind::kPut) {
      table_.put_entry(key, value);
    } else if (kind == WriteBatch::Kind::kErase) {
      table_.erase_entry(key);
    } else {
      table_.erase_range(key, value);
    }
  }
  return absl::OkStatus();
}

std::uint64_t SimDisk::get_used_bytes() const {
  std::uint64_t byte_count = table_.get_byte_count();
  for (const auto& [index, directory] : directories_) {
    if (!directory.capacity_bytes) byte_count += directory.get_used_bytes();
  }
  return byte_count;
}

SimDisk::Entries SimDisk::get_entries() const {
  Entries entries;
  table_.visit_unordered([&](std::string_view key, std::string_view value) { entries.emplace(key, value); });
  return entries;
}

SimStorage::SimStorage(Runtime& runtime, SimDisk& disk)
    : runtime_(runtime),
      disk_(disk),
      random_(runtime.get_random().draw_bits()),
      sync_timer_(runtime.get_timers(), [this] { finish_write(); }) {}

SimStorage::~SimStorage() {
  for (std::size_t count = random_.draw_below(pending_writes_.size() + 1); count > 0; --count) apply_first_batch();
}

Result<std::optional<Bytes>> SimStorage::get(std::string_view key) {
  ++disk_.read_count_;
  if (!disk_.read_error_.ok() && key.starts_with(disk_.read_error_prefix_)) return disk_.read_error_;
  return std::optional<Bytes>(disk_.table_.find_value(key));
}

bool SimStorage::is_cached(std::string_view /*key*/) {
  const double miss_probability = disk_.get_config().read_miss_probability;
  return miss_probability == 0 || !random_.draw_bool(miss_probability);
}

// The value is the one at the time of the call, so a slow read can return what a write has replaced meanwhile.
void SimStorage::read(std::string_view key, bool /*allows_file_range*/, ReadCallback on_read) {
  if (is_cached(key)) {
    on_read(to_stored_value(get(key)));
    return;
  }
  reads_.spawn(finish_read(to_stored_value(get(key)), std::move(on_read)));
}

void SimStorage::prefetch(const ScanRange& range, PrefetchCallback on_cached) {
  if (is_cached(range.begin)) {
    on_cached();
    return;
  }
  reads_.spawn(
      finish_read(std::nullopt, [on_cached = std::move(on_cached)](const auto& /*value*/) mutable { on_cached(); }));
}

void SimStorage::evict_range(const Bytes& begin, const Bytes& end, PrefetchCallback on_evicted) {
  const auto& [prefix, error] = disk_.uncached_read_error_;
  if (!error.ok() && begin <= prefix && prefix < end) disk_.set_read_error(prefix, error);
  on_evicted();
}

Task<> SimStorage::finish_read(Result<std::optional<StoredValue>> value, ReadCallback on_read) {
  co_await sleep_for(runtime_, disk_.get_config().read_miss_latency);
  on_read(std::move(value));
}

Status SimStorage::scan(std::string_view begin, std::string_view end, ScanVisitor visitor) {
  if (!disk_.scan_error_.ok() && begin.starts_with(disk_.scan_error_prefix_)) return disk_.scan_error_;
  disk_.table_.scan_range(begin, end, [&](std::string_view key, std::string_view value) {
    ++disk_.read_count_;
    return visitor(key, value);
  });
  return absl::OkStatus();
}

void SimStorage::write(WriteBatch batch, WriteCallback on_durable) {
  pending_writes_.push_back({std::move(batch), std::move(on_durable)});
  if (syncing_count_ == 0) start_sync();
}

Volume& SimStorage::get_volume(std::uint8_t disk_index) {
  return volumes_.try_emplace(disk_index, runtime_, disk_, disk_index, random_).first->second;
}

void SimStorage::reopen_volume(std::uint8_t disk_index, std::optional<std::string> /*path*/) {
  if (const auto volume = volumes_.find(disk_index); volume != volumes_.end()) volume->second.drop_writes();
}

void SimStorage::start_sync() {
  const SimDiskConfig& config = disk_.get_config();
  syncing_count_ = pending_writes_.size();
  sync_timer_.start_at(runtime_.now() +
                       random_.draw_duration(config.minimum_sync_latency, config.maximum_sync_latency));
}

// Completes one write per expiry of the timer, so that a callback may destroy the storage.
void SimStorage::finish_write() {
  WriteCallback on_durable = std::move(pending_writes_.front().on_durable);
  apply_first_batch();
  if (--syncing_count_ > 0) {
    sync_timer_.start_immediately();
  } else if (!pending_writes_.empty()) {
    start_sync();
  }
  if (on_durable) on_durable(Status(write_status_));
}

void SimStorage::apply_first_batch() {
  if (write_status_.ok()) write_status_ = disk_.apply_batch(pending_writes_.front().batch);
  pending_writes_.pop_front();
}

}  // namespace tierq
