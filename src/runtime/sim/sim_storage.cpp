#include "runtime/sim/sim_storage.h"

#include <fmt/format.h>

#include "base/check.h"
#include "runtime/signal.h"
#include "runtime/sim/sim_process.h"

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

void SimDisk::evict_cache() {
  table_.visit_unordered([&](std::string_view key, std::string_view /*value*/) { uncached_keys_.emplace(key); });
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
  if (Status status = load_key(key); !status.ok()) return status;
  return std::optional<Bytes>(disk_.table_.find_value(key));
}

bool SimStorage::draw_cache_hit() {
  const double miss_probability = disk_.get_config().read_miss_probability;
  return miss_probability == 0 || !random_.draw_bool(miss_probability);
}

Status SimStorage::load_key(std::string_view key) {
  if (disk_.uncached_keys_.empty() || !disk_.uncached_keys_.contains(key)) return absl::OkStatus();
  if (is_nonblocking_) return absl::UnavailableError("the key is not cached");
  disk_.uncached_keys_.erase(Bytes(key));
  ++disk_.blocking_read_count_;
  return absl::OkStatus();
}

// Returns whether `range` was cached.
bool SimStorage::load_range(const ScanRange& range) {
  const std::size_t uncached_count = disk_.uncached_keys_.size();
  std::size_t count = 0;
  if (uncached_count > 0) {
    disk_.table_.scan_range(range.begin, range.end, [&](std::string_view key, std::string_view /*value*/) {
      disk_.uncached_keys_.erase(Bytes(key));
      return ++count < range.max_count;
    });
  }
  return draw_cache_hit() && disk_.uncached_keys_.size() == uncached_count;
}

bool SimStorage::is_cached(std::string_view key) { return draw_cache_hit() && !disk_.uncached_keys_.contains(key); }

// The value is the one at the time of the call, so a slow read can return what a write has replaced meanwhile.
void SimStorage::read(std::string_view key, bool /*allows_file_range*/, ReadCallback on_read) {
  if (is_cached(key)) {
    on_read(to_stored_value(get(key)));
    return;
  }
  disk_.uncached_keys_.erase(Bytes(key));
  reads_.spawn(finish_read(
      [value = to_stored_value(get(key)), on_read = std::move(on_read)]() mutable { on_read(std::move(value)); }));
}

void SimStorage::prefetch(const ScanRange& range, PrefetchCallback on_cached) {
  load_range(range) ? on_cached() : reads_.spawn(finish_read(std::move(on_cached)));
}

void SimStorage::evict_range(const Bytes& begin, const Bytes& end, PrefetchCallback on_evicted) {
  const auto& [prefix, error] = disk_.uncached_read_error_;
  if (!error.ok() && begin <= prefix && prefix < end) disk_.set_read_error(prefix, error);
  on_evicted();
}

void SimStorage::run_nonblocking(absl::FunctionRef<void()> function) {
  const bool was_nonblocking = std::exchange(is_nonblocking_, true);
  function();
  is_nonblocking_ = was_nonblocking;
}

// As in `read`, the entries are those at the time of the call.
void SimStorage::read_range(const ScanRange& range, RangeCallback on_read) {
  const bool was_cached = load_range(range);
  auto finish = [entries = collect_entries(range), on_read = std::move(on_read)]() mutable {
    on_read(std::move(entries));
  };
  was_cached ? finish() : reads_.spawn(finish_read(std::move(finish)));
}

Task<> SimStorage::finish_read(absl::AnyInvocable<void()> on_read) {
  co_await sleep_for(runtime_, disk_.get_config().read_miss_latency);
  on_read();
}

void SimStorage::charge_scanned_key() {
  ++disk_.read_count_;
  if (budgeted_process_ == nullptr || !budgeted_process_->is_in_pass()) return;
  const std::uint64_t pass_number = runtime_.get_loop_meter().get_pass_count();
  if (std::exchange(pass_number_, pass_number) != pass_number) pass_key_count_ = 0;
  check_invariant(++pass_key_count_ <= scan_budget_, "the scans of one pass have exceeded their budget of keys");
}

Status SimStorage::scan(std::string_view begin, std::string_view end, ScanVisitor visitor) {
  if (!disk_.scan_error_.ok() && begin.starts_with(disk_.scan_error_prefix_)) return disk_.scan_error_;
  if (is_nonblocking_ && !draw_cache_hit()) return absl::UnavailableError("the range is not cached");
  Status status;
  disk_.table_.scan_range(begin, end, [&](std::string_view key, std::string_view value) {
    charge_scanned_key();
    status = load_key(key);
    return status.ok() && visitor(key, value);
  });
  return status;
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
