#include "storage/protocol/shard_writer.h"

#include <absl/container/btree_set.h>
#include <fmt/core.h>

#include <bitset>
#include <ranges>
#include <span>
#include <tuple>

#include "control/placement/shard_targets.h"
#include "net/rpc/call.h"
#include "storage/protocol/node_health.h"
#include "storage/protocol/refusal_retry.h"
#include "storage/protocol/space_refusal.h"
#include "storage/protocol/stripe_spread.h"
#include "storage/store/key_location.h"

namespace tierq {
namespace {

// The remaining writes are overdue after this multiple of the time that the first half took, plus kOverdueSlack.
constexpr int kOverdueFactor = 6;
constexpr Duration kOverdueSlack = 20ms;

// A restoration writes too few shards to compare their durations.
constexpr Duration kRestorationOverdueDelay = 500ms;

// Bounds the I/O of one stripe when substitutes fail too. Writes that failed before the last backoff do not count, so
// that a stripe can finish after an outage. Nor do refusals for lack of space, of which each disk sends at most one.
constexpr std::size_t kMaxWriteCount = 3 * kGroupSize;

// A disk that has no space is not tried as a substitute for this long.
constexpr Duration kRefusalLifetime = 1s;

// A disk is late if its wait exceeds twice the median member's by this many I/O times.
constexpr int kLateIoCount = 16;

// A stripe that has enough shards waits this long for one that protects a failure domain, before it reports the node.
// It exceeds the time after which a silent node is given up.
constexpr Duration kMaxSpreadDelay = 2s;

// The writes of one stripe.
class WriteRound {
 public:
  WriteRound(MapClient& maps, ShardWriter::DiskWaits& waits, ShardWriter::Refusals& refusals,
             LateNodeReporter& late_nodes, const StripeRef& stripe, std::span<const SharedView> shards,
             const IoContext& context)
      : maps_(maps),
        runtime_(maps.get_client().get_runtime()),
        waits_(waits),
        refusals_(refusals),
        late_nodes_(late_nodes),
        stripe_(stripe),
        shards_(shards),
        context_(context),
        location_(stripe.key, maps.get_map().groups.size()),
        empty_spread_(make_spread(maps.get_map(), location_, stripe.record.layout)),
        required_count_(shards.size() - 1),
        modeled_size_(stripe.record.layout.get_modeled_shard_size(stripe.stripe)),
        cost_(maps.get_map().disk_profile.get_io_cost(modeled_size_)),
        calls_(maps.get_client()) {
    for (const SharedView& shard : shards.first(stripe.record.layout.is_small() ? 1 : shards.size()))
      checksums_.push_back(compute_crc32c(shard.bytes));
  }

  Task<Result<StoredShards>> run_round(const ShardLocations& present) {
    add_present_shards(present);
    start_member_writes();
    // A reserved write that needs every member cannot wait for the hedge delay of saturated disks.
    const bool is_urgent =
        writes_.size() <= required_count_ && context_.ticket != nullptr && context_.ticket->is_reserved();

    Backoff backoff(runtime_, context_.deadline);
    Duration max_wait{};
    for (const Write& write : writes_) max_wait = std::max(max_wait, get_wait(write.location.disk));
    TimePoint check_time = start_time_ + get_first_check_delay(maps_, max_wait + cost_);
    TimePoint overdue_time = durable_.any() ? start_time_ + kRestorationOverdueDelay : kNever;
    while (durable_.count() < required_count_ || get_spread({State::kDurable}).get_deficit() > 0) {
      auto outcome = calls_.take_outcome();
      if (!outcome) {
        const NextStep step = start_writes();
        if (step == NextStep::kFinish) break;
        if (step == NextStep::kRetryShortage || step == NextStep::kRetryRefusal) {
          if (Status status = co_await prepare_retry(step, backoff); !status.ok()) co_return status;
          continue;
        }
        if (step == NextStep::kAwaitNode) co_await sleep_until(runtime_, std::min(check_time, context_.deadline));
        outcome = co_await calls_.wait_for_outcome(std::min(check_time, context_.deadline));
      }
      const TimePoint now = runtime_.now();
      if (outcome) {
        accept_outcome(*outcome);
        if (overdue_time == kNever && 2 * durable_.count() >= shards_.size())
          overdue_time = get_overdue_time(now, is_urgent);
        continue;
      }
      if (now >= context_.deadline)
        co_return absl::DeadlineExceededError("the shard writes did not finish by the deadline");
      mark_stalled_writes(now >= overdue_time);
      if (now >= overdue_time) {
        overdue_time = now + (now - start_time_);
        was_overdue_ = true;
      }
      check_time = now + get_health_check_interval(maps_);
    }
    co_return make_result();
  }

