#pragma once

#include "base/task.h"
#include "control/client/map_client.h"
#include "scheduling/policy/admission.h"

namespace tierq {

// Holds writes back while too few members of their group answer for a commit. Such a write would use its tenant's
// reservation and the disks' time, which the tenant's writes to the other groups need. Lookups without a read
// quorum would do the same, and fill the window of admitted work.
class QuorumGate {
 public:
  QuorumGate(MapClient& maps, const Admission& admission) : maps_(maps), admission_(admission) {}

  // Whether a request for `key` has to wait. `quorum` is `kCommitQuorum` or `kReadQuorum`. The waiting requests use
  // only the space that the admission's queues leave.
  [[nodiscard]] bool must_wait(std::string_view key, std::size_t quorum) const;

  // Waits while `must_wait`. Fails as unavailable when the request would stop retrying. `key` must outlive the task.
  Task<Status> wait_for_quorum(std::string_view key, std::size_t quorum, TimePoint deadline);

  [[nodiscard]] std::size_t get_waiting_count() const { return waiting_count_; }

 private:
  MapClient& maps_;
  const Admission& admission_;
  std::size_t waiting_count_ = 0;
};

}  // namespace tierq
