#pragma once

#include "base/result.h"
#include "runtime/runtime.h"

namespace tierq {

// Ends the work of a client that has gone, as soon as none of it is a commit. A cancelled commit would be as safe as a
// crash, but would not tell the members that missed it.
class Cancellation {
 public:
  // Defers the cancellation while it exists. Does nothing if `cancellation` is null.
  class Guard {
   public:
    explicit Guard(Cancellation* cancellation) : cancellation_(cancellation) {
      if (cancellation_ == nullptr) return;
      ++cancellation_->guard_count_;
      cancellation_->timer_.cancel();
    }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() {
      if (cancellation_ == nullptr) return;
      --cancellation_->guard_count_;
      cancellation_->schedule_cancel();
    }

   private:
    Cancellation* cancellation_;
  };

  // `cancel` destroys the client's tasks. It runs from the event loop, and may destroy this object as its last action.
  Cancellation(Runtime& runtime, absl::AnyInvocable<void()> cancel) : timer_(runtime.get_timers(), std::move(cancel)) {}

  void request_cancel() {
    is_requested_ = true;
    schedule_cancel();
  }

  [[nodiscard]] bool is_requested() const { return is_requested_; }

 private:
  void schedule_cancel() {
    if (is_requested_ && guard_count_ == 0) timer_.start_immediately();
  }

  Timer timer_;
  std::size_t guard_count_ = 0;
  bool is_requested_ = false;
};

// Call directly before a commit begins. A client that has gone may have repeated its request elsewhere, and written
// again since. `cancellation` may be null.
inline Status check_client_connected(const Cancellation* cancellation) {
  if (cancellation == nullptr || !cancellation->is_requested()) return absl::OkStatus();
  return absl::CancelledError("the client closed the connection");
}

}  // namespace tierq
