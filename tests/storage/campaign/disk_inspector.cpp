#include "storage/campaign/disk_inspector.h"

#include <algorithm>
#include <vector>

#include "storage/store/key_location.h"
#include "storage/store/record_store.h"
#include "storage/store/shard_catalog.h"

namespace tierq::campaign {

Storage& DiskInspector::get_storage(NodeId node) {
  while (storages_.size() <= node)
    storages_.emplace_back(simulator_.get_supervisor(), cluster_.get_node_disk(static_cast<NodeId>(storages_.size())));
  return storages_[node];
}

Record DiskInspector::read_record(NodeId node, const Bytes& key) {
  const GroupId group = KeyLocation(key, group_count_).get_group();
  RecordStore records(get_storage(node));
  Record newest;
  for (MembershipInterval begin{group, 0};;) {
    const std::optional<MembershipInterval> membership_interval = records.find_membership_interval(begin).value();
    if (!membership_interval || membership_interval->group != group) return newest;
    Record record = records.get_record(*membership_interval, key).value();
    if (record.get_rank() > newest.get_rank()) newest = std::move(record);
    begin.join_epoch = membership_interval->join_epoch + 1;
  }
}

std::optional<Bytes> DiskInspector::read_shard(DiskId disk, const ShardId& id) {
  Result<Shard> shard = ShardCatalog(get_storage(disk.node), disk.index).read_shard(id, /*verify_data=*/false);
  return shard.ok() ? std::optional(std::move(shard->data)) : std::nullopt;
}

ShardLocations DiskInspector::find_shards(const Bytes& key, const Record& record, std::uint32_t stripe) {
  ShardLocations locations;
  ShardId id{key, record.version, stripe};
  for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
    for (DiskId disk{node, 0}; disk.index < disk_count_; ++disk.index) {
      // `read_shard` scans the tail of the log for every absent shard, so it is called only for those that may exist.
      ShardCatalog catalog(get_storage(node), disk.index);
      const std::vector<CatalogEntry> tail = catalog.scan_log_tail().value_or(std::vector<CatalogEntry>{});
      for (id.shard_index = 0; id.shard_index < record.layout.get_shard_count(); ++id.shard_index) {
        const bool may_exist = catalog.find_entry(id).value_or(std::nullopt) ||
                               std::ranges::count(tail, id, &CatalogEntry::id) > 0 ||
                               get_storage(node).get(catalog.make_data_key(id)).value_or(std::nullopt);
        if (may_exist && read_shard(disk, id)) locations.push_back({id.shard_index, disk});
      }
    }
  }
  return locations;
}

}  // namespace tierq::campaign
