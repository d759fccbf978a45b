#include "server/node/sweeper.h"

#include "runtime/concurrent_loop.h"

namespace tierq {
namespace {

// Merges that start together share their packets and wake-ups, which are most of the cost of equal digests.
constexpr std::size_t kMergeBatchSize = 8;

constexpr Duration kLookupTimeout = 1s;

constexpr Duration kCatchUpPollInterval = 1s;

// The pause after an early collection is at least this multiple of its duration, which bounds its share of the CPU.
constexpr int kPauseFactor = 9;

}  // namespace

Sweeper::Sweeper(NodeState node, GroupMerger& merger, Collector& collector, const ShardInventory& inventory,
                 Auditor& auditor)
    : node_(node),
      merger_(merger),
      collector_(collector),
      inventory_(inventory),
      auditor_(auditor),
      notices_(node.maps),
      sweep_signal_(node.runtime),
      collection_signal_(node.runtime) {
  tasks_.spawn(run_sweeps());
  tasks_.spawn(run_early_collections());
}

void Sweeper::handle_map_change(const MapChanges& changes) {
  const ClusterMap& map = node_.maps.get_map();
  for (const GroupId group : changes.groups) update_holder_count(group);
  if (changes.is_replaced) {
    for (GroupId group = 0; group < map.groups.size(); ++group) update_holder_count(group);
  }
  const bool may_have_changed = changes.is_replaced || std::ranges::count(changes.nodes, node_.config.id) > 0;
  if (may_have_changed && map.epoch > map.creation_epoch) collection_signal_.notify();
}

void Sweeper::update_holder_count(GroupId group_id) {
  const Group& group = node_.maps.get_map().groups[group_id];
  std::size_t count = group.find_slot(node_.config.id) ? 1 : 0;
  for (const Backfill& backfill : group.backfills) count += backfill.source.node == node_.config.id ? 1 : 0;
  if (const auto previous = holder_counts_.extract(group_id); previous && count < previous.mapped())
    collection_signal_.notify();
  if (count > 0) holder_counts_.emplace(group_id, count);
}

Task<> Sweeper::run_sweeps() {
  const Duration interval = node_.config.sweep_interval;
  while (true) {
    co_await sweep_signal_.wait_until(node_.runtime.now() +
                                      node_.runtime.get_random().draw_duration(interval / 2, interval));
    auditor_.resume_audits();
    co_await merge_groups();
    co_await collect_garbage();
  }
}

Task<> Sweeper::run_early_collections() {
  const Duration delay = node_.config.collection_delay;
  while (true) {
    co_await collection_signal_.wait();
    // A shard looks current until the member has the record that replaced it.
    const TimePoint deadline = node_.runtime.now() + delay;
    do {
      co_await sleep_for(node_.runtime, kCatchUpPollInterval);
    } while (is_catching_up() && node_.runtime.now() < deadline);

    const TimePoint start = node_.runtime.now();
    co_await collect_garbage();
    // Within `delay`, another collection would only queue the same releases again.
    co_await sleep_for(node_.runtime, std::max(delay, kPauseFactor * (node_.runtime.now() - start)));
  }
}

bool Sweeper::is_catching_up() const {
  return !std::ranges::all_of(node_.memberships.get_memberships(),
                              [](const auto& entry) { return entry.second->is_synced(); });
}

// One at a time, because each starts a generation of the review queue.
Task<> Sweeper::collect_garbage() {
  while (!inventory_.has_replayed_queue() || std::exchange(is_collecting_, true))
    co_await sleep_for(node_.runtime, kCatchUpPollInterval);
  co_await erase_ended_tenures();
  co_await review_keys();
  is_collecting_ = false;
}

Task<> Sweeper::merge_groups() {
  const std::vector<MembershipPtr> memberships = node_.memberships.list_memberships();
  for (std::size_t first = 0; first < memberships.size(); first += kMergeBatchSize) {
    const std::size_t count = std::min(kMergeBatchSize, memberships.size() - first);
    const auto merge_item = [&](std::size_t index) { return merge_if_synced(memberships[first + index]); };
    (co_await run_concurrently(node_.runtime, count, count, merge_item)).IgnoreError();
    co_await sleep_for(node_.runtime, count * kStepInterval);
  }
}

// A failure must not keep the other groups from merging.
Task<Status> Sweeper::merge_if_synced(MembershipPtr membership) {
  if (membership->is_current && membership->is_synced()) (co_await merger_.merge_group(membership)).IgnoreError();
  co_return absl::OkStatus();
}

Task<> Sweeper::erase_ended_tenures() {
  Tenure begin;
  while (const std::optional<Tenure> tenure = node_.records.find_tenure(begin).value_or(std::nullopt)) {
    // The map decides, not the membership table, which also omits the groups of a disk that has just failed.
    const Group& group = node_.maps.get_map().groups.at(tenure->group);
    const std::optional<std::size_t> slot = group.find_slot(node_.config.id);
    const bool has_ended = !slot || group.join_epochs[*slot] != tenure->join_epoch;
    // The records stay until their replacement is whole, because the tenure may yet be resumed.
    const bool is_source = std::ranges::any_of(
        group.backfills, [&](const Backfill& backfill) { return backfill.source.node == node_.config.id; });
    if (has_ended && !is_source) co_await erase_tenure(*tenure);
    begin = {tenure->group, tenure->join_epoch + 1};
  }
}

Task<> Sweeper::erase_tenure(Tenure tenure) {
  for (std::optional<Bytes> begin = Bytes(); begin;) {
    const Result<RecordPage> page = node_.records.scan_records(tenure, *begin, kStepSize);
    if (!page.ok()) co_return;
    const Membership* current = node_.memberships.find_membership(tenure.group);
    RecordStore::Batch batch;
    for (const KeyedRecord& entry : page->records) {
      const Result<Version> current_version =
          current == nullptr ? Version{} : node_.records.get_latest_version(current->tenure, entry.key);
      node_.records.stage_erasure(batch, tenure, entry.key, current_version.ok() && *current_version == Version{});
    }
    node_.records.write_batch(std::move(batch), [](const Status& /*status*/) {});
    begin = page->next_key;
    co_await sleep_for(node_.runtime, kStepInterval);
  }
  node_.records.get_recent_changes().clear_tenure(tenure);
}

Task<> Sweeper::review_keys() {
  node_.reviews.start_generation();
  if (!(co_await node_.write_records({})).ok()) co_return;
  for (std::optional<ReviewQueue::Entry> previous;; co_await sleep_for(node_.runtime, kStepInterval)) {
    const Result<std::vector<ReviewQueue::Entry>> entries = node_.reviews.scan_entries(previous, kStepSize);
    if (!entries.ok() || entries->empty()) co_return;
    WriteBatch batch;
    std::vector<std::pair<std::uint8_t, const Bytes*>> unresolved;
    std::size_t review_count = 0;
    for (const ReviewQueue::Entry& entry : *entries) {
      for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index) {
        if (entry.disk_index != index && entry.disk_index != ReviewQueue::kEveryDisk) continue;
        if (!co_await review_key(index, entry.key)) unresolved.emplace_back(index, &entry.key);
        ++review_count;
      }
      ReviewQueue::stage_removal(batch, entry);
      previous = entry;
      if (review_count >= kStepSize) break;
    }
    for (const auto& [index, key] : unresolved) {
      // A failed disk has no member, and would keep its keys in the queue for good.
      node_.disks.is_failed(index) ? auditor_.stage_catalog_audit(batch, index)
                                   : node_.reviews.stage_key(batch, index, *key);
    }
    node_.storage.write(std::move(batch));
  }
}

