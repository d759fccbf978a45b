#include "server/node/gc/sweeper.h"

#include "runtime/concurrent_loop.h"
#include "server/node/gc/ended_membership_intervals.h"

namespace tierq {
namespace {

// Merges that start together share their packets and wake-ups, which are most of the cost of equal digests.
constexpr std::size_t kMergeBatchSize = 32;

constexpr Duration kCatchUpPollInterval = 1s;
constexpr Duration kMergeRetryInterval = 250ms;

// The pause after an early collection is at least this multiple of its duration, which bounds its share of the CPU.
constexpr int kPauseFactor = 9;

}  // namespace

Sweeper::Sweeper(NodeState node, GroupMerger& merger, Collector& collector, const ShardInventory& inventory,
                 Auditor& auditor, std::function<void()> on_merged)
    : node_(node),
      merger_(merger),
      inventory_(inventory),
      auditor_(auditor),
      on_merged_(std::move(on_merged)),
      dirty_key_checker_(node, collector, auditor),
      sweep_signal_(node.runtime),
      collection_signal_(node.runtime),
      merge_signal_(node.runtime) {
  tasks_.spawn(run_early_merges());
  tasks_.spawn(run_sweeps());
  tasks_.spawn(run_early_collections());
}

void Sweeper::handle_map_change(const MapChanges& changes) {
  const ClusterMap& map = node_.maps.get_map();
  for (const GroupId group : changes.groups) update_holder_count(group);
  if (changes.is_replaced) {
    for (GroupId group = 0; group < map.groups.size(); ++group) update_holder_count(group);
  }
  merge_signal_.notify();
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
    auditor_.resume_audits();
    co_await merge_groups(node_.memberships.list_memberships());
    node_.records.truncate_change_journal();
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
    } while (!node_.memberships.get_unsynced_groups().empty() && node_.runtime.now() < deadline);

    const TimePoint start = node_.runtime.now();
    co_await collect_garbage();
    // Within `delay`, another collection would only queue the same releases again.
    co_await sleep_for(node_.runtime, std::max(delay, kPauseFactor * (node_.runtime.now() - start)));
  }
}

// One at a time, because each starts a generation of the dirty-key queue.
Task<> Sweeper::collect_garbage() {
  while (!inventory_.has_replayed_queue() || std::exchange(is_collecting_, true))
    co_await sleep_for(node_.runtime, kCatchUpPollInterval);
  co_await erase_ended_membership_intervals(node_);
  co_await dirty_key_checker_.check_dirty_keys();
  is_collecting_ = false;
}

// A member that does not vote yet is merged by the merge queue, but that merge may have begun before the change.
Task<> Sweeper::run_early_merges() {
  const auto is_merged = [](const MembershipPtr& membership) {
    return !membership->is_current || membership->has_merged();
  };
  for (bool is_finished = true;;) {
    co_await merge_signal_.wait_until(is_finished ? kNever : node_.runtime.now() + kMergeRetryInterval);
    std::vector<MembershipPtr> memberships = node_.memberships.list_unsettled_memberships();
    std::erase_if(memberships,
                  [&](const MembershipPtr& membership) { return is_merged(membership) || !membership->is_synced(); });
    co_await merge_groups(memberships);
    if (!memberships.empty() && std::ranges::all_of(memberships, is_merged)) on_merged_();
    is_finished = std::ranges::all_of(node_.memberships.list_unsettled_memberships(), is_merged);
  }
}

// After a change of one node, the members of all its groups merge at the same time, so these merges yield to the
// tenants.
Task<> Sweeper::merge_groups(std::vector<MembershipPtr> memberships) {
  std::size_t batch_size = kMergeBatchSize;
  for (std::size_t first = 0; first < memberships.size();) {
    const std::size_t count = std::min(batch_size, memberships.size() - first);
    const auto merge_item = [&](std::size_t index) { return merge_if_synced(memberships[first + index]); };
    (co_await run_concurrently(node_.runtime, count, count, merge_item)).IgnoreError();
    first += count;
    const Duration pause = node_.disks.get_cpu_pressure().get_background_pause();
    // The burst of a batch would make the gateways shrink the tenants' windows.
    batch_size = pause > Duration::zero() ? 1 : std::min(batch_size + 1, kMergeBatchSize);
    co_await sleep_for(node_.runtime, (count * kStepInterval) + pause);
  }
}

// A failure must not keep the other groups from merging.
Task<Status> Sweeper::merge_if_synced(MembershipPtr membership) {
  if (membership->is_current && membership->is_synced()) (co_await merger_.merge_group(membership)).IgnoreError();
  co_return absl::OkStatus();
}

}  // namespace tierq
