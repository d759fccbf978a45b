#pragma once

#include <algorithm>
#include <array>

#include "storage/protocol/abandoned_write.h"
#include "storage/protocol/messages.h"

namespace tierq {

// How long restarted members with a read quorum wait for those that are down, which may be about to start with the only
// current volumes. It is the longest outage that `Backoff` always outlasts, so it delays requests but fails none.
inline constexpr Duration kStartTimeout = 6s;

// How long after their start they wait for the gateways in any case. See `AcknowledgedWrites`.
inline constexpr Duration kReplayDelay = 250ms;

// The members that have answered a merge, the merging one included.
class SourceCount {
 public:
  void add_member(MemberState state) { ++counts_[static_cast<std::size_t>(state)]; }

  // The voted epochs of a restarted member that was added show that its volume was rolled back.
  void mark_rolled_back() { ++rolled_back_count_; }

  // An earlier process of a member that was added in `state` may still serve reads. A member that has caught up since
  // has ended the earlier group epochs.
  void mark_leased_predecessor(MemberState state) {
    has_leased_predecessor_ = has_leased_predecessor_ || state != MemberState::kSynced;
    leased_predecessor_count_ += state == MemberState::kRestarted ? 1 : 0;
  }

  // Whether the earlier processes and the other members may form a read quorum in an earlier group epoch.
  [[nodiscard]] bool may_have_earlier_quorum() const {
    return has_leased_predecessor_ && get_source_count() - leased_predecessor_count_ < kReadQuorum;
  }

  // The migration source of a joining member's slot has answered in its place.
  void replace_joining_member() {
    --counts_[static_cast<std::size_t>(MemberState::kJoining)];
    add_member(MemberState::kRestarted);
  }

  [[nodiscard]] std::size_t get_count(MemberState state) const { return counts_[static_cast<std::size_t>(state)]; }
  [[nodiscard]] std::size_t get_source_count() const {
    return get_count(MemberState::kSynced) + get_count(MemberState::kRestarted);
  }

  [[nodiscard]] std::size_t get_silent_count() const {
    return kGroupSize - get_source_count() - get_count(MemberState::kJoining);
  }

  // Whether the sources include a read quorum, whichever two of them were rolled back.
  [[nodiscard]] bool has_read_quorum() const {
    return get_source_count() - std::min(get_count(MemberState::kRestarted), kMaxFaultCount) >= kReadQuorum;
  }

  // Whether they also include a holder of every acknowledged record if all restarted ones were rolled back.
  [[nodiscard]] bool is_sufficient() const { return has_read_quorum() && has_synced_holder(); }

  // Whether a source that has caught up holds each record that a commit quorum has had.
  [[nodiscard]] bool has_synced_holder() const { return get_count(MemberState::kSynced) > kGroupSize - kCommitQuorum; }

  // Whether a holder of every acknowledged record is among the sources if only the marked ones were rolled back.
  // Otherwise a silent member may have the only current volume, and no timeout ends the wait for it.
  [[nodiscard]] bool has_current_holder() const {
    return get_source_count() - rolled_back_count_ > kGroupSize - kCommitQuorum;
  }

  // Whether waiting can add no source, because the other members are joining or among the `lost_count` that gave no
  // answer and are lost. The sources still include a holder of every acknowledged record, since seven members had it.
  [[nodiscard]] bool is_exhaustive(std::size_t lost_count) const {
    const std::size_t silent_count = get_silent_count();
    return get_source_count() >= kReadQuorum && silent_count <= std::min(lost_count, kMaxFaultCount) &&
           (silent_count == 0 || has_current_holder());
  }

  // How many sources must lack a record that all nine once had to prove that it was deleted: a read quorum, or else
  // all that cannot have been rolled back. Fewer sources than a read quorum prove nothing.
  [[nodiscard]] std::size_t get_deletion_quorum() const {
    if (get_source_count() < kReadQuorum) return get_source_count();
    return has_read_quorum() ? kReadQuorum : get_source_count() - kMaxFaultCount;
  }

 private:
  std::array<std::size_t, 3> counts_{};
  std::size_t rolled_back_count_ = 0;
  std::size_t leased_predecessor_count_ = 0;  // Among the sources.
  bool has_leased_predecessor_ = false;
};

}  // namespace tierq
