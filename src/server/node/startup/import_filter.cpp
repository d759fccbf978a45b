#include "server/node/startup/import_filter.h"

#include <fmt/core.h>

#include "runtime/storage_keys.h"
#include "server/node/startup/voted_epoch_table.h"
#include "server/s3/bucket/configuration.h"
#include "server/s3/multipart/stored_upload.h"
#include "storage/protocol/consensus_key.h"
#include "storage/protocol/shard_reader.h"
#include "storage/store/collection_entry.h"
#include "storage/store/key_location.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxCachedAttemptCount = 1'000'000;

std::string_view get_client_key(std::string_view key) { return key.substr(std::min(key.size(), sizeof(TenantId))); }

bool is_lifecycle_key(std::string_view key) {
  const std::string_view client_key = get_client_key(key);
  if (!client_key.starts_with(s3::kConfigurationKeyPrefix)) return false;
  const Result<s3::ConfigurationId> id = s3::parse_configuration_key(client_key);
  return id.ok() && id->kind == s3::ConfigurationKind::kLifecycle;
}

// The largest manifest fits into one stripe.
Task<Result<s3::Manifest>> read_manifest(MapClient& maps, const Bytes& key, const Record& record, TimePoint deadline) {
  ShardReader reader(maps);
  const StripeRef stripe{key, record, 0};
  ShardHolders holders = co_await reader.locate_shards(stripe, IoClass::kSilver, deadline);
  const Result<Bytes> content = co_await reader.read_slice(stripe, {0, record.layout.get_stripe_size(0)},
                                                           std::move(holders), {.deadline = deadline});
  if (!content.ok()) {
    co_return absl::UnavailableError(
        fmt::format("the manifest of a multipart object is unreadable until its shards are imported: {}",
                    get_message(content.status())));
  }
  co_return s3::decode_stored<s3::Manifest>(*content);
}

bool is_abort(std::string_view key, const Record& record) {
  return !is_tail_stripe_key(key) && get_client_key(key).starts_with(s3::kUploadKeyPrefix) &&
         s3::is_abort_tombstone(record);
}

// Whether `record` deletes what other keys depend on: a bucket, a completed upload, a part or a tail stripe. It was
// decided on keys that may have changed since the rollback, so an import leaves it to the clients and collectors to
// repeat it.
bool is_dependent_deletion(std::string_view key, const Record& record) {
  const std::string_view client_key = get_client_key(key);
  if (client_key.starts_with(s3::kDeletedBucketKeyPrefix)) return true;
  if (is_abort(key, record)) return false;
  return !record.exists && (is_tail_stripe_key(key) || client_key.starts_with(s3::kBucketKeyPrefix) ||
                            client_key.starts_with(s3::kUploadKeyPrefix) ||
                            client_key.starts_with(s3::kPartKeyPrefix) || client_key.starts_with(kCollectionKeyPrefix));
}

}  // namespace

bool is_importable(const KeyedRecord& entry) {
  return !is_consensus_record(entry.key, entry.record) && !is_dependent_deletion(entry.key, entry.record);
}

bool is_missing_record(const ClusterMap& map, std::string_view key, const Record& record, const Lookup& lookup) {
  // The key's tombstone may have been purged.
  if (lookup.record.version == Version{}) return record.version.epoch >= map.tombstone_epoch;
  // The content of an upload's key may be a completion, whose manifest can still apply and then needs the parts.
  if (is_abort(key, record) && lookup.record.exists && lookup.record.get_object_layout().size > 0) return false;
  // A conditional write on a rolled-back value ranks below `record`. One on lifecycle rules stores only a pass's
  // cursor.
  const bool is_cursor = lookup.record.exists && is_lifecycle_key(key);
  const Version written = is_cursor ? lookup.record.get_rank().position.base : lookup.record.version;
  return record.get_rank() > lookup.record.get_rank() && record.version.epoch >= written.epoch;
}

bool has_abandoned_keys(const ClusterMap& map, Storage& volume, RecordStore& records,
                        MembershipInterval membership_interval) {
  const Group& group = map.groups[membership_interval.group];
  if (group.abandonment_epoch <= membership_interval.join_epoch || group.abandonment_epoch < map.tombstone_epoch)
    return false;
  // The voted epochs are those of the last membership interval that has caught up.
  const Result<std::optional<Epoch>> marker = records.find_sync_marker(membership_interval.group);
  const VotedEpochs voted = load_voted_epochs(volume, records.get_layout(), membership_interval.group);
  return marker.ok() && marker->value_or(map.creation_epoch) == membership_interval.join_epoch &&
         voted != VotedEpochs() && voted.min_write_epoch >= group.abandoned_tombstone_epoch;
}

bool is_abandoned_key(const ClusterMap& map, const KeyedRecord& entry, const Lookup& lookup) {
  const Epoch abandonment_epoch = map.groups[KeyLocation(entry.key, map.groups.size()).get_group()].abandonment_epoch;
  // A tombstone keeps out the key of a volume that is imported later.
  return lookup.record.version == Version{} && entry.record.version.epoch < abandonment_epoch &&
         map.tombstone_epoch <= abandonment_epoch &&
         get_import_stage(entry.key, entry.record) <= ImportStage::kIndependent;
}