 private:
  // A write is `kReleased` if it is durable on a substitute, but the member's copy counts instead.
  enum class State : std::uint8_t { kActive, kOverdue, kSilent, kFailed, kDurable, kReleased };

  struct Write {
    ShardLocation location;
    State state = State::kActive;
    bool may_retry = false;                     // The disk did not refuse the shard, so it may be sent again.
    bool is_refused = false;                    // As busy.
    std::optional<std::size_t> released_index;  // Of the substitute's write that this one releases once it is durable.

    // The disk is full or has failed, which says nothing about the node's other disks.
    [[nodiscard]] bool is_disk_error() const { return state == State::kFailed && !may_retry && !is_refused; }
  };

  enum class NextStep : std::uint8_t { kAwaitWrites, kAwaitNode, kRetryShortage, kRetryRefusal, kFinish };

  // Starts the writes that the stripe still needs.
  NextStep start_writes() {
    if (bypass_time_ == kNever && durable_.count() >= required_count_) bypass_time_ = runtime_.now() + kMaxSpreadDelay;
    if (!start_replacements()) return NextStep::kRetryShortage;
    start_spreading_writes();
    if (needs_outstanding_writes() || start_spreading_release()) return NextStep::kAwaitWrites;
    if (is_spread_refused()) return NextStep::kRetryRefusal;
    if (!needs_delayed_node()) return NextStep::kFinish;
    context_.record_blocked();
    return calls_.get_pending_count() > 0 ? NextStep::kAwaitWrites : NextStep::kAwaitNode;
  }

  // Fails if the stripe has to.
  Task<Status> prepare_retry(NextStep step, Backoff& backoff) {
    const bool is_shortage = step == NextStep::kRetryShortage;
    if (Status status = is_shortage ? check_space() : absl::OkStatus(); !status.ok()) co_return status;
    if (co_await wait_for_retry(backoff)) co_return absl::OkStatus();
    co_return is_shortage ? make_shortage_status() : last_error_;
  }

  // Half of the shards became durable at `half_time`.
  [[nodiscard]] TimePoint get_overdue_time(TimePoint half_time, bool is_urgent) const {
    return start_time_ + std::max(kOverdueFactor * (half_time - start_time_) + kOverdueSlack,
                                  is_urgent ? Duration{} : context_.get_min_hedge_delay());
  }

  // Yields false if the stripe has to fail.
  Task<bool> wait_for_retry(Backoff& backoff) {
    context_.record_blocked();
    if (!is_busy(last_error_)) {
      if (!co_await backoff.wait_for_retry()) co_return false;
    } else {
      // The delay grows with the time spent, which bounds the size of `writes_`.
      const Duration delay = std::max(get_retry_delay(last_error_), (runtime_.now() - start_time_) / 4);
      if (!context_.retries_refused_writes || !co_await wait_after_refusal(runtime_, delay, context_.deadline))
        co_return false;
      last_error_ = absl::OkStatus();
    }
    for (Write& write : writes_)
      write.may_retry = write.may_retry || (write.is_refused && context_.retries_refused_writes);
    max_write_count_ = kMaxWriteCount + std::ranges::count(writes_, State::kFailed, &Write::state);
    co_return true;
  }

  [[nodiscard]] Duration get_wait(DiskId disk) const {
    const auto entry = waits_.find({disk.node, disk.index});
    return entry == waits_.end() ? Duration{} : entry->second;
  }

