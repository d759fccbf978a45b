#include "server/node/sweeper.h"

namespace tierq {
namespace {

// The sweep works in small steps, so that it does not hold the event loop.
constexpr std::size_t kPageSize = 64;
constexpr Duration kStepInterval = 2ms;
constexpr Duration kLookupTimeout = 1s;

constexpr Duration kCatchUpPollInterval = 1s;

// The pause after an early collection is at least this multiple of its duration, which bounds its share of the CPU.
constexpr int kPauseFactor = 9;

}  // namespace

Sweeper::Sweeper(NodeState node, GroupMerger& merger, Collector& collector)
    : node_(node),
      merger_(merger),
      collector_(collector),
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

Task<> Sweeper::collect_garbage() {
  co_await erase_ended_tenures();
  for (std::uint8_t disk_index = 0; disk_index < node_.disks.get_disk_count(); ++disk_index)
    co_await sweep_disk(disk_index);
}

Task<> Sweeper::merge_groups() {
  const auto& memberships = node_.memberships.get_memberships();
  for (auto position = memberships.begin(); position != memberships.end();) {
    const MembershipPtr membership = position->second;
    if (membership->is_synced()) (co_await merger_.merge_group(membership, /*check_all_shards=*/true)).IgnoreError();
    co_await sleep_for(node_.runtime, kStepInterval);
    position = memberships.upper_bound(membership->tenure.group);
  }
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
    const Result<RecordPage> page = node_.records.scan_records(tenure, *begin, kPageSize);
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
}

Task<> Sweeper::sweep_disk(std::uint8_t disk_index) {
  ShardStore& shards = node_.disks.get_shards(disk_index);
  std::optional<ShardId> previous;
  while (!node_.disks.is_failed(disk_index)) {
    const auto entries = node_.disks.scan_catalog(disk_index, previous, kPageSize);
    if (!entries.ok() || entries->empty()) co_return;

    // The stripes of one version share one decision, but only while nothing suspends: the map may change meanwhile.
    for (auto first = entries->begin(); first != entries->end();) {
      const auto last = std::find_if(first, entries->end(), [&](const CatalogEntry& entry) {
        return entry.id.version != first->id.version || entry.id.shard_index != first->id.shard_index ||
               entry.id.key != first->id.key;
      });
      const ShardAction action = co_await choose_action(disk_index, first->id);
      if (action == ShardAction::kRelease) {
        const ShardId& id = first->id;
        const KnownShard shards_to_erase{id.version, id.shard_index, id.stripe, (last - 1)->id.stripe - id.stripe + 1};
        collector_.enqueue_release({.key = id.key, .disk_index = disk_index, .shard = shards_to_erase});
      } else if (action == ShardAction::kErase) {
        WriteBatch batch;
        std::for_each(first, last, [&](const CatalogEntry& entry) { shards.stage_erasure(batch, entry.id); });
        node_.storage.write(std::move(batch));
      }
      first = last;
    }
    previous = entries->back().id;
    co_await sleep_for(node_.runtime, kStepInterval);
  }
}

bool Sweeper::is_assigned_disk(std::uint8_t disk_index, const ShardId& id) const {
  return node_.memberships.locate_key(id.key).get_member(node_.maps.get_map(), id.shard_index) ==
         DiskId{node_.config.id, disk_index};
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
  if (is_assigned_disk(disk_index, id)) {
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
  co_return is_whole && !is_assigned_disk(disk_index, id) ? ShardAction::kErase : ShardAction::kKeep;
}

}  // namespace tierq
