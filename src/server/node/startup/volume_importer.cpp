#include "server/node/startup/volume_importer.h"

#include <fmt/core.h>

#include <algorithm>
#include <limits>
#include <map>

#include "net/rpc/call.h"
#include "runtime/concurrent_loop.h"
#include "server/node/disks/monitored_storage.h"
#include "server/node/startup/feed_journal.h"
#include "server/node/startup/import_commit.h"
#include "server/node/startup/import_filter.h"
#include "server/node/startup/voted_epoch_table.h"
#include "storage/protocol/import_messages.h"
#include "storage/protocol/record_reader.h"
#include "storage/store/node_metadata.h"
#include "storage/store/shard_catalog.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

constexpr std::size_t kPageSize = 512;
constexpr std::size_t kMaxConcurrency = 32;
constexpr Duration kMapPollInterval = 20ms;

// The last map that a volume has stored.
struct StoredMap {
  ClusterMap map;
  FeedCursor cursor;
};

// A damaged copy yields its readable part.
StoredMap load_stored_map(rpc::Client& client, const ClusterAccess& access, Storage& volume) {
  MapClient maps(client, access);
  FeedJournal journal(control::FeedKind::kMap, access, client.get_runtime(), volume);
  journal.load_updates([&](const FeedUpdate& update) { maps.apply_update(update); }).IgnoreError();
  return {maps.get_map(), maps.get_feed().get_history().get_cursor()};
}

// The last tenant table that a volume has stored. The table is empty if it was encrypted with another secret.
struct StoredTenantTable {
  TenantTable table;
  FeedCursor cursor;
};

StoredTenantTable load_stored_tenants(Runtime& runtime, const ClusterAccess& access, Storage& volume) {
  TenantSink sink;
  FeedReader reader(runtime, sink);
  FeedJournal journal(control::FeedKind::kTenants, access, runtime, volume);
  journal.load_updates([&](const FeedUpdate& update) { reader.apply_update(update); }).IgnoreError();
  return {std::move(sink.table), journal.load_cursor().value_or(reader.get_cursor())};
}

// The lowest epoch of a confirmed record, or any up to `sufficient_epoch`. Version 0.6.0 may have written the earlier
// ones.
Epoch find_first_confirmed_epoch(RecordStore& records, Epoch sufficient_epoch) {
  Epoch epoch = std::numeric_limits<Epoch>::max();
  for (MembershipInterval next;
       const auto stored_interval = records.find_membership_interval(next).value_or(std::nullopt);) {
    for (const GroupId group : records.get_layout().list_descendants(stored_interval->group)) {
      for (std::optional<Bytes> begin = Bytes(); begin && epoch > sufficient_epoch;) {
        RecordPage page =
            records.scan_records({group, stored_interval->join_epoch}, *begin, kPageSize).value_or(RecordPage());
        for (const KeyedRecord& entry : page.records) {
          if (entry.record.is_confirmed) epoch = std::min(epoch, entry.record.version.epoch);
        }
        begin = std::move(page.next_key);
      }
    }
    next = {stored_interval->group, stored_interval->join_epoch + 1};
  }
  return epoch;
}

// Whether a third volume may have voted in `slot` between its member in `stored_group` and its member in `group`.
// The earlier one then lacks writes that count as stored in the slot.
bool is_superseded(const Group& group, std::size_t slot, const Group& stored_group) {
  const Backfill* last = nullptr;
  for (const Backfill& backfill : group.backfills) {
    if (backfill.slot == slot && (last == nullptr || backfill.source_join_epoch >= last->source_join_epoch))
      last = &backfill;
  }
  if (last == nullptr) return group.join_epochs[slot] != stored_group.join_epochs[slot];
  return last->source_join_epoch == 0 ? last->source != stored_group.disks[slot]
                                      : last->source_join_epoch != stored_group.join_epochs[slot];
}

// Whether the last process of `volume`, which has `stored_map`, has reported writes that the volume lacks.
bool is_snapshot(const ClusterMap& map, const ClusterMap& stored_map, NodeId node, Storage& volume) {
  return node < std::min(map.nodes.size(), stored_map.nodes.size()) &&
         stored_map.nodes[node].process_id == map.nodes[node].lost_process_id &&
         load_write_count(volume) < map.nodes[node].lost_write_count;
}

