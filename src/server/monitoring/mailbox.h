#pragma once

#include <mutex>
#include <vector>

#include "runtime/loop/event_loop.h"

namespace tierq::monitoring {

// Lets other threads run jobs on an event loop. Its users bound the number of jobs. Destruction drops those not run.
class Mailbox final : private EventSource {
 public:
  explicit Mailbox(EventLoop& loop);

  // Thread-safe. `job` must not destroy the mailbox.
  void post_job(absl::AnyInvocable<void()> job);

 private:
  void handle_events(std::uint32_t events) override;

  std::mutex mutex_;
  std::vector<absl::AnyInvocable<void()>> jobs_;
};

}  // namespace tierq::monitoring
