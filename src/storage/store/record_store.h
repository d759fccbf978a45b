#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/task.h"
#include "runtime/runtime.h"
#include "runtime/storage.h"
#include "runtime/storage_keys.h"
#include "storage/store/change_journal.h"
#include "storage/store/group_layout.h"
#include "storage/store/recent_changes.h"
#include "storage/store/record_cache.h"
#include "storage/store/usage_counters.h"

namespace tierq {

struct RecordPage {
  std::vector<KeyedRecord> records;  // In key order.
  std::optional<Bytes> next_key;     // Set if the page is truncated: it covers only the keys before this one.

  // Covers `next_key` too.
  [[nodiscard]] RecordDigests compute_digest() const;
};

// A node's version records. Reads return durable records only. The membership intervals that descend from one by splits
// share its stored keys.
class RecordStore {
  using StagedKey = std::pair<MembershipInterval, Bytes>;

 public:
  // Collects mutations that become durable together.
  class Batch {
   public:
    [[nodiscard]] bool is_empty() const { return writes_.mutations.empty(); }
    [[nodiscard]] std::vector<Bytes> list_keys() const;

   private:
    friend class RecordStore;
    WriteBatch writes_;
    std::vector<StagedKey> staged_keys_;
  };

  struct Handlers {
    // Can add writes to the batch in which `record` replaces `previous`. Either is a default record if it is absent.
    std::function<void(WriteBatch&, MembershipInterval, std::string_view key, const Record& previous,
                       const Record& record)>
        on_change;

    // A record of the membership interval is unreadable for good.
    std::function<void(MembershipInterval, const Status&)> on_data_loss;
  };

  explicit RecordStore(Storage& storage, GroupLayout layout = {}) : storage_(storage), layout_(layout) {}

  void set_handlers(Handlers handlers) { handlers_ = std::move(handlers); }

  // Call before the first mutation. Storage without counters has its records counted and its tombstones queued, once.
  Status load_usage();

  // One step of that count, for up to `max_count` records. `cursor` is a storage key, and has no value before the first
  // step and after the last. No mutation may come between the steps.
  Status count_usage(std::optional<Bytes>& cursor, std::size_t max_count);

  // Counts up to `max_count` further records by the groups of the next split. Returns true once all are counted.
  bool prepare_split(std::size_t max_count);
  void cancel_split() { recount_.reset(); }

  // Changes the counters to the groups of `layout`. Blocks to count the records that `prepare_split` has not.
  void apply_split(GroupLayout layout);

  [[nodiscard]] const GroupLayout& get_layout() const { return layout_; }

  // The one under which the records of `membership_interval` are stored.
  [[nodiscard]] MembershipInterval get_stored_interval(MembershipInterval membership_interval) const {
    return {layout_.get_initial_group(membership_interval.group), membership_interval.join_epoch};
  }

  // Replaces a membership interval's counters that include records which the storage has lost. The next start counts
  // the tenants' sums over all membership intervals again.
  void correct_summary(MembershipInterval membership_interval, const UsageCounters& counted);

  // Includes the staged mutations.
  [[nodiscard]] const UsageCounters& get_usage() const { return usage_; }

  // The digest of all records of `membership_interval` but those of the distinct `excluded_keys`, staged mutations
  // included. No value if a read has failed.
  std::optional<RecordDigests> compute_digest(MembershipInterval membership_interval,
                                              std::span<const Bytes> excluded_keys);

  // Whether `membership_interval` is known to have no record.
  [[nodiscard]] bool is_empty(MembershipInterval membership_interval) const {
    return is_usage_exact_ && usage_.get_membership_interval_summary(membership_interval).record_count == 0;
  }

  RecentChanges& get_recent_changes() { return recent_changes_; }

  // The first call adds the keys of the stored journal to the recent changes. Until then, nothing is journaled.
  void enable_change_journal(TimePoint now);