class VolumeImporter {
 public:
  VolumeImporter(MapClient& maps, Storage& volume, StoredMap stored, TenantFilter tenants, ImportOptions options)
      : maps_(maps),
        runtime_(maps.get_client().get_runtime()),
        volume_(volume),
        records_(volume, GroupLayout(maps.get_map())),
        stored_(std::move(stored)),
        tenants_(std::move(tenants)),
        options_(std::move(options)) {}

  Task<ImportResult> run_import(const NodeMetadata& metadata) {
    node_id_ = metadata.node_id;
    is_snapshot_ = is_snapshot(get_map(), stored_.map, node_id_, volume_);
    result_.is_foreign = !shares_history();
    if (!result_.is_foreign) {
      first_confirmed_epoch_ = find_first_confirmed_epoch(records_, stored_.map.tombstone_epoch);
      const std::size_t group_count = stored_.map.groups.empty() ? 0 : get_map().groups.size();
      for (GroupId group = 0; options_.is_latest && group < group_count; ++group) {
        const std::optional<std::size_t> slot = get_stored_group(group).find_slot(node_id_);
        if (slot && !co_await check_quorum(group)) count_failure(co_await restore_group(group, *slot));
      }
      for (const ImportStage stage : {ImportStage::kBucket, ImportStage::kIndependent, ImportStage::kPart,
                                      ImportStage::kAnchor, ImportStage::kOtherTailStripe})
        co_await import_records(stage);
    }
    for (std::size_t index = 0; index < metadata.store_ids.size(); ++index)
      co_await import_shards(ShardCatalog(volume_, static_cast<std::uint8_t>(index)));
    co_await request_repair();
    result_.ambiguous_tenant_ids = tenants_.get_ambiguous_ids();
    co_return result_;
  }

 private:
  [[nodiscard]] const ClusterMap& get_map() const { return maps_.get_map(); }
  [[nodiscard]] TimePoint get_deadline() const { return runtime_.now() + options_.timeout; }

  // The volume may have missed splits.
  [[nodiscard]] const Group& get_stored_group(GroupId group) const {
    return stored_.map.groups[group % stored_.map.groups.size()];
  }

  // The records of another history have epochs that mean something else in this one.
  [[nodiscard]] bool shares_history() const { return maps_.get_feed().get_history().descends_from(stored_.cursor); }

  void count_failure(const Status& status) {
    if (!status.ok()) ++result_.failed_count;
    result_.first_error.Update(status);
  }

  // Asks once for each group, so that the keys of one without a quorum cost no timeouts.
  Task<bool> check_quorum(GroupId group) {
    if (const auto entry = has_quorum_.find(group); entry != has_quorum_.end()) co_return entry->second;
    const ScanRecords request{.group = group, .group_epoch = get_map().get_group_epoch(group)};
    rpc::CallSet<ScanRecords> calls(maps_.get_client());
    for (const DiskId disk : get_map().groups[group].disks) {
      if (get_map().is_disk_up(disk)) calls.start_call(disk.node, maps_.get_node_peer(disk.node), request);
    }
    std::size_t voter_count = 0;
    for (const TimePoint deadline = get_deadline(); voter_count < kReadQuorum;) {
      const auto outcome = co_await calls.wait_for_outcome(deadline);
      if (!outcome) break;
      if (outcome->result.ok() && outcome->result->state == MemberState::kSynced) ++voter_count;
    }
    const auto [entry, is_new] = has_quorum_.emplace(group, voter_count == kReadQuorum);
    if (is_new && !entry->second) ++result_.unavailable_group_count;
    co_return entry->second;
  }

  Result<bool> check_ambiguous_records(MembershipInterval membership_interval) {
    bool is_ambiguous = false;
    for (std::optional<Bytes> begin = Bytes(); begin;) {
      const Result<RecordPage> page = records_.scan_records(membership_interval, *begin, kPageSize);
      if (!page.ok()) return page.status();
      for (const KeyedRecord& entry : page->records) is_ambiguous |= tenants_.check_ambiguous(entry.key);
      begin = page->next_key;
    }
    return is_ambiguous;
  }

