#include "storage/store/record_store.h"

#include "base/codec.h"
#include "runtime/range_read.h"
#include "runtime/storage_keys.h"
#include "storage/store/key_kind.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// Keeps a page well under the frame size, whatever the sizes of keys and metadata.
constexpr std::size_t kMaxPageBytes = kMiB;

Bytes make_record_key(MembershipInterval membership_interval, std::string_view key) {
  return make_storage_key(KeySpace::kRecord, membership_interval.group, membership_interval.join_epoch, key);
}

Bytes make_confirmation_key(MembershipInterval membership_interval, std::string_view key) {
  return make_storage_key(KeySpace::kConfirmation, membership_interval.group, membership_interval.join_epoch, key);
}

// Bounds the records that a scan visits, including those of other groups, as a multiple of the page's size.
constexpr std::size_t kMaxVisitFactor = 8;

// A record, its listing, its dirty key, its journal entry, three counters and the count of writes.
constexpr std::size_t kTypicalMutationCount = 8;

constexpr std::size_t kMaxMigrationBatchSize = 4096;
constexpr std::size_t kMaxMigratedConfirmationCount = 256;

Bytes make_tombstone_key(MembershipInterval membership_interval, Epoch epoch, std::string_view key) {
  return make_storage_key(KeySpace::kTombstoneQueue, membership_interval.group, membership_interval.join_epoch, epoch,
                          key);
}

// Absent last fields, `position` and `whole_layout`, are stored without their presence bytes in the plain encoding.
Bytes encode_record(const Record& record) {
  Bytes value = wire::encode(record);
  if (!record.whole_layout && !wire::needs_format4(record)) value.resize(value.size() - (record.position ? 1 : 2));
  return value;
}

Result<Record> decode_record(std::string_view value) {
  const Bytes padded = Bytes(value).append(2, '\0');
  std::string_view input = padded;
  std::optional<Record> record(std::in_place);
  if (!wire::consume_encoded(input, *record) || input.size() > 2) record.reset();
  if (!record) return absl::DataLossError("a stored version record is malformed");
  return std::move(*record);
}

// A malformed record counts as a version that no other member has, so a merge comes across it.
Record decode_counted_record(std::string_view value) {
  return decode_record(value).value_or(Record{.version = {.counter = 1}});
}

// Leaves the object key in `storage_key`.
MembershipInterval consume_stored_interval(std::string_view& storage_key) {
  storage_key.remove_prefix(1);
  return {consume_key_part<GroupId>(storage_key), consume_key_part<Epoch>(storage_key)};
}

ScanRange make_interval_search_range(MembershipInterval begin) {
  return {make_record_key(begin, {}), get_prefix_end(make_storage_key(KeySpace::kRecord)), 1};
}

Result<std::optional<MembershipInterval>> parse_first_interval(const Result<RangeEntries>& rows) {
  if (!rows.ok()) return rows.status();
  if (rows->empty()) return std::nullopt;
  std::string_view storage_key = rows->front().first;
  return consume_stored_interval(storage_key);
}

// It has one more entry than is purged, which is the next cursor.
ScanRange make_purge_range(MembershipInterval stored_interval, Epoch purge_epoch, std::size_t max_count,
                           const std::optional<Bytes>& cursor) {
  return {std::max(make_tombstone_key(stored_interval, 0, {}), cursor.value_or("")),
          make_tombstone_key(stored_interval, purge_epoch, {}), max_count + 1};
}

MembershipInterval find_key_interval(const GroupLayout& layout, MembershipInterval stored_interval,
                                     std::string_view key) {
  return {layout.find_group(stored_interval.group, key), stored_interval.join_epoch};
}

}  // namespace

RecordDigests RecordPage::compute_digest() const {
  RecordDigests digests{.versions = next_key ? hash_record(*next_key, {.counter = 1}) : 0};
  for (const auto& [key, record] : records) digests.add_record(key, record);
  return digests;
}

std::vector<Bytes> RecordStore::Batch::list_keys() const {
  std::vector<Bytes> keys;
  keys.reserve(staged_keys_.size());
  for (const auto& [membership_interval, key] : staged_keys_) keys.push_back(key);
  return keys;
}

