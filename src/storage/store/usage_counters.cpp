#include "storage/store/usage_counters.h"

#include "base/codec.h"
#include "base/random.h"
#include "runtime/storage_keys.h"
#include "storage/store/dirty_flag.h"
#include "storage/store/key_kind.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// Changes with the encoding of the counters or the meaning of the digest. The counters of storage format 2 are not
// trusted either, because they can include records that were lost with a table.
constexpr std::string_view kMarkerValue = "5";

// Of version 0.7.0, which took the metadata of some proposals for a credit.
constexpr std::string_view kEarlierMarkerValue = "4";

Bytes make_marker_value(std::uint8_t split_count, std::string_view version = kMarkerValue) {
  return Bytes(version) + (split_count == 0 ? "" : "/" + std::to_string(split_count));
}

bool is_valid_marker(std::string_view value, std::uint8_t split_count) {
  return value == make_marker_value(split_count) || value == make_marker_value(split_count, kEarlierMarkerValue);
}

// The four kinds of keys differ in length.
Bytes make_marker_key() { return make_storage_key(KeySpace::kUsage); }
Bytes make_counter_key(TenantId tenant) { return make_storage_key(KeySpace::kUsage, tenant); }
Bytes make_counter_key(MembershipInterval membership_interval) {
  return make_storage_key(KeySpace::kUsage, membership_interval.group, membership_interval.join_epoch);
}
Bytes make_counter_key(MembershipInterval membership_interval, TenantId tenant) {
  return make_storage_key(KeySpace::kUsage, membership_interval.group, membership_interval.join_epoch, tenant);
}

// The metadata of other tombstones, such as a proposal, can start with the credit's tag.
std::int64_t get_credit_bytes(std::string_view key, const Record& record) {
  const KeyKind kind = get_key_kind(key);
  if (kind != KeyKind::kObject && kind != KeyKind::kUpload) return 0;
  return find_credit(record).value_or(TombstoneCredit()).garbage_bytes;
}

StorageUsage measure_record(std::string_view key, const Record& record) {
  if (!record.exists) return {.byte_count = get_quota_bytes(key, record)};
  const KeyKind kind = get_key_kind(key);
  const Layout& layout = record.layout;
  const std::uint32_t last_stripe = layout.get_stripe_count() - 1;
  const std::uint64_t slot_bytes =
      (last_stripe * layout.get_modeled_shard_size(0)) + layout.get_modeled_shard_size(last_stripe);
  return {.object_count = kind == KeyKind::kNativeObject || kind == KeyKind::kObject ? 1 : 0,
          .byte_count = get_quota_bytes(key, record),
          .shard_bytes = static_cast<std::int64_t>(slot_bytes * layout.get_shard_count())};
}

template <typename Id>
auto& change_counter(auto& counters, std::vector<Id>& changed_ids, Id id) {
  if (changed_ids.empty() || changed_ids.back() != id) changed_ids.push_back(id);
  return counters[id];
}

template <typename Counter>
bool decode_counter(std::string_view value, Counter& counter) {
  const std::optional<Counter> decoded = wire::decode<Counter>(value);
  counter = decoded.value_or(Counter{});
  return decoded.has_value();
}

template <typename Id>
void stage_counters(WriteBatch& batch, auto& counters, std::vector<Id>& changed_ids) {
  std::ranges::sort(changed_ids);
  changed_ids.erase(std::ranges::unique(changed_ids).begin(), changed_ids.end());
  for (const Id id : changed_ids) {
    if (const auto& counter = counters[id]; counter != std::remove_cvref_t<decltype(counter)>{}) {
      batch.put(make_counter_key(id), wire::encode(counter));
    } else {
      batch.erase(make_counter_key(id));
      counters.erase(id);
    }
  }
  changed_ids.clear();
}

}  // namespace

// A head counts the bytes of its tail stripes, so a write that is abandoned or replaced takes nothing from the quota.
std::int64_t get_quota_bytes(std::string_view key, const Record& record) {
  if (key.size() < sizeof(TenantId) || is_tail_stripe_key(key)) return 0;
  if (!record.exists) return -get_credit_bytes(key, record);
  if (const std::optional<CollectionEntry> entry = find_collection_entry(key, record)) return -entry->garbage_bytes;
  return static_cast<std::int64_t>(record.get_object_layout().modeled_size);
}

