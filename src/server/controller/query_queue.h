#pragma once

#include <absl/functional/any_invocable.h>

#include <deque>
#include <utility>

#include "net/rpc/server.h"
#include "runtime/timer.h"

namespace tierq {

// Runs the clients' queries whose work grows with the cluster. They get at most a tenth of the leader's thread, so that
// no number of them delays heartbeats, failure timers or plans by more than one query. Queries that are waiting at its
// destruction get no reply.
class QueryQueue {
 public:
  using Query = absl::AnyInvocable<void()>;

  explicit QueryQueue(Runtime& runtime) : runtime_(runtime), timer_(runtime.get_timers(), [this] { run_queries(); }) {}

  // May run `query` before it returns. For a caller that bounds the number of its waiting queries.
  void add_query(Query query);

  // The same, but fails if too many queries are waiting.
  Status try_add_query(Query query);

  // Replies with the result of `compute_reply`, or at once with that error.
  template <typename Request, typename Function>
  void add_request(const rpc::Responder<Request>& responder, Function compute_reply) {
    const Status status = try_add_query(
        [responder, compute_reply = std::move(compute_reply)] { responder.send_result(compute_reply()); });
    if (!status.ok()) responder.send_error(status);
  }

 private:
  // The last of so many queries of 10 ms still starts before its client repeats it.
  static constexpr std::size_t kMaxQueryCount = 16;

  void run_queries();

  Runtime& runtime_;
  std::deque<Query> queries_;
  TimePoint start_time_ = TimePoint::min();  // The next query starts no earlier.
  Timer timer_;
};

}  // namespace tierq
