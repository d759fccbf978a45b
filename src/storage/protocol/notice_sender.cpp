#include "storage/protocol/notice_sender.h"

#include "net/rpc/call.h"
#include "storage/protocol/consensus_key.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

constexpr Duration kNoticeTimeout = 2s;
constexpr Duration kNoticeInterval = 500ms;

// A notice with this many releases or confirmations does not wait for `kNoticeInterval`. That bounds the tombstones
// that a listing steps over, whatever the rate of deletes.
constexpr std::size_t kFullNoticeSize = 128;

// Per node, while it has not answered the previous notice. Further releases are dropped, and their shards wait for the
// next sweep.
constexpr std::size_t kMaxReleaseCount = 4096;

// A search of the disk costs several times as much as an erasure. It also finds the shards of a write that lost against
// a concurrent one, which no writer knows of, so one in this many versions of a key asks for it.
constexpr std::uint64_t kSearchInterval = 16;

}  // namespace

ReplacedShards list_replaced_shards(const ClusterMap& map, std::string_view key, const Record& record,
                                    const Record& previous) {
  const Version version = record.version;
  ReplacedShards shards{previous.version, previous.layout.get_stripe_count(), previous.locations};
  // A search erases all lower versions, which need not be garbage if `record` is conditional or discarded.
  shards.needs_search = !record.position && previous.version != version &&
                        (shards.stripe_count > 1 || version.counter % kSearchInterval == 0);
  if (!previous.exists) return shards;

  // Repair and rebalancing give shards to members that the record does not list.
  const KeyLocation key_location(key, map.groups.size());
  for (std::uint8_t index = 0; index < previous.layout.get_shard_count(); ++index) {
    const ShardLocation member{index, key_location.get_member(map, index)};
    if (std::ranges::find(previous.locations, member) == previous.locations.end()) shards.locations.push_back(member);
  }
  return shards;
}

void NoticeSender::release_shards(const Bytes& key, Version version, const ReplacedShards& shards,
                                  std::span<const NodeId> informed_nodes) {
  for (const ShardLocation location : shards.locations) {
    if (!maps_.get_map().is_disk_up(location.disk) || std::ranges::count(informed_nodes, location.disk.node) > 0)
      continue;
    std::vector<Release>& releases = schedule_notice(location.disk.node).releases;
    if (releases.size() < kMaxReleaseCount) releases.push_back(make_release(key, version, shards, location));
  }
}

void NoticeSender::confirm_commit(const Bytes& key, const Record& record) {
  const ClusterMap& map = maps_.get_map();
  const KeyLocation location(key, map.groups.size());
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    PendingNotice& notice = schedule_notice(location.get_member(map, index).node);
    if (notice.confirmations.size() >= kMaxReleaseCount) continue;
    notice.confirmations.push_back({key, record.version});
    if (!record.exists) notice.deletions.push_back({key, record.version});
  }
}

void NoticeSender::confirm_proposal(const Bytes& key, Version version) {
  const ClusterMap& map = maps_.get_map();
  for (const DiskId disk : map.groups[KeyLocation(make_proposal_key(key), map.groups.size()).get_group()].disks) {
    std::vector<Confirmation>& confirmations = schedule_notice(disk.node).confirmations;
    if (confirmations.size() < kMaxReleaseCount) confirmations.push_back({key, version});
  }
}

NoticeSender::PendingNotice& NoticeSender::schedule_notice(NodeId node) {
  PendingNotice& notice = notices_.try_emplace(node, runtime_).first->second;
  if (std::max(notice.releases.size(), notice.confirmations.size()) == kFullNoticeSize) notice.full_signal.notify();
  if (!std::exchange(notice.is_sending, true)) tasks_.spawn(send_notices(node));
  return notice;
}

Task<> NoticeSender::send_notices(NodeId node) {
  PendingNotice& pending = notices_.at(node);
  do {
    co_await pending.full_signal.wait_until(runtime_.now() +
                                            runtime_.get_random().draw_duration(kNoticeInterval / 2, kNoticeInterval));
    if (!maps_.get_map().nodes[node].up) {
      pending.releases.clear();
      pending.deletions.clear();
      pending.confirmations.clear();
      absl::erase_if(pending.stale_groups,
                     [&](GroupId group) { return !maps_.get_map().groups[group].find_slot(node); });
      continue;
    }
    const absl::btree_set<GroupId> groups = std::exchange(pending.stale_groups, {});
    WriteNotice notice{.releases = std::exchange(pending.releases, {}),
                       .stale_groups = {groups.begin(), groups.end()},
                       .deletions = std::exchange(pending.deletions, {}),
                       .confirmations = std::exchange(pending.confirmations, {})};
    const auto reply =
        co_await rpc::call(maps_.get_node_peer(node), std::move(notice), runtime_.now() + kNoticeTimeout);
    if (!reply.ok()) pending.stale_groups.insert(groups.begin(), groups.end());
  } while (!pending.releases.empty() || !pending.stale_groups.empty() || !pending.confirmations.empty());
  pending.is_sending = false;
}

}  // namespace tierq
