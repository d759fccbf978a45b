#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/inlined_vector.h>

#include <limits>

#include "base/task.h"
#include "control/client/map_client.h"
#include "storage/protocol/late_node_reporter.h"
#include "storage/protocol/messages.h"

namespace tierq {

// No count is current when its result is used. A loss this recent is like one just after the acknowledgement.
inline constexpr Duration kMaxCountAge = 250ms;

// The voters of a write include members that answered its lookup, so their votes reveal a stall of the own clock.
inline bool is_count_recent(const MapClient& maps, TimePoint count_time) {
  return maps.get_client().get_runtime().now() - count_time <= kMaxCountAge && !maps.has_stalled_since(count_time);
}

using DiskList = absl::InlinedVector<DiskId, kGroupSize>;
using GroupSet = absl::btree_set<GroupId>;

// Stands for every group in a `GroupSet`.
inline constexpr GroupId kAllGroups = std::numeric_limits<GroupId>::max();

// Finds the groups in which one write may have lost a shard or a record. It asks the nodes, so it needs no controller.
// Its memory and its messages are bounded by the size of the cluster, whatever the size of the write.
class LossDetector {
 public:
  LossDetector(MapClient& maps, const LateNodeReporter& reporter);

  // The write relies on `disks` for a stripe of `group`, which they have stored or reported since the detector was
  // created. `epoch` is that of the map before they did.
  void add_holders(GroupId group, Epoch epoch, const DiskList& disks);

  // The write relies on stripes that were stored on unknown disks, in `epoch` or later. Any fault or change in the
  // cluster since then makes `kAllGroups` suspect.
  void add_unknown_holders(Epoch epoch);

  // Yields the groups that have changed, or in which a holder is silent, has failed, restarted or been emptied, and
  // forgets their holders. Sends nothing if the last check is at most `kMaxCountAge` old or has just ended, and no
  // fault is known.
  Task<GroupSet> take_suspect_groups(TimePoint deadline);

 private:
  using Replies = absl::btree_map<NodeId, ProbeDisks::Reply>;

  struct Holder {
    DiskId disk;
    std::uint64_t store_id = 0;

    friend bool operator==(const Holder&, const Holder&) = default;
  };

  struct GroupHolders {
    Epoch epoch = 0;  // The lowest one that was added.
    absl::InlinedVector<Holder, kGroupSize> holders;
  };

  [[nodiscard]] bool has_changed(GroupId group, const GroupHolders& entry) const;
  [[nodiscard]] bool has_known_fault() const;
  [[nodiscard]] bool is_check_recent() const;
  [[nodiscard]] bool can_replace_nodes(const absl::btree_set<NodeId>& late_nodes) const;
  Task<Replies> probe_nodes(absl::btree_set<NodeId> nodes, TimePoint deadline);

  // Yields the working disks of the holders' nodes. The map is then at least as new as those nodes' maps.
  Task<absl::btree_set<DiskId>> probe_holders(TimePoint deadline);

  MapClient& maps_;
  const LateNodeReporter& reporter_;
  Runtime& runtime_;
  TimePoint check_time_;  // When the last check began.
  Duration check_duration_{};
  bool has_unchecked_holders_ = false;
  absl::btree_map<GroupId, GroupHolders> groups_;
  absl::btree_set<NodeId> unanswered_nodes_;  // In any check.
};

}  // namespace tierq