  Task<Status> restore_group(GroupId group, std::size_t slot) {
    const MembershipInterval membership_interval{group, get_stored_group(group).join_epochs[slot]};
    if (membership_interval.join_epoch != stored_.map.creation_epoch &&
        !records_.has_sync_marker(membership_interval).value_or(false))
      co_return absl::OkStatus();  // The volume has never caught up.
    if (is_snapshot_ || is_superseded(get_map().groups[group], slot, get_stored_group(group))) {
      ++result_.superseded_group_count;
      co_return absl::OkStatus();
    }
    // A repetition could not add the old keys that a restored group lacks: they would look deleted.
    const Result<bool> is_ambiguous = check_ambiguous_records(membership_interval);
    if (is_ambiguous.value_or(true)) co_return is_ambiguous.status();
    const NodeId member = get_map().groups[group].disks[slot].node;
    RestoreRecords request{.membership_interval = {group, get_map().groups[group].join_epochs[slot]},
                           .page = {.next_key = Bytes()},
                           .voted_epochs = load_voted_epochs(volume_, records_.get_layout(), group),
                           .split_count = records_.get_layout().get_split_count()};
    while (request.page.next_key) {
      Result<RecordPage> page = records_.scan_records(membership_interval, *request.page.next_key, kPageSize);
      if (!page.ok()) co_return page.status();
      request.page = std::move(*page);
      std::erase_if(request.page.records, [&](const KeyedRecord& entry) { return !tenants_.accept_key(entry.key); });
      const auto reply = co_await rpc::call(maps_.get_node_peer(member), request, get_deadline());
      if (!reply.ok()) co_return absl::IsAlreadyExists(reply.status()) ? absl::OkStatus() : reply.status();
    }
    ++result_.restored_group_count;
    co_return absl::OkStatus();
  }

  Task<> import_records(ImportStage stage) {
    for (MembershipInterval begin;;) {
      const Result<std::optional<MembershipInterval>> found = records_.find_membership_interval(begin);
      if (!found.ok() && stage == ImportStage::kIndependent) ++result_.unreadable_count;
      const std::optional<MembershipInterval> membership_interval = found.value_or(std::nullopt);
      if (!membership_interval || membership_interval->group >= get_map().groups.size()) co_return;
      for (const GroupId group : records_.get_layout().list_descendants(membership_interval->group)) {
        if (co_await check_quorum(group))
          co_await import_membership_interval({group, membership_interval->join_epoch}, stage);
      }
      begin = {membership_interval->group, membership_interval->join_epoch + 1};
    }
  }

  Task<> import_membership_interval(MembershipInterval membership_interval, ImportStage stage) {
    const bool has_lost_keys =
        options_.is_latest && has_abandoned_keys(get_map(), volume_, records_, membership_interval);
    for (std::optional<Bytes> begin = Bytes(); begin;) {
      Result<RecordPage> page = records_.scan_records(membership_interval, *begin, kPageSize);
      if (!page.ok()) {
        if (stage == ImportStage::kIndependent) ++result_.unreadable_count;
        co_return;
      }
      std::erase_if(page->records,
                    [&](const KeyedRecord& entry) { return get_import_stage(entry.key, entry.record) != stage; });
      const auto import_item = [&](std::size_t index) {
        return import_record(page->records[index], membership_interval, has_lost_keys);
      };
      co_await import_items(page->records.size(), import_item);
      begin = page->next_key;
    }
  }

  // Whether the unconfirmed `record` would replace a value that the cluster has served instead, or may have lost its
  // shards. Only version 0.6.0 has acknowledged writes without confirming them on seven volumes.
  [[nodiscard]] bool is_interrupted_write(const Record& record, MembershipInterval membership_interval,
                                          const Lookup& lookup) const {
    if (lookup.record.version > record.version) return true;
    const Epoch epoch = record.version.epoch;
    if (!stored_.map.has_format4() || epoch < first_confirmed_epoch_) return false;
    // A member has dropped its abandoned records before `tombstone_epoch` passes them.
    if (epoch < stored_.map.tombstone_epoch && is_last_membership(membership_interval)) return false;
    return lookup.record.version != Version{} || epoch < get_map().min_write_epoch;
  }

  [[nodiscard]] bool is_last_membership(MembershipInterval membership_interval) const {
    const Group& group = get_stored_group(membership_interval.group);
    const std::optional<std::size_t> slot = group.find_slot(node_id_);
    return slot && group.join_epochs[*slot] == membership_interval.join_epoch;
  }

  // A part or a tail stripe counts through its object.
  void count_old_key(const KeyedRecord& entry, MembershipInterval membership_interval) {
    if (!entry.record.exists || get_import_stage(entry.key, entry.record) > ImportStage::kIndependent) return;
    ++result_.old_key_count;
    if (entry.record.version.epoch < get_map().groups[membership_interval.group].abandonment_epoch)
      ++result_.abandoned_key_count;
  }

