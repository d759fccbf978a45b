#include "server/node/startup/import_filter.h"

#include "runtime/storage_keys.h"
#include "server/s3/schema.h"
#include "storage/protocol/consensus_key.h"
#include "storage/store/collection_entry.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

std::string_view get_client_key(std::string_view key) { return key.substr(std::min(key.size(), sizeof(TenantId))); }

Task<Result<bool>> check_part(MapClient& maps, const KeyedRecord& part, TimePoint deadline) {
  const Result<s3::PartKey> part_key = s3::parse_part_key(get_client_key(part.key));
  const auto metadata = s3::decode_stored<s3::PartMetadata>(part.record.metadata);
  if (!part_key.ok() || !metadata.ok()) co_return false;
  const Bytes object_key = part.key.substr(0, sizeof(TenantId)) + s3::make_object_key(metadata->object);
  const Result<Lookup> lookup = co_await look_up_record(maps, object_key, {.deadline = deadline});
  if (!lookup.ok()) co_return lookup.status();
  const auto object = s3::decode_stored<s3::ObjectMetadata>(lookup->record.metadata);
  co_return lookup->record.exists&& object.ok() && object->part_count > 0 && object->upload_id == part_key->upload_id;
}

// Only an anchor names the head. It is among the stripes of the same segment, and usually the first.
Task<Result<bool>> check_tail_stripe(MapClient& maps, const KeyedRecord& tail_stripe, TimePoint deadline) {
  std::optional<Segment> segment = find_anchored_segment(tail_stripe.key, tail_stripe.record);
  const std::vector<Bytes> segment_keys = list_segment_keys(tail_stripe.key);
  for (auto key = segment_keys.begin(); !segment && key != segment_keys.end(); ++key) {
    const Result<Lookup> lookup = co_await look_up_record(maps, *key, {.deadline = deadline});
    if (!lookup.ok()) co_return lookup.status();
    segment = find_anchored_segment(*key, lookup->record);
  }
  if (!segment) co_return false;
  const Result<Lookup> head = co_await look_up_record(maps, segment->key, {.deadline = deadline});
  if (!head.ok()) co_return head.status();
  co_return head->record.version == segment->rank.version;
}

// Whether `record` deletes what other keys depend on: a bucket, an upload, a part or a tail stripe. It was decided on
// keys that may have changed since the rollback, so an import leaves it to the clients and collectors to repeat it.
bool is_dependent_deletion(std::string_view key, const Record& record) {
  const std::string_view client_key = get_client_key(key);
  if (client_key.starts_with(s3::kDeletedBucketKeyPrefix)) return true;
  return !record.exists && (is_tail_stripe_key(key) || client_key.starts_with(s3::kBucketKeyPrefix) ||
                            client_key.starts_with(s3::kUploadKeyPrefix) ||
                            client_key.starts_with(s3::kPartKeyPrefix) || client_key.starts_with(kCollectionKeyPrefix));
}

}  // namespace

bool is_importable(const KeyedRecord& entry) {
  return !is_consensus_record(entry.key, entry.record) && !is_dependent_deletion(entry.key, entry.record);
}

bool is_missing_record(const ClusterMap& map, const Record& record, const Lookup& lookup) {
  // The key's tombstone may have been purged.
  if (lookup.record.version == Version{}) return record.version.epoch >= map.tombstone_epoch;
  // A conditional write on a rolled-back value ranks below `record`.
  return record.get_rank() > lookup.record.get_rank() && record.version.epoch >= lookup.record.version.epoch;
}

ImportStage get_import_stage(std::string_view key, const Record& record) {
  if (is_tail_stripe_key(key)) return record.metadata.empty() ? ImportStage::kOtherTailStripe : ImportStage::kAnchor;
  return get_client_key(key).starts_with(s3::kPartKeyPrefix) ? ImportStage::kPart : ImportStage::kIndependent;
}

Task<Result<bool>> check_referenced(MapClient& maps, const KeyedRecord& entry, TimePoint deadline) {
  const ImportStage stage = get_import_stage(entry.key, entry.record);
  if (stage == ImportStage::kIndependent) co_return false;
  co_return co_await (stage == ImportStage::kPart ? check_part : check_tail_stripe)(maps, entry, deadline);
}

bool TenantFilter::accept_key(std::string_view key) {
  if (key.size() < sizeof(TenantId)) return true;
  if (check_ambiguous(key)) return false;
  const auto id = consume_key_part<TenantId>(key);
  return !skipped_ids_.contains(id) && !current_.get_table().is_removed(id);
}

bool TenantFilter::check_ambiguous(std::string_view key) {
  if (key.size() < sizeof(TenantId)) return false;
  const auto id = consume_key_part<TenantId>(key);
  if (skipped_ids_.contains(id) || is_same_tenant(id)) return false;
  ambiguous_ids_.insert(id);
  return true;
}

bool TenantFilter::is_same_tenant(TenantId id) const {
  if (id == 0 || id >= kEndTenantId) return true;
  // The cluster would give such an id, with the imported objects, to its next tenant.
  if (id > current_.get_table().get_last_id()) return false;
  if (declared_ids_.contains(id)) return true;
  // A gateway can write for a tenant that the node's table still lacks.
  const bool is_assigned = id <= stored_table_.get_last_id() || stored_table_.get_version() == 0;
  if (is_assigned && current_.get_feed().get_history().descends_from(stored_cursor_)) return true;
  // Access keys are random, whereas a name can be repeated.
  const Tenant* stored = stored_table_.find_by_id(id);
  const Tenant* current = current_.get_table().find_by_id(id);
  return stored != nullptr && current != nullptr && stored->access_key == current->access_key;
}

}  // namespace tierq
