#include "bench/check/outages.h"

#include <set>

#include "storage/store/key_location.h"

namespace tierq::check {

using history::Action;
using history::Fault;
using history::Role;

bool is_outage(const Fault& fault) {
  return fault.action == Action::kKill || fault.action == Action::kPause || fault.action == Action::kPartition;
}

Outages::Outages(const history::RunRecord& record) {
  std::set<Duration> times{-kForever};
  for (const Fault& fault : record.faults) {
    times.insert({fault.interval.begin, fault.interval.end});
    if (!is_outage(fault)) continue;
    auto& processes = intervals_[static_cast<std::size_t>(fault.role)];
    for (const std::size_t target : fault.targets) {
      if (target >= processes.size()) processes.resize(target + 1);
      processes[target].push_back(fault.interval);
    }
  }
  for (auto& processes : intervals_) {
    for (auto& intervals : processes) intervals = merge_intervals(std::move(intervals));
  }
  for (const Duration time : times) {
    std::set<NodeId> nodes;
    std::set<DiskId> disks;
    for (const Fault& fault : record.faults) {
      if (!fault.interval.contains(time)) continue;
      if (is_outage(fault) && fault.role == Role::kNode) nodes.insert(fault.targets.begin(), fault.targets.end());
      if (fault.action == Action::kFailDisk) disks.insert(fault.disks.begin(), fault.disks.end());
    }
    states_.push_back({.begin = time, .nodes = {nodes.begin(), nodes.end()}, .disks = {disks.begin(), disks.end()}});
  }
  for (const history::GroupChange& change : record.samples.groups) {
    if (change.group >= groups_.size()) {
      groups_.resize(change.group + 1);
      group_counts_[change.time] = groups_.size();
    }
    groups_[change.group].push_back(change);
  }
}

const std::vector<Interval>& Outages::get_intervals(Role role, std::size_t index) const {
  const auto& processes = intervals_[static_cast<std::size_t>(role)];
  return index < processes.size() ? processes[index] : no_intervals_;
}

template <typename Count>
std::size_t Outages::find_maximum(Interval interval, Count count) const {
  std::size_t maximum = 0;
  auto state = std::prev(std::ranges::upper_bound(states_, interval.begin, {}, &State::begin));
  for (; state != states_.end() && state->begin <= interval.end; ++state) {
    if (!state->nodes.empty() || !state->disks.empty()) maximum = std::max(maximum, count(*state));
  }
  return maximum;
}

std::size_t Outages::count_unavailable_nodes(Interval interval) const {
  return find_maximum(interval, [](const State& state) { return state.nodes.size(); });
}

std::size_t Outages::count_members(const State& state, const history::GroupChange* members) {
  if (members == nullptr) return state.nodes.size() + state.disks.size();
  return std::ranges::count_if(members->disks, [&](DiskId disk) {
    return std::ranges::binary_search(state.nodes, disk.node) || std::ranges::binary_search(state.disks, disk);
  });
}

std::size_t Outages::count_unavailable_members(history::KeyHash hash, Interval interval) const {
  return find_maximum(interval,
                      [&](const State& state) { return count_members(state, find_key_members(hash, interval.begin)); });
}

std::optional<Duration> Outages::find_last_unavailability(history::KeyHash hash, Interval interval) const {
  Duration end = interval.end;
  for (auto state = std::ranges::upper_bound(states_, end, {}, &State::begin);
       state != states_.begin() && end >= interval.begin; end = state->begin) {
    --state;
    if (state->nodes.size() + state->disks.size() > kToleratedLossCount &&
        count_members(*state, find_key_members(hash, interval.begin)) > kToleratedLossCount) {
      return end;
    }
  }
  return std::nullopt;
}

std::vector<Interval> Outages::find_total_outages(const history::TenantRecord& tenant) const {
  std::vector<Interval> intervals = get_intervals(Role::kClient, tenant.client);
  for (std::size_t index = 0; index + 1 < states_.size(); ++index) {
    const Interval interval{.begin = states_[index].begin, .end = states_[index + 1].begin};
    const auto has_outage = [&](std::uint16_t gateway) {
      return overlaps_any(get_intervals(Role::kGateway, gateway), interval);
    };
    const auto is_unavailable = [&](const history::KeyRecord& key) {
      return count_unavailable_members(key.hash, {.begin = interval.begin, .end = interval.begin}) >
             kToleratedLossCount;
    };
    if ((!tenant.gateways.empty() && std::ranges::all_of(tenant.gateways, has_outage)) ||
        (!tenant.keys.empty() && std::ranges::all_of(tenant.keys, is_unavailable))) {
      intervals.push_back(interval);
    }
  }
  return merge_intervals(std::move(intervals));
}

bool Outages::holds_data(NodeId node, Duration time) const {
  for (GroupId group = 0; group < count_groups(time); ++group) {
    const history::GroupChange* members = find_members(group, time);
    if (members != nullptr && std::ranges::count(members->disks, node, &DiskId::node) > 0) return true;
  }
  return groups_.empty();
}

std::size_t Outages::count_groups(Duration time) const {
  if (group_counts_.empty()) return 0;
  const auto next = group_counts_.upper_bound(time);
  return (next == group_counts_.begin() ? next : std::prev(next))->second;
}

const history::GroupChange* Outages::find_key_members(history::KeyHash hash, Duration time) const {
  if (!hash || groups_.empty()) return nullptr;
  return find_members(KeyLocation::select_group(*hash, count_groups(time)), time);
}

const history::GroupChange* Outages::find_members(GroupId group, Duration time) const {
  if (groups_[group].empty()) return nullptr;
  const auto& changes = groups_[group];
  const auto next = std::ranges::upper_bound(changes, time, {}, &history::GroupChange::time);
  return next == changes.begin() ? &changes.front() : &*std::prev(next);
}

}  // namespace tierq::check
