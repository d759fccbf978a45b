#include "runtime/loop/worker_pool.h"

#include <algorithm>
#include <span>

#include "runtime/real/boot_clock.h"

namespace tierq {

WorkerPool::WorkerPool(EventLoop& loop, std::size_t max_thread_count, Duration idle_timeout, DescriptorTable table)
    : loop_(loop),
      max_thread_count_(max_thread_count),
      idle_timeout_(idle_timeout),
      table_(table),
      idle_timer_(loop.get_timers(), [this] { end_idle_threads(); }),
      retry_timer_(loop.get_timers(), [this] { start_thread_if_needed(); }) {}

void WorkerPool::submit_job(absl::AnyInvocable<void()> job, absl::AnyInvocable<void()> on_done) {
  waiting_.emplace_back(std::move(job), std::move(on_done));
  start_thread_if_needed();
}

void WorkerPool::start_thread_if_needed() {
  constexpr Duration kRetryDelay = 10ms;
  if (!waiting_.empty() && idle_.empty() && threads_.size() < max_thread_count_) {
    std::unique_ptr<WorkerThread> thread = WorkerThread::try_create(loop_, table_);
    if (!thread) {
      retry_timer_.start_at(read_boot_clock() + kRetryDelay);
      return;
    }
    idle_.push_back(threads_.emplace_back(std::move(thread)).get());
  }
  if (!idle_timer_.is_pending()) idle_timer_.start_at(read_boot_clock() + idle_timeout_);
  start_next_job();
}

// A job waits here and not at a thread, where it could be behind a slow one while other threads are idle.
void WorkerPool::start_next_job() {
  if (waiting_.empty() || idle_.empty()) return;
  WorkerThread* thread = idle_.back();
  idle_.pop_back();
  min_idle_count_ = std::min(min_idle_count_, idle_.size());
  auto [job, callback] = std::move(waiting_.front());
  waiting_.pop_front();
  thread->submit_job(std::move(job), [this, thread, on_done = std::move(callback)]() mutable {
    idle_.push_back(thread);
    start_next_job();
    on_done();
  });
}

void WorkerPool::end_idle_threads() {
  const std::span unused = std::span(idle_).first(min_idle_count_);
  std::erase_if(threads_, [&](const auto& thread) { return std::ranges::count(unused, thread.get()) > 0; });
  idle_.erase(idle_.begin(), idle_.begin() + std::ssize(unused));
  min_idle_count_ = idle_.size();
  if (!threads_.empty()) idle_timer_.start_at(read_boot_clock() + idle_timeout_);
}

}  // namespace tierq
