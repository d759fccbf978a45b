#pragma once

#include <deque>
#include <vector>

#include "runtime/real/worker_thread.h"

namespace tierq {

// Runs blocking calls off the event loop, in any order. It starts a thread only when all that it has are busy.
// Destruction is as for `WorkerThread`.
class WorkerPool {
 public:
  WorkerPool(EventLoop& loop, std::size_t max_thread_count) : loop_(loop), max_thread_count_(max_thread_count) {}

  // `job` runs on a worker thread, and then `on_done` on the event loop. `on_done` may destroy this object.
  void submit_job(absl::AnyInvocable<void()> job, absl::AnyInvocable<void()> on_done) {
    waiting_.emplace_back(std::move(job), std::move(on_done));
    if (idle_.empty() && threads_.size() < max_thread_count_) idle_.push_back(&threads_.emplace_back(loop_));
    start_next_job();
  }

 private:
  // A job waits here and not at a thread, where it could be behind a slow one while other threads are idle.
  void start_next_job() {
    if (waiting_.empty() || idle_.empty()) return;
    WorkerThread* thread = idle_.back();
    idle_.pop_back();
    auto [job, callback] = std::move(waiting_.front());
    waiting_.pop_front();
    thread->submit_job(std::move(job), [this, thread, on_done = std::move(callback)]() mutable {
      idle_.push_back(thread);
      start_next_job();
      on_done();
    });
  }

  EventLoop& loop_;
  std::size_t max_thread_count_;
  std::deque<std::pair<absl::AnyInvocable<void()>, absl::AnyInvocable<void()>>> waiting_;  // Bounded by the callers.
  std::vector<WorkerThread*> idle_;
  std::deque<WorkerThread> threads_;
};

}  // namespace tierq