std::vector<Bytes> list_replaced_configurations(const KeyedRecord& entry, const Record& current) {
  const std::string_view client_key = get_client_key(entry.key);
  if (!client_key.starts_with(s3::kBucketKeyPrefix) || !entry.record.exists || !current.exists) return {};
  const auto imported_bucket = s3::decode_stored<s3::BucketMetadata>(entry.record.metadata);
  const auto bucket = s3::decode_stored<s3::BucketMetadata>(current.metadata);
  if (!imported_bucket.ok() || !bucket.ok() || imported_bucket->creation_time == bucket->creation_time) return {};
  const std::string name(client_key.substr(s3::kBucketKeyPrefix.size()));
  std::vector<Bytes> keys;
  using enum s3::ConfigurationKind;
  for (const s3::ConfigurationKind kind : {kAcl, kCors, kLifecycle, kTags})
    keys.push_back(entry.key.substr(0, sizeof(TenantId)) +
                   s3::make_configuration_key({kind, name, bucket->creation_time}));
  return keys;
}

ImportStage get_import_stage(std::string_view key, const Record& record) {
  if (is_tail_stripe_key(key)) return record.metadata.empty() ? ImportStage::kOtherTailStripe : ImportStage::kAnchor;
  const std::string_view client_key = get_client_key(key);
  if (client_key.starts_with(s3::kBucketKeyPrefix) || client_key.starts_with(s3::kConfigurationKeyPrefix))
    return ImportStage::kBucket;
  return client_key.starts_with(s3::kPartKeyPrefix) ? ImportStage::kPart : ImportStage::kIndependent;
}

// Only an anchor names the head. It is among the stripes of the same segment, and usually the first.
Task<Result<std::optional<KeyedRecord>>> look_up_head(MapClient& maps, const KeyedRecord& tail_stripe,
                                                      TimePoint deadline) {
  std::optional<Segment> segment = find_anchored_segment(tail_stripe.key, tail_stripe.record);
  const std::vector<Bytes> segment_keys = list_segment_keys(tail_stripe.key);
  for (auto key = segment_keys.begin(); !segment && key != segment_keys.end(); ++key) {
    const Result<Lookup> lookup = co_await look_up_record(maps, *key, {.deadline = deadline});
    if (!lookup.ok()) co_return lookup.status();
    segment = find_anchored_segment(*key, lookup->record);
  }
  if (!segment) co_return std::nullopt;
  Result<Lookup> head = co_await look_up_record(maps, segment->key, {.deadline = deadline});
  if (!head.ok()) co_return head.status();
  if (head->record.version != segment->rank.version) co_return std::nullopt;
  co_return KeyedRecord{std::move(segment->key), std::move(head->record)};
}

Task<Result<bool>> ReferenceChecker::check_referenced(const KeyedRecord& entry, TimePoint deadline) {
  const ImportStage stage = get_import_stage(entry.key, entry.record);
  if (stage <= ImportStage::kIndependent) co_return false;
  if (stage == ImportStage::kPart) co_return co_await check_part(entry, deadline);
  const Result<std::optional<KeyedRecord>> head = co_await look_up_head(maps_, entry, deadline);
  if (!head.ok()) co_return head.status();
  co_return head->has_value();
}

// The upload's other attempts and parts are garbage.
Task<Result<bool>> ReferenceChecker::check_part(const KeyedRecord& part, TimePoint deadline) {
  const Result<s3::PartKey> part_key = s3::parse_part_key(get_client_key(part.key));
  const auto metadata = s3::decode_stored<s3::PartMetadata>(part.record.metadata);
  if (!part_key.ok() || !metadata.ok()) co_return false;
  const Bytes object_key = part.key.substr(0, sizeof(TenantId)) + s3::make_object_key(metadata->object);
  const Result<Lookup> lookup = co_await look_up_record(maps_, object_key, {.deadline = deadline});
  if (!lookup.ok()) co_return lookup.status();
  const Record& record = lookup->record;
  const auto object = s3::decode_stored<s3::ObjectMetadata>(record.metadata);
  if (!record.exists || !object.ok() || object->part_count == 0 || object->upload_id != part_key->upload_id)
    co_return false;
  if (!attempt_ids_.contains(record.version)) {
    const Result<s3::Manifest> manifest = co_await read_manifest(maps_, object_key, record, deadline);
    if (!manifest.ok()) co_return manifest.status();
    if (attempt_count_ > kMaxCachedAttemptCount) {
      attempt_ids_.clear();
      attempt_count_ = 0;
    }
    attempt_count_ += manifest->size();
    std::set<s3::UniqueId>& ids = attempt_ids_[record.version];
    for (const s3::ManifestEntry& entry : *manifest) ids.insert(entry.attempt_id);
  }
  co_return attempt_ids_[record.version].contains(part_key->attempt_id);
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
