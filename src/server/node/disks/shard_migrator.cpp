#include "server/node/disks/shard_migrator.h"

namespace tierq {
namespace {

constexpr Duration kPollInterval = 1s;
constexpr Duration kPassInterval = 10min;  // After a pass that met an unreadable shard.
constexpr Duration kIoTimeout = 24h;

// The migration yields to the merges of a restarted node, but a group that cannot catch up must not prevent it.
constexpr Duration kCatchUpTimeout = 1min;
constexpr Duration kCatchUpPollInterval = 20ms;

Task<> wait_until_caught_up(NodeState node) {
  const auto is_restarted = [&](GroupId group) {
    return node.memberships.find_membership(group)->state == MemberState::kRestarted;
  };
  const TimePoint deadline = node.runtime.now() + kCatchUpTimeout;
  while (node.runtime.now() < deadline && std::ranges::any_of(node.memberships.get_unsynced_groups(), is_restarted))
    co_await sleep_for(node.runtime, kCatchUpPollInterval);
}

}  // namespace

ShardMigrator::ShardMigrator(NodeState node) : node_(node) {
  for (std::uint8_t index = 0; index < node_.disks.get_disk_count(); ++index) tasks_.spawn(migrate_disk(index));
}

Task<> ShardMigrator::migrate_disk(std::uint8_t disk_index) {
  const auto get_shards = [&]() -> ShardStore& { return node_.disks.get_shards(disk_index); };  // It can be replaced.
  while (!get_shards().has_log()) co_await sleep_until(node_.runtime, node_.runtime.get_next_tick(kPollInterval));
  if (!get_shards().has_shard_values()) co_return;
  // The last shards that were written as values are in the catalog after this.
  if (!(co_await node_.write_records({})).ok()) co_return;
  co_await wait_until_caught_up(node_);
  while (!co_await run_pass(disk_index)) co_await sleep_for(node_.runtime, kPassInterval);
  get_shards().finish_migration();
}

Task<bool> ShardMigrator::run_pass(std::uint8_t disk_index) {
  std::size_t moved_count = 0;
  std::size_t remaining_count = 0;
  for (std::optional<ShardId> previous;; co_await sleep_for(node_.runtime, kStepInterval)) {
    const auto entries = co_await node_.disks.scan_catalog(disk_index, previous, kStepSize);
    if (!entries.ok() || node_.disks.is_failed(disk_index)) co_return false;
    if (entries->empty()) break;
    for (const CatalogEntry& entry : *entries) {
      if (entry.address) continue;
      Status status = co_await migrate_shard(disk_index, entry);
      while (is_busy(status) || absl::IsOutOfRange(status)) {
        co_await sleep_for(node_.runtime, kPollInterval);
        status = co_await migrate_shard(disk_index, entry);
      }
      if (!absl::IsNotFound(status)) ++(status.ok() ? moved_count : remaining_count);
    }
    previous = entries->back().id;
  }
  if (moved_count + remaining_count > 0) {
    node_.runtime.get_logger().info("{} shards have moved to the log of disk {}, and {} remain in the index",
                                    moved_count, disk_index, remaining_count);
  }
  co_return remaining_count == 0;
}

// A shard that is erased between the read and the write returns as garbage, which its dirty key reveals.
Task<Status> ShardMigrator::migrate_shard(std::uint8_t disk_index, const CatalogEntry& entry) {
  if (node_.disks.is_volume_full(disk_index)) co_return absl::OutOfRangeError("the disk is full");
  const IoTags tags{.io_class = IoClass::kScrub, .modeled_size = entry.modeled_size, .timeout = kIoTimeout};
  const auto shard = co_await await_callback<Result<ShardView>>(node_.runtime, [&](const auto& callback) {
    node_.disks.read_shard(disk_index, entry.id, tags, /*verify_data=*/true, callback);
  });
  if (!shard.ok()) co_return shard.status();
  co_return co_await await_callback<Status>(node_.runtime, [&](const auto& callback) {
    node_.disks.rewrite_shard(disk_index, entry.id, *shard, tags, callback);
  });
}

}  // namespace tierq
