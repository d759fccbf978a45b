#include "server/node/startup/feed_journal.h"

#include "base/codec.h"
#include "runtime/storage_keys.h"
#include "server/node/startup/sealing.h"

namespace tierq {
namespace {

// Appending to a snapshot within one block would save no I/O.
constexpr std::size_t kBlockSize = 4 * kKiB;

// A plain entry without an attachment ends before that field's presence byte, as in version 0.5.0.
Bytes encode_entry(const FeedUpdate& update) {
  Bytes entry = wire::encode(update);
  if (!update.attachment && !wire::needs_format4(update)) entry.pop_back();
  return entry;
}

std::optional<FeedUpdate> decode_entry(std::string_view entry) {
  std::optional<FeedUpdate> update = wire::decode<FeedUpdate>(Bytes(entry) + '\0');
  return update ? std::move(update) : wire::decode<FeedUpdate>(entry);
}

}  // namespace

Bytes FeedJournal::make_key(std::uint32_t index) const {
  return make_storage_key(KeySpace::kFeedJournal, static_cast<std::uint8_t>(kind_), index);
}

Bytes FeedJournal::make_cursor_key() const {
  return make_storage_key(KeySpace::kFeedJournal, static_cast<std::uint8_t>(kind_));
}

std::optional<FeedCursor> FeedJournal::load_cursor() const {
  const std::optional<Bytes> value = storage_.get(make_cursor_key()).value_or(std::nullopt);
  return value ? wire::decode<FeedCursor>(*value) : std::nullopt;
}

Status FeedJournal::load_updates(absl::FunctionRef<void(const FeedUpdate&)> apply_update) {
  Status status;
  for (;; ++entry_count_) {
    const Result<std::optional<Bytes>> value = storage_.get(make_key(entry_count_));
    if (!value.ok()) return value.status();
    const std::optional<Bytes>& encoded = *value;
    if (!encoded) return status;
    if (const std::optional<FeedUpdate> update = decode_update(*encoded)) {
      apply_update(*update);
    } else {
      status = absl::DataLossError("an entry is damaged, or was encrypted with another cluster secret");
    }
  }
}

std::optional<FeedUpdate> FeedJournal::decode_update(std::string_view value) const {
  if (kind_ == control::FeedKind::kMap) return decode_entry(value);
  std::optional<Bytes> plaintext = unseal_value(access_.cluster_secret, value);
  if (!plaintext && !access_.alternate_secret.empty()) plaintext = unseal_value(access_.alternate_secret, value);
  return plaintext ? decode_entry(*plaintext) : std::nullopt;
}

std::size_t FeedJournal::stage_update(WriteBatch& batch, const FeedUpdate& update) {
  Bytes value = encode_entry(update);
  if (kind_ == control::FeedKind::kTenants) value = seal_value(access_.cluster_secret, value, runtime_);
  const std::size_t size = value.size();
  batch.put(make_key(entry_count_++), std::move(value));
  return size;
}

// A new snapshot is due once the updates exceed the last, which at most doubles both the space and the writes.
void FeedJournal::save_updates(FeedSource& source, std::function<void(const FeedCursor&)> on_durable,
                               const std::function<void(WriteBatch&)>& stage_more) {
  if (cursor_.version == source.get_version() && attachment_version_ == source.get_attachment().version) return;
  WriteBatch batch;
  const bool can_append =
      snapshot_size_ > kBlockSize && updates_size_ < snapshot_size_ && !source.needs_snapshot(cursor_);
  const Result<FeedUpdate> update = can_append ? source.read_update(cursor_, attachment_version_) : FeedUpdate();
  if (update.ok() && can_append && cursor_.version + update->deltas.size() == source.get_version()) {
    updates_size_ += stage_update(batch, *update);
  } else {
    for (std::uint32_t index = 1; index < entry_count_; ++index) batch.erase(make_key(index));
    entry_count_ = 0;
    updates_size_ = 0;
    snapshot_size_ = stage_update(batch, source.make_full_update());
  }
  cursor_ = source.get_history().get_cursor();
  attachment_version_ = source.get_attachment().version;
  if (kind_ == control::FeedKind::kTenants) {
    batch.put(make_cursor_key(),
              wire::encode(FeedCursor{
                  .cluster_id = cursor_.cluster_id, .version = cursor_.version, .term_id = cursor_.term_id}));
  }
  if (stage_more) stage_more(batch);
  // After a failure, all later writes fail too.
  storage_.write(std::move(batch), [cursor = cursor_, on_durable = std::move(on_durable)](const Status& status) {
    if (status.ok() && on_durable) on_durable(cursor);
  });
}

}  // namespace tierq
