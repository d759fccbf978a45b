#include "storage/protocol/acknowledged_writes.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_set.h>

#include "base/codec.h"
#include "control/client/controller_link.h"
#include "runtime/concurrent_loop.h"
#include "storage/protocol/abandoned_write.h"
#include "storage/protocol/commit_round.h"
#include "storage/protocol/node_health.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

// A commit quorum that votes this long after a write has had several turns to report its write counts.
constexpr Duration kReportDuration = 2s;

// These ticks span several times the time in which a gateway notices a silent leader, and the leader a silent node.
constexpr Duration kTickInterval = 2s;
constexpr int kMaxReportedTickCount = 5;

// Beyond this size, a new write replaces the oldest ones of its group.
constexpr std::size_t kMaxByteCount = 16 * kMiB;

constexpr std::size_t kMaxConcurrency = 8;  // Of groups, and of the writes of each.
constexpr Duration kAttemptTimeout = 500ms;

// The first attempt after a restart may only find that its connections have ended.
constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 1s;

// Whether more members of `group` may have been rolled back since `group_epoch` than a commit quorum tolerates.
bool exceeds_restart_limit(const Group& group, Epoch group_epoch, const auto& get_boot_epoch) {
  const auto has_restarted = [&](DiskId disk) { return get_boot_epoch(disk.node) > group_epoch; };
  return std::cmp_greater(std::ranges::count_if(group.disks, has_restarted), kMaxFaultCount);
}

}  // namespace

AcknowledgedWrites::AcknowledgedWrites(MapClient& maps)
    : maps_(maps), runtime_(maps.get_client().get_runtime()), replay_signal_(runtime_) {
  maps.add_listener([this] { handle_map_change(); });
  handle_map_change();
  tasks_.spawn(expire_writes());
  tasks_.spawn(run_replays());
}

AcknowledgedWrites::~AcknowledgedWrites() {
  maps_.set_read_barrier(nullptr);
  if (!registry_) return;
  const std::scoped_lock lock(registry_->mutex);
  std::erase(registry_->entries, this);
}

void AcknowledgedWrites::join_registry(std::shared_ptr<WriteRegistry> registry) {
  registry_ = std::move(registry);
  {
    const std::scoped_lock lock(registry_->mutex);
    registry_->entries.push_back(this);
  }
  copy_other_writes();
}

bool AcknowledgedWrites::try_add_write(const Bytes& key, const Record& record, Epoch group_epoch,
                                       TimePoint commit_time) {
  const GroupId group = KeyLocation(key, writes_.size()).get_group();
  std::unique_lock lock(mutex_);
  std::vector<Write>& writes = writes_[group];
  auto end = writes.begin();
  while (end != writes.end() &&
         (byte_count_ > kMaxByteCount || end->acknowledgement_time + kReportDuration <= commit_time))
    byte_count_ -= (end++)->get_size();
  writes.erase(writes.begin(), end);
  insert_write(group, {key, wire::encode(record), record.version.epoch, group_epoch, runtime_.now()});
  lock.unlock();

  // After the insertion, so that a thread which sees the restarts later copies the write.
  if (!is_replay_missed(group, group_epoch)) return true;
  lock.lock();
  byte_count_ -= writes.back().get_size();
  writes.pop_back();
  return false;
}

bool AcknowledgedWrites::is_replay_missed(GroupId group, Epoch group_epoch) const {
  const ClusterMap& map = maps_.get_map();
  if (!registry_ || registry_->max_boot_epoch <= map.epoch) return needs_replay(group, group_epoch);
  const std::scoped_lock lock(registry_->mutex);
  const std::vector<Epoch>& boot_epochs = registry_->boot_epochs[incarnation_id_];
  return exceeds_restart_limit(map.groups[group], group_epoch,
                               [&](NodeId node) { return node < boot_epochs.size() ? boot_epochs[node] : Epoch{0}; });
}

void AcknowledgedWrites::insert_write(GroupId group, Write write) {
  byte_count_ += write.get_size();
  writes_[group].push_back(std::move(write));
}

void AcknowledgedWrites::handle_map_change() {
  if (check_own_writes() && registry_) copy_other_writes();
  if (!replays_.empty()) replay_signal_.notify();
}

void AcknowledgedWrites::copy_other_writes() {
  const std::scoped_lock registry_lock(registry_->mutex);
  const std::vector<NodeInfo>& nodes = maps_.get_map().nodes;
  std::vector<Epoch>& boot_epochs = registry_->boot_epochs[incarnation_id_];
  boot_epochs.resize(std::max(boot_epochs.size(), nodes.size()));
  for (std::size_t node = 0; node < nodes.size(); ++node) {
    boot_epochs[node] = std::max(boot_epochs[node], nodes[node].boot_epoch);
    if (boot_epochs[node] > registry_->max_boot_epoch) registry_->max_boot_epoch = boot_epochs[node];
  }

  for (AcknowledgedWrites* other : registry_->entries) {
    if (other == this) continue;
    const std::scoped_lock lock(mutex_, other->mutex_);
    if (other->incarnation_id_ != incarnation_id_) continue;
    for (GroupId group = 0; group < other->writes_.size(); ++group)
      copy_writes(other->writes_.size(), group, other->writes_[group]);
    for (const auto& [group, replay] : other->replays_) copy_writes(other->writes_.size(), group, replay.writes);
  }
}