  // Call with the `stage_record` of a commit. A merged record needs no entry, because its source has one.
  void stage_journal_entry(Batch& batch, MembershipInterval membership_interval, std::string_view key);

  // Call once per sweep, whose merges make the earlier entries unnecessary unless a member is down.
  void truncate_change_journal();

  // Yields a default record if the key is absent.
  Result<Record> get_record(MembershipInterval membership_interval, std::string_view key);

  // Null if `get_record` would ask the storage. The pointer is valid until the next call of a non-const method.
  [[nodiscard]] const Record* find_cached_record(MembershipInterval membership_interval, std::string_view key) const {
    return cache_.find_record(get_stored_interval(membership_interval), key);
  }

  // For a caller that is about to read `count` records several times.
  void reserve_cache_entries(MembershipInterval membership_interval, std::size_t count) {
    cache_.reserve_entries(get_stored_interval(membership_interval), count);
  }

  // The key that `get_record` would get from the storage, if any.
  [[nodiscard]] std::optional<Bytes> find_uncached_key(MembershipInterval membership_interval,
                                                       std::string_view key) const;

  // `keys` is sorted. Absent keys and those of other groups are left out.
  Result<RecordPage> get_records(MembershipInterval membership_interval, std::span<const Bytes> keys);

  // After a split, a truncated page may have fewer than `max_count` records, or none.
  Result<RecordPage> scan_records(MembershipInterval membership_interval, std::string_view begin,
                                  std::size_t max_count);

  // The stored keys that `scan_records` visits, at least, for the same arguments.
  [[nodiscard]] ScanRange get_scan_range(MembershipInterval membership_interval, std::string_view begin,
                                         std::size_t max_count) const;

  // Visits the keys in [begin, end) that have a record in any membership interval, in order, until `visitor` returns
  // false. Tail stripes are left out, and so are the tombstones given to `stage_unlisting`.
  Status scan_keys(std::string_view begin, std::string_view end, absl::FunctionRef<bool(std::string_view)> visitor);

  // The storage key that `is_unlisted` gets.
  static Bytes make_listing_key(std::string_view key);

  // Whether `scan_keys` is known to leave out `key`.
  bool is_unlisted(std::string_view key);

  // The record, the version and the rank that the key has once all staged mutations are durable.
  Result<Record> get_latest_record(MembershipInterval membership_interval, std::string_view key);
  [[nodiscard]] bool is_staged(MembershipInterval membership_interval, std::string_view key) const {
    return staged_.contains(StagedKey(get_stored_interval(membership_interval), key));
  }
  Result<Version> get_latest_version(MembershipInterval membership_interval, std::string_view key);

  // A batch must be written before control returns to the event loop.
  void stage_record(Batch& batch, MembershipInterval membership_interval, std::string_view key, const Record& record,
                    bool is_new_key);
  void stage_erasure(Batch& batch, MembershipInterval membership_interval, std::string_view key, bool erase_from_index);
  void stage_sync_marker(Batch& batch, MembershipInterval membership_interval) const;

  // Makes `scan_keys` visit `key`, as `stage_record` does.
  static void stage_listing(Batch& batch, std::string_view key);

  // Requires that the latest record of `key` is a tombstone, and that a read quorum holds it or a higher record.
  static void stage_unlisting(Batch& batch, std::string_view key);

  // Erases up to `max_count` tombstones from before `purge_epoch`. `cursor` is empty at first, and loses its value
  // after the last one.
  Status stage_purge(Batch& batch, MembershipInterval membership_interval, Epoch purge_epoch, std::size_t max_count,
                     std::optional<Bytes>& cursor);

  // The keys whose records that call would read, through `Storage::read_range`. Yields none after an error.
  Task<std::vector<Bytes>> list_purged_keys(Runtime& runtime, MembershipInterval membership_interval, Epoch purge_epoch,
                                            std::size_t max_count, std::optional<Bytes> cursor);

