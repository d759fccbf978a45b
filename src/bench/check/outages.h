#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "bench/check/windows.h"

namespace tierq::check {

// A group serves reads and writes with this many members down.
inline constexpr std::size_t kToleratedLossCount = 2;

// Whether the targets of `fault` are down, paused or cut off while it lasts.
bool is_outage(const history::Fault& fault);

// Answers which processes and disks the faults of a run made unavailable at a given time.
class Outages {
 public:
  explicit Outages(const history::RunRecord& record);

  // When a process was down, paused or cut off. Disjoint and in time order.
  [[nodiscard]] const std::vector<Interval>& get_intervals(history::Role role, std::size_t index) const;

  // The most nodes that were unavailable at once during `interval`.
  [[nodiscard]] std::size_t count_unavailable_nodes(Interval interval) const;

  // The most members of a key's group that were unavailable at once during `interval`. Members are those at its start.
  // If `hash` is empty or the record has no groups, every node counts as a member.
  [[nodiscard]] std::size_t count_unavailable_members(history::KeyHash hash, Interval interval) const;

  // The last time in `interval` at which a key's group had too few live members, if there is one.
  [[nodiscard]] std::optional<Duration> find_last_unavailability(history::KeyHash hash, Interval interval) const;

  // When no request of `tenant` could be served: its client or all its gateways had an outage, or every one of its
  // keys had too few live members. Disjoint and in time order.
  [[nodiscard]] std::vector<Interval> find_total_outages(const history::TenantRecord& tenant) const;

  // Whether `node` was a member of any group at `time`.
  [[nodiscard]] bool holds_data(NodeId node, Duration time) const;

 private:
  // What is unavailable from `begin` until the next state. Both lists are sorted.
  struct State {
    Duration begin{};
    std::vector<NodeId> nodes;
    std::vector<DiskId> disks;
  };

  template <typename Count>
  [[nodiscard]] std::size_t find_maximum(Interval interval, Count count) const;

  [[nodiscard]] static std::size_t count_members(const State& state, const history::GroupChange* members);
  [[nodiscard]] const history::GroupChange* find_members(GroupId group, Duration time) const;
  [[nodiscard]] const history::GroupChange* find_key_members(history::KeyHash hash, Duration time) const;
  [[nodiscard]] std::size_t count_groups(Duration time) const;

  std::array<std::vector<std::vector<Interval>>, static_cast<std::size_t>(history::Role::kMaxValue) + 1> intervals_;
  std::vector<Interval> no_intervals_;
  std::vector<State> states_;
  std::vector<std::vector<history::GroupChange>> groups_;
  std::map<Duration, std::size_t> group_counts_;  // By the time from which each holds.
};

}  // namespace tierq::check