Status RecordStore::load_usage() {
  is_usage_exact_ = usage_.load_counters(storage_, layout_.get_split_count());
  if (is_usage_exact_ && (UsageCounters::has_current_format(storage_) || migrate_usage().ok())) return absl::OkStatus();
  std::optional<Bytes> cursor;
  return count_usage(cursor, std::numeric_limits<std::size_t>::max());
}

Status RecordStore::count_usage(std::optional<Bytes>& cursor, std::size_t max_count) {
  WriteBatch batch;
  const auto flush_batch = [&] { storage_.write(std::exchange(batch, {}), [](const Status& /*status*/) {}); };
  if (!cursor) {
    usage_ = {};
    UsageCounters::stage_invalidation(batch);
  }
  const Bytes prefix = make_storage_key(KeySpace::kRecord);
  const Bytes begin = std::exchange(cursor, std::nullopt).value_or(prefix);
  Status status = storage_.scan(begin, get_prefix_end(prefix), [&](std::string_view key, auto value) {
    if (max_count-- == 0) {
      cursor = Bytes(key);
      return false;
    }
    const MembershipInterval membership_interval = consume_stored_interval(key);
    const Record record = decode_counted_record(value);
    usage_.count_record(find_key_interval(layout_, membership_interval, key), key, record, 1);
    usage_.discard_changes();
    if (record.is_tombstone()) batch.put(make_tombstone_key(membership_interval, record.version.epoch, key), {});
    if (batch.mutations.size() >= kMaxMigrationBatchSize) flush_batch();
    return true;
  });
  is_usage_exact_ = status.ok() && !cursor;
  if (is_usage_exact_) usage_.stage_all(batch, layout_.get_split_count());
  if (!batch.mutations.empty()) flush_batch();
  return status;
}

// Proposals are tombstones, so the queue lists them without a scan of all records.
Status RecordStore::migrate_usage() {
  const Bytes prefix = make_storage_key(KeySpace::kTombstoneQueue);
  Status status;
  status.Update(storage_.scan(prefix, get_prefix_end(prefix), [&](std::string_view key, auto /*value*/) {
    const MembershipInterval stored_interval = consume_stored_interval(key);
    key.remove_prefix(sizeof(Epoch));
    if (get_key_kind(key) != KeyKind::kConfigurationOrConsensus) return true;
    const Result<Record> record = get_record(stored_interval, key);
    if (record.ok()) usage_.uncount_false_credit(find_key_interval(layout_, stored_interval, key), key, *record);
    status.Update(record.status());
    return record.ok();
  }));
  if (!status.ok()) return status;
  WriteBatch batch;
  usage_.stage_all(batch, layout_.get_split_count());
  storage_.write(std::move(batch), [](const Status& /*status*/) {});
  return absl::OkStatus();
}

void RecordStore::Recount::count_record(MembershipInterval stored_interval, std::string_view key, const Record& record,
                                        std::int64_t factor) {
  usage.count_record(find_key_interval(layout, stored_interval, key), key, record, factor);
  usage.discard_changes();
}

bool RecordStore::advance_recount(GroupLayout layout, std::size_t max_count) {
  const Bytes prefix = make_storage_key(KeySpace::kRecord);
  if (!recount_ || recount_->layout.get_split_count() != layout.get_split_count())
    recount_ = Recount{.layout = layout, .cursor = prefix};
  Recount& recount = *recount_;
  if (!recount.cursor) return true;
  const Bytes begin = std::exchange(recount.cursor, std::nullopt).value_or(Bytes());
  const Status status = storage_.scan(begin, get_prefix_end(prefix), [&](std::string_view key, auto value) {
    if (max_count-- == 0) {
      recount.cursor = Bytes(key);
      return false;
    }
    const MembershipInterval stored_interval = consume_stored_interval(key);
    if (!is_staged(stored_interval, key)) recount.count_record(stored_interval, key, decode_counted_record(value), 1);
    return true;
  });
  recount.has_failed = recount.has_failed || !status.ok();
  for (const auto& [key, staged] : staged_) {  // Sums do not depend on the iteration order.
    const Bytes storage_key = make_record_key(key.first, key.second);
    if (storage_key >= begin && (!recount.cursor || storage_key < *recount.cursor))
      recount.count_record(key.first, key.second, staged.record, 1);
  }
  return !recount.cursor;
}

