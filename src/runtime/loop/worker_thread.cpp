#include "runtime/loop/worker_thread.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <boost/asio/post.hpp>
#include <boost/system/system_error.hpp>

#include "base/check.h"

namespace tierq {
namespace {

FileDescriptor open_notifier() { return FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)); }

// Leaves the calling thread only the standard streams and `kept_descriptor`.
void unshare_descriptors(unsigned kept_descriptor) {
  if (close_range(kept_descriptor + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0)
    close_range(STDERR_FILENO + 1, kept_descriptor - 1, 0);
}

}  // namespace

std::unique_ptr<WorkerThread> WorkerThread::try_create(EventLoop& loop, DescriptorTable table) {
  FileDescriptor notifier = open_notifier();
  if (!notifier.is_open()) return nullptr;
  try {
    std::unique_ptr<WorkerThread> worker(new WorkerThread(loop, std::move(notifier)));
    if (table == DescriptorTable::kPrivate)
      boost::asio::post(worker->thread_, [descriptor = worker->get_descriptor()] { unshare_descriptors(descriptor); });
    return worker;
  } catch (const boost::system::system_error&) {
    return nullptr;
  }
}

WorkerThread::WorkerThread(EventLoop& loop) : WorkerThread(loop, open_notifier()) {}

WorkerThread::WorkerThread(EventLoop& loop, FileDescriptor notifier) : EventSource(loop) {
  // Edge-triggered, so that a notification needs no read.
  const Status status = watch_descriptor(std::move(notifier), EPOLLIN | EPOLLET);
  check_invariant(status.ok(), get_message(status));
}

WorkerThread::~WorkerThread() = default;

void WorkerThread::submit_job(absl::AnyInvocable<void()> job, absl::AnyInvocable<void()> on_done) {
  callbacks_.push_back(std::move(on_done));
  boost::asio::post(thread_, [this, job = std::move(job)]() mutable {
    job();
    ++finished_count_;
    eventfd_write(get_descriptor(), 1);
  });
}

void WorkerThread::handle_events(std::uint32_t /*events*/) {
  EventLoop& loop = get_loop();
  const Key key = get_key();
  for (std::size_t count = finished_count_.exchange(0); count > 0 && loop.find_source(key) != nullptr; --count) {
    absl::AnyInvocable<void()> callback = std::move(callbacks_.front());
    callbacks_.pop_front();
    callback();
  }
}

}  // namespace tierq
