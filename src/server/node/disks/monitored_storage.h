#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "runtime/runtime.h"
#include "runtime/storage.h"
#include "server/node/disks/device_monitor.h"

namespace tierq {

// The number of batches that a `MonitoredStorage` has made durable in `storage`, or 0 if that is unreadable.
std::uint64_t load_write_count(Storage& storage);

// Forwards to a node's storage and records the first failed write, so that no writer has to report one. Each batch that
// puts a value also stores the number of such batches, which tells the storage from an earlier copy of it.
class MonitoredStorage final : public Storage {
 public:
  MonitoredStorage(Storage& storage, Runtime& runtime)
      : storage_(storage),
        runtime_(runtime),
        write_count_(load_write_count(storage)),
        durable_write_count_(write_count_),
        deferral_timer_(runtime.get_timers(), [this] { write({}); }) {}

  Result<std::optional<Bytes>> get(std::string_view key) override { return storage_.get(key); }
  void read(std::string_view key, bool allows_file_range, ReadCallback on_read) override;
  bool is_cached(std::string_view key) override { return storage_.is_cached(key); }
  std::optional<std::string_view> find_cached_value(std::string_view key) override {
    return storage_.find_cached_value(key);
  }
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    return storage_.scan(begin, end, visitor);
  }
  void prefetch(const ScanRange& range, PrefetchCallback on_cached) override {
    storage_.prefetch(range, std::move(on_cached));
  }
  void evict_range(const Bytes& begin, const Bytes& end, PrefetchCallback on_evicted) override {
    storage_.evict_range(begin, end, std::move(on_evicted));
  }
  void run_nonblocking(absl::FunctionRef<void()> function) override { storage_.run_nonblocking(function); }
  void read_range(const ScanRange& range, RangeCallback on_read) override {
    storage_.read_range(range, std::move(on_read));
  }
  std::uint64_t get_free_bytes() override { return storage_.get_free_bytes(); }
  Volume& get_volume(std::uint8_t disk_index) override { return storage_.get_volume(disk_index); }
  void reopen_volume(std::uint8_t disk_index, std::optional<std::string> path) override {
    storage_.reopen_volume(disk_index, std::move(path));
  }

  // `on_durable` may be null. A failure is recorded before it runs.
  void write(WriteBatch batch, WriteCallback on_durable) override;
  void write(WriteBatch batch) { write(std::move(batch), nullptr); }
  void write_deferred(absl::FunctionRef<void(WriteBatch&)> stage, WriteCallback on_durable) override;

  // Calls `serve` once a `get` of `key` need not wait for a device, or at once without a key. To its sender, such a
  // request is one that arrived later.
  void serve_when_cached(const std::optional<Bytes>& key, const auto& responder, auto serve) {
    if (!key || is_cached(*key)) return serve();
    if (!try_add_waiter(responder)) return;
    read(*key, /*allows_file_range=*/false, [this, serve = std::move(serve)](const auto& /*value*/) mutable {
      --waiting_count_;
      serve();
    });
  }

  // The same for several keys.
  void serve_when_cached(std::vector<Bytes> keys, const auto& responder, auto serve) {
    std::erase_if(keys, [&](const Bytes& key) { return is_cached(key); });
    if (keys.empty()) return serve();
    if (!try_add_waiter(responder)) return;
    const auto pending = std::make_shared<std::pair<std::size_t, decltype(serve)>>(keys.size(), std::move(serve));
    for (const Bytes& key : keys) {
      read(key, /*allows_file_range=*/false, [this, pending](const auto& /*value*/) {
        if (--pending->first > 0) return;
        --waiting_count_;
        pending->second();
      });
    }
  }

  // The same for a `scan` of `range`.
  void serve_when_cached(const ScanRange& range, const auto& responder, auto serve) {
    if (!try_add_waiter(responder)) return;
    prefetch(range, [this, serve = std::move(serve)]() mutable {
      --waiting_count_;
      serve();
    });
  }

  DeviceMonitor& get_device() { return device_; }

  // These bound the memory of a node whose device is slower than its writes. Records get more than shards, so that the
  // node keeps voting.
  [[nodiscard]] bool accepts_shards() const { return device_.get_late_write_bytes() < kMaxLateWriteBytes; }
  [[nodiscard]] bool accepts_records() const { return device_.get_late_write_bytes() < 2 * kMaxLateWriteBytes; }

  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] std::uint64_t get_durable_write_count() const { return durable_write_count_; }

 private:
  static constexpr std::size_t kMaxWaitingCount = 4096;
  static constexpr std::size_t kMaxLateWriteBytes = 32 * kMiB;

  bool try_add_waiter(const auto& responder) {
    if (waiting_count_ == kMaxWaitingCount) {
      responder.send_error(absl::UnavailableError("too many requests wait for the node's index"));
      return false;
    }
    ++waiting_count_;
    return true;
  }

  Storage& storage_;
  Runtime& runtime_;
  DeviceMonitor device_;
  std::uint64_t write_count_;
  std::uint64_t durable_write_count_;
  std::size_t waiting_count_ = 0;
  bool has_failed_ = false;
  WriteBatch deferred_batch_;
  std::vector<WriteCallback> deferred_callbacks_;
  Timer deferral_timer_;
};

}  // namespace tierq