  // Stores `record`, which must differ from the latest one of `key` only in that it is confirmed.
  void stage_confirmation(Batch& batch, MembershipInterval membership_interval, std::string_view key,
                          const Record& record);

  // Until this call, a confirmation is stored under a key of its own, which version 0.6.0 ignores.
  void enable_format4() { is_format4_enabled_ = true; }

  // Sets `is_confirmed` if the record of `key` has `version`. The flag is stored with the next batch that stores a
  // value, so that it costs no sync.
  void confirm_record(MembershipInterval membership_interval, const Bytes& key, Version version);

  // Stores the confirmations that have waited for a batch since the previous call, and moves some from their own keys
  // into their records.
  void flush_confirmations();

  // `on_durable` runs once `batch`, which may be empty, and all earlier batches are durable.
  void write_batch(Batch batch, Storage::WriteCallback on_durable);

  // Whether the node has ever caught up in `membership_interval`.
  Result<bool> has_sync_marker(MembershipInterval membership_interval);

  // The join epoch of the last membership interval in which the node has caught up in `group`.
  Result<std::optional<Epoch>> find_sync_marker(GroupId group);

  // Records that the node has given the last vote of a commit before it had caught up in `membership_interval`.
  void stage_vote_marker(Batch& batch, MembershipInterval membership_interval) const;
  Result<bool> has_vote_marker(MembershipInterval membership_interval);

  // The first stored interval at or after `begin` that has a record.
  Result<std::optional<MembershipInterval>> find_membership_interval(MembershipInterval begin);

  // The same through `Storage::read_range`.
  Task<Result<std::optional<MembershipInterval>>> read_next_interval(Runtime& runtime, MembershipInterval begin);

  // The lowest epoch of a record that is staged but not durable.
  [[nodiscard]] std::optional<Epoch> get_min_staged_epoch() const;

 private:
  struct StagedRecord {
    Record record;  // The default value for an erasure.
    std::uint32_t mutation_count = 0;
  };

  // The counters for another layout, of the latest records whose storage keys are below `cursor`.
  struct Recount {
    GroupLayout layout;
    std::optional<Bytes> cursor;  // No value once all records are counted.
    UsageCounters usage;
    bool has_failed = false;

    void count_record(MembershipInterval stored_interval, std::string_view key, const Record& record,
                      std::int64_t factor);
  };

  // Starts over if the last call had another `layout`. Returns true once all records are counted.
  bool advance_recount(GroupLayout layout, std::size_t max_count);

  // Returns the record that `record` replaces.
  Record track_mutation(Batch& batch, StagedKey key, const Record& record, bool is_new_key);
  void finish_mutation(const StagedKey& key, bool is_durable);
  void stage_confirmations(Batch& batch);
  Result<std::optional<Epoch>> find_marker(KeySpace space, GroupId group);
  void stage_value(Batch& batch, MembershipInterval membership_interval, std::string_view key,
                   const Record& record) const;
  Result<Record> load_record(MembershipInterval membership_interval, std::string_view key, std::string_view value);
  void migrate_confirmations();
  Status migrate_usage();
  Status report_error(MembershipInterval membership_interval, Status status) const;

  Storage& storage_;
  GroupLayout layout_;
  std::optional<Recount> recount_;
  Handlers handlers_;
  absl::flat_hash_map<StagedKey, StagedRecord> staged_;
  std::vector<std::pair<StagedKey, Version>> confirmations_;  // Not staged yet.
  bool are_confirmations_due_ = false;
  bool is_format4_enabled_ = false;
  bool has_confirmation_keys_ = true;  // False only if the storage has none.
  bool is_migrating_ = false;
  RecordCache cache_;
  UsageCounters usage_;
  bool is_usage_exact_ = false;
  RecentChanges recent_changes_;
  std::optional<ChangeJournal> change_journal_;
};

}  // namespace tierq