  void set_wait(DiskId disk, Duration wait) { waits_[{disk.node, disk.index}] = wait; }

  [[nodiscard]] bool is_late(DiskId disk) const { return get_wait(disk) > late_wait_; }

  [[nodiscard]] bool is_full(DiskId disk) const {
    const auto refusal = refusals_.find({disk.node, disk.index});
    if (refusal == refusals_.end()) return false;
    // A disk's answer to this stripe outweighs its answers to others.
    if (full_disks_.contains(disk)) return true;
    if (std::ranges::any_of(writes_, [&](const Write& write) { return write.location.disk == disk; })) return false;
    return runtime_.now() - refusal->second.time < kRefusalLifetime && modeled_size_ >= refusal->second.modeled_size;
  }

  // Whether `node` would have a target if its disks had space.
  [[nodiscard]] bool is_node_full(NodeId node) const {
    const auto disks = list_shard_targets(maps_.get_map(), node, [](DiskId /*disk*/) { return true; });
    return !disks.empty() && std::ranges::all_of(disks, [this](DiskId disk) { return is_full(disk); });
  }

  void record_space_refusal(DiskId refused_disk, const Status& status) {
    const auto is_affected = [&](DiskId disk) { return disk == refused_disk || is_full_node_refusal(status); };
    for (const DiskId disk : list_shard_targets(maps_.get_map(), refused_disk.node, is_affected)) {
      refusals_[{disk.node, disk.index}] = {runtime_.now(), modeled_size_};
      full_disks_.insert(disk);
    }
    ++max_write_count_;
  }

  // Fails if full nodes leave too few others, even once those that are silent or down have returned.
  [[nodiscard]] Status check_space() const {
    const std::vector<NodeInfo>& nodes = maps_.get_map().nodes;
    std::size_t full_count = 0;
    std::size_t other_count = 0;
    for (std::size_t node = 0; node < nodes.size(); ++node) {
      if (nodes[node].disks.empty() || nodes[node].is_removed() || nodes[node].out) continue;
      ++(is_node_full(static_cast<NodeId>(node)) ? full_count : other_count);
    }
    if (full_count == 0 || other_count >= required_count_) return absl::OkStatus();
    return absl::OutOfRangeError(fmt::format("{} nodes have too little free space, which leaves {} of the {} required",
                                             full_count, other_count, required_count_));
  }

  // A member that has another slot's shard is left free for its own, which may have no other disk to go to.
  void add_present_shards(const ShardLocations& present) {
    for (const ShardLocation location : present) {
      const DiskId member = location_.get_member(maps_.get_map(), location.shard_index);
      if (location.disk.node != member.node && is_assigned_a_shard(location.disk.node)) continue;
      writes_.push_back({location, State::kDurable});
      durable_.set(location.shard_index);
    }
  }

  // A stripe need not wait for one member, so one late member gets its shard. Any other is left to a substitute, which
  // moves load from hot or slow disks instead of duplicating it.
  void start_member_writes() {
    absl::InlinedVector<ShardLocation, kGroupSize> members;
    for (std::uint8_t index = 0; index < stripe_.record.layout.get_shard_count(); ++index) {
      const DiskId member = location_.get_member(maps_.get_map(), index);
      if (!durable_[index] && check_disk_usable(maps_, member)) members.push_back({index, member});
    }
    if (members.empty()) return;
    std::ranges::sort(members, {},
                      [this](ShardLocation member) { return std::pair(get_wait(member.disk), member.shard_index); });
    late_wait_ += 2 * get_wait(members[(members.size() - 1) / 2].disk);
    // Repair brings a substitute's shard to its member ahead of all tenants, so a spare write waits for saturated
    // disks.
    if (context_.ticket != nullptr && !context_.ticket->is_reserved()) late_wait_ += context_.get_min_hedge_delay();
    for (const ShardLocation member : members) {
      start_write(member, /*redundant=*/false);
      if (!is_late(member.disk)) continue;
      writes_.back().state = State::kOverdue;
      return;
    }
  }