bool RecordStore::prepare_split(std::size_t max_count) {
  return advance_recount(layout_.make_next_layout(), max_count);
}

void RecordStore::apply_split(GroupLayout layout) {
  advance_recount(layout, std::numeric_limits<std::size_t>::max());
  Recount recount = std::exchange(recount_, std::nullopt).value_or(Recount());
  layout_ = layout;
  usage_ = std::move(recount.usage);
  is_usage_exact_ = is_usage_exact_ && !recount.has_failed;
  Batch batch;
  usage_.stage_all(batch.writes_, layout_.get_split_count());
  if (!is_usage_exact_) UsageCounters::stage_invalidation(batch.writes_);
  write_batch(std::move(batch), [](const Status& /*status*/) {});
}

void RecordStore::correct_summary(MembershipInterval membership_interval, const UsageCounters& counted) {
  usage_.copy_membership_interval_counters(membership_interval, counted);
  Batch batch;
  UsageCounters::stage_invalidation(batch.writes_);
  write_batch(std::move(batch), [](const Status& /*status*/) {});
}

std::optional<RecordDigests> RecordStore::compute_digest(MembershipInterval membership_interval,
                                                         std::span<const Bytes> excluded_keys) {
  if (!is_usage_exact_) return std::nullopt;
  RecordDigests digests = usage_.get_membership_interval_summary(membership_interval).digests;
  for (const Bytes& key : excluded_keys) {
    if (!layout_.contains_key(membership_interval.group, key)) continue;
    const Result<Record> record = get_latest_record(membership_interval, key);
    if (!record.ok()) return std::nullopt;
    digests.add_record(key, *record, -1);
  }
  return digests;
}

void RecordStore::enable_change_journal(TimePoint now) {
  if (change_journal_) return;
  recent_changes_.expire_entries(now);
  for (const ChangeJournal::Entry& entry : change_journal_.emplace().load_entries(storage_)) {
    const MembershipInterval membership_interval = find_key_interval(layout_, entry.stored_interval, entry.key);
    if (!is_empty(membership_interval)) recent_changes_.add_key(membership_interval, entry.key);
  }
}

void RecordStore::stage_journal_entry(Batch& batch, MembershipInterval membership_interval, std::string_view key) {
  if (change_journal_) change_journal_->stage_entry(batch.writes_, get_stored_interval(membership_interval), key);
}

void RecordStore::truncate_change_journal() {
  WriteBatch batch;
  if (change_journal_) change_journal_->stage_truncation(batch, recent_changes_.has_retained_log());
  if (!batch.mutations.empty()) storage_.write(std::move(batch), [](const Status& /*status*/) {});
}

Status RecordStore::report_error(MembershipInterval membership_interval, Status status) const {
  if (absl::IsDataLoss(status) && handlers_.on_data_loss) handlers_.on_data_loss(membership_interval, status);
  return status;
}

Result<RecordPage> RecordStore::get_records(MembershipInterval membership_interval, std::span<const Bytes> keys) {
  RecordPage page;
  std::size_t byte_count = 0;
  for (const Bytes& key : keys) {
    if (!layout_.contains_key(membership_interval.group, key)) continue;
    if (byte_count >= kMaxPageBytes) {
      page.next_key = key;
      break;
    }
    Result<Record> record = get_record(membership_interval, key);
    if (!record.ok()) return record.status();
    byte_count += key.size() + record->metadata.size();
    if (record->version != Version{}) page.records.push_back({key, std::move(*record)});
  }
  return page;
}