  Task<Status> import_record(const KeyedRecord& entry, MembershipInterval membership_interval, bool has_lost_keys) {
    if (!is_importable(entry) || !tenants_.accept_key(entry.key)) co_return absl::OkStatus();
    const Result<Lookup> lookup = co_await look_up_record(maps_, entry.key, {.deadline = get_deadline()});
    if (!lookup.ok()) co_return lookup.status();
    const bool is_missing = is_missing_record(get_map(), entry.key, entry.record, *lookup);
    for (const TimePoint deadline = get_deadline(); has_lost_keys && get_map().epoch < lookup->map_epoch;) {
      if (runtime_.now() >= deadline)
        co_return absl::UnavailableError("the nodes have a newer map than the controllers");
      co_await sleep_for(runtime_, kMapPollInterval);
    }
    const bool is_lost = is_missing || (has_lost_keys && is_abandoned_key(get_map(), entry, *lookup));
    if (!is_lost) {
      if (lookup->record.exists) co_return absl::OkStatus();
      if (lookup->record.version == Version{}) count_old_key(entry, membership_interval);
      // The key was deleted, or is too old to tell. That is final unless an object needs it.
      const Result<bool> is_referenced = co_await references_.check_referenced(entry, get_deadline());
      if (!is_referenced.value_or(false)) co_return is_referenced.status();
      if (lookup->record.is_tombstone()) {
        co_return absl::UnavailableError(
            "a part or stripe was collected while its object was missing, and can be imported once its tombstone is "
            "purged, after about three times write_timeout");
      }
    }
    // An interrupted write may lack its shards. A tail stripe has no confirmation, and replaces nothing.
    if (!entry.record.is_confirmed && !is_tail_stripe_key(entry.key)) {
      if (is_lost && is_interrupted_write(entry.record, membership_interval, *lookup)) co_return absl::OkStatus();
      if (!options_.is_latest) {
        ++result_.unconfirmed_record_count;
        co_return absl::OkStatus();
      }
    }
    const Result<bool> is_committed =
        co_await commit_imported_record(maps_, entry, *lookup, /*is_referenced=*/!is_missing, get_deadline());
    if (is_committed.value_or(false)) ++result_.record_count;
    co_return is_committed.status();
  }

  Task<> import_shards(ShardCatalog shards) {
    const auto tail = shards.scan_log_tail();
    if (tail.ok()) {
      const auto import_item = [&](std::size_t index) { return import_shard(shards, (*tail)[index]); };
      co_await import_items(tail->size(), import_item);
    } else {
      ++result_.unreadable_count;
    }
    for (std::optional<ShardId> previous;;) {
      const auto entries = shards.scan_catalog(previous ? &*previous : nullptr, kPageSize);
      if (!entries.ok()) ++result_.unreadable_count;
      if (!entries.ok() || entries->empty()) co_return;
      const auto import_item = [&](std::size_t index) { return import_shard(shards, (*entries)[index]); };
      co_await import_items(entries->size(), import_item);
      previous = entries->back().id;
    }
  }

  // The shard's member collects it if no record ever names it.
  Task<Status> import_shard(ShardCatalog& shards, const CatalogEntry& entry) {
    const ShardId& id = entry.id;
    const KeyLocation location(id.key, get_map().groups.size());
    const DiskId disk = location.get_member(get_map(), id.shard_index);
    if (!get_map().is_disk_up(disk))
      co_return absl::UnavailableError(fmt::format("disk {} of node {} is down", disk.index, disk.node));
    const LocateShard query{.id = id, .disk_index = disk.index, .io_class = IoClass::kRepair};
    const Result<ShardStatus> state = co_await rpc::call(maps_.get_node_peer(disk.node), query, get_deadline());
    if (!state.ok() || state->present) co_return state.status();
    if (co_await check_quorum(location.get_group())) {
      const Result<Lookup> lookup = co_await look_up_record(maps_, id.key, {.deadline = get_deadline()});
      if (!lookup.ok()) co_return lookup.status();
      // The record of a later version may be on a volume that is imported next.
      if (lookup->record.version != id.version &&
          !is_missing_record(get_map(), id.key, {.version = id.version}, *lookup))
        co_return absl::OkStatus();
    }
    const Result<Shard> shard = shards.read_entry(entry);
    if (!shard.ok()) {
      ++result_.unreadable_count;
      co_return absl::OkStatus();
    }
    const WriteShard request{.id = id,
                             .disk_index = disk.index,
                             .tags = {.io_class = IoClass::kRepair,
                                      .feedback = {.has_priority = true},
                                      .modeled_size = entry.modeled_size,
                                      .timeout = options_.timeout},
                             .data = {shard->data},
                             .checksums = shard->checksums};
    const auto receipt = co_await rpc::call(maps_.get_node_peer(disk.node), request, get_deadline());
    if (receipt.ok()) ++result_.shard_count;
    co_return receipt.status();
  }