  void start_write(ShardLocation location, bool redundant) {
    WriteShard request{stripe_.get_shard_id(location.shard_index), location.disk.index,
                       context_.make_tags(location.disk, modeled_size_, cost_, runtime_.now()),
                       shards_[location.shard_index], checksums_};
    request.tags.redundant = redundant;
    maps_.get_retry_budget().record_operation();
    writes_.push_back({location});
    calls_.start_call(static_cast<std::uint32_t>(writes_.size() - 1), maps_.get_node_peer(location.disk.node), request);
  }

  // Starts writes until the durable and the active shards suffice. Returns false if the outstanding writes cannot
  // complete the stripe.
  bool start_replacements() {
    std::bitset<kGroupSize> covered = durable_;
    std::bitset<kGroupSize> overdue;
    for (const Write& write : writes_) {
      if (write.state == State::kActive) covered.set(write.location.shard_index);
      if (write.state == State::kOverdue) overdue.set(write.location.shard_index);
    }
    // A shard that is on its way to no disk goes first, since it duplicates nothing.
    for (const bool is_redundant : {false, true}) {
      for (std::uint8_t index = 0;
           index < shards_.size() && covered.count() < required_count_ && writes_.size() < max_write_count_; ++index) {
        if (covered[index] || overdue[index] != is_redundant) continue;
        if (const std::optional<DiskId> disk = choose_replacement(index)) {
          start_write({index, *disk}, is_redundant);
          covered.set(index);
        }
      }
    }
    return (covered | overdue).count() >= required_count_ || start_release();
  }

  [[nodiscard]] DomainSpread get_spread(std::initializer_list<State> states) const {
    DomainSpread spread = empty_spread_;
    for (const Write& write : writes_) {
      if (std::ranges::count(states, write.state) > 0)
        spread.add_shard(write.location.shard_index, write.location.disk.node);
    }
    return spread;
  }

  // Whether the stripe no longer waits for `node` to lower its deficit. Call it only for a node that could.
  [[nodiscard]] bool check_node_bypassed(NodeId node) const {
    if (bypass_time_ == kNever) return false;
    // Only a full wait renews a report, so writes wait again once the link can carry them.
    const bool has_waited = runtime_.now() >= bypass_time_;
    if (has_waited) late_nodes_.start_report(node);
    return late_nodes_.is_reported(node) && (has_waited || !check_node_usable(maps_, node));
  }

  // Whether a write in `state` to a usable disk would lower the deficit of the durable ones. An active write counts
  // whatever its disk, because it gets a replacement only once a health check has changed its state.
  [[nodiscard]] bool may_lower_deficit(State state) const {
    const DomainSpread spread = get_spread({State::kDurable});
    return std::ranges::any_of(writes_, [&](const Write& write) {
      const auto [shard_index, disk] = write.location;
      return write.state == state && (state == State::kActive || check_disk_usable(maps_, disk)) &&
             spread.get_deficit_with(shard_index, disk.node) < spread.get_deficit() && !check_node_bypassed(disk.node);
    });
  }

  [[nodiscard]] bool needs_outstanding_writes() const {
    return durable_.count() < required_count_ || may_lower_deficit(State::kActive) ||
           may_lower_deficit(State::kOverdue);
  }

  // A busy node is live, so its refusal is no reason to leave a domain unprotected.
  bool is_spread_refused() {
    return is_busy(last_error_) && get_spread({State::kDurable}).get_deficit() > 0 && may_lower_deficit(State::kFailed);
  }