void AcknowledgedWrites::copy_writes(std::size_t source_group_count, GroupId source_group,
                                     const std::vector<Write>& writes) {
  absl::btree_map<GroupId, std::vector<const Write*>> candidates;
  for (const Write& write : writes) {
    const GroupId group =
        source_group_count == writes_.size() ? source_group : KeyLocation(write.key, writes_.size()).get_group();
    if (!write.is_copy && needs_replay(group, write.group_epoch)) candidates[group].push_back(&write);
  }
  for (auto& [group, copies] : candidates) {
    std::vector<Write>& pending = replays_[group].writes;
    absl::flat_hash_set<std::pair<std::string_view, std::string_view>> known;
    for (const Write& write : pending) known.emplace(write.key, write.encoded_record);
    std::erase_if(copies, [&](const Write* write) { return !known.emplace(write->key, write->encoded_record).second; });
    for (const Write* write : copies) pending.emplace_back(*write).is_copy = true;
    maps_.set_read_barrier(this);
    replay_signal_.notify();
  }
}

bool AcknowledgedWrites::check_own_writes() {
  const std::scoped_lock lock(mutex_);
  const ClusterMap& map = maps_.get_map();
  // After a recovery, a tenant id may name another tenant.
  const bool is_recovered = std::exchange(incarnation_id_, maps_.get_incarnation_id()) != maps_.get_incarnation_id();
  const bool is_regrouped = is_recovered || writes_.size() != map.groups.size();
  if (is_regrouped) {
    std::vector<std::vector<Write>> previous =
        std::exchange(writes_, std::vector<std::vector<Write>>(map.groups.size()));
    for (auto& [group, replay] : std::exchange(replays_, {})) previous.push_back(std::move(replay.writes));
    maps_.set_read_barrier(nullptr);
    byte_count_ = 0;
    if (is_recovered) previous.clear();
    for (std::vector<Write>& writes : previous) {
      for (Write& write : writes) {
        const GroupId group = KeyLocation(write.key, writes_.size()).get_group();
        if (!write.is_copy) insert_write(group, std::move(write));
      }
    }
  }
  const auto has_restarted = [&](const NodeInfo& node) { return node.boot_epoch > checked_epoch_; };
  const bool has_changed = is_regrouped || std::ranges::any_of(map.nodes, has_restarted);
  for (GroupId group = 0; has_changed && group < writes_.size(); ++group) check_group(group);
  checked_epoch_ = map.epoch;
  return has_changed;
}

bool AcknowledgedWrites::needs_replay(GroupId group, Epoch group_epoch) const {
  const ClusterMap& map = maps_.get_map();
  return exceeds_restart_limit(map.groups[group], group_epoch, [&](NodeId node) { return map.nodes[node].boot_epoch; });
}

void AcknowledgedWrites::check_group(GroupId group) {
  if (std::ranges::none_of(writes_[group], [&](const Write& write) { return needs_replay(group, write.group_epoch); }))
    return;
  for (Write& write : std::exchange(writes_[group], {})) {
    byte_count_ -= write.get_size();
    replays_[group].writes.push_back(std::move(write));
  }
  maps_.set_read_barrier(this);
  replay_signal_.notify();
}

// Once the leader has the holders' write counts, only an operator's restore of etcd hides a rollback, and a replay
// would undo that. Counting ticks keeps a pause of this process from using the time up.
Task<> AcknowledgedWrites::expire_writes() {
  const ClusterMap& map = maps_.get_map();
  while (true) {
    co_await sleep_until(runtime_, runtime_.get_next_tick(kTickInterval));
    if (byte_count_ == 0 || maps_.get_controller_link().is_searching()) continue;
    const std::scoped_lock lock(mutex_);
    for (GroupId group = 0; group < writes_.size(); ++group) {
      for (Write& write : writes_[group]) {
        const auto is_reporting = [&](DiskId disk) {
          return map.nodes[disk.node].up && map.nodes[disk.node].boot_epoch <= write.group_epoch;
        };
        const auto reporting_count = std::ranges::count_if(map.groups[group].disks, is_reporting);
        if (std::cmp_greater_equal(reporting_count, kCommitQuorum)) ++write.reported_tick_count;
        if (write.reported_tick_count == kMaxReportedTickCount) byte_count_ -= write.get_size();
      }
      std::erase_if(writes_[group],
                    [](const Write& write) { return write.reported_tick_count == kMaxReportedTickCount; });
    }
  }
}

