#include "server/node/disks/monitored_storage.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/codec.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

// A deferred batch gets a sync of its own after this long, or at this size.
constexpr Duration kMaxDeferral = 250ms;
constexpr std::size_t kMaxDeferredCount = 4096;

Bytes make_write_count_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("writes")); }

}  // namespace

std::uint64_t load_write_count(Storage& storage) {
  const std::optional<Bytes> value = storage.get(make_write_count_key()).value_or(std::nullopt);
  return value ? wire::decode<std::uint64_t>(*value).value_or(0) : 0;
}

void MonitoredStorage::read(std::string_view key, bool allows_file_range, ReadCallback on_read) {
  struct Read {
    bool is_finished = false;
    std::optional<std::uint64_t> id;  // No value for a cached read, which shows no progress of the device.
  };
  const auto read = std::make_shared<Read>();
  storage_.read(key, allows_file_range,
                [this, read, on_read = std::move(on_read)](Result<std::optional<StoredValue>> value) mutable {
                  read->is_finished = true;
                  if (read->id) device_.finish_read(*read->id);
                  on_read(std::move(value));
                });
  if (!read->is_finished) read->id = device_.start_read();
}

void MonitoredStorage::write_deferred(absl::FunctionRef<void(WriteBatch&)> stage, WriteCallback on_durable) {
  if (deferred_callbacks_.empty()) deferral_timer_.start_at(runtime_.now() + kMaxDeferral);
  stage(deferred_batch_);
  deferred_callbacks_.push_back(std::move(on_durable));
  if (deferred_batch_.mutations.size() >= kMaxDeferredCount) deferral_timer_.start_immediately();
}

void MonitoredStorage::write(WriteBatch batch, WriteCallback on_durable) {
  if (!deferred_callbacks_.empty()) {
    deferral_timer_.cancel();
    std::ranges::move(batch.mutations, std::back_inserter(deferred_batch_.mutations));
    batch = std::exchange(deferred_batch_, {});
  }
  // A batch that only erases must need no space.
  if (std::ranges::count(batch.mutations, WriteBatch::Kind::kPut, &WriteBatch::Mutation::kind) > 0)
    batch.put(make_write_count_key(), wire::encode(++write_count_));
  std::size_t byte_count = 0;
  for (const WriteBatch::Mutation& mutation : batch.mutations)
    byte_count += mutation.key.size() + mutation.value.size();
  const std::uint64_t id = device_.start_write(byte_count);
  storage_.write(
      std::move(batch), [this, id, count = write_count_, deferred_callbacks = std::exchange(deferred_callbacks_, {}),
                         on_durable = std::move(on_durable)](const Status& status) mutable {
        device_.finish_write(id);
        if (status.ok()) durable_write_count_ = count;
        if (!status.ok() && !std::exchange(has_failed_, true)) {
          runtime_.get_logger().error(
              "a storage write failed, so this node acknowledges nothing until its storage is opened again: {}",
              get_message(status));
        }
        for (WriteCallback& callback : deferred_callbacks) callback(status);
        if (on_durable) on_durable(status);
      });
}

}  // namespace tierq
