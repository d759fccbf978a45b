#include "server/node/service/shard_prefetcher.h"

namespace tierq {
namespace {

// An unclaimed shard is kept for this many lead times. The disks' bandwidth then bounds the memory. A read that could
// not be kept that long is not started, since its claim might come too late and repeat it.
constexpr int kRetentionFactor = 16;
constexpr Duration kMaxRetention = 200ms;

}  // namespace

// A disk that stays busy until the request arrives gains nothing. The gateway uses every prefetched data shard, so only
// parity can be wasted. That is worth the risk only if a background slice would start first and outlast the round trip.
bool ShardPrefetcher::should_prefetch(std::uint8_t disk_index, const Layout& layout, std::uint8_t shard_index,
                                      IoClass io_class, Duration lead_time) {
  if (kRetentionFactor * lead_time > kMaxRetention) return false;
  Disk& disk = disks_.get_disk(disk_index);
  const bool is_required = shard_index < layout.get_required_shard_count();
  if (!is_required && (layout.is_small() || disk.get_gap_duration() <= lead_time)) return false;
  // `lead_time` is for a member with the mean delay, and the gateway waits for the slowest.
  return disk.estimate_delay(io_class, layout.get_modeled_shard_size(0)) < lead_time * 3 / 2;
}

bool ShardPrefetcher::start_prefetch(std::uint8_t disk_index, ShardId id, const Prefetch& prefetch,
                                     Duration lead_time) {
  const PrefetchId prefetch_id = prefetch.id;
  const auto [position, is_new] = entries_.try_emplace(
      prefetch_id, runtime_.get_timers(), [this, prefetch_id] { entries_.erase(PrefetchId{prefetch_id}); });
  if (!is_new) return false;
  Entry& entry = position->second;
  entry.write_id = id.version.write_id;
  entry.location = {id.shard_index, {.index = disk_index}};
  entry.retention = kRetentionFactor * lead_time;
  disks_.read_shard(disk_index, std::move(id), prefetch.tags, /*verify_data=*/false,
                    [this, prefetch_id](const Result<ShardView>& shard, const qos::Receipt& receipt) {
                      finish_prefetch(prefetch_id, shard, receipt);
                    });
  return entries_.contains(prefetch_id);
}

void ShardPrefetcher::finish_prefetch(PrefetchId id, const Result<ShardView>& shard, const qos::Receipt& receipt) {
  const auto position = entries_.find(id);
  Entry& entry = position->second;
  if (entry.callback || !shard.ok()) {
    if (entry.callback) entry.callback(shard, receipt);
    entries_.erase(position);
    return;
  }
  entry.shard = *shard;
  entry.receipt = receipt;
  entry.expiry_timer.start_at(runtime_.now() + entry.retention);
}

bool ShardPrefetcher::take_prefetch(const ReadShard& request, DiskArray::ReadCallback& callback) {
  const auto position = request.prefetch_id == kNoPrefetch ? entries_.end() : entries_.find(request.prefetch_id);
  if (position == entries_.end()) return false;
  Entry& entry = position->second;
  const ShardId& id = request.id;
  if (entry.callback || request.verify || id.stripe != 0 || id.version.write_id != entry.write_id ||
      entry.location != ShardLocation{id.shard_index, {.index = request.disk_index}}) {
    return false;
  }
  if (entry.shard) {
    callback(std::move(*entry.shard), entry.receipt);
    entries_.erase(position);
  } else {
    entry.callback = std::move(callback);
  }
  return true;
}

}  // namespace tierq