  // Whether a node that is live, but not usable at the moment, could lower the deficit.
  [[nodiscard]] bool needs_delayed_node() const {
    const ClusterMap& map = maps_.get_map();
    const DomainSpread spread = get_spread({State::kDurable});
    const std::size_t deficit = spread.get_deficit();
    const auto can_take_shard = [this](DiskId disk) { return !is_full(disk) && !has_disk_error(disk); };
    for (std::size_t id = 0; id < map.nodes.size() && deficit > 0; ++id) {
      const auto node = static_cast<NodeId>(id);
      const auto is_holder = [&](const Write& write) {
        return write.location.disk.node == node && write.state == State::kDurable;
      };
      if (!map.nodes[node].up || std::ranges::any_of(writes_, is_holder)) continue;
      const bool is_member = is_assigned_a_shard(node);
      for (std::size_t index = 0; index < shards_.size(); ++index) {
        if ((!is_member || location_.get_member(map, index).node == node) &&
            spread.get_deficit_with(index, node) < deficit && check_node_delayed(maps_, node) &&
            !list_shard_targets(map, node, can_take_shard).empty() && !check_node_bypassed(node))
          return true;
      }
    }
    return false;
  }

  StoredShards make_result() {
    const bool has_deficit = get_spread({State::kDurable}).get_deficit() > 0;
    StoredShards stored;
    for (const Write& write : writes_) {
      // The voters learn of a deficit from the locations, so those must not hide it.
      if (has_deficit ? write.state == State::kDurable : write.state != State::kFailed)
        stored.locations.push_back(write.location);
      if (write.state == State::kDurable) stored.durable.push_back(write.location);
    }
    return stored;
  }

  // Starts writes for as long as one lowers the deficit of the durable and the active shards: first of the last shard,
  // and then of second copies in other domains.
  void start_spreading_writes() {
    DomainSpread spread = get_spread({State::kDurable, State::kActive});
    std::size_t deficit = spread.get_deficit();
    for (const bool is_redundant : {false, true}) {
      for (std::uint8_t index = 0; index < shards_.size() && deficit > 0 && writes_.size() < max_write_count_;
           ++index) {
        const bool is_covered = std::ranges::any_of(writes_, [&](const Write& write) {
          return write.location.shard_index == index &&
                 (write.state == State::kDurable || write.state == State::kActive);
        });
        if (is_covered != is_redundant || spread.get_deficit_with(index, kIndependentNode) >= deficit) continue;
        const std::optional<DiskId> disk = choose_usable_disk(index, spread);
        if (!disk || spread.get_deficit_with(index, disk->node) >= deficit) continue;
        start_write({index, *disk}, is_redundant);
        spread.add_shard(index, disk->node);
        deficit = spread.get_deficit();
      }
    }
  }

  [[nodiscard]] bool has_outstanding_release() const {
    return std::ranges::any_of(writes_, [this](const Write& write) {
      return write.released_index && (write.state == State::kActive || write.state == State::kOverdue) &&
             !check_node_bypassed(write.location.disk.node);
    });
  }

  [[nodiscard]] bool is_releasable(const Write& write) const {
    return !is_assigned_a_shard(write.location.disk.node) && !is_node_full(write.location.disk.node);
  }

  // Writes the shard of the durable `writes_[index]` to its member. Returns false if that node cannot take it.
  bool start_member_copy(std::size_t index) {
    const std::uint8_t shard_index = writes_[index].location.shard_index;
    const DiskId member = location_.get_member(maps_.get_map(), shard_index);
    const std::optional<DiskId> disk = select_disk(member.node, shard_index, member.index);
    if (!disk) return false;
    start_write({shard_index, *disk}, /*redundant=*/true);
    writes_.back().released_index = index;
    return true;
  }

  // Writes a substitute's shard to its member, so that the substitute can take a shard that has no disk. Returns true
  // if such a write is outstanding.
  bool start_release() {
    if (has_outstanding_release()) return true;
    for (std::size_t index = 0; index < writes_.size() && writes_.size() < max_write_count_; ++index) {
      if (writes_[index].state == State::kDurable && is_releasable(writes_[index]) && start_member_copy(index))
        return true;
    }
    return false;
  }

