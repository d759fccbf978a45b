#pragma once

#include <atomic>
#include <boost/asio/thread_pool.hpp>
#include <deque>
#include <memory>

#include "runtime/loop/event_loop.h"

namespace tierq {

// A thread that waits for a hung device outlives its process, even after SIGKILL. If it shares the process's descriptor
// table, the process's locks and ports stay taken. The jobs of a thread with a private table cannot use the process's
// descriptors, except through `/proc/self/fd`.
enum class DescriptorTable : std::uint8_t { kShared, kPrivate };

// Runs blocking calls off the event loop, one at a time and in order. Destruction waits for the running job, and drops
// the other jobs and all completion callbacks.
class WorkerThread final : private EventSource {
 public:
  // For a thread that a process creates at its start. Aborts if the process has no free descriptor, or may start no
  // further thread.
  explicit WorkerThread(EventLoop& loop);

  // Returns null in that case.
  static std::unique_ptr<WorkerThread> try_create(EventLoop& loop, DescriptorTable table = DescriptorTable::kShared);

  // `job` runs on the worker thread, and then `on_done` on the event loop. `on_done` may destroy this object.
  void submit_job(absl::AnyInvocable<void()> job, absl::AnyInvocable<void()> on_done);

  ~WorkerThread() override;

 private:
  WorkerThread(EventLoop& loop, FileDescriptor notifier);

  void handle_events(std::uint32_t events) override;

  std::deque<absl::AnyInvocable<void()>> callbacks_;
  std::atomic<std::size_t> finished_count_ = 0;  // Jobs whose callback has not run yet.
  boost::asio::thread_pool thread_{1};
};

}  // namespace tierq
