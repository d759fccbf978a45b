#pragma once

#include <absl/functional/any_invocable.h>

#include <cstddef>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/loop/worker_thread.h"
#include "runtime/tcp/address.h"

namespace tierq {

// Resolves host names off the event loop, and remembers the last result of each. So a name server that is slower than
// a connection's timeout delays only the first connection to a name.
class NameResolver {
 public:
  using Callback = absl::AnyInvocable<void(const std::optional<Endpoint>&)>;

  explicit NameResolver(EventLoop& loop) : loop_(loop) {}

  // Passes the last known endpoint of `address` to `on_resolved` at once, and otherwise the outcome of a lookup. In
  // both cases a lookup starts unless one is running, so the call after it gets a changed endpoint.
  void resolve_name(const std::string& address, Callback on_resolved);

 private:
  struct Entry {
    std::optional<Endpoint> endpoint;
    bool is_resolving = false;
    std::vector<Callback> callbacks;
  };

  struct Worker {
    std::unique_ptr<WorkerThread> thread;
    std::size_t job_count = 0;
  };

  void start_lookup(const std::string& address, Entry& entry);
  static void finish_lookup(Entry& entry, const std::optional<Endpoint>& endpoint);

  EventLoop& loop_;
  std::map<std::string, Entry> entries_;
  std::vector<Worker> workers_;
};

}  // namespace tierq
