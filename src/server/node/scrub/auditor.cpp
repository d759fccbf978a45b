#include "server/node/scrub/auditor.h"

#include "base/codec.h"
#include "runtime/storage_keys.h"
#include "server/node/index_prefetch.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

// Records that stay unreadable for this many attempts are lost, whatever the error is.
constexpr int kMaxAttemptCount = 12;
constexpr Duration kRetryDelay = 5s;

Bytes make_progress_key(std::uint8_t disk_index) { return make_storage_key(KeySpace::kAuditProgress, disk_index); }

// The members compare only their records, so nothing else restores a key that the listing index has lost.
Task<> restore_listing_index(NodeState node, const Membership& membership, std::vector<KeyedRecord> records) {
  std::erase_if(records,
                [](const KeyedRecord& entry) { return !entry.record.exists || is_tail_stripe_key(entry.key); });
  std::vector<Bytes> storage_keys;
  storage_keys.reserve(records.size());
  for (const KeyedRecord& entry : records) storage_keys.push_back(RecordStore::make_listing_key(entry.key));
  co_await prefetch_index_keys(node, std::move(storage_keys));
  RecordStore::Batch batch;
  for (const KeyedRecord& entry : records) {
    if (!node.records.is_unlisted(entry.key)) continue;
    const Result<Record> latest = node.records.get_latest_record(membership.membership_interval, entry.key);
    if (latest.ok() && latest->exists) RecordStore::stage_listing(batch, entry.key);
  }
  if (batch.is_empty()) co_return;
  node.runtime.get_logger().warn("restoring keys of group {} that the listing index lacked",
                                 membership.membership_interval.group);
  node.records.write_batch(std::move(batch), [](const Status& /*status*/) {});
}

}  // namespace

Auditor::Auditor(NodeState node, GroupMerger& merger, std::function<void()> on_finished)
    : node_(node), merger_(merger), on_finished_(std::move(on_finished)), signal_(node.runtime) {
  add_disks();
  // Earlier releases could lose entries of the listing index. This batch precedes the one that updates the counters.
  if (!UsageCounters::has_current_format(node_.storage) &&
      node_.records.find_membership_interval({}).value_or(std::nullopt)) {
    for (Progress& progress : progress_) progress.is_finished = true;
    request_full_audit();
  }
  tasks_.spawn(run_audits());
}

void Auditor::add_disks() {
  for (auto index = static_cast<std::uint8_t>(progress_.size()); index < node_.disks.get_disk_count(); ++index) {
    const std::optional<Bytes> value = node_.storage.get(make_progress_key(index)).value_or(std::nullopt);
    progress_.push_back(wire::decode<Progress>(value.value_or("")).value_or(Progress{}));
  }
  signal_.notify();
}

void Auditor::request_full_audit() {
  WriteBatch batch;
  for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index) {
    if (!progress_[index].is_finished) continue;
    progress_[index] = {.next_group = 0};
    stage_progress(batch, index);
  }
  node_.storage.write(std::move(batch));
  signal_.notify();
}

void Auditor::stage_full_audit(WriteBatch& batch, std::uint8_t disk_count) {
  for (std::uint8_t index = 0; index < disk_count; ++index)
    batch.put(make_progress_key(index), wire::encode(Progress{.next_group = 0}));
}

void Auditor::stage_catalog_audit(WriteBatch& batch, std::uint8_t disk_index) {
  Progress& progress = progress_[disk_index];
  if (!progress.is_finished && !progress.last_shard) return;
  progress = {};
  stage_progress(batch, disk_index);
}

void Auditor::stage_progress(WriteBatch& batch, std::uint8_t disk_index) const {
  batch.put(make_progress_key(disk_index), wire::encode(progress_[disk_index]));
}

Task<> Auditor::run_audits() {
  co_await sleep_for(node_.runtime, 0s);  // The membership table is filled first.
  while (true) {
    for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index) {
      co_await audit_records(index);
      co_await audit_catalog(index);
    }
    co_await signal_.wait();
  }
}

