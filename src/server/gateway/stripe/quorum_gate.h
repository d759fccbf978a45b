#pragma once

#include "base/task.h"
#include "control/client/map_client.h"
#include "scheduling/policy/admission.h"

namespace tierq {

// Holds writes back while too few members of their group answer for a commit. Such a write would use its tenant's
// reservation and the disks' time, which the tenant's writes to the other groups need.
class QuorumGate {
 public:
  QuorumGate(MapClient& maps, const Admission& admission) : maps_(maps), admission_(admission) {}

  // Whether a write of `key` has to wait. The waiting writes use only the space that the admission's queues leave.
  [[nodiscard]] bool must_wait(std::string_view key) const;

  // Waits while `must_wait(key)`. Fails as unavailable when a commit would stop retrying. `key` must outlive the task.
  Task<Status> wait_for_quorum(std::string_view key, TimePoint deadline);

  [[nodiscard]] std::size_t get_waiting_count() const { return waiting_count_; }

 private:
  MapClient& maps_;
  const Admission& admission_;
  std::size_t waiting_count_ = 0;
};

}  // namespace tierq