Result<Record> RecordStore::get_record(MembershipInterval membership_interval, std::string_view key) {
  membership_interval = get_stored_interval(membership_interval);
  if (const Record* cached = cache_.find_record(membership_interval, key)) return *cached;
  const auto value = storage_.get(make_record_key(membership_interval, key));
  if (!value.ok()) return report_error(find_key_interval(layout_, membership_interval, key), value.status());
  const std::optional<Bytes>& encoded = *value;
  if (!encoded) return Record{};
  Result<Record> record = load_record(membership_interval, key, *encoded);
  if (!record.ok()) return report_error(find_key_interval(layout_, membership_interval, key), record.status());
  const StagedKey staged_key(membership_interval, key);
  if (!staged_.contains(staged_key)) cache_.store_record(membership_interval, staged_key.second, *record);
  return record;
}

Result<Record> RecordStore::load_record(MembershipInterval membership_interval, std::string_view key,
                                        std::string_view value) {
  Result<Record> record = decode_record(value);
  if (!record.ok() || record->is_confirmed || !has_confirmation_keys_) return record;
  const auto confirmation = storage_.get(make_confirmation_key(membership_interval, key));
  if (!confirmation.ok()) return confirmation.status();
  record->is_confirmed = *confirmation == wire::encode(record->version);
  return record;
}

std::optional<Bytes> RecordStore::find_uncached_key(MembershipInterval membership_interval,
                                                    std::string_view key) const {
  membership_interval = get_stored_interval(membership_interval);
  if (cache_.find_record(membership_interval, key) != nullptr) return std::nullopt;
  return make_record_key(membership_interval, key);
}

ScanRange RecordStore::get_scan_range(MembershipInterval membership_interval, std::string_view begin,
                                      std::size_t max_count) const {
  const MembershipInterval stored_interval = get_stored_interval(membership_interval);
  return {.begin = make_record_key(stored_interval, begin),
          .end = get_prefix_end(make_record_key(stored_interval, {})),
          .max_count = max_count + 1};
}

Result<RecordPage> RecordStore::scan_records(MembershipInterval membership_interval, std::string_view begin,
                                             std::size_t max_count) {
  const MembershipInterval stored_interval = get_stored_interval(membership_interval);
  const Bytes prefix = make_record_key(stored_interval, {});
  RecordPage page;
  std::size_t visit_count = 0;
  std::size_t byte_count = 0;
  Status status;
  status.Update(storage_.scan(make_record_key(stored_interval, begin), get_prefix_end(prefix),
                              [&](std::string_view key, std::string_view value) {
                                key.remove_prefix(prefix.size());
                                const bool is_in_group = layout_.contains_key(membership_interval.group, key);
                                if (!is_in_group && visit_count++ / kMaxVisitFactor < max_count) return true;
                                if (!is_in_group || page.records.size() >= max_count || byte_count >= kMaxPageBytes) {
                                  page.next_key = Bytes(key);
                                  return false;
                                }
                                Result<Record> record = load_record(stored_interval, key, value);
                                status.Update(record.status());
                                if (record.ok()) page.records.push_back({Bytes(key), std::move(*record)});
                                byte_count += key.size() + value.size();
                                return record.ok();
                              }));
  if (!status.ok()) return report_error(membership_interval, status);
  return page;
}

Status RecordStore::scan_keys(std::string_view begin, std::string_view end,
                              absl::FunctionRef<bool(std::string_view)> visitor) {
  return storage_.scan(make_storage_key(KeySpace::kKeyIndex, begin), make_storage_key(KeySpace::kKeyIndex, end),
                       [&](std::string_view key, std::string_view /*value*/) { return visitor(key.substr(1)); });
}

Bytes RecordStore::make_listing_key(std::string_view key) { return make_storage_key(KeySpace::kKeyIndex, key); }

bool RecordStore::is_unlisted(std::string_view key) {
  const auto value = storage_.get(make_listing_key(key));
  return value.ok() && !value->has_value();
}

Result<Version> RecordStore::get_latest_version(MembershipInterval membership_interval, std::string_view key) {
  const Result<Record> record = get_latest_record(membership_interval, key);
  if (!record.ok()) return record.status();
  return record->version;
}

Result<Record> RecordStore::get_latest_record(MembershipInterval membership_interval, std::string_view key) {
  membership_interval = get_stored_interval(membership_interval);
  if (const auto staged = staged_.find(StagedKey(membership_interval, key)); staged != staged_.end())
    return staged->second.record;
  return get_record(membership_interval, key);
}

