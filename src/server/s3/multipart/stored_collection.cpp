#include "server/s3/multipart/stored_collection.h"

#include <algorithm>

#include "storage/store/collection_entry.h"

namespace tierq::s3 {
namespace {

constexpr Duration kTakeoverDelay = 5s;
constexpr Duration kMaxIntentDuration = 1s;

}  // namespace

Bytes make_collection_key(UniqueId upload_id) { return kCollectionKeyPrefix + format_id(upload_id); }

std::optional<UniqueId> parse_collection_key(std::string_view key) {
  return key.starts_with(kCollectionKeyPrefix) ? parse_id(key.substr(1)) : std::nullopt;
}

Task<Result<StoredCollection>> load_collection(const TenantStore& store, UniqueId upload_id,
                                               std::optional<Bytes> flag_key) {
  TenantStore free_store = store.make_check_store();
  const Result<Record> record = co_await free_store.read_record(flag_key.value_or(make_collection_key(upload_id)));
  if (!record.ok()) co_return record.status();
  if (!record->exists) co_return StoredCollection{upload_id};
  const std::optional<CollectionEntry> entry = wire::decode<CollectionEntry>(record->metadata);
  if (!entry) co_return absl::DataLossError("a stored collection entry is malformed");
  Result<CollectionState> state = decode_stored<CollectionState>(entry->details);
  if (!state.ok()) co_return state.status();
  co_return StoredCollection{upload_id, std::move(*state), entry->garbage_bytes, record->version};
}

Task<Status> store_collection_intent(const TenantStore& store, UniqueId upload_id, CollectionState state) {
  const TimePoint now = store.get_runtime().now();
  TenantStore bounded_store = store.make_check_store();
  bounded_store.set_options({.deadline = now + std::min(kMaxIntentDuration, (store.make_deadline() - now) / 4)});
  while (true) {
    Result<StoredCollection> collection = co_await load_collection(bounded_store, upload_id);
    if (!collection.ok()) co_return collection.status();
    // Concurrent writers of one object share an entry.
    if (collection->exists() && collection->state.phase == state.phase && collection->state.delay <= state.delay)
      co_return absl::OkStatus();
    collection->state = state;
    const Status status = co_await replace_collection(bounded_store, *collection, {});
    if (!absl::IsAlreadyExists(status)) co_return status;
  }
}

Task<Status> replace_collection(const TenantStore& store, StoredCollection& collection, Duration next_step_delay) {
  if (!store.has_format4() && !collection.exists()) co_return absl::OkStatus();
  TenantStore free_store = store.make_check_store();
  const auto writer =
      co_await free_store.write_bytes(make_collection_key(collection.upload_id), {}, collection.version);
  if (!writer.ok()) co_return writer.status();
  const CollectionEntry entry{collection.garbage_bytes, next_step_delay + kTakeoverDelay,
                              encode_stored(collection.state)};
  const Status status = co_await free_store.commit_object(**writer, wire::encode(entry));
  if (status.ok()) collection.version = (*writer)->get_version();
  co_return status;
}

Task<Status> remove_collection(const TenantStore& store, const StoredCollection& collection) {
  if (!collection.exists()) co_return absl::OkStatus();
  TenantStore free_store = store.make_check_store();
  co_return co_await free_store.delete_object(make_collection_key(collection.upload_id), collection.version);
}

}  // namespace tierq::s3
