#include "server/node/repair/shard_inventory.h"

#include <iterator>
#include <ranges>

#include "base/codec.h"
#include "runtime/storage_keys.h"
#include "server/node/index_prefetch.h"

namespace tierq {
namespace {

constexpr Duration kRetryInterval = 1s;

// Postponed keys wait for this multiple of the time that their examination took, between `kRetryInterval` and
// `kMaxPostponement`.
constexpr int kPauseFactor = 9;
constexpr Duration kMaxPostponement = 10min;

// The scan of a group with a single page does not pause by itself.
constexpr std::size_t kMaxScansPerPass = 4;

// After errors the pause doubles instead, at most this many times.
constexpr int kMaxDoublingCount = 10;

Bytes make_mark_key(GroupId group) { return make_storage_key(KeySpace::kInventoryMark, group); }

std::uint64_t make_mark(const Membership& membership) {
  return (std::uint64_t{membership.slot + 1U} << 32U) | membership.membership_interval.join_epoch;
}

// The time spent on keys that were restored does not count, since the next pass does not repeat that work.
Duration compute_pause(const Membership& membership, TimePoint now) {
  const PostponedKeys& keys = *membership.postponed;
  const Duration pass_duration = now - keys.start_time;
  const Duration pause =
      keys.has_failed_keys ? std::min(kPauseFactor * pass_duration,
                                      kRetryInterval * (1 << std::min(membership.failed_pass_count, kMaxDoublingCount)))
                           : kPauseFactor * std::min(pass_duration, membership.examination_duration);
  return std::max(kRetryInterval, pause);
}

}  // namespace

ShardInventory::ShardInventory(NodeState node) : node_(node), signal_(node.runtime) {
  const Bytes prefix = make_storage_key(KeySpace::kInventoryMark);
  const Status status = node_.storage.scan(prefix, get_prefix_end(prefix), [&](std::string_view key, auto value) {
    key.remove_prefix(prefix.size());
    marks_[consume_key_part<GroupId>(key)] = wire::decode<std::uint64_t>(value).value_or(0);
    return true;
  });
  if (!status.ok()) {
    marks_.clear();
    WriteBatch batch;
    batch.erase_range(prefix, get_prefix_end(prefix));
    node_.storage.write(std::move(batch));
  }
  tasks_.spawn(run_inventories());
}

// The shards of an ended membership interval are erased without a trace in the queue, and a recovery can resume that
// membership interval.
void ShardInventory::handle_map_change(const MapChanges& changes) {
  std::vector<GroupId> groups = changes.groups;
  if (changes.is_replaced || !changes.nodes.empty())
    std::ranges::copy(std::views::keys(marks_), std::back_inserter(groups));
  std::erase_if(groups, [&](GroupId group) {
    const auto mark = marks_.find(group);
    const Membership* membership = node_.memberships.find_membership(group);
    return mark == marks_.end() || (membership != nullptr && make_mark(*membership) == mark->second);
  });
  if (groups.empty()) return;
  std::ranges::sort(groups);
  WriteBatch batch;
  for (const GroupId group : groups) {
    if (marks_.erase(group) > 0) batch.erase(make_mark_key(group));
  }
  node_.storage.write(std::move(batch));
}

void ShardInventory::check_postponed_keys(Membership& membership) {
  if (!membership.postponed) {
    if (!membership.is_complete()) return;
    membership.last_postponed.reset();
    membership.lost_versions.clear();
    membership.lost_key_substitutes.reset();
    membership.relisting_time.reset();
    membership.examination_duration = {};
    membership.failed_pass_count = 0;
    return;
  }
  if (!membership.has_checked_records() || membership.inventory_cursor) return;
  PostponedKeys& keys = *membership.postponed;
  const TimePoint now = node_.runtime.now();
  const Epoch change_epoch = node_.memberships.get_change_epoch(membership);
  const bool is_repair_failing = membership.has_repair_failed || membership.repair_retry_time > now;
  if (keys.has_unexamined_stripes && !membership.missing.empty() && !is_repair_failing) return;
  if (keys.has_unexamined_stripes || keys.shortage.epoch < change_epoch ||
      (keys.shortage.is_disk_full && !node_.disks.is_full(membership.disk_index)) || now >= keys.retry_time) {
    membership.relisting_time = now;
    membership.examination_duration = {};
    membership.postponed.reset();
    membership.substitute_nodes.clear();
    membership.needs_inventory = true;
    request_scan();
    return;
  }
  keys.retry_time = std::min(keys.retry_time, now + kMaxPostponement);
  if (!membership.is_repair_idle() || !membership.has_merged()) return;
  if (!std::exchange(keys.is_examined, true)) {
    // Beyond the bound of `lost_versions`, a drain ends only in a moment at which no group lists its keys again. With
    // equal periods, there might be none.
    const Duration jitter = node_.runtime.get_random().draw_duration(Duration::zero(), kRetryInterval);
    keys.retry_time = std::min(keys.retry_time, now + compute_pause(membership, now) + jitter);
    membership.failed_pass_count = keys.has_failed_keys ? membership.failed_pass_count + 1 : 0;
  }
  membership.last_postponed = keys;
  if (!keys.shortage.may_have_copies) membership.lost_key_substitutes = membership.substitute_nodes;

  // A drained node is stopped before its removal, so its last answers keep counting.
  const std::vector<NodeInfo>& nodes = node_.maps.get_map().nodes;
  absl::erase_if(membership.unneeded_nodes, [&](NodeId id) { return !nodes[id].draining || nodes[id].up; });
  for (std::size_t id = 0; id < nodes.size() && !keys.shortage.may_have_copies; ++id) {
    const bool is_relevant = nodes[id].draining || membership.substitute_nodes.contains(static_cast<NodeId>(id));
    if (is_relevant && nodes[id].up && std::ranges::none_of(nodes[id].disks, &DiskInfo::failed))
      membership.unneeded_nodes.insert(static_cast<NodeId>(id));
  }
}

void ShardInventory::run_maintenance() {
  for (const GroupId group : absl::btree_set<GroupId>(node_.memberships.get_repair_groups())) {
    Membership* membership = node_.memberships.find_membership(group);
    if (membership != nullptr) check_postponed_keys(*membership);
    if (membership == nullptr ||
        (membership->is_complete() && !membership->postponed && membership->keys_in_repair.empty()))
      node_.memberships.remove_repair_group(group);
  }
  if (marks_.size() == node_.memberships.get_memberships().size()) return;
  WriteBatch batch;
  for (const MembershipPtr& membership : node_.memberships.list_unsettled_memberships()) {
    const GroupId group = membership->membership_interval.group;
    if (membership->is_complete() && marks_.emplace(group, make_mark(*membership)).second)
      batch.put(make_mark_key(group), wire::encode(make_mark(*membership)));
  }
  if (!batch.mutations.empty()) node_.storage.write(std::move(batch));
}

void ShardInventory::stage_dirty_key(WriteBatch& batch, MembershipInterval membership_interval, std::string_view key,
                                     const Record& previous, const Record& record) {
  const Membership* membership = node_.memberships.find_membership(membership_interval.group);
  if (membership == nullptr || membership->membership_interval != membership_interval) {
    if (previous.exists) node_.dirty_keys.stage_key(batch, DirtyKeyQueue::kEveryDisk, key);
    return;
  }
  const std::uint8_t shard_index = node_.memberships.locate_key(key).get_shard_index(membership->slot);
  // A membership interval that is still copying is not marked as inventoried before the shard of `record` is there.
  const bool is_copying = membership->copy_cursor && !marks_.contains(membership_interval.group);
  if (previous.has_shard(shard_index) || (record.has_shard(shard_index) && !is_copying))
    node_.dirty_keys.stage_key(batch, membership->disk_index, key);
}

void ShardInventory::queue_pending_shard(const Membership& membership, const Bytes& key) {
  if (marks_.contains(membership.membership_interval.group)) return;
  WriteBatch batch;
  node_.dirty_keys.stage_key(batch, membership.disk_index, key);
  if (!batch.mutations.empty()) node_.storage.write(std::move(batch));
}

Task<> ShardInventory::run_inventories() {
  co_await sleep_for(node_.runtime, 0s);  // The membership table is filled first.
  std::vector<MembershipPtr> marked;
  for (const auto& [group, membership] : node_.memberships.get_memberships()) {
    if (marks_.contains(group) && membership->needs_inventory) marked.push_back(membership);
  }
  if ((co_await replay_queue()).ok()) {
    for (const MembershipPtr& membership : marked) {
      membership->needs_inventory = false;
      membership->update_inventory_state();
    }
  }
  marked.clear();
  has_replayed_queue_ = true;

  while (true) {
    bool is_pending = false;
    std::size_t scan_count = 0;
    for (const MembershipPtr& membership : node_.memberships.list_unsettled_memberships()) {
      if (membership->needs_inventory || membership->needs_refill()) {
        co_await scan_records(*membership);
        if (++scan_count % kMaxScansPerPass == 0) co_await sleep_for(node_.runtime, 1ns);
      }
      is_pending = is_pending || membership->needs_inventory || membership->inventory_cursor;
    }
    co_await signal_.wait_until(is_pending ? node_.runtime.now() + kRetryInterval : kNever);
  }
}

Task<Status> ShardInventory::replay_queue() {
  // The votes of a restarted node go first.
  const auto get_interval = [&] {
    const auto is_restarted = [&](GroupId group) {
      return node_.memberships.find_membership(group)->state == MemberState::kRestarted;
    };
    return std::ranges::any_of(node_.memberships.get_unsynced_groups(), is_restarted) ? kSlowStepInterval
                                                                                      : kStepInterval;
  };
  for (std::optional<DirtyKeyQueue::Entry> previous;; co_await sleep_for(node_.runtime, get_interval())) {
    auto entries = co_await node_.dirty_keys.scan_entries(node_.runtime, previous, kStepSize);
    if (!entries.ok()) co_return entries.status();
    std::vector<Bytes> keys;
    for (const DirtyKeyQueue::Entry& entry : *entries) keys.push_back(entry.key);
    co_await prefetch_key_checks(node_, keys);
    for (const Bytes& key : keys) node_.memberships.check_key(key);
    if (entries->size() < kStepSize) co_return absl::OkStatus();
    previous = std::move(entries->back());
  }
}

// The first inventory goes on when `missing` is full, to count the backlog. A refill stops there.
Task<> ShardInventory::scan_records(Membership& membership) {
  co_await prefetch_page_checks(node_, membership, membership.inventory_cursor.value_or(Bytes()));
  const bool is_first = membership.needs_inventory;
  const TimePoint start_time = node_.runtime.now();
  std::optional<Bytes> begin = is_first ? Bytes() : membership.inventory_cursor;
  if (is_first) {
    membership.inventory_cursor.reset();
    membership.unlisted_bytes = 0;
  }
  while (begin && (is_first || membership.missing.size() + kStepSize <= Membership::kMaxMissingCount)) {
    if (!membership.is_current) co_return;
    const Result<RecordPage> page = node_.records.scan_records(membership.membership_interval, *begin, kStepSize);
    if (!page.ok()) co_return;
    for (const auto& [key, record] : page->records) node_.memberships.check_record(membership, key, record);
    if (!is_first) membership.inventory_cursor = page->next_key;
    if (const std::optional<Bytes>& next_key = page->next_key) {
      co_await sleep_for(node_.runtime, kStepInterval);
      co_await prefetch_page_checks(node_, membership, *next_key);
    }
    begin = is_first ? page->next_key : membership.inventory_cursor;
  }
  membership.examination_duration += node_.runtime.now() - start_time;
  node_.memberships.add_repair_group(membership.membership_interval.group);
  membership.needs_inventory = false;
  membership.update_inventory_state();
}

}  // namespace tierq
