#pragma once

#include <optional>

#include "base/result.h"
#include "base/task.h"
#include "control/placement/cluster_map.h"

namespace tierq {

// Work that must end before this process reads records. See `MapClient::get_read_barrier`.
class ReadBarrier {
 public:
  // Makes one attempt to finish the work for `group`, or for all groups. After a failure, the caller must not read.
  virtual Task<Status> try_pass(std::optional<GroupId> group, TimePoint deadline) = 0;

 protected:
  ~ReadBarrier() = default;
};

}  // namespace tierq