std::pair<TenantId, std::int64_t> get_ledger_count(std::string_view key, const Record& record) {
  if (key.size() < sizeof(TenantId)) return {};
  std::string_view client_key = key;
  const auto tenant = consume_key_part<TenantId>(client_key);
  if (const std::optional<DirtyFlagKind> kind = find_dirty_flag_kind(client_key))
    return {get_flag_counter_id(tenant, *kind), record.exists ? 1 : 0};
  return {tenant, get_quota_bytes(key, record)};
}

void MembershipIntervalBytes::add_bytes(TenantId tenant, std::int64_t change) {
  if (tenant < kFirstFlagCounterId) byte_count += change;
  checksum += static_cast<std::uint64_t>(change) * mix_bits(tenant);
  std::int64_t& tenant_bytes = tenants[tenant];
  tenant_bytes += change;
  if (tenant_bytes == 0) tenants.erase(tenant);
}

bool UsageCounters::has_current_format(Storage& storage) {
  return storage.get(make_marker_key()).value_or(std::nullopt).value_or("").starts_with(kMarkerValue);
}

bool UsageCounters::has_counters(Storage& storage, std::uint8_t split_count) {
  return is_valid_marker(storage.get(make_marker_key()).value_or(std::nullopt).value_or(""), split_count);
}

bool UsageCounters::load_counters(Storage& storage, std::uint8_t split_count) {
  bool is_valid = false;
  const Status status =
      storage.scan(make_marker_key(), get_prefix_end(make_marker_key()), [&](std::string_view key, auto value) {
        key.remove_prefix(1);
        if (key.empty()) {
          is_valid = is_valid_marker(value, split_count);
        } else if (is_valid && key.size() == sizeof(TenantId)) {
          is_valid = decode_counter(value, tenants_[consume_key_part<TenantId>(key)]);
        } else if (is_valid && key.size() == sizeof(GroupId) + sizeof(Epoch)) {
          is_valid = decode_counter(
              value,
              membership_intervals_[MembershipInterval{consume_key_part<GroupId>(key), consume_key_part<Epoch>(key)}]);
        } else if (is_valid && key.size() == sizeof(GroupId) + sizeof(Epoch) + sizeof(TenantId)) {
          const MembershipInterval membership_interval{consume_key_part<GroupId>(key), consume_key_part<Epoch>(key)};
          std::int64_t byte_count = 0;
          is_valid = decode_counter(value, byte_count);
          membership_interval_bytes_[membership_interval].add_bytes(consume_key_part<TenantId>(key), byte_count);
        } else {
          is_valid = false;
        }
        return is_valid;
      });
  // An earlier program has stored no counters by both membership interval and tenant.
  is_valid = is_valid && std::ranges::all_of(membership_intervals_, [this](const auto& entry) {
               return entry.second.usage.byte_count == get_membership_interval_bytes(entry.first).byte_count;
             });
  if (!status.ok() || !is_valid) *this = {};
  return status.ok() && is_valid;
}

void UsageCounters::count_record(MembershipInterval membership_interval, std::string_view key, const Record& record,
                                 std::int64_t factor) {
  if (record.version == Version{}) return;
  MembershipIntervalSummary& summary =
      change_counter(membership_intervals_, changed_membership_intervals_, membership_interval);
  summary.record_count += factor;
  summary.digests.add_record(key, record, factor);
  if ((!record.exists && get_credit_bytes(key, record) == 0) || key.size() < sizeof(TenantId)) return;
  add_usage(membership_interval, key, measure_record(key, record), get_ledger_count(key, record), factor);
}

void UsageCounters::replace_record(MembershipInterval membership_interval, std::string_view key, const Record& previous,
                                   const Record& record) {
  const auto is_counted = [](const Record& candidate) { return candidate.exists && candidate.version != Version{}; };
  if (!is_counted(previous) || !is_counted(record) || measure_record(key, previous) != measure_record(key, record)) {
    count_record(membership_interval, key, previous, -1);
    count_record(membership_interval, key, record, 1);
    return;
  }
  RecordDigests& digests =
      change_counter(membership_intervals_, changed_membership_intervals_, membership_interval).digests;
  digests.add_record(key, previous, -1);
  digests.add_record(key, record, 1);
}

void UsageCounters::uncount_false_credit(MembershipInterval membership_interval, std::string_view key,
                                         const Record& record) {
  const std::int64_t byte_count =
      find_credit(record).value_or(TombstoneCredit()).garbage_bytes - get_credit_bytes(key, record);
  if (byte_count == 0) return;
  add_usage(membership_interval, key, {.byte_count = byte_count}, {get_ledger_count(key, record).first, byte_count}, 1);
}