  // A failed item does not stop the others.
  Task<> import_items(std::size_t item_count, const auto& import_item) {
    const auto run_item = [&](std::size_t index) { return count_outcome(import_item(index)); };
    (co_await run_concurrently(runtime_, item_count, kMaxConcurrency, run_item)).IgnoreError();
  }

  Task<Status> count_outcome(Task<Status> task) {
    count_failure(co_await std::move(task));
    co_return absl::OkStatus();
  }

  // A node that misses the request examines its postponed keys later.
  Task<> request_repair() {
    rpc::CallSet<RetryRepair> calls(maps_.get_client());
    for (std::size_t index = 0; index < get_map().nodes.size(); ++index) {
      const auto node = static_cast<NodeId>(index);
      if (get_map().nodes[node].up) calls.start_call(node, maps_.get_node_peer(node), {});
    }
    const TimePoint deadline = get_deadline();
    while (co_await calls.wait_for_outcome(deadline)) {
    }
  }

  MapClient& maps_;
  Runtime& runtime_;
  Storage& volume_;
  RecordStore records_;
  StoredMap stored_;
  Epoch first_confirmed_epoch_ = 0;
  NodeId node_id_ = 0;  // Of the volume.
  bool is_snapshot_ = false;
  TenantFilter tenants_;
  ImportOptions options_;
  ReferenceChecker references_{maps_};
  std::map<GroupId, bool> has_quorum_;
  ImportResult result_;
};

}  // namespace

Task<Result<ImportResult>> import_volume(Runtime& runtime, ClusterAccess access, Storage& volume,
                                         ImportOptions options) {
  const Result<std::optional<NodeMetadata>> loaded = load_node_metadata(volume);
  if (!loaded.ok()) co_return loaded.status();
  const NodeMetadata metadata = loaded->value_or(NodeMetadata());
  if (metadata.cluster_id == 0) co_return absl::InvalidArgumentError("no node has served with this volume");

  rpc::Client client(runtime, access.cluster_secret);
  StoredMap stored = load_stored_map(client, access, volume);
  MapClient maps(client, access, /*requires_groups=*/true);
  const TimePoint deadline = runtime.now() + options.timeout;
  while (maps.get_map().epoch == 0) {
    if (!maps.get_refusal().ok()) co_return maps.get_refusal();
    if (runtime.now() >= deadline) co_return absl::UnavailableError("no controller has supplied the cluster map");
    co_await sleep_for(runtime, kMapPollInterval);
  }
  if (metadata.cluster_id != maps.get_map().cluster_id) {
    co_return absl::InvalidArgumentError(fmt::format("the volume belongs to cluster {:016x}, not to {:016x}",
                                                     metadata.cluster_id, maps.get_map().cluster_id));
  }
  if (const std::uint64_t id = stored.cursor.incarnation_id.value_or(0);
      id != 0 && !maps.get_feed().get_history().lineage.has_incarnation(id)) {
    co_return absl::InvalidArgumentError(
        fmt::format("the volume belongs to incarnation {:016x}, which this cluster has never had", id));
  }
  TenantReplica tenants(maps.get_controller_link(), [] {});
  const StoredTenantTable stored_tenants = load_stored_tenants(runtime, access, volume);
  // The table of a cluster that has never had a tenant has no version.
  while (tenants.get_table().get_version() == 0 && runtime.now() < deadline)
    co_await sleep_for(runtime, kMapPollInterval);
  TenantFilter filter(stored_tenants.cursor, stored_tenants.table, tenants, options.tenant_ids,
                      options.skipped_tenant_ids);
  VolumeImporter importer(maps, volume, std::move(stored), std::move(filter), std::move(options));
  co_return co_await importer.run_import(metadata);
}

}  // namespace tierq