  // Whether the deficit would fall if the member had the shard of `substitute`, and the substitute any other.
  [[nodiscard]] bool would_release_lower_deficit(const Write& substitute) const {
    DomainSpread spread = empty_spread_;
    for (const Write& write : writes_) {
      if (write.state == State::kDurable && &write != &substitute)
        spread.add_shard(write.location.shard_index, write.location.disk.node);
    }
    const auto [shard_index, disk] = substitute.location;
    spread.add_shard(shard_index, location_.get_member(maps_.get_map(), shard_index).node);
    const std::size_t deficit = get_spread({State::kDurable}).get_deficit();
    for (std::size_t index = 0; index < shards_.size(); ++index) {
      if (index != shard_index && spread.get_deficit_with(index, disk.node) < deficit) return true;
    }
    return false;
  }

  // The substitutes of late members may have taken the last nodes that can lower the deficit. Returns true if the
  // stripe has to wait for the release of one.
  bool start_spreading_release() {
    if (has_outstanding_release()) return true;
    for (std::size_t index = 0; index < writes_.size() && writes_.size() < max_write_count_; ++index) {
      Write& substitute = writes_[index];
      if ((substitute.state != State::kDurable && substitute.state != State::kActive) || !is_releasable(substitute) ||
          !would_release_lower_deficit(substitute))
        continue;
      const NodeId member = location_.get_member(maps_.get_map(), substitute.location.shard_index).node;
      const auto has_member_write = [&](State state) {
        return std::ranges::any_of(
            writes_, [&](const Write& write) { return write.location.disk.node == member && write.state == state; });
      };
      if (substitute.state == State::kActive && check_node_bypassed(substitute.location.disk.node)) continue;
      if (!has_member_write(State::kDurable) && check_node_bypassed(member)) continue;
      if (substitute.state == State::kActive || has_member_write(State::kActive)) return true;
      if (has_member_write(State::kDurable)) {
        substitute.state = State::kReleased;
        start_spreading_writes();
        return true;
      }
      if (start_member_copy(index) || has_member_write(State::kOverdue)) return true;
    }
    return false;
  }

  // A node counts for at most one shard of the stripe, so that losing it costs at most one.
  [[nodiscard]] bool is_node_free(NodeId node, std::uint8_t shard_index) const {
    return std::ranges::none_of(writes_, [&](const Write& write) {
      return write.location.disk.node == node && write.state != State::kReleased && !write.is_disk_error() &&
             (!write.may_retry || write.location.shard_index != shard_index);
    });
  }

  [[nodiscard]] bool has_disk_error(DiskId disk) const {
    return std::ranges::any_of(
        writes_, [&](const Write& write) { return write.location.disk == disk && write.is_disk_error(); });
  }

  [[nodiscard]] bool is_disk_overdue(DiskId disk) const {
    return std::ranges::any_of(
        writes_, [&](const Write& write) { return write.location.disk == disk && write.state == State::kOverdue; });
  }

  [[nodiscard]] bool check_disk_available(DiskId disk) const {
    return !has_disk_error(disk) && !is_disk_overdue(disk) && check_disk_usable(maps_, disk);
  }

  [[nodiscard]] bool is_preferred(DiskId disk) const {
    return !maps_.get_map().is_disk_draining(disk) && !is_late(disk);
  }

  // Returns the first target of `node` from the index `disk_choice` on that is preferred, or else the first.
  [[nodiscard]] std::optional<DiskId> select_disk(NodeId node, std::uint8_t shard_index,
                                                  std::uint64_t disk_choice) const {
    const ClusterMap& map = maps_.get_map();
    const auto targets =
        list_shard_targets(map, node, [this](DiskId disk) { return !is_full(disk) && check_disk_available(disk); });
    if (targets.empty() || !is_node_free(node, shard_index)) return std::nullopt;
    const std::size_t first_index = disk_choice % map.nodes[node].disks.size();
    return std::ranges::min(targets, {},
                            [&](DiskId disk) { return std::pair(!is_preferred(disk), disk.index < first_index); });
  }

  [[nodiscard]] bool is_member_usable(std::uint8_t shard_index) const {
    const DiskId member = location_.get_member(maps_.get_map(), shard_index);
    return is_node_free(member.node, shard_index) && check_disk_usable(maps_, member) &&
           std::ranges::none_of(writes_, [&](const Write& write) { return write.location.disk == member; });
  }