void UsageCounters::add_usage(MembershipInterval membership_interval, std::string_view key, const StorageUsage& usage,
                              std::pair<TenantId, std::int64_t> ledger_count, std::int64_t factor) {
  const auto [counter_id, amount] = ledger_count;
  const auto tenant = consume_key_part<TenantId>(key);
  change_counter(membership_intervals_, changed_membership_intervals_, membership_interval)
      .usage.add_usage(usage, factor);
  change_counter(tenants_, changed_tenants_, tenant).add_usage(usage, factor);
  if (amount == 0) return;
  MembershipIntervalBytes& bytes = membership_interval_bytes_[membership_interval];
  bytes.add_bytes(counter_id, factor * amount);
  if (bytes.tenants.empty()) membership_interval_bytes_.erase(membership_interval);
  if (const std::pair id(membership_interval, counter_id); changed_bytes_.empty() || changed_bytes_.back() != id)
    changed_bytes_.push_back(id);
}

void UsageCounters::copy_membership_interval_counters(MembershipInterval membership_interval,
                                                      const UsageCounters& source) {
  change_counter(membership_intervals_, changed_membership_intervals_, membership_interval) =
      source.get_membership_interval_summary(membership_interval);
  membership_interval_bytes_.erase(membership_interval);
  if (const MembershipIntervalBytes& bytes = source.get_membership_interval_bytes(membership_interval);
      !bytes.tenants.empty())
    membership_interval_bytes_[membership_interval] = bytes;
}

void UsageCounters::stage_changes(WriteBatch& batch) {
  stage_counters(batch, membership_intervals_, changed_membership_intervals_);
  stage_counters(batch, tenants_, changed_tenants_);
  std::ranges::sort(changed_bytes_);
  changed_bytes_.erase(std::ranges::unique(changed_bytes_).begin(), changed_bytes_.end());
  for (const auto& [membership_interval, tenant] : changed_bytes_) {
    const auto& byte_counts = get_membership_interval_bytes(membership_interval).tenants;
    if (const auto entry = byte_counts.find(tenant); entry != byte_counts.end()) {
      batch.put(make_counter_key(membership_interval, tenant), wire::encode(entry->second));
    } else {
      batch.erase(make_counter_key(membership_interval, tenant));
    }
  }
  changed_bytes_.clear();
}

void UsageCounters::stage_all(WriteBatch& batch, std::uint8_t split_count) {
  batch.erase_range(make_marker_key(), get_prefix_end(make_marker_key()));
  batch.put(make_marker_key(), make_marker_value(split_count));
  discard_changes();
  for (const auto& [id, summary] : membership_intervals_) changed_membership_intervals_.push_back(id);
  for (const auto& [id, usage] : tenants_) changed_tenants_.push_back(id);
  for (const auto& [id, bytes] : membership_interval_bytes_) {
    for (const auto& [tenant, byte_count] : bytes.tenants) changed_bytes_.emplace_back(id, tenant);
  }
  stage_changes(batch);
  changed_bytes_.shrink_to_fit();
}

void UsageCounters::discard_changes() {
  changed_membership_intervals_.clear();
  changed_tenants_.clear();
  changed_bytes_.clear();
}

void UsageCounters::stage_invalidation(WriteBatch& batch) { batch.erase(make_marker_key()); }

MembershipIntervalSummary UsageCounters::get_membership_interval_summary(MembershipInterval membership_interval) const {
  const auto entry = membership_intervals_.find(membership_interval);
  return entry == membership_intervals_.end() ? MembershipIntervalSummary{} : entry->second;
}

const MembershipIntervalBytes& UsageCounters::get_membership_interval_bytes(
    MembershipInterval membership_interval) const {
  static const MembershipIntervalBytes kNoBytes;
  const auto entry = membership_interval_bytes_.find(membership_interval);
  return entry == membership_interval_bytes_.end() ? kNoBytes : entry->second;
}

std::vector<TenantStorageUsage> UsageCounters::list_tenant_usage() const {
  std::vector<TenantStorageUsage> list;
  list.reserve(tenants_.size());
  for (const auto& [tenant, usage] : tenants_) list.push_back({tenant, usage});
  return list;
}

}  // namespace tierq
