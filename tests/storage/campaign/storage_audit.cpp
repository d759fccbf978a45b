#include "storage/campaign/storage_audit.h"

#include <fmt/core.h>

#include <map>
#include <set>

#include "runtime/storage_keys.h"
#include "storage/store/key_location.h"
#include "storage/store/record_store.h"
#include "storage/store/shard_catalog.h"
#include "storage/store/tail_stripe.h"

namespace tierq::campaign {
namespace {

using Copies = std::map<Bytes, std::vector<Record>>;

Copies read_group(SimCluster& cluster, const ClusterMap& map, GroupId group_id) {
  const Group& group = map.groups[group_id];
  Copies copies;
  for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
    if (cluster.get_node_process(group.disks[slot].node).is_crashed()) continue;
    RecordStore records(cluster.get_node_storage(group.disks[slot].node), GroupLayout(map));
    for (std::optional<Bytes> begin = Bytes(); begin;) {
      RecordPage page = records.scan_records({group_id, group.join_epochs[slot]}, *begin, 1000).value();
      for (KeyedRecord& entry : page.records) copies[entry.key].push_back(std::move(entry.record));
      begin = page.next_key;
    }
  }
  return copies;
}

const Record& find_newest(const std::vector<Record>& copies) {
  return *std::ranges::max_element(copies, {}, &Record::get_rank);
}

// Any other tail stripe is garbage.
std::set<Bytes> list_required_tail_stripes(const Copies& all_copies) {
  std::set<Bytes> keys;
  for (const auto& [key, copies] : all_copies) {
    const Record& head = find_newest(copies);
    for (std::uint32_t stripe = 1; head.whole_layout && stripe < head.whole_layout->get_stripe_count(); ++stripe)
      keys.insert(make_tail_stripe_key(key, head.version, stripe));
  }
  return keys;
}

// Counts every shard and record as garbage.
StorageAudit count_all_entries(SimCluster& cluster) {
  StorageAudit audit;
  for (NodeId node = 0; node < cluster.get_node_count(); ++node) {
    const SimDisk::Entries entries = cluster.get_node_disk(node).get_entries();
    const auto count_entries = [&](KeySpace space) {
      const Bytes prefix = make_storage_key(space);
      return static_cast<std::size_t>(
          std::distance(entries.lower_bound(prefix), entries.lower_bound(get_prefix_end(prefix))));
    };
    audit.garbage_shard_count += count_entries(KeySpace::kShardData) + count_entries(KeySpace::kLogEntry);
    if (!cluster.get_node_process(node).is_crashed()) {
      for (std::uint8_t index = 0; entries.contains(make_storage_key(KeySpace::kVolume, index)); ++index) {
        ShardCatalog catalog(cluster.get_node_storage(node), index);
        audit.garbage_shard_count += catalog.scan_log_tail().value_or(std::vector<CatalogEntry>()).size();
      }
    }
    audit.garbage_record_count += count_entries(KeySpace::kRecord);
    audit.tail_stripe_trace_count += count_entries(KeySpace::kSegmentCheck);
  }
  return audit;
}

std::size_t count_intact_shards(SimCluster& cluster, const ClusterMap& map, const Bytes& key, const Record& record,
                                std::uint32_t stripe) {
  std::size_t count = 0;
  const std::uint8_t shard_count = record.layout.get_shard_count();
  for (std::uint8_t index = 0; index < shard_count; ++index) {
    const DiskId disk = KeyLocation(key, map.groups.size()).get_member(map, index);
    if (cluster.get_node_process(disk.node).is_crashed()) continue;
    ShardCatalog shards(cluster.get_node_storage(disk.node), disk.index);
    if (shards.read_shard({key, record.version, stripe, index}).ok()) ++count;
  }
  return count;
}

}  // namespace

std::string StorageAudit::describe() const {
  return fmt::format(
      "{} objects, {} divergent records, {} missing shards, {} garbage shards, {} garbage records, {} traces of tail "
      "stripes",
      object_count, divergent_record_count, missing_shard_count, garbage_shard_count, garbage_record_count,
      tail_stripe_trace_count);
}

Result<StorageAudit> audit_storage(SimCluster& cluster) {
  const Result<ClusterMap> map = cluster.get_simulator().run_task(cluster.get_admin().fetch_map());
  if (!map.ok()) return map.status();
  StorageAudit audit = count_all_entries(cluster);
  Copies all_copies;
  for (GroupId group = 0; group < map->groups.size(); ++group) all_copies.merge(read_group(cluster, *map, group));
  std::set<Bytes> missing_tail_stripes = list_required_tail_stripes(all_copies);
  for (const auto& [key, copies] : all_copies) {
    const Record& newest = find_newest(copies);
    const auto newest_count = static_cast<std::size_t>(std::ranges::count(copies, newest.version, &Record::version));
    // Members erase an old tombstone at different times.
    const bool is_collectable = !newest.exists && newest.version.epoch < map->tombstone_epoch;
    audit.divergent_record_count += (is_collectable ? copies.size() : kGroupSize) - newest_count;
    if (!newest.exists && is_tail_stripe_key(key)) {
      audit.garbage_record_count -= copies.size();
      audit.tail_stripe_trace_count += copies.size();
    }
    if (!newest.exists || (is_tail_stripe_key(key) && missing_tail_stripes.erase(key) == 0)) continue;
    audit.object_count += is_tail_stripe_key(key) ? 0 : 1;
    audit.garbage_record_count -= copies.size();
    for (std::uint32_t stripe = 0; stripe < newest.layout.get_stripe_count(); ++stripe) {
      const std::size_t intact_count = count_intact_shards(cluster, *map, key, newest, stripe);
      audit.garbage_shard_count -= intact_count;
      audit.missing_shard_count += newest.layout.get_shard_count() - intact_count;
      audit.critical_stripe_count += newest.layout.get_shard_count() - intact_count >= 2 ? 1 : 0;
    }
  }
  audit.missing_shard_count += missing_tail_stripes.size() * kGroupSize;
  audit.critical_stripe_count += missing_tail_stripes.size();
  return audit;
}

Status wait_for_audit(SimCluster& cluster, bool (StorageAudit::*condition)() const, Duration timeout) {
  const TimePoint deadline = cluster.get_simulator().now() + timeout;
  while (true) {
    const Result<StorageAudit> audit = audit_storage(cluster);
    if (audit.ok() && ((*audit).*condition)()) return absl::OkStatus();
    if (cluster.get_simulator().now() >= deadline)
      return audit.ok() ? absl::DeadlineExceededError("the storage did not converge: " + audit->describe())
                        : audit.status();
    cluster.get_simulator().run_for(500ms);
  }
}

}  // namespace tierq::campaign
