#include "server/node/gc/tombstone_purger.h"

#include "server/node/index_prefetch.h"

namespace tierq {

TombstonePurger::TombstonePurger(NodeState node) : node_(node), signal_(node.runtime) { tasks_.spawn(run_purges()); }

void TombstonePurger::handle_map_change() {
  const Epoch previous = get_purge_epoch();
  fence_.observe_map(node_.maps.get_map());
  if (get_purge_epoch() > previous) signal_.notify();
}

// The node must already refuse the write-backs that the tombstones have kept out, which takes as new a map.
void TombstonePurger::adopt_purge_epoch(Epoch purge_epoch, Epoch tombstone_epoch) {
  if (purge_epoch <= get_purge_epoch() || tombstone_epoch > node_.maps.get_map().tombstone_epoch) return;
  adopted_epoch_ = purge_epoch;
  signal_.notify();
}

Task<Status> TombstonePurger::purge_tombstones(Membership& membership) {
  const Epoch purge_epoch = get_purge_epoch();
  if (membership.purged_epoch >= purge_epoch) co_return absl::OkStatus();
  for (std::optional<Bytes> cursor = Bytes(); cursor;) {
    co_await prefetch_records(
        node_, co_await node_.records.list_purged_keys(node_.runtime, membership.membership_interval, purge_epoch,
                                                       kStepSize, cursor));
    if (!membership.is_current) co_return absl::CancelledError("the node left the group");
    RecordStore::Batch batch;
    const Status scan_status =
        node_.records.stage_purge(batch, membership.membership_interval, purge_epoch, kStepSize, cursor);
    if (!batch.is_empty()) {
      if (Status status = co_await node_.write_records(std::move(batch)); !status.ok()) co_return status;
    }
    if (!scan_status.ok()) co_return scan_status;
    if (cursor) co_await sleep_for(node_.runtime, kStepInterval);
  }
  membership.purged_epoch = purge_epoch;
  co_return absl::OkStatus();
}

// A group that is merging is skipped. Its next merge purges it.
Task<> TombstonePurger::run_purges() {
  while (true) {
    co_await signal_.wait();
    for (const MembershipPtr& membership : node_.memberships.list_memberships()) {
      if (!membership->is_synced() || std::exchange(membership->is_merging, true)) continue;
      (co_await purge_tombstones(*membership)).IgnoreError();
      membership->is_merging = false;
    }
  }
}

}  // namespace tierq
