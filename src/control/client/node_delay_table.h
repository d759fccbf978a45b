#pragma once

#include <vector>

#include "base/task.h"
#include "base/types.h"
#include "control/placement/cluster_map.h"
#include "runtime/runtime.h"

namespace tierq {

// How much later than their fellow members the nodes have recently answered this process's lookups, as behind a
// congested link or without CPU time. A delay that the members share, such as the process's own, is not counted.
class NodeDelayTable {
 public:
  explicit NodeDelayTable(Runtime& runtime) : runtime_(runtime) {}

  // `round_trip` is that of a lookup's second reply, and `disk_wait` the mean wait that its members have reported.
  void record_lookup(Duration round_trip, Duration disk_wait);

  // `node` has answered `delay` later than the second member of a lookup.
  void record_delay(NodeId node, Duration delay);

  // `node` has not answered a lookup within `delay` of its second member.
  void record_missing_reply(NodeId node, Duration delay);

  // Zero unless it stands out from the variation of round trips, and from the delay that many nodes have.
  [[nodiscard]] Duration get_delay(NodeId node) const;

  // Whether waiting for `node` costs a read more than the choice of its disk gains.
  [[nodiscard]] bool is_avoided(NodeId node) const;

  // Lookups do not await the replies of a slow node, so it needs a probe from time to time. `call` makes one round trip
  // to it.
  [[nodiscard]] bool is_probe_due(NodeId node) const;
  void start_probe(NodeId node, Task<Status> call);

 private:
  struct Entry {
    Duration delay{};       // A moving average.
    int missing_count = 0;  // Of lookups since its last reply to one, up to a bound.
    TimePoint expiry = TimePoint::min();
    TimePoint probe_time = TimePoint::min();  // The earliest for the next probe, or `kNever` during one.
  };

  Entry& renew_entry(NodeId node);
  void add_sample(NodeId node, Duration delay);
  void update_shared_delay();
  [[nodiscard]] Duration get_significant_delay(NodeId node) const;
  Task<> run_probe(NodeId node, Task<Status> call);

  Runtime& runtime_;
  std::vector<Entry> entries_;  // By node id.

  // Moving averages of the arguments of `record_lookup`.
  Duration round_trip_{};
  Duration disk_wait_{};

  Duration shared_delay_{};
  TimePoint shared_delay_expiry_ = TimePoint::min();
  TaskScope tasks_;
};

}  // namespace tierq
