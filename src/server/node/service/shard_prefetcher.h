#pragma once

#include <absl/container/node_hash_map.h>

#include <optional>

#include "server/node/disks/disk_array.h"
#include "storage/protocol/messages.h"

namespace tierq {

// Starts a shard read when its record is looked up, so that the gateway's second round trip overlaps the I/O. Only the
// request that announced a read can claim it, and only once: this is no cache. See
// journal/300-prefetch-at-the-lookup.md.
class ShardPrefetcher {
 public:
  ShardPrefetcher(Runtime& runtime, DiskArray& disks) : runtime_(runtime), disks_(disks) {}

  // Whether the holder of `shard_index` should read it now, if the gateway's request would arrive after `lead_time`.
  bool should_prefetch(std::uint8_t disk_index, const Layout& layout, std::uint8_t shard_index, IoClass io_class,
                       Duration lead_time);

  // Returns false if the disk refuses the read. An unclaimed shard is dropped a few `lead_time` after it was read.
  bool start_prefetch(std::uint8_t disk_index, ShardId id, const Prefetch& prefetch, Duration lead_time);

  // If `request` names a prefetch of its shard, takes `callback` and returns true.
  bool take_prefetch(const ReadShard& request, DiskArray::ReadCallback& callback);

 private:
  struct Entry {
    Entry(TimerQueue& timers, absl::AnyInvocable<void()> on_expiry) : expiry_timer(timers, std::move(on_expiry)) {}

    std::uint64_t write_id = 0;
    ShardLocation location;
    Duration retention{};
    DiskArray::ReadCallback callback;  // Set if the claim came first,
    std::optional<ShardView> shard;    // and this if the I/O did.
    qos::Receipt receipt;
    Timer expiry_timer;
  };

  void finish_prefetch(PrefetchId id, const Result<ShardView>& shard, const qos::Receipt& receipt);

  Runtime& runtime_;
  DiskArray& disks_;
  absl::node_hash_map<PrefetchId, Entry> entries_;
};

}  // namespace tierq
