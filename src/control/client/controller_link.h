#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <optional>
#include <vector>

#include "control/client/cluster_access.h"
#include "net/rpc/call.h"

namespace tierq {

// True for the errors after which another controller, or the same one later, may succeed.
inline bool is_transient(const Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

// Tracks which controller to talk to: the leader, or without one the follower with the longest log. A search asks all
// controllers at once, so a paused one delays nothing, and followers hold the question until one of them is elected.
class ControllerLink {
 public:
  ControllerLink(rpc::Client& client, const ClusterAccess& access);

  // The controller of the last successful search, or null.
  [[nodiscard]] rpc::Peer* get_peer() const { return peer_; }

  // A time at or after which that controller was the leader, or `TimePoint::min()` if it is not known to have led.
  [[nodiscard]] TimePoint get_leader_time() const { return leader_time_; }

  // Searches then choose a leader of another cluster, like one whose state was rolled back, only if there is no other
  // controller. So one controller with a wrong `etcd` or `key_prefix` takes no process away from the cluster.
  // Until this is called, they prefer a leader whose map has groups.
  void set_cluster_id(std::uint64_t cluster_id) { cluster_id_ = cluster_id; }

  // The same for a controller of another incarnation, as with the etcd of a recovered copy of the cluster.
  void set_incarnation_id(std::optional<std::uint64_t> id) { incarnation_id_ = id; }

  // Does nothing while a search is running.
  void start_search();
  [[nodiscard]] bool is_searching() const { return is_searching_; }

  // Waits for a running search, or starts the first. Returns null if `deadline` passes first, or if the search has
  // found no controller but one that refuses the secret.
  Task<rpc::Peer*> wait_for_peer(TimePoint deadline);

  // `listener` runs after every successful search.
  void add_listener(std::function<void()> listener) { listeners_.push_back(std::move(listener)); }

  // Makes one attempt that may take `reply_timeout`, after waiting for a controller until `deadline`. Starts a search
  // after a transient error.
  template <typename Request>
  Task<Result<typename Request::Reply>> call_controller(Request request, Duration reply_timeout, TimePoint deadline) {
    rpc::Peer* peer = co_await wait_for_peer(deadline);
    if (peer == nullptr) co_return make_search_error();
    auto result =
        co_await rpc::call(*peer, std::move(request), std::min(deadline, get_runtime().now() + reply_timeout));
    if (is_transient(result.status()) && peer == peer_) start_search();
    co_return result;
  }

  [[nodiscard]] Runtime& get_runtime() const { return client_.get_runtime(); }

 private:
  struct Waiter : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    explicit Waiter(Runtime& runtime) : signal(runtime) {}
    Signal signal;
  };

  struct SearchResult {
    rpc::Peer* peer = nullptr;
    bool is_leader = false;
  };

  Task<> run_search();
  Task<SearchResult> ask_controllers();
  Task<rpc::Peer*> find_leader_with_groups();
  [[nodiscard]] Status make_search_error() const;

  rpc::Client& client_;
  std::vector<std::string> addresses_;
  rpc::Peer* peer_ = nullptr;
  TimePoint leader_time_ = TimePoint::min();
  std::uint64_t cluster_id_ = 0;
  std::optional<std::uint64_t> incarnation_id_;
  bool is_searching_ = false;
  Status authentication_error_;  // Of any controller in the last round of the search.
  std::vector<std::function<void()>> listeners_;
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  TaskScope scope_;
};

}  // namespace tierq
