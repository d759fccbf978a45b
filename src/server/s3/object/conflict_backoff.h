#pragma once

#include "base/result.h"
#include "server/s3/tenant_store.h"

namespace tierq::s3 {

// Bounds how often a request starts over after a conditional write's conflict.
class ConflictBackoff {
 public:
  explicit ConflictBackoff(const TenantStore& store) : store_(store) {}

  // Fails with kUnavailable if no further attempt should be made.
  Task<Status> wait_for_retry() {
    if (++conflict_count_ > kMaxConflictCount) co_return absl::UnavailableError("other requests keep changing the key");
    co_await store_.delay_request(
        store_.get_runtime().get_random().draw_duration(0ms, kDelayPerConflict * conflict_count_));
    co_return absl::OkStatus();
  }

 private:
  static constexpr int kMaxConflictCount = 64;
  static constexpr Duration kDelayPerConflict = 10ms;

  const TenantStore& store_;
  int conflict_count_ = 0;
};

}  // namespace tierq::s3
