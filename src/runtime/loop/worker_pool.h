#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "runtime/loop/worker_thread.h"

namespace tierq {

// Runs blocking calls off the event loop, in any order. It starts a thread only when all that it has are busy, and ends
// one that was idle for a whole `idle_timeout`, so that a past burst keeps no descriptors or allocator caches.
// Destruction is as for `WorkerThread`.
class WorkerPool {
 public:
  WorkerPool(EventLoop& loop, std::size_t max_thread_count, Duration idle_timeout,
             DescriptorTable table = DescriptorTable::kShared);

  // `job` runs on a worker thread, and then `on_done` on the event loop. `on_done` may destroy this object.
  void submit_job(absl::AnyInvocable<void()> job, absl::AnyInvocable<void()> on_done);

  [[nodiscard]] EventLoop& get_loop() const { return loop_; }

 private:
  void start_thread_if_needed();
  void start_next_job();
  void end_idle_threads();

  EventLoop& loop_;
  std::size_t max_thread_count_;
  Duration idle_timeout_;
  DescriptorTable table_;
  std::deque<std::pair<absl::AnyInvocable<void()>, absl::AnyInvocable<void()>>> waiting_;  // Bounded by the callers.
  std::vector<WorkerThread*> idle_;                                                        // A stack.
  std::size_t min_idle_count_ = 0;  // Since `idle_timer_` was started.
  Timer idle_timer_;                // Pending while there are threads.
  Timer retry_timer_;               // Pending after a thread could not be started.
  std::vector<std::unique_ptr<WorkerThread>> threads_;
};

}  // namespace tierq