Task<> Auditor::audit_records(std::uint8_t disk_index) {
  std::optional<GroupId>& next_group = progress_[disk_index].next_group;
  if (!next_group || node_.disks.is_failed(disk_index)) co_return;
  // A split ends the listed memberships. The new halves have higher ids than all of those.
  const SplitState& split = node_.maps.get_map().split;
  for (std::optional<std::uint8_t> split_count; std::exchange(split_count, split.count) != split.count;) {
    for (const MembershipPtr& membership : node_.memberships.list_memberships()) {
      if (membership->disk_index != disk_index || membership->membership_interval.group < next_group) continue;
      co_await audit_group(membership);
      // The membership table omits the groups of a failed disk, which can rejoin with them.
      if (node_.disks.is_failed(disk_index)) co_return;
      if (split_count != split.count) break;
      next_group = membership->membership_interval.group + 1;
      WriteBatch batch;
      stage_progress(batch, disk_index);
      node_.storage.write(std::move(batch));
    }
  }
  next_group.reset();
}

Task<> Auditor::audit_group(MembershipPtr membership) {
  Status read_status;
  for (int attempt = 0; attempt < kMaxAttemptCount && membership->is_current; ++attempt) {
    if (attempt > 0) co_await sleep_for(node_.runtime, kRetryDelay);
    Status merge_status;
    if (membership->is_synced()) merge_status = co_await merger_.merge_group(membership, MergeScope::kEveryRecord);
    read_status = co_await check_shards(*membership);
    if (merge_status.ok() && read_status.ok()) co_return;
  }
  if (!read_status.ok()) node_.memberships.fail_disk(membership->membership_interval, read_status);
}

// It also counts the records. The count is exact if the stored summary is the same before and after.
Task<Status> Auditor::check_shards(Membership& membership) {
  const MembershipInterval membership_interval = membership.membership_interval;
  const MembershipIntervalSummary stored =
      node_.records.get_usage().get_membership_interval_summary(membership_interval);
  if (Status status = co_await node_.write_records({}); !status.ok()) co_return status;
  UsageCounters counters;
  for (std::optional<Bytes> begin = Bytes(); begin && membership.is_current;) {
    co_await prefetch_page_checks(node_, membership, *begin);
    if (!membership.is_current) break;
    Result<RecordPage> page = node_.records.scan_records(membership_interval, *begin, kStepSize);
    if (!page.ok()) co_return page.status();
    WriteBatch batch;
    for (const auto& [key, record] : page->records) {
      counters.count_record(membership_interval, key, record, 1);
      if (node_.memberships.recheck_record(membership, key, record))
        node_.dirty_keys.stage_key(batch, membership.disk_index, key);
    }
    if (!batch.mutations.empty()) node_.storage.write(std::move(batch));
    co_await restore_listing_index(node_, membership, std::move(page->records));
    begin = page->next_key;
    co_await sleep_for(node_.runtime, kSlowStepInterval);
  }
  const MembershipIntervalSummary counted = counters.get_membership_interval_summary(membership_interval);
  if (membership.is_current && counted != stored &&
      node_.records.get_usage().get_membership_interval_summary(membership_interval) == stored) {
    node_.runtime.get_logger().error("group {} has {} records, but its summary counts {}", membership_interval.group,
                                     counted.record_count, stored.record_count);
    node_.records.correct_summary(membership_interval, counters);
  }
  co_return absl::OkStatus();
}

Task<> Auditor::audit_catalog(std::uint8_t disk_index) {
  while (!progress_[disk_index].is_finished && !node_.disks.is_failed(disk_index)) {
    const auto entries = co_await node_.disks.scan_catalog(disk_index, progress_[disk_index].last_shard, kStepSize);
    if (!entries.ok()) co_return;
    std::vector<Bytes> keys;
    for (const CatalogEntry& entry : *entries) keys.push_back(entry.id.key);
    co_await prefetch_records(node_, std::move(keys));
    if (node_.disks.is_failed(disk_index)) co_return;
    Progress& progress = progress_[disk_index];
    const bool was_empty = entries->empty() && !progress.last_shard;
    WriteBatch batch;
    for (const CatalogEntry& entry : *entries) {
      if (!node_.memberships.is_current_shard(disk_index, entry.id))
        node_.dirty_keys.stage_key(batch, disk_index, entry.id.key);
    }
    progress = entries->empty() ? Progress{.is_finished = true} : Progress{.last_shard = entries->back().id};
    stage_progress(batch, disk_index);
    node_.storage.write(std::move(batch));
    if (was_empty) co_return;
    if (progress.is_finished) on_finished_();
    co_await sleep_for(node_.runtime, kSlowStepInterval);
  }
}

}  // namespace tierq
