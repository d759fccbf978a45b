#include "server/node/service/key_lister.h"

#include "runtime/storage_keys.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxListedBytes = 4 * kMiB;

const Membership* find_voter(const NodeState& node, std::string_view key) {
  const Membership* membership = node.memberships.find_membership(node.memberships.locate_key(key).get_group());
  return membership != nullptr && membership->is_synced() ? membership : nullptr;
}

bool is_in_first_quorum(const ClusterMap& map, const Membership& membership) {
  const auto earlier_disks = std::span(map.groups[membership.membership_interval.group].disks).first(membership.slot);
  return earlier_disks.size() < kReadQuorum ||
         std::cmp_less(
             std::ranges::count_if(earlier_disks, [&](DiskId disk) { return map.is_disk_up(disk); }), kReadQuorum);
}

Result<RecordPage> read_page(const NodeState& node, const ListRecords& request, std::optional<Bytes>* uncached_key) {
  const ListRange& range = request.range;
  RecordPage page;
  std::size_t key_count = 0;
  std::size_t byte_count = 0;
  Status status;
  std::optional<Bytes> seek_key = range.begin;
  Bytes position;  // The page is complete for the keys before it.
  const auto add_key = [&](std::string_view key) {
    if (key_count++ == request.max_count || byte_count > kMaxListedBytes) {
      page.next_key = Bytes(key);
      return false;
    }
    position.assign(key).push_back('\0');
    const Membership* membership = find_voter(node, key);
    if (membership == nullptr || (request.is_quorum_only && !is_in_first_quorum(node.maps.get_map(), *membership)))
      return true;
    Result<Record> record = node.records.get_record(membership->membership_interval, key);
    status.Update(record.status());
    if (!record.ok()) {
      position = key;
      return false;
    }
    if (const std::string_view prefix = range.find_common_prefix(key); record->exists && !prefix.empty()) {
      seek_key = get_prefix_end(Bytes(prefix));
      *record = {.version = record->version, .exists = true, .position = record->position};
    }
    byte_count += key.size() + record->metadata.size();
    page.records.push_back({Bytes(key), std::move(*record)});
    return !seek_key;
  };
  while (seek_key && status.ok()) {
    const Bytes begin = position = *std::exchange(seek_key, std::nullopt);
    status.Update(node.records.scan_keys(begin, range.end, add_key));
  }
  if (uncached_key != nullptr && absl::IsUnavailable(status)) {
    *uncached_key = page.next_key = std::move(position);
    return page;
  }
  if (!status.ok()) return status;
  return page;
}

}  // namespace

Result<ListRecords::Reply> list_node_records(const NodeState& node, const ListRecords& request,
                                             std::optional<Bytes>* uncached_key) {
  const ClusterMap& map = node.maps.get_map();
  if (request.map_epoch != map.epoch) return absl::FailedPreconditionError("the map epochs differ");
  for (std::uint8_t index = 0; index < node.disks.get_disk_count(); ++index) {
    // The groups of a failed disk are unknown to the membership table, so the node cannot name them.
    if (node.disks.is_failed(index) && map.is_disk_up({node.config.id, index}))
      return absl::UnavailableError("a disk has failed");
  }
  Result<RecordPage> page = read_page(node, request, uncached_key);
  if (!page.ok()) return page.status();
  const absl::btree_set<GroupId>& unsynced_groups = node.memberships.get_unsynced_groups();
  ListRecords::Reply reply{.page = std::move(*page),
                           .abstaining_groups = {unsynced_groups.begin(), unsynced_groups.end()}};
  for (const auto& [key, record] : reply.page.records) {
    if (node.unconfirmed_records.may_lack_commit_quorum(key, record)) reply.unconfirmed_keys.push_back(key);
  }
  reply.lacks_lease = node.maps.lacks_lease(node.runtime.now());
  reply.node_time = node.runtime.now().time_since_epoch();
  return reply;
}

void unlist_deleted_keys(const NodeState& node, const std::vector<Deletion>& deletions) {
  if (deletions.empty()) return;
  RecordStore::Batch batch;
  for (const auto& [key, version] : deletions) {
    const Membership* membership = find_voter(node, key);
    if (membership == nullptr) continue;
    const Result<Version> latest = node.records.get_latest_version(membership->membership_interval, key);
    if (latest.ok() && *latest == version) RecordStore::stage_unlisting(batch, key);
  }
  node.records.write_batch(std::move(batch), [](const Status& /*status*/) {});
}

}  // namespace tierq
