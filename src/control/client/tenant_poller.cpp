#include "control/client/tenant_poller.h"

#include <algorithm>
#include <array>

#include "control/client/controller_link.h"
#include "control/client/recovery_messages.h"
#include "runtime/signal.h"

namespace tierq {
namespace {

// Two rounds of a group fit into the second within which a change must apply.
constexpr Duration kPollInterval = 50ms;
constexpr Duration kReplyTimeout = kGroupSize * kPollInterval;
constexpr Duration kMaxTableAge = 1s;
constexpr Duration kConfirmationTimeout = 5s;

}  // namespace

TenantPoller::TenantPoller(MapClient& maps, TenantClient& tenants)
    : maps_(maps),
      tenants_(tenants),
      runtime_(maps.get_client().get_runtime()),
      timer_(runtime_.get_timers(), [this] { poll_next_node(); }) {
  timer_.start_at(runtime_.get_next_tick(kPollInterval));
}

bool TenantPoller::is_table_current(TimePoint time) const {
  return time <= std::max(confirmed_time_, tenants_.get_leader_time()) + kMaxTableAge;
}

Task<Status> TenantPoller::confirm_table(TimePoint time, TimePoint deadline) {
  deadline = std::min(deadline, runtime_.now() + kConfirmationTimeout);
  for (Duration delay = 1ms; !is_table_current(time); delay = std::min(2 * delay, kPollInterval)) {
    const TimePoint now = runtime_.now();
    if (now >= deadline) co_return absl::UnavailableError("too few nodes answer to tell whether the key was revoked");
    // The waiting requests share these rounds.
    if (now >= next_round_time_ && !maps_.get_map().groups.empty()) {
      const bool is_first_round = now > next_round_time_ + kMaxTableAge;
      next_round_time_ = now + kPollInterval;
      const GroupId group = is_first_round && group_ ? *group_ : draw_group();
      for (std::size_t slot = 0; slot < kGroupSize; ++slot)
        scope_.spawn(fetch_updates(group, slot, /*is_sample=*/true, kConfirmationTimeout));
    }
    co_await sleep_until(runtime_, std::min(deadline, now + delay));
  }
  co_return absl::OkStatus();
}

GroupId TenantPoller::draw_group() {
  return static_cast<GroupId>(runtime_.get_random().draw_below(maps_.get_map().groups.size()));
}

void TenantPoller::record_answer(GroupId group, NodeId node, TimePoint poll_time) {
  const ClusterMap& map = maps_.get_map();
  poll_times_.resize(std::max({poll_times_.size(), map.nodes.size(), std::size_t{node} + 1}), TimePoint::min());
  poll_times_[node] = std::max(poll_times_[node], poll_time);
  std::array<TimePoint, kGroupSize> times;
  std::ranges::transform(map.groups[group % map.groups.size()].disks, times.begin(),
                         [this](DiskId disk) { return poll_times_[disk.node]; });
  std::ranges::sort(times);
  confirmed_time_ = std::max(confirmed_time_, times[kGroupSize / 2]);
}

void TenantPoller::poll_next_node() {
  timer_.start_at(runtime_.get_next_tick(kPollInterval));
  const ClusterMap& map = maps_.get_map();
  // The first table is not loaded here, since a single node's may be of any age.
  if (map.groups.empty() || !tenants_.is_loaded()) return;
  if (slot_ == 0) {
    // A majority of every group has stored each acknowledged change, so any majority that answers has it.
    const std::size_t answer_count = std::exchange(answer_count_, 0);
    const std::optional<GroupId> reachable_group = std::exchange(reachable_group_, std::nullopt);
    is_partitioned_ = group_ && (answer_count < kGroupSize || maps_.get_controller_link().is_searching());
    if (2 * answer_count <= kGroupSize) group_ = reachable_group ? *reachable_group : draw_group();
  }
  scope_.spawn(fetch_updates(*group_, slot_, /*is_sample=*/false, kReplyTimeout));
  // A change that was not acknowledged may have reached only other groups.
  if (is_partitioned_) scope_.spawn(fetch_updates(draw_group(), slot_, /*is_sample=*/true, kReplyTimeout));
  slot_ = (slot_ + 1) % kGroupSize;
}

Task<> TenantPoller::fetch_updates(GroupId group, std::size_t slot, bool is_sample, Duration timeout) {
  const TimePoint poll_time = runtime_.now();
  const NodeId node = maps_.get_map().groups[group % maps_.get_map().groups.size()].disks[slot].node;
  while (true) {
    const control::ReadReplica request{control::FeedKind::kTenants, tenants_.get_cursor(),
                                       tenants_.get_quota_version()};
    const Result<FeedUpdate> update = co_await rpc::call(maps_.get_node_peer(node), request, runtime_.now() + timeout);
    if (!update.ok()) co_return;
    const bool has_advanced = tenants_.apply_update(*update);
    const bool is_complete = tenants_.get_version() >= update->latest_version;
    if (is_complete) record_answer(group, node, poll_time);
    if (!has_advanced || is_complete) break;
  }
  if (is_sample) {
    reachable_group_ = group;
  } else if (group == group_) {
    ++answer_count_;
  }
}

}  // namespace tierq