  std::optional<DiskId> choose_replacement(std::uint8_t shard_index) {
    const DiskId member = location_.get_member(maps_.get_map(), shard_index);
    const bool is_member_possible =
        is_node_free(member.node, shard_index) && !has_disk_error(member) && check_node_responsive(maps_, member.node);
    if (is_member_usable(shard_index) && !is_late(member)) return member;
    if (const auto disk = choose_usable_disk(shard_index, get_spread({State::kDurable, State::kActive}))) return disk;
    // As a last resort the member is tried even if the map lists it as down: the controllers may be down themselves.
    return is_member_possible ? std::optional(member) : std::nullopt;
  }

  // Returns the disk with which `spread` has the lowest deficit, and among those the one with the best `Preference`.
  std::optional<DiskId> choose_usable_disk(std::uint8_t shard_index, const DomainSpread& spread) {
    enum class Preference : std::uint8_t {
      kMember,
      kSubstitute,
      kLateMember,
      kLateOrDrainingSubstitute,
      kOtherDiskOfMember,
      kRetriedMember
    };
    const ClusterMap& map = maps_.get_map();
    const std::size_t min_deficit = spread.get_deficit_with(shard_index, kIndependentNode);
    std::optional<DiskId> best_disk;
    std::tuple<std::size_t, Preference, Duration> best_rank;
    // Returns true if no other disk can be better.
    const auto add_candidate = [&](DiskId disk, Preference preference) {
      const std::size_t deficit = spread.get_deficit_with(shard_index, disk.node);
      if (const std::tuple rank(deficit, preference, get_wait(disk)); !best_disk || rank < best_rank) {
        best_disk = disk;
        best_rank = rank;
      }
      return deficit == min_deficit && preference <= Preference::kSubstitute;
    };

    const DiskId member = location_.get_member(map, shard_index);
    const Preference member_preference = is_late(member) ? Preference::kLateMember : Preference::kMember;
    if (is_node_free(member.node, shard_index) && check_disk_available(member)) {
      if (add_candidate(member, is_member_usable(shard_index) ? member_preference : Preference::kRetriedMember))
        return member;
    } else if (!is_disk_overdue(member) || was_overdue_) {
      // A member that is overdue for the first time is more likely to share a load with its node than to hang.
      if (const auto disk = select_disk(member.node, shard_index, member.index))
        add_candidate(*disk, Preference::kOtherDiskOfMember);
    }

    // Every stripe of an object probes the nodes in the same order, which keeps the record's list of locations short.
    Random random(stripe_.record.version.write_id + shard_index);
    const std::size_t first_node = random.draw_below(map.nodes.size());
    const std::uint64_t disk_choice = random.draw_bits();
    for (std::size_t offset = 0; offset < map.nodes.size(); ++offset) {
      const auto node = static_cast<NodeId>((first_node + offset) % map.nodes.size());
      const std::optional<DiskId> disk =
          is_assigned_a_shard(node) ? std::nullopt : select_disk(node, shard_index, disk_choice);
      if (disk &&
          add_candidate(*disk, is_preferred(*disk) ? Preference::kSubstitute : Preference::kLateOrDrainingSubstitute))
        break;
    }
    return best_disk;
  }

  [[nodiscard]] bool is_assigned_a_shard(NodeId node) const {
    for (std::size_t index = 0; index < shards_.size(); ++index) {
      if (location_.get_member(maps_.get_map(), index).node == node) return true;
    }
    return false;
  }

  void accept_outcome(const rpc::CallSet<WriteShard>::Outcome& outcome) {
    Write& write = writes_[outcome.tag];
    if (!outcome.result.ok()) {
      const Status& status = outcome.result.status();
      write.state = State::kFailed;
      write.may_retry = absl::IsUnavailable(status);
      write.is_refused = is_busy(status);
      if (absl::IsOutOfRange(status)) record_space_refusal(write.location.disk, status);
      if (!absl::IsOutOfRange(status) || last_error_.ok()) last_error_ = status;
      return;
    }
    // A late disk that finishes while others are still writing has recovered.
    if (write.state == State::kOverdue && durable_.count() + 1 < required_count_) set_wait(write.location.disk, {});
    write.state = State::kDurable;
    if (write.released_index) writes_[*write.released_index].state = State::kReleased;
    durable_.set(write.location.shard_index);
    context_.record_receipt(write.location.disk, cost_, *outcome.result);
  }

