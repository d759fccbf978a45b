#include "server/monitoring/mailbox.h"

#include <sys/eventfd.h>

#include "base/check.h"

namespace tierq::monitoring {

Mailbox::Mailbox(EventLoop& loop) : EventSource(loop) {
  // Edge-triggered, so that a notification needs no read.
  const Status status = watch_descriptor(FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)), EPOLLIN | EPOLLET);
  check_invariant(status.ok(), get_message(status));
}

void Mailbox::post_job(absl::AnyInvocable<void()> job) {
  const std::scoped_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  eventfd_write(get_descriptor(), 1);
}

void Mailbox::handle_events(std::uint32_t /*events*/) {
  std::unique_lock lock(mutex_);
  std::vector<absl::AnyInvocable<void()>> jobs = std::exchange(jobs_, {});
  lock.unlock();
  for (auto& job : jobs) job();
}

}  // namespace tierq::monitoring