void RecordStore::stage_record(Batch& batch, MembershipInterval membership_interval, std::string_view key,
                               const Record& record, bool is_new_key) {
  membership_interval = get_stored_interval(membership_interval);
  stage_value(batch, membership_interval, key, record);
  const Record previous = track_mutation(batch, {membership_interval, Bytes(key)}, record, is_new_key);
  stage_segment_checks(batch.writes_, key, previous, record);
  // A tombstone needs the entry too: it hides the writes that rank below it, and may not be on a read quorum.
  if (!previous.exists && !is_tail_stripe_key(key)) stage_listing(batch, key);
}

void RecordStore::stage_value(Batch& batch, MembershipInterval membership_interval, std::string_view key,
                              const Record& record) const {
  if (batch.is_empty()) batch.writes_.mutations.reserve(kTypicalMutationCount);
  if (is_format4_enabled_ || !record.is_confirmed) {
    batch.writes_.put(make_record_key(membership_interval, key), encode_record(record));
    return;
  }
  Record plain = record;
  plain.is_confirmed = false;
  batch.writes_.put(make_record_key(membership_interval, key), encode_record(plain));
  batch.writes_.put(make_confirmation_key(membership_interval, key), wire::encode(record.version));
}

void RecordStore::stage_listing(Batch& batch, std::string_view key) { batch.writes_.put(make_listing_key(key), {}); }

void RecordStore::stage_unlisting(Batch& batch, std::string_view key) { batch.writes_.erase(make_listing_key(key)); }

void RecordStore::stage_erasure(Batch& batch, MembershipInterval membership_interval, std::string_view key,
                                bool erase_from_index) {
  membership_interval = get_stored_interval(membership_interval);
  track_mutation(batch, {membership_interval, Bytes(key)}, Record{}, /*is_new_key=*/false);
  batch.writes_.erase(make_record_key(membership_interval, key));
  if (!is_format4_enabled_) batch.writes_.erase(make_confirmation_key(membership_interval, key));
  if (erase_from_index) stage_unlisting(batch, key);
}

void RecordStore::stage_sync_marker(Batch& batch, MembershipInterval membership_interval) const {
  batch.writes_.put(make_storage_key(KeySpace::kSyncMarker, layout_.list_state_ids(membership_interval.group).front()),
                    wire::encode(membership_interval.join_epoch));
}

Status RecordStore::stage_purge(Batch& batch, MembershipInterval membership_interval, Epoch purge_epoch,
                                std::size_t max_count, std::optional<Bytes>& cursor) {
  const GroupId group = membership_interval.group;
  membership_interval = get_stored_interval(membership_interval);
  const ScanRange range = make_purge_range(membership_interval, purge_epoch, max_count, cursor);
  const std::size_t prefix_size = make_tombstone_key(membership_interval, 0, {}).size();
  std::vector<Bytes> keys;
  cursor.reset();
  Status status = storage_.scan(range.begin, range.end, [&](std::string_view key, auto /*value*/) {
    if (keys.size() == max_count) cursor = Bytes(key);
    if (!cursor) keys.emplace_back(key.substr(prefix_size));
    return !cursor;
  });
  for (const Bytes& key : keys) {
    if (!layout_.contains_key(group, key)) continue;
    // A staged record replaces the tombstone, and removes it from the queue.
    if (staged_.contains(StagedKey(membership_interval, key))) continue;
    const Result<Record> record = get_record(membership_interval, key);
    if (!record.ok()) return record.status();
    if (record->is_tombstone() && record->version.epoch < purge_epoch)
      stage_erasure(batch, membership_interval, key, /*erase_from_index=*/true);
  }
  return status;
}

Task<std::vector<Bytes>> RecordStore::list_purged_keys(Runtime& runtime, MembershipInterval membership_interval,
                                                       Epoch purge_epoch, std::size_t max_count,
                                                       std::optional<Bytes> cursor) {
  const MembershipInterval stored_interval = get_stored_interval(membership_interval);
  const std::size_t prefix_size = make_tombstone_key(stored_interval, 0, {}).size();
  const Result<RangeEntries> rows =
      co_await read_range(runtime, storage_, make_purge_range(stored_interval, purge_epoch, max_count, cursor));
  std::vector<Bytes> keys;
  for (const auto& [storage_key, value] : rows.value_or(RangeEntries()))
    keys.push_back(storage_key.substr(prefix_size));
  co_return keys;
}