Task<bool> Sweeper::review_key(std::uint8_t disk_index, const Bytes& key) {
  if (node_.disks.is_failed(disk_index)) co_return false;
  Result<std::vector<CatalogEntry>> entries = node_.disks.list_shards(disk_index, key);
  if (!entries.ok()) co_return false;
  bool is_resolved = has_own_shards(disk_index, key);

  // The stripes of one version share one decision, but only while nothing suspends: the map may change meanwhile.
  std::vector<CatalogEntry>& shards = *entries;
  const auto get_name = [](const CatalogEntry& entry) { return std::pair(entry.id.version, entry.id.shard_index); };
  std::ranges::sort(shards, {}, [&](const CatalogEntry& entry) { return std::pair(get_name(entry), entry.id.stripe); });
  for (auto first = shards.begin(), last = first; first != shards.end(); first = last) {
    last = std::ranges::upper_bound(first, shards.end(), get_name(*first), {}, get_name);
    const ShardId& id = first->id;
    if (node_.memberships.is_current_shard(disk_index, id)) continue;
    const ShardAction action = co_await choose_action(disk_index, id);
    is_resolved = is_resolved && action == ShardAction::kErase;
    if (action == ShardAction::kRelease) {
      const KnownShard shards_to_erase{id.version, id.shard_index, id.stripe, (last - 1)->id.stripe - id.stripe + 1};
      collector_.enqueue_release({.key = id.key, .disk_index = disk_index, .shard = shards_to_erase});
    } else if (action == ShardAction::kErase) {
      WriteBatch batch;
      std::for_each(first, last, [&](const CatalogEntry& entry) {
        node_.disks.get_shards(disk_index).stage_erasure(batch, entry.id);
      });
      node_.storage.write(std::move(batch));
    }
  }
  co_return is_resolved;
}

