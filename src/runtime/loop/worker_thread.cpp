#include "runtime/loop/worker_thread.h"

#include <sys/eventfd.h>

#include <boost/asio/post.hpp>
#include <boost/system/system_error.hpp>

#include "base/check.h"

namespace tierq {
namespace {

FileDescriptor open_notifier() { return FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)); }

}  // namespace

std::unique_ptr<WorkerThread> WorkerThread::try_create(EventLoop& loop) {
  FileDescriptor notifier = open_notifier();
  try {
    return std::unique_ptr<WorkerThread>(notifier.is_open() ? new WorkerThread(loop, std::move(notifier)) : nullptr);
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