Record RecordStore::track_mutation(Batch& batch, StagedKey key, const Record& record, bool is_new_key) {
  const auto& [membership_interval, name] = key;
  StagedRecord& staged = staged_[key];
  if (staged.mutation_count == 0 && !is_new_key) {
    Result<Record> previous = get_record(membership_interval, name);
    if (!previous.ok() && std::exchange(is_usage_exact_, false)) UsageCounters::stage_invalidation(batch.writes_);
    staged.record = std::move(previous).value_or(Record{});
  }
  const MembershipInterval key_interval = find_key_interval(layout_, membership_interval, name);
  usage_.replace_record(key_interval, name, staged.record, record);
  if (recount_ && (!recount_->cursor || make_record_key(membership_interval, name) < *recount_->cursor)) {
    recount_->count_record(membership_interval, name, staged.record, -1);
    recount_->count_record(membership_interval, name, record, 1);
  }
  if (staged.record.is_tombstone())
    batch.writes_.erase(make_tombstone_key(membership_interval, staged.record.version.epoch, name));
  if (record.is_tombstone()) batch.writes_.put(make_tombstone_key(membership_interval, record.version.epoch, name), {});
  recent_changes_.add_key(key_interval, name);
  if (handlers_.on_change) handlers_.on_change(batch.writes_, key_interval, name, staged.record, record);
  ++staged.mutation_count;
  batch.staged_keys_.push_back(std::move(key));
  return std::exchange(staged.record, record);
}

// While further mutations are staged, reads go to the storage, which may already show them. Caching this one could
// make a later read return an older record than an earlier read.
void RecordStore::finish_mutation(const StagedKey& key, bool is_durable) {
  const auto staged = staged_.find(key);
  const bool is_last = --staged->second.mutation_count == 0;
  if (is_last && is_durable && staged->second.record.version != Version{}) {
    cache_.store_record(key.first, key.second, std::move(staged->second.record));
  } else {
    cache_.erase_record(key.first, key.second);
  }
  if (is_last) staged_.erase(staged);
}

void RecordStore::confirm_record(MembershipInterval membership_interval, const Bytes& key, Version version) {
  membership_interval = get_stored_interval(membership_interval);
  confirmations_.emplace_back(StagedKey(membership_interval, key), version);
}

void RecordStore::flush_confirmations() {
  if (is_format4_enabled_ && has_confirmation_keys_ && !is_migrating_) migrate_confirmations();
  if (confirmations_.empty() || !std::exchange(are_confirmations_due_, true)) return;
  Batch batch;
  stage_confirmations(batch);
  if (!batch.is_empty()) write_batch(std::move(batch), [](const Status& /*status*/) {});
}

void RecordStore::migrate_confirmations() {
  const Bytes prefix = make_storage_key(KeySpace::kConfirmation);
  std::vector<Bytes> storage_keys;
  const Status status = storage_.scan(prefix, get_prefix_end(prefix), [&](std::string_view key, auto /*value*/) {
    storage_keys.emplace_back(key);
    return storage_keys.size() < kMaxMigratedConfirmationCount;
  });
  has_confirmation_keys_ = !status.ok() || !storage_keys.empty();
  if (storage_keys.empty()) return;
  Batch batch;
  for (const Bytes& storage_key : storage_keys) {
    std::string_view key = std::string_view(storage_key).substr(prefix.size());
    const MembershipInterval membership_interval{consume_key_part<GroupId>(key), consume_key_part<Epoch>(key)};
    const Result<Record> record = get_latest_record(membership_interval, key);
    if (record.ok() && record->is_confirmed) stage_value(batch, membership_interval, key, *record);
    batch.writes_.erase(storage_key);
  }
  is_migrating_ = true;
  write_batch(std::move(batch), [this](const Status& /*status*/) { is_migrating_ = false; });
}

