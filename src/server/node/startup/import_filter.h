#pragma once

#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "base/task.h"
#include "control/client/map_client.h"
#include "control/client/tenant_replica.h"
#include "server/s3/schema.h"
#include "storage/protocol/record_reader.h"
#include "storage/store/record_store.h"

// Which records of an old volume an import may add; see docs/operators/recovery.md, "Use an old volume".
namespace tierq {

// False for the state of conditional writes, and for deletions that other keys depend on.
bool is_importable(const KeyedRecord& entry);

// Whether the write of `record` is later than all that `lookup` has found of `key`.
bool is_missing_record(const ClusterMap& map, std::string_view key, const Record& record, const Lookup& lookup);

// Whether a key of any age that `membership_interval` of `volume` has, and for which its group has no record, may have
// been lost in the group's abandonment. That takes a volume that voted until the loss, and so has the earlier
// deletions, and a group that still has the tombstones of all later ones.
bool has_abandoned_keys(const ClusterMap& map, Storage& volume, RecordStore& records,
                        MembershipInterval membership_interval);

// Whether `entry`, of such a membership interval, is of a lost key. `map` must be as new as `lookup`. A part or a tail
// stripe depends on its object instead.
bool is_abandoned_key(const ClusterMap& map, const KeyedRecord& entry, const Lookup& lookup);

// If `entry` and `current` are the records of two buckets with one name, the keys of the configurations of `current`.
// Otherwise empty.
std::vector<Bytes> list_replaced_configurations(const KeyedRecord& entry, const Record& current);

// A record is garbage unless the cluster has the one that refers to it, which is of an earlier stage. Buckets and their
// configurations come first, so that no revoked ACL or rule applies to an imported object.
enum class ImportStage : std::uint8_t { kBucket, kIndependent, kPart, kAnchor, kOtherTailStripe };

ImportStage get_import_stage(std::string_view key, const Record& record);

// Yields the object or the part that `tail_stripe` belongs to, or no value if the cluster lacks that or all anchors.
Task<Result<std::optional<KeyedRecord>>> look_up_head(MapClient& maps, const KeyedRecord& tail_stripe,
                                                      TimePoint deadline);

// Finds the objects that need a part or a tail stripe.
class ReferenceChecker {
 public:
  explicit ReferenceChecker(MapClient& maps) : maps_(maps) {}

  // Whether the cluster has the object that `entry` is a part or a tail stripe of. False for any other record.
  Task<Result<bool>> check_referenced(const KeyedRecord& entry, TimePoint deadline);

 private:
  Task<Result<bool>> check_part(const KeyedRecord& part, TimePoint deadline);

  MapClient& maps_;

  // The attempts that the recently read manifests name, by the manifest's version. An upload has up to 10,000 parts.
  std::map<Version, std::set<s3::UniqueId>> attempt_ids_;
  std::size_t attempt_count_ = 0;
};

// Compares a volume's tenant table with the cluster's. After a rollback of etcd, one id can name two tenants.
class TenantFilter {
 public:
  // `stored_cursor` is known even if `stored_table` was encrypted with another secret, and is therefore empty.
  // The operator has stated that `declared_ids` name the same tenants in both, and that `skipped_ids` do not. The
  // references outlive this object.
  TenantFilter(const FeedCursor& stored_cursor, const TenantTable& stored_table, TenantReplica& current,
               std::set<TenantId> declared_ids, std::set<TenantId> skipped_ids)
      : stored_cursor_(stored_cursor),
        stored_table_(stored_table),
        current_(current),
        declared_ids_(std::move(declared_ids)),
        skipped_ids_(std::move(skipped_ids)) {}

  // Whether the tenant of `key` is the same in both tables, and has not been removed.
  bool accept_key(std::string_view key);

  // Whether the id in `key` may name another tenant, and the operator has not decided it.
  bool check_ambiguous(std::string_view key);

  // The ids that either function has found to be so.
  [[nodiscard]] const std::set<TenantId>& get_ambiguous_ids() const { return ambiguous_ids_; }

 private:
  [[nodiscard]] bool is_same_tenant(TenantId id) const;

  FeedCursor stored_cursor_;
  const TenantTable& stored_table_;
  TenantReplica& current_;
  std::set<TenantId> declared_ids_;
  std::set<TenantId> skipped_ids_;
  std::set<TenantId> ambiguous_ids_;
};

}  // namespace tierq