// Whether the disk lacks no shard of `key` that it should have as a member. One that it lacks is listed as missing.
bool Sweeper::has_own_shards(std::uint8_t disk_index, const Bytes& key) {
  Membership* membership = node_.memberships.find_membership(node_.memberships.locate_key(key).get_group());
  if (membership == nullptr || membership->disk_index != disk_index) return true;
  const Result<Record> record = node_.records.get_record(membership->tenure, key);
  return record.ok() && !node_.memberships.recheck_record(*membership, key, *record);
}

// A substitute can be removed once no member reports that it depends on it, and a member that missed both a commit and
// its notice does not know that it does.
void Sweeper::notify_lacking_member(const ShardId& id, const Lookup& lookup) {
  const ClusterMap& map = node_.maps.get_map();
  const KeyLocation location = node_.memberships.locate_key(id.key);
  if (!map.nodes[node_.config.id].draining || id.shard_index >= kGroupSize ||
      map.groups[location.get_group()].has_backfill(location.get_slot(id.shard_index))) {
    return;
  }
  if (!lookup.shards[id.shard_index].value_or(ShardStatus{}).present)
    notices_.report_stale_group(location.get_member(map, id.shard_index).node, location.get_group());
}

Task<Sweeper::ShardAction> Sweeper::choose_action(std::uint8_t disk_index, const ShardId& id) {
  const ClusterMap& map = node_.maps.get_map();
  const GroupId group = node_.memberships.locate_key(id.key).get_group();
  if (node_.memberships.is_assigned_disk(disk_index, id)) {
    const Membership* membership = node_.memberships.find_membership(group);
    if (membership == nullptr) co_return ShardAction::kKeep;
    const Result<Version> own_version = node_.records.get_latest_version(membership->tenure, id.key);
    if (!own_version.ok() || *own_version == id.version) co_return ShardAction::kKeep;
    if (*own_version < id.version && id.version.epoch >= map.min_write_epoch)
      co_return ShardAction::kKeep;  // Being written.
  }

  const Result<Lookup> lookup = co_await look_up_record(
      node_.maps, id.key, {.goal = LookupGoal::kAllMembers, .deadline = node_.runtime.now() + kLookupTimeout});
  if (!lookup.ok() || lookup->group_epoch != map.get_group_epoch(group)) co_return ShardAction::kKeep;
  const Record& record = lookup->record;
  const Version base = record.get_rank().position.base;
  if (base > id.version) {
    if (co_await collector_.is_collected_elsewhere(id)) co_return ShardAction::kErase;
    collector_.enqueue_release({id.key, base, disk_index});
    co_return ShardAction::kKeep;
  }
  // A plain write between `base` and a conditional write's version still ranks above that write.
  if (record.version > id.version)
    co_return id.version == base || id.version.epoch < lookup->settled_epoch ? ShardAction::kRelease
                                                                             : ShardAction::kKeep;
  if (record.version < id.version)
    co_return id.version.epoch < lookup->settled_epoch ? ShardAction::kErase : ShardAction::kKeep;

  notify_lacking_member(id, *lookup);
  const bool is_whole = std::all_of(
      lookup->shards.begin(), lookup->shards.begin() + static_cast<std::ptrdiff_t>(record.layout.get_shard_count()),
      [](const std::optional<ShardStatus>& shard) { return shard && shard->present; });
  co_return is_whole && !node_.memberships.is_assigned_disk(disk_index, id) ? ShardAction::kErase : ShardAction::kKeep;
}

}  // namespace tierq
