#pragma once

#include <vector>

#include "scheduling/resources/resource_scheduler.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {

// How many stripes one transfer has in flight beside the one that it exchanges with its client. They only add speed, so
// there are none if memory is short. Nor while the tenant is throttled, when they would only lengthen its queue.
// The window grows with each finished stripe, so a short transfer takes little memory, and a tenant with a small limit
// is seen to be throttled before it has queued much.
class StripeWindow {
 public:
  // The window is never smaller than `reserved_size`, unless memory is short or the tenant is throttled.
  StripeWindow(TenantBudget& buffers, BudgetAccount account, std::size_t reserved_size)
      : buffers_(buffers),
        account_(account),
        size_limit_(std::max(reserved_size, kMaxStripesInFlight)),
        max_size_(std::max(reserved_size, kInitialStripesInFlight)) {}

  [[nodiscard]] std::size_t get_size_limit() const { return size_limit_; }

  // `latency` is that expected of the transfer's next store operation.
  std::size_t update_size(std::uint64_t stripe_size, Duration latency) {
    if (latency > kThrottledLatency) return 0;
    if (stripe_size <= kMaxUnbudgetedSize) return max_size_;
    while (grants_.size() < max_size_) {
      TenantBudget::Grant grant = buffers_.try_acquire_optional_grant(account_, get_buffer_size(stripe_size),
                                                                      size_limit_ > kMaxStripesInFlight);
      if (!grant) break;
      grants_.push_back(std::move(grant));
    }
    return grants_.size();
  }

  void record_finished_stripe() { max_size_ = std::min(max_size_ + 1, size_limit_); }

 private:
  TenantBudget& buffers_;
  BudgetAccount account_;
  std::size_t size_limit_;
  std::size_t max_size_;
  std::vector<TenantBudget::Grant> grants_;
};

}  // namespace tierq::s3