// Other gateways may read at any time, so the replays do not wait for a read of this one.
Task<> AcknowledgedWrites::run_replays() {
  for (Duration delay = kMinRetryDelay;;) {
    (co_await try_pass(std::nullopt, kNever)).IgnoreError();
    const bool has_changed = co_await replay_signal_.wait_until(replays_.empty() ? kNever : runtime_.now() + delay);
    delay = has_changed ? kMinRetryDelay : std::min(2 * delay, kMaxRetryDelay);
  }
}

Task<Status> AcknowledgedWrites::try_pass(std::optional<GroupId> group, TimePoint deadline) {
  std::vector<GroupId> groups;
  if (!group) {
    for (const auto& [pending_group, replay] : replays_) groups.push_back(pending_group);
  } else if (replays_.contains(*group)) {
    groups.push_back(*group);
  } else {
    co_return absl::OkStatus();
  }
  const std::size_t group_count = writes_.size();
  (co_await run_concurrently(runtime_, groups.size(), kMaxConcurrency, [&](std::size_t index) {
    return replay_group(groups[index], deadline);
  })).IgnoreError();
  if (group && group_count == writes_.size() ? !replays_.contains(*group) : replays_.empty())
    co_return absl::OkStatus();
  co_return absl::UnavailableError("too few members of a restarted group have this gateway's last writes");
}

// Never fails, since a member that is catching up stores a record although it gives no vote.
Task<Status> AcknowledgedWrites::replay_group(GroupId group, TimePoint deadline) {
  const ClusterMap& map = maps_.get_map();
  auto replay = replays_.find(group);
  if (replay == replays_.end() || replay->second.is_running) co_return absl::OkStatus();
  const auto is_reachable = [&](DiskId disk) { return check_node_responsive(maps_, disk.node); };
  if (std::cmp_less(std::ranges::count_if(map.groups[group].disks, is_reachable), kReadQuorum))
    co_return absl::OkStatus();

  replay->second.is_running = true;
  const absl::Cleanup end_replay = [this, group] {
    if (const auto entry = replays_.find(group); entry != replays_.end()) entry->second.is_running = false;
  };
  // From the back, where `finish_write` finds and erases an entry in constant time.
  const std::vector<Write> writes(replay->second.writes.rbegin(), replay->second.writes.rend());
  (co_await run_concurrently(runtime_, writes.size(), kMaxConcurrency, [&](std::size_t index) {
    return finish_write(group, writes[index], deadline);
  })).IgnoreError();
  co_return absl::OkStatus();
}

Task<Status> AcknowledgedWrites::finish_write(GroupId group, const Write& write, TimePoint deadline) {
  const ClusterMap& map = maps_.get_map();
  if (!replays_.contains(group)) co_return absl::CancelledError("the groups have changed");
  const Epoch group_epoch = map.get_group_epoch(group);
  // Every member has had a record from before `tombstone_epoch`, and its key may have been deleted without a trace.
  const bool is_expired = write.version_epoch < map.tombstone_epoch;
  if (!is_expired) {
    const bool is_stored = co_await replay_write(write, group_epoch, deadline);
    if (!is_stored) co_return absl::OkStatus();
  }

  const auto replay = replays_.find(group);
  if (replay == replays_.end() || group_epoch != map.get_group_epoch(group)) co_return absl::OkStatus();
  const std::scoped_lock lock(mutex_);
  std::vector<Write>& pending = replay->second.writes;
  const auto entry =
      std::ranges::find_if(pending.rbegin(), pending.rend(), [&](const Write& other) { return other.is_same(write); });
  if (entry == pending.rend()) co_return absl::OkStatus();
  if (!is_expired && !entry->is_copy)
    insert_write(group, {write.key, write.encoded_record, write.version_epoch, group_epoch, runtime_.now()});
  pending.erase(std::next(entry).base());
  if (pending.empty()) replays_.erase(replay);
  if (replays_.empty()) maps_.set_read_barrier(nullptr);
  co_return absl::OkStatus();
}

Task<bool> AcknowledgedWrites::replay_write(const Write& write, Epoch group_epoch, TimePoint deadline) {
  const CommitRecord request{.key = write.key,
                             .group_epoch = group_epoch,
                             .record = wire::decode<Record>(write.encoded_record).value_or(Record{}),
                             .is_write_back = true};
  CommitRound round(maps_, request, {});
  const TimePoint end_time = runtime_.now() + maps_.get_retry_budget().extend_timeout(kAttemptTimeout);
  const Status status = co_await round.collect_votes(kReadQuorum, std::min(deadline, end_time));
  co_return status.ok();
}

}  // namespace tierq