  void mark_stalled_writes(bool is_overdue) {
    for (Write& write : writes_) {
      if (write.state != State::kActive && write.state != State::kOverdue) continue;
      if (!check_node_responsive(maps_, write.location.disk.node)) {
        write.state = State::kSilent;
        write.may_retry = true;
      } else if (is_overdue && write.state == State::kActive &&
                 (was_overdue_ || maps_.get_retry_budget().try_spend())) {
        write.state = State::kOverdue;
        write.may_retry = true;
        set_wait(write.location.disk, late_wait_ + (runtime_.now() - start_time_));
      }
    }
  }

  [[nodiscard]] Status make_shortage_status() const {
    if (is_busy(last_error_)) return last_error_;
    return absl::UnavailableError(fmt::format("only {} of the {} required shards were stored{}{}", durable_.count(),
                                              required_count_, last_error_.ok() ? "" : ": ", get_message(last_error_)));
  }

  MapClient& maps_;
  Runtime& runtime_;
  ShardWriter::DiskWaits& waits_;
  ShardWriter::Refusals& refusals_;
  LateNodeReporter& late_nodes_;
  const StripeRef& stripe_;
  std::span<const SharedView> shards_;
  ShardChecksums checksums_;
  const IoContext& context_;
  KeyLocation location_;
  DomainSpread empty_spread_;
  std::size_t required_count_;
  std::uint64_t modeled_size_;
  Cost cost_;
  TimePoint start_time_ = runtime_.now();
  TimePoint bypass_time_ = kNever;
  Duration late_wait_ = kLateIoCount * maps_.get_map().disk_profile.get_unit_cost();  // Plus twice the median wait.
  absl::InlinedVector<Write, kGroupSize> writes_;
  std::size_t max_write_count_ = kMaxWriteCount;
  std::bitset<kGroupSize> durable_;
  absl::btree_set<DiskId> full_disks_;  // According to the refusals of this stripe.

  // From the second time on, an overdue write is replaced even without a hedge budget. Its disk is then so much slower
  // than the others that the write might otherwise wait until its deadline.
  bool was_overdue_ = false;

  Status last_error_;
  rpc::CallSet<WriteShard> calls_;
};

}  // namespace

void ShardWriter::record_quotes(std::string_view key, const Lookup& lookup) {
  const KeyLocation location(key, maps_.get_map().groups.size());
  for (std::size_t index = 0; index < kGroupSize; ++index) {
    const DiskId member = location.get_member(maps_.get_map(), index);
    if (const std::optional<ShardStatus>& status = lookup.shards[index])
      waits_[{member.node, member.index}] = status->wait;
  }
}

Task<Result<StoredShards>> ShardWriter::write_shards(StripeRef stripe, Bytes data, IoContext context,
                                                     ShardLocations present) {
  const Layout& layout = stripe.record.layout;
  // The connections send all shards of a pass together, which may be after this task has ended.
  const auto buffers = std::make_shared<std::pair<Bytes, Bytes>>(std::move(data), Bytes());
  auto& [content, coded] = *buffers;
  std::array<SharedView, kGroupSize> shards;
  if (layout.is_small()) {
    std::fill_n(shards.begin(), kSmallObjectCopyCount, SharedView{content, buffers});
  } else {
    std::ranges::transform(code_.encode_stripe(content, coded), shards.begin(),
                           [&](std::string_view shard) { return SharedView{shard, buffers}; });
  }
  WriteRound round(maps_, waits_, refusals_, late_nodes_, stripe, std::span(shards).first(layout.get_shard_count()),
                   context);
  co_return co_await round.run_round(present);
}

}  // namespace tierq
