#include "server/node/usage/usage_keeper.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/random.h"
#include "control/placement/group_quorum.h"
#include "server/node/usage/usage_measurement.h"

namespace tierq {
namespace {

constexpr int kIntervalTickCount = 4;
constexpr int kMinTakeoverTickCount = 6;

// Without quotas, the ledger serves only a first quota that is set during an outage, so all times are this much longer.
constexpr int kIdleTickRatio = 30;

// The same at a node that takes writes. Such a quota then misses no more of them than any other may.
constexpr int kWritingTickRatio = 2;

// Ranks ignore the order of ids, so the outage of a cell or a rack leaves some of the lowest.
std::uint64_t get_rank_key(NodeId node) { return mix_bits(node + 1ULL); }

// Whether a frozen group has a majority of members that are up. They are about to vote, and writes then wait for the
// next ledger.
bool has_returning_group(const ClusterMap& map, const UsageLedger& ledger) {
  const auto is_returning = [&](GroupId group) {
    const auto is_up = [&](DiskId disk) { return map.is_disk_up(disk); };
    return group < map.groups.size() &&
           std::cmp_greater_equal(std::ranges::count_if(map.groups[group].disks, is_up), kGroupMajority);
  };
  return std::ranges::any_of(
      ledger.frozen, [&](const FrozenGroups& frozen) { return std::ranges::any_of(frozen.groups, is_returning); });
}

}  // namespace

void UsageKeeper::handle_tick(bool has_quotas) {
  if (!has_quotas && ++skipped_tick_count_ < (service_.has_uncounted_changes() ? kWritingTickRatio : kIdleTickRatio))
    return;
  skipped_tick_count_ = 0;
  for (const NodeId keeper : service_.take_keepers()) {
    silent_tick_count_ = 0;
    if (get_rank_key(keeper) < get_rank_key(self_)) is_keeper_ = false;
  }
  if (!is_keeper_) {
    if (++silent_tick_count_ < kMinTakeoverTickCount || silent_tick_count_ < get_takeover_tick_count()) return;
    is_keeper_ = true;
    remaining_tick_count_ = 0;
  }
  const bool is_due = --remaining_tick_count_ <= 0 || has_returning_group(maps_.get_map(), service_.get_ledger());
  if (!is_due || !measurement_.is_empty()) return;
  remaining_tick_count_ = kIntervalTickCount;
  measurement_.spawn(run_measurement());
}

// Each further tick doubles the number of candidates.
int UsageKeeper::get_takeover_tick_count() const {
  const std::vector<NodeInfo>& nodes = maps_.get_map().nodes;
  unsigned rank = 0;
  for (std::size_t node = 0; node < nodes.size(); ++node) {
    if (nodes[node].up && get_rank_key(static_cast<NodeId>(node)) < get_rank_key(self_)) ++rank;
  }
  return kMinTakeoverTickCount + static_cast<int>(std::bit_width(rank));
}

Task<> UsageKeeper::run_measurement() {
  const Status status = co_await update_usage_ledger(self_, maps_, service_.get_version(), service_.get_ledger());
  if (!status.ok()) remaining_tick_count_ = 0;
}

}  // namespace tierq
