#include "server/node/gc/collection_index.h"

#include "runtime/storage_keys.h"
#include "storage/store/collection_entry.h"

namespace tierq {
namespace {

constexpr std::string_view kIndexName = "collection";
constexpr std::size_t kMaxReplyEntryCount = 256;
constexpr Duration kOfferInterval = 30s;

}  // namespace

CollectionIndex::CollectionIndex(Runtime& runtime, Storage& storage, rpc::Server& server) : runtime_(runtime) {
  const Bytes prefix = make_storage_key(KeySpace::kNodeMetadata, kIndexName);
  const auto load_entry = [this](std::string_view key, std::string_view value) {
    if (std::optional<IndexEntry> entry = wire::decode<IndexEntry>(value)) add_entry(Bytes(key), std::move(*entry));
    return true;
  };
  // The other members of each group have the entries that are unreadable here.
  storage.scan(prefix, get_prefix_end(prefix), load_entry).IgnoreError();
  server.register_handler<TakeOverdueCollections>(
      [this](const auto& /*request*/, const auto& responder) { responder.send_reply(take_overdue_collections()); });
}

void CollectionIndex::stage_change(WriteBatch& batch, MembershipInterval membership_interval, std::string_view key,
                                   const Record& previous, const Record& record) {
  const std::optional<CollectionEntry> entry = find_collection_entry(key, record);
  if (previous.version == record.version || (!entry && !find_collection_entry(key, previous))) return;
  const Bytes storage_key = make_storage_key(KeySpace::kNodeMetadata, kIndexName, membership_interval.group,
                                             membership_interval.join_epoch, key);
  remove_entry(storage_key);
  if (!entry) {
    batch.erase(storage_key);
    return;
  }
  const auto tenant = consume_key_part<TenantId>(key);
  IndexEntry index_entry{{tenant, Bytes(key), record.version}, entry->timeout};
  batch.put(storage_key, wire::encode(index_entry));
  add_entry(storage_key, std::move(index_entry));
}

void CollectionIndex::add_entry(const Bytes& storage_key, IndexEntry entry) {
  const TimePoint due_time = runtime_.now() + entry.timeout;
  schedules_[storage_key] = {std::move(entry.collection), due_time};
  queue_.emplace(due_time, storage_key);
}

void CollectionIndex::remove_entry(const Bytes& storage_key) {
  const auto schedule = schedules_.find(storage_key);
  if (schedule == schedules_.end()) return;
  queue_.erase({schedule->second.due_time, storage_key});
  schedules_.erase(schedule);
}

TakeOverdueCollections::Reply CollectionIndex::take_overdue_collections() {
  TakeOverdueCollections::Reply reply;
  while (!queue_.empty() && queue_.begin()->first <= runtime_.now() && reply.collections.size() < kMaxReplyEntryCount) {
    const Bytes storage_key = queue_.begin()->second;
    reply.collections.push_back(schedules_.at(storage_key).collection);
    remove_entry(storage_key);
    add_entry(storage_key, {reply.collections.back(), kOfferInterval});
  }
  return reply;
}

}  // namespace tierq
