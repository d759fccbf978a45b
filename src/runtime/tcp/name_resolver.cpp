#include "runtime/tcp/name_resolver.h"

#include <algorithm>
#include <utility>

namespace tierq {
namespace {

constexpr std::size_t kMaxWorkerCount = 16;

}  // namespace

void NameResolver::resolve_name(const std::string& address, Callback on_resolved) {
  Entry& entry = entries_[address];
  entry.endpoint ? on_resolved(entry.endpoint) : entry.callbacks.push_back(std::move(on_resolved));
  if (!std::exchange(entry.is_resolving, true)) start_lookup(address, entry);
}

void NameResolver::start_lookup(const std::string& address, Entry& entry) {
  if (workers_.size() < kMaxWorkerCount && std::ranges::count(workers_, 0U, &Worker::job_count) == 0) {
    if (auto thread = WorkerThread::try_create(loop_)) workers_.push_back({std::move(thread)});
  }
  if (workers_.empty()) {
    finish_lookup(entry, std::nullopt);
    return;
  }
  const std::size_t index = std::ranges::min_element(workers_, {}, &Worker::job_count) - workers_.begin();
  ++workers_[index].job_count;
  const auto endpoint = std::make_shared<std::optional<Endpoint>>();
  workers_[index].thread->submit_job(
      [address, endpoint] {
        if (const Result<Endpoint> resolved = resolve_address(address); resolved.ok()) *endpoint = *resolved;
      },
      [this, index, &entry, endpoint] {
        --workers_[index].job_count;
        finish_lookup(entry, *endpoint);
      });
}

// A lookup that fails keeps the last endpoint. The handshake refuses another server that has taken it over.
void NameResolver::finish_lookup(Entry& entry, const std::optional<Endpoint>& endpoint) {
  if (endpoint) entry.endpoint = endpoint;
  entry.is_resolving = false;
  for (Callback& callback : std::exchange(entry.callbacks, {})) callback(endpoint);
}

}  // namespace tierq
