#include "server/node/repair/repairer.h"

#include <bitset>
#include <cmath>
#include <set>

#include "net/rpc/call.h"
#include "runtime/completion.h"
#include "server/node/repair/orphaned_stripe.h"
#include "storage/protocol/record_reader.h"
#include "storage/protocol/stripe_spread.h"

namespace tierq {
namespace {

// For each target disk. The rebuild of a stripe keeps six source disks busy, so a few leave no disk without repair I/O.
constexpr std::size_t kMaxRebuildCount = 3;

// If most disks are targets, one rebuild fewer keeps them as busy. That applies once all targets together would queue
// more reads than this for each node, or than the minimum, which leaves the tenants a part of the cluster's queue
// bound.
constexpr std::size_t kMaxQueuedReadsPerNode = 120;
constexpr std::size_t kMinQueuedReadBound = 7200;

// A count of the targets reads every group of the map.
constexpr Duration kTargetCountInterval = 1s;

// The other workers are for small objects while those wait for the network rather than for the disk, and for
// a slot that `precedes_rebuild`, whose sources must always find one of its reads queued.
constexpr std::size_t kRepairWorkerCount = 8;

// A move has one source, which serves it at a small share of its time.
constexpr std::size_t kRebalanceWorkerCount = 12;

// The reads of an urgent slot have `kUrgentWeight * kUrgencyFactor ^ urgency`, which exceeds the weight of any backlog.
// The sources bound the ratio of two weights, so other slots do not starve.
constexpr double kUrgentWeight = 1e14;
constexpr double kUrgencyFactor = 16;

constexpr Duration kRetryDelay = 250ms;
constexpr Duration kCommitTimeout = 2s;

// The controller moves the slot of a full member once that votes. It gets this long before substitutes are used.
constexpr Duration kMoveDelay = 2s;

// A background I/O may wait for this multiple of its own duration, behind other background I/O and at a small share.
constexpr int kTimeoutFactor = 2000;
constexpr Duration kMinTimeout = 20s;

// A copy saves five reads, so it is used unless it would take this many times as long as decoding.
constexpr int kMaxCopyDelayFactor = 2;

// The number of other shards that the group lacks once its lower slots are rebuilt. The slots of a group compete for
// the same sources, so rebuilding one after the other restores the first shard in a fraction of the time.
std::size_t compute_urgency(const ClusterMap& map, const Membership& membership) {
  if (membership.has_live_source || membership.lost_slot_count < 2 || !membership.is_current) return 0;
  const Group& group = map.groups[membership.membership_interval.group];
  // An old member lacks the shard of a write that it has missed, in addition to those of all lost slots.
  if (!group.has_backfill(membership.slot)) return membership.lost_slot_count;
  std::size_t urgency = membership.lost_slot_count - 1;
  for (std::size_t slot = 0; slot < membership.slot; ++slot)
    urgency -= map.is_disk_up(group.disks[slot]) && map.is_rebuilding(group, slot) && !group.is_temporary(slot) ? 1 : 0;
  return urgency;
}

// Whether the slot is urgent and another rebuild of its group waits for it. A member that is only down is often
// restarting, and each restart would waste the reads that the additional workers have in progress.
bool precedes_rebuild(const ClusterMap& map, const Membership& membership) {
  if (compute_urgency(map, membership) == 0) return false;
  const Group& group = map.groups[membership.membership_interval.group];
  if (!group.has_backfill(membership.slot)) return false;
  return std::ranges::any_of(group.backfills, [&](const Backfill& backfill) {
    return backfill.slot > membership.slot && map.is_rebuilding(group, backfill.slot) &&
           !group.is_temporary(backfill.slot);
  });
}

// Whether the shard of `key` is on a migration source, and no failure domain waits for it.
bool is_plain_move(const ClusterMap& map, const Membership& membership, std::string_view key) {
  return membership.has_live_source && !membership.new_keys.contains(Bytes(key)) &&
         !is_spreading_move(map, map.groups[membership.membership_interval.group], membership.slot);
}

bool is_draining_move(const ClusterMap& map, const Membership& membership, std::string_view key) {
  const auto is_draining = [&](const Backfill& backfill) {
    return backfill.slot == membership.slot && map.is_disk_draining(backfill.source);
  };
  return std::ranges::any_of(map.groups[membership.membership_interval.group].backfills, is_draining) &&
         is_plain_move(map, membership, key);
}

std::size_t count_rebuild_targets(const ClusterMap& map) {
  std::set<DiskId> targets;
  for (const Group& group : map.groups) {
    for (const Backfill& backfill : group.backfills) {
      if (map.is_rebuilding(group, backfill.slot)) targets.insert(group.disks[backfill.slot]);
    }
  }
  return targets.size();
}

bool has_unclaimed_stripe(const Membership& membership) {
  return !membership.keys_in_repair.empty() && !membership.keys_in_repair.back().unclaimed_stripes.empty();
}

bool is_in_repair(const Membership& membership, const Bytes& key) {
  return std::ranges::find(membership.keys_in_repair, key, &KeyRepair::key) != membership.keys_in_repair.end();
}

// Returns null if every new key is being repaired. It continues after the last one that failed.
const Bytes* find_new_key(const Membership& membership) {
  auto key = membership.new_keys.upper_bound(membership.failed_new_key);
  for (std::size_t count = 0; count < membership.new_keys.size(); ++count, ++key) {
    if (key == membership.new_keys.end()) key = membership.new_keys.begin();
    if (!is_in_repair(membership, *key)) return &*key;
  }
  return nullptr;
}

bool has_work(const Membership& membership, bool is_rebalancing, TimePoint now) {
  if (membership.is_temporary) return false;
  if (membership.has_live_source && !is_rebalancing)
    return membership.new_key_retry_time <= now && find_new_key(membership) != nullptr;
  if (membership.repair_retry_time > now) return false;
  return membership.has_live_source == is_rebalancing &&
         (membership.missing.size() > membership.keys_in_repair.size() || has_unclaimed_stripe(membership));
}

bool can_restore(const ShardHolders& holders, std::uint8_t shard_index, const Layout& layout) {
  std::bitset<kGroupSize> found;
  for (const ShardHolder& holder : holders) found.set(holder.location.shard_index);
  return found[shard_index] || found.count() >= layout.get_required_shard_count();
}

// Returns the holders of `shard_index` itself, or none if decoding is much faster. `holders` is sorted by wait.
ShardHolders select_copies(const ShardHolders& holders, std::uint8_t shard_index, std::size_t required_count, Cost cost,
                           bool may_decode) {
  ShardHolders copies;
  std::bitset<kGroupSize> others;
  std::optional<Duration> decoding_wait;
  for (const ShardHolder& holder : holders) {
    if (holder.location.shard_index == shard_index) {
      copies.push_back(holder);
    } else if (!decoding_wait && others.set(holder.location.shard_index).count() == required_count) {
      decoding_wait = holder.wait;
    }
  }
  if (may_decode && decoding_wait && !copies.empty() &&
      copies.front().wait + cost > kMaxCopyDelayFactor * (*decoding_wait + cost)) {
    copies.clear();
  }
  return copies;
}

// The disks where readers look for `shard_index` apart from its member, on nodes that have no shard of the stripe.
// Those that leave the lowest deficit come first.
std::vector<ShardLocation> list_substitutes(const ClusterMap& map, const StripeRef& stripe, std::uint8_t shard_index,
                                            const ShardLocations& present) {
  std::vector<ShardLocation> substitutes(stripe.record.locations.begin(), stripe.record.locations.end());
  std::ranges::copy(list_spare_members(map, stripe, shard_index), std::back_inserter(substitutes));
  const KeyLocation location(stripe.key, map.groups.size());
  std::erase_if(substitutes, [&](ShardLocation substitute) {
    const NodeId node = substitute.disk.node;
    const std::optional<std::size_t> slot = map.groups[location.get_group()].find_slot(node);
    return substitute.shard_index != shard_index || !map.is_disk_up(substitute.disk) ||
           (slot && stripe.record.has_shard(location.get_shard_index(*slot))) ||
           std::ranges::any_of(present, [&](ShardLocation other) { return other.disk.node == node; });
  });
  const DomainSpread spread = make_spread(map, location, stripe.record.layout, present);
  const std::vector<ShardLocation> unsorted = substitutes;
  std::ranges::sort(substitutes, {}, [&](ShardLocation substitute) {
    return std::pair(spread.get_deficit_with(shard_index, substitute.disk.node),
                     std::ranges::find(unsorted, substitute));
  });
  return substitutes;
}

}  // namespace

Repairer::Repairer(NodeState node, std::function<void()> on_slot_restored)
    : node_(node),
      on_slot_restored_(std::move(on_slot_restored)),
      reader_(node.maps),
      record_writer_(node.maps),
      max_rebuild_count_(kMaxRebuildCount),
      timer_(node.runtime.get_timers(), [this] { start_workers(); }) {
  add_worker_pools();
}

void Repairer::add_worker_pools() {
  const auto first_index = static_cast<std::uint8_t>(pools_.size() / 2);
  for (const bool is_rebalancing : {false, true}) {
    for (std::uint8_t index = first_index; index < node_.disks.get_disk_count(); ++index) {
      pools_.push_back({.disk_index = index, .is_rebalancing = is_rebalancing});
    }
  }
}

void Repairer::start_workers() {
  for (WorkerPool& pool : pools_) {
    // On a full disk, `take_job` also delays the repair of groups that have no missing key yet.
    if (node_.memberships.get_repair_groups().empty() && !node_.disks.is_full(pool.disk_index)) continue;
    fill_pool(pool);
  }
}

void Repairer::fill_pool(WorkerPool& pool) {
  while (pool.worker_count < (pool.is_rebalancing ? kRebalanceWorkerCount : kRepairWorkerCount)) {
    std::optional<Job> job = take_job(pool, pool.worker_count);
    if (!job) break;
    ++pool.worker_count;
    tasks_.spawn(run_worker(pool, std::move(*job)));
  }
}

void Repairer::update_max_rebuild_count() {
  const ClusterMap& map = node_.maps.get_map();
  if (map.epoch == target_count_epoch_ || node_.runtime.now() < target_count_time_) return;
  target_count_epoch_ = map.epoch;
  target_count_time_ = node_.runtime.now() + kTargetCountInterval;
  const std::size_t read_count = count_rebuild_targets(map) * kMaxRebuildCount * kDataShardCount;
  const bool exceeds_bound = read_count > std::max(kMinQueuedReadBound, kMaxQueuedReadsPerNode * map.nodes.size());
  max_rebuild_count_ = exceeds_bound ? kMaxRebuildCount - 1 : kMaxRebuildCount;
}

// The least redundant groups go first. Among equals the workers spread out, longest backlog first, so that all groups
// finish together and their source disks stay in use until the end.
std::optional<Repairer::Job> Repairer::take_job(const WorkerPool& pool, std::size_t busy_count) {
  const ClusterMap& map = node_.maps.get_map();
  update_max_rebuild_count();
  const bool is_disk_backlogged = node_.disks.get_disk(pool.disk_index).get_repair_count() >= max_rebuild_count_;
  const bool needs_urgency =
      !pool.is_rebalancing && (is_disk_backlogged ? busy_count : pool.rebuild_count) >= max_rebuild_count_;
  const auto get_rank = [&](const Membership& membership) {
    return std::tuple(compute_urgency(map, membership), membership.lost_slot_count,
                      -static_cast<std::ptrdiff_t>(membership.repair_worker_count), membership.missing_bytes);
  };
  const TimePoint now = node_.runtime.now();
  while (true) {
    MembershipPtr best;
    for (const MembershipPtr& membership : node_.memberships.get_disk_memberships(pool.disk_index)) {
      if (node_.disks.is_full(pool.disk_index) && !membership->is_synced())
        membership->repair_retry_time = now + kMoveDelay;
      if (needs_urgency && !precedes_rebuild(map, *membership)) continue;
      if (!has_work(*membership, pool.is_rebalancing, now)) continue;
      if (!best || get_rank(*membership) > get_rank(*best)) best = membership;
    }
    if (!best) return std::nullopt;
    if (!has_unclaimed_stripe(*best) && !start_next_key(*best, pool)) continue;
    Job job{.membership = best, .repair = std::prev(best->keys_in_repair.end())};
    if (has_unclaimed_stripe(*best)) {
      job.stripe = job.repair->unclaimed_stripes.back();
      job.repair->unclaimed_stripes.pop_back();
    }
    ++job.repair->worker_count;
    ++best->repair_worker_count;
    return job;
  }
}

bool Repairer::start_next_key(Membership& membership, const WorkerPool& pool) {
  std::optional<Bytes> key =
      membership.has_live_source && !pool.is_rebalancing ? *find_new_key(membership) : advance_cursor(membership);
  if (!key) return false;
  Result<Record> record = node_.records.get_record(membership.membership_interval, *key);
  KeyRepair repair{.key = std::move(*key), .start_time = node_.runtime.now(), .status = record.status()};
  if (record.ok()) {
    repair.record = std::move(*record);
    repair.unclaimed_stripes = node_.memberships.find_missing_stripes(membership, repair.key, repair.record);
  }
  membership.keys_in_repair.push_back(std::move(repair));
  return true;
}

// Visits the missing keys round-robin, so that one that cannot be restored blocks no other. Returns no key when a pass
// that had a failure ends; the group is then skipped for `kRetryDelay`.
std::optional<Bytes> Repairer::advance_cursor(Membership& membership) const {
  auto position = membership.missing.upper_bound(membership.repair_cursor);
  for (;; ++position) {
    if (position == membership.missing.end()) {
      position = membership.missing.begin();
      if (std::exchange(membership.has_repair_failed, false)) {
        membership.repair_cursor.clear();
        membership.repair_retry_time = node_.runtime.now() + kRetryDelay;
        return std::nullopt;
      }
    }
    if (!is_in_repair(membership, position->first)) break;
  }
  membership.repair_cursor = position->first;
  return position->first;
}

Task<> Repairer::run_worker(WorkerPool& pool, Job first_job) {
  for (std::optional<Job> job = std::move(first_job); job; job = take_job(pool, pool.worker_count - 1)) {
    Membership& membership = *job->membership;
    KeyRepair& repair = *job->repair;
    if (job->stripe) {
      const StripeRef stripe{repair.key, repair.record, *job->stripe};
      const bool is_copy = repair.record.layout.is_small();
      pool.rebuild_count += is_copy ? 0 : 1;
      if (is_copy) fill_pool(pool);
      const Outcome outcome = co_await (node_.disks.is_full(pool.disk_index) ? restore_on_substitute(membership, stripe)
                                                                             : restore_shard(membership, stripe));
      pool.rebuild_count -= is_copy ? 0 : 1;
      if (!outcome.ok()) repair.unclaimed_stripes.clear();
      repair.status.Update(outcome.status());
      if (const std::optional<Shortage> shortage = outcome.value_or(std::nullopt)) {
        if (!repair.shortage) repair.shortage = shortage;
        repair.shortage->add_shortage(*shortage);
      }
    }
    --membership.repair_worker_count;
    if (--repair.worker_count == 0 && repair.unclaimed_stripes.empty()) co_await finish_key(membership, job->repair);
  }
  --pool.worker_count;
}

Task<> Repairer::finish_key(Membership& membership, std::list<KeyRepair>::iterator repair) {
  const Bytes key = repair->key;
  const Status status = repair->status;
  const Version version = repair->record.version;
  const TimePoint start_time = repair->start_time;
  std::optional<Shortage> shortage = status.ok() ? repair->shortage : std::nullopt;
  const bool may_be_outdated = shortage ? shortage->max_missing_count > kGroupSize - kDataShardCount
                                        : absl::IsUnavailable(status) || absl::IsAborted(status);
  if (may_be_outdated && !co_await has_current_record(membership, key)) shortage.reset();
  if (shortage && may_be_outdated && !shortage->may_have_copies) co_await mark_if_orphaned(membership, *repair);
  membership.keys_in_repair.erase(repair);
  node_.memberships.check_key(key);
  if (membership.is_complete() &&
      node_.maps.get_map().groups[membership.membership_interval.group].has_backfill(membership.slot))
    on_slot_restored_();
  if (!membership.missing.contains(key)) co_return;
  if (shortage &&
      node_.records.get_latest_version(membership.membership_interval, key).value_or(Version{}) == version) {
    node_.memberships.postpone_key(membership, key, version, *shortage);
    membership.examination_duration += node_.runtime.now() - start_time;
    co_return;
  }
  membership.has_repair_failed = true;
  membership.lost_key_substitutes.reset();
  if (membership.new_keys.contains(key)) {
    membership.failed_new_key = key;
    membership.new_key_retry_time = node_.runtime.now() + kRetryDelay;
  }
  // Keys that fail for any other reason must not keep the unlisted ones waiting either.
  if (membership.inventory_cursor && !membership.needs_refill()) {
    node_.memberships.postpone_key(
        membership, key, version,
        {.epoch = node_.maps.get_map().epoch, .max_missing_count = kGroupSize, .may_have_copies = true});
    membership.postponed->has_failed_keys = true;
  }
}

// The shards may be gone because this member missed a newer version, which it then merges.
Task<bool> Repairer::has_current_record(const Membership& membership, const Bytes& key) {
  if (!membership.is_current) co_return false;
  const auto lookup = co_await look_up_record(node_.maps, key, {.deadline = node_.runtime.now() + kRetryDelay});
  const Result<Version> own_version = node_.records.get_latest_version(membership.membership_interval, key);
  if (!lookup.ok() || !own_version.ok()) co_return false;
  if (lookup->record.version != *own_version) node_.memberships.request_merge(membership.membership_interval.group);
  co_return lookup->record.version == *own_version;
}

Task<> Repairer::mark_if_orphaned(Membership& membership, const KeyRepair& repair) {
  const std::uint64_t import_count = node_.memberships.get_import_count();
  const KeyedRecord entry{repair.key, repair.record};
  const Result<bool> is_orphaned = co_await check_orphaned_stripe(node_.maps, entry);
  if (!is_orphaned.value_or(false) || import_count != node_.memberships.get_import_count()) co_return;
  membership.orphaned_keys[entry.key] = node_.runtime.now();
  WriteBatch batch;
  node_.dirty_keys.stage_key(batch, membership.disk_index, entry.key);
  if (!batch.mutations.empty()) node_.storage.write(std::move(batch));
}

// The square of the seconds that the disk needs for its missing shards. The sources then favour the targets that lag,
// so that all finish together. Urgent slots go ahead of them.
float Repairer::compute_weight(const Membership& membership) const {
  if (const std::size_t urgency = compute_urgency(node_.maps.get_map(), membership); urgency > 0)
    return static_cast<float>(kUrgentWeight * std::pow(kUrgencyFactor, urgency));
  const DiskProfile& profile = node_.maps.get_map().disk_profile;
  std::uint64_t byte_count = 0;
  std::int64_t key_count = 0;
  for (const MembershipPtr& other : node_.memberships.get_disk_memberships(membership.disk_index)) {
    if (other->has_live_source != membership.has_live_source) continue;
    byte_count += other->missing_bytes;
    key_count += std::ssize(other->missing);
  }
  const double seconds = to_seconds(profile.get_io_cost(byte_count) + (key_count * profile.io_time)) /
                         node_.disks.get_disk(membership.disk_index).get_background_speed();
  return static_cast<float>(seconds * seconds);
}

std::uint8_t Repairer::get_shard_index(const Membership& membership, const StripeRef& stripe) const {
  return node_.memberships.locate_key(stripe.key).get_shard_index(membership.slot);
}

IoTags Repairer::make_write_tags(const StripeRef& stripe, IoClass io_class) const {
  const std::uint64_t modeled_size = stripe.record.layout.get_modeled_shard_size(stripe.stripe);
  const Cost cost = node_.maps.get_map().disk_profile.get_io_cost(modeled_size);
  return {.io_class = io_class,
          .feedback = {.has_priority = true},
          .modeled_size = modeled_size,
          .timeout = std::max(kMinTimeout, cost * kTimeoutFactor)};
}

Task<Result<Shard>> Repairer::read_shard(const Membership& membership, StripeRef stripe, ShardHolders holders,
                                         IoClass io_class) {
  return reader_.read_shard(stripe, get_shard_index(membership, stripe), std::move(holders),
                            {.io_class = io_class,
                             .deadline = node_.runtime.now() + make_write_tags(stripe, io_class).timeout,
                             .background_weight = compute_weight(membership)});
}

Task<Repairer::Outcome> Repairer::restore_shard(const Membership& membership, StripeRef stripe) {
  const Layout& layout = stripe.record.layout;
  const std::uint8_t shard_index = get_shard_index(membership, stripe);
  const std::uint64_t modeled_size = layout.get_modeled_shard_size(stripe.stripe);
  const Cost cost = node_.maps.get_map().disk_profile.get_io_cost(modeled_size);

  // The one source of a drain has a long queue in the class of its copies, which decoding can bypass.
  const bool is_drain = is_draining_move(node_.maps.get_map(), membership, stripe.key);
  ShardHolders holders =
      co_await reader_.locate_shards(stripe, is_drain ? IoClass::kRebalance : IoClass::kRepair, kNever);
  if (!can_restore(holders, shard_index, layout)) {
    // The record of an empty object, such as a bucket, determines its shards.
    if (layout.size == 0)
      co_return co_await store_shard(membership, stripe, {.checksums = {compute_crc32c({})}}, IoClass::kRepair);
    const Epoch epoch = node_.maps.get_map().epoch;
    ShardSurvey survey = co_await reader_.survey_shards(stripe);
    holders = std::move(survey.holders);
    if (!can_restore(holders, shard_index, layout)) {
      if (!survey.has_all_answers) co_return absl::UnavailableError("too few shards are reachable");
      const std::size_t present_count = select_independent_shards(node_.maps.get_map(), stripe.key, holders).size();
      const auto is_suspect_copy = [&](ShardLocation suspect) {
        return suspect.shard_index == shard_index && suspect.disk.node != node_.config.id;
      };
      co_return Shortage{.epoch = epoch,
                         .max_missing_count = static_cast<std::uint8_t>(layout.get_shard_count() - present_count),
                         .may_have_copies = std::ranges::any_of(survey.recoverable, is_suspect_copy)};
    }
  }
  sort_by_wait(holders);
  const bool is_move = is_plain_move(node_.maps.get_map(), membership, stripe.key);
  ShardHolders copies =
      select_copies(holders, shard_index, layout.get_required_shard_count(), cost, !is_move || is_drain);
  const bool has_copy = !copies.empty();

  const auto is_copy = [&](const ShardHolder& holder) { return holder.location.shard_index == shard_index; };
  const bool has_source = std::ranges::any_of(holders, is_copy);
  const IoClass io_class = has_source && is_move ? IoClass::kRebalance : IoClass::kRepair;
  Result<Shard> shard = co_await read_shard(membership, stripe, has_copy ? std::move(copies) : holders, io_class);
  if (has_copy && absl::IsUnavailable(shard.status())) {
    // The next attempt would choose the same copy, whose device may hang.
    holders.erase(std::ranges::remove_if(holders, is_copy).begin(), holders.end());
    if (can_restore(holders, shard_index, layout))
      shard = co_await read_shard(membership, stripe, std::move(holders), io_class);
  }
  if (!shard.ok()) co_return shard.status();
  co_return co_await store_shard(membership, stripe, *std::move(shard), io_class);
}

Task<Repairer::Outcome> Repairer::store_shard(const Membership& membership, StripeRef stripe, Shard shard,
                                              IoClass io_class) {
  // A busy reply is retried until `deadline`, since a new attempt would repeat the reads.
  IoTags tags = make_write_tags(stripe, io_class);
  tags.feedback.weight = compute_weight(membership);
  const Cost cost = node_.maps.get_map().disk_profile.get_io_cost(tags.modeled_size);
  const TimePoint deadline = node_.runtime.now() + tags.timeout;
  Status status;
  do {
    if (!status.ok()) co_await sleep_for(node_.runtime, cost);
    if (!membership.is_current) co_return absl::CancelledError("the node left the group");
    status = co_await await_callback<Status>(node_.runtime, [&](const auto& callback) {
      node_.disks.write_shard(membership.disk_index, stripe.get_shard_id(get_shard_index(membership, stripe)),
                              shard.data, shard.checksums, tags, callback);
    });
  } while (is_busy(status) && node_.runtime.now() < deadline);
  if (!status.ok()) co_return status;
  (io_class == IoClass::kRepair ? repaired_bytes_ : rebalanced_bytes_) += tags.modeled_size;
  co_return std::nullopt;
}

// The controller moves the slot of a full member, but only if a node outside the group has space.
Task<Repairer::Outcome> Repairer::restore_on_substitute(const Membership& membership, StripeRef stripe) {
  const ClusterMap& map = node_.maps.get_map();
  const Epoch epoch = map.epoch;
  const std::uint8_t shard_index = get_shard_index(membership, stripe);
  const ShardSurvey survey = co_await reader_.survey_shards(stripe);
  const ShardLocations present = select_independent_shards(map, stripe.key, survey.holders);
  Shortage shortage{
      .epoch = epoch,
      .max_missing_count = static_cast<std::uint8_t>(stripe.record.layout.get_shard_count() - present.size()),
      .may_have_copies = true,
      .is_disk_full = true};
  const std::vector<ShardLocation> spare_members = list_spare_members(map, stripe, shard_index);
  const auto needs_location = [&](ShardLocation copy) {
    return std::ranges::count(spare_members, copy) > 0 && std::ranges::count(stripe.record.locations, copy) == 0;
  };
  if (const auto* copy = std::ranges::find(present, shard_index, &ShardLocation::shard_index); copy != present.end()) {
    if (!needs_location(*copy)) co_return shortage;
    if (Status status = co_await commit_location(stripe, *copy); !status.ok()) co_return status;
    co_return shortage;
  }
  if (!survey.has_all_answers && present.size() < stripe.record.layout.get_required_shard_count())
    co_return absl::UnavailableError("too few shards are reachable");
  const std::vector<ShardLocation> substitutes = list_substitutes(map, stripe, shard_index, present);
  if (substitutes.empty() || present.size() < stripe.record.layout.get_required_shard_count()) co_return shortage;

  const Result<Shard> shard = co_await read_shard(membership, stripe, survey.holders, IoClass::kRepair);
  if (!shard.ok()) co_return shard.status();
  const IoTags tags = make_write_tags(stripe, IoClass::kRepair);
  const SharedView data = SharedView::take_bytes(shard->data);
  Status status;
  for (const ShardLocation substitute : substitutes) {
    // Once the slot of a spare member moves, only the record leads to its copy. It is committed first, so that no
    // interruption leaves a copy that the record does not name. Without a quorum the copy matters more, and the key
    // stays in repair until its location is committed.
    Status commit_status;
    if (needs_location(substitute)) commit_status = co_await commit_location(stripe, substitute);
    if (absl::IsAborted(commit_status)) co_return commit_status;
    const auto reply = co_await rpc::call(
        node_.maps.get_node_peer(substitute.disk.node),
        WriteShard{stripe.get_shard_id(shard_index), substitute.disk.index, tags, data, shard->checksums},
        node_.runtime.now() + tags.timeout);
    if (reply.ok()) {
      repaired_bytes_ += tags.modeled_size;
      --shortage.max_missing_count;
      if (!commit_status.ok()) co_return commit_status;
      co_return shortage;
    }
    if (!absl::IsOutOfRange(reply.status())) status = reply.status();
  }
  if (!status.ok()) co_return status;
  co_return shortage;
}

// The lookup decides whether the member's version took effect, so that the commit adds nothing but `location`.
Task<Status> Repairer::commit_location(StripeRef stripe, ShardLocation location) {
  const TimePoint deadline = node_.runtime.now() + kCommitTimeout;
  const Bytes key(stripe.key);
  Result<Lookup> lookup = co_await look_up_record(node_.maps, key, {.deadline = deadline});
  if (!lookup.ok()) co_return lookup.status();
  Record& record = lookup->record;
  if (record.version != stripe.record.version) co_return absl::AbortedError("the key has another version");
  record.add_locations({location});
  const Record no_previous;
  co_return co_await record_writer_.commit_record(key, record, no_previous, deadline);
}

}  // namespace tierq