// The flag is in no digest, counter or queue, and may be read before it is durable. So it is not tracked as a mutation.
// Whoever then finds it set, and needs it durable, waits for an empty batch.
void RecordStore::stage_confirmation(Batch& batch, MembershipInterval membership_interval, std::string_view key,
                                     const Record& record) {
  membership_interval = get_stored_interval(membership_interval);
  stage_value(batch, membership_interval, key, record);
  const StagedKey staged_key(membership_interval, key);
  cache_.confirm_record(membership_interval, staged_key.second, record.version);
  if (const auto staged = staged_.find(staged_key); staged != staged_.end()) staged->second.record.is_confirmed = true;
}

void RecordStore::stage_confirmations(Batch& batch) {
  for (const auto& [key, version] : std::exchange(confirmations_, {})) {
    Result<Record> record = get_latest_record(key.first, key.second);
    if (!record.ok() || record->version != version || std::exchange(record->is_confirmed, true)) continue;
    stage_confirmation(batch, key.first, key.second, *record);
  }
  are_confirmations_due_ = false;
}

void RecordStore::write_batch(Batch batch, Storage::WriteCallback on_durable) {
  // A batch that only erases must need no space.
  if (!confirmations_.empty() &&
      std::ranges::count(batch.writes_.mutations, WriteBatch::Kind::kPut, &WriteBatch::Mutation::kind) > 0)
    stage_confirmations(batch);
  usage_.stage_changes(batch.writes_);
  storage_.write(std::move(batch.writes_), [this, keys = std::move(batch.staged_keys_),
                                            on_durable = std::move(on_durable)](const Status& status) mutable {
    for (const StagedKey& key : keys) finish_mutation(key, status.ok());
    on_durable(status);
  });
}

Result<bool> RecordStore::has_sync_marker(MembershipInterval membership_interval) {
  const Result<std::optional<Epoch>> join_epoch = find_sync_marker(membership_interval.group);
  if (!join_epoch.ok()) return join_epoch.status();
  return *join_epoch == membership_interval.join_epoch;
}

Result<std::optional<Epoch>> RecordStore::find_sync_marker(GroupId group) {
  return find_marker(KeySpace::kSyncMarker, group);
}

void RecordStore::stage_vote_marker(Batch& batch, MembershipInterval membership_interval) const {
  batch.writes_.put(make_storage_key(KeySpace::kVoteMarker, layout_.list_state_ids(membership_interval.group).front()),
                    wire::encode(membership_interval.join_epoch));
}

Result<bool> RecordStore::has_vote_marker(MembershipInterval membership_interval) {
  const Result<std::optional<Epoch>> join_epoch = find_marker(KeySpace::kVoteMarker, membership_interval.group);
  if (!join_epoch.ok()) return join_epoch.status();
  return *join_epoch == membership_interval.join_epoch;
}

Result<std::optional<Epoch>> RecordStore::find_marker(KeySpace space, GroupId group) {
  for (const GroupId id : layout_.list_state_ids(group)) {
    const auto value = storage_.get(make_storage_key(space, id));
    if (!value.ok()) return value.status();
    if (value->has_value()) return wire::decode<Epoch>(value->value_or(""));
  }
  return std::nullopt;
}

Result<std::optional<MembershipInterval>> RecordStore::find_membership_interval(MembershipInterval begin) {
  return parse_first_interval(storage_.collect_entries(make_interval_search_range(begin)));
}

Task<Result<std::optional<MembershipInterval>>> RecordStore::read_next_interval(Runtime& runtime,
                                                                                MembershipInterval begin) {
  const Result<RangeEntries> rows = co_await read_range(runtime, storage_, make_interval_search_range(begin));
  co_return parse_first_interval(rows);
}

std::optional<Epoch> RecordStore::get_min_staged_epoch() const {
  std::optional<Epoch> result;
  for (const auto& [key, staged] : staged_) {  // A minimum does not depend on the iteration order.
    result = std::min(result.value_or(staged.record.version.epoch), staged.record.version.epoch);
  }
  return result;
}

}  // namespace tierq
