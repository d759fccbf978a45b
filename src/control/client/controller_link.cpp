#include "control/client/controller_link.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/client/messages.h"

namespace tierq {
namespace {

constexpr Duration kReplyTimeout = control::kLongPollTimeout + 250ms;
constexpr Duration kProbeTimeout = 250ms;
constexpr Duration kMinRetryDelay = 50ms;
constexpr Duration kMaxRetryDelay = 500ms;

}  // namespace

ControllerLink::ControllerLink(rpc::Client& client, const ClusterAccess& access)
    : client_(client), addresses_(access.controller_addresses) {}

void ControllerLink::start_search() {
  if (!std::exchange(is_searching_, true)) scope_.spawn(run_search());
}

Task<rpc::Peer*> ControllerLink::wait_for_peer(TimePoint deadline) {
  if (peer_ == nullptr) start_search();
  if (is_searching_) {
    Waiter waiter(get_runtime());
    waiters_.push_back(waiter);
    if (!co_await waiter.signal.wait_until(deadline)) co_return nullptr;
  }
  co_return peer_;
}

Task<> ControllerLink::run_search() {
  Runtime& runtime = get_runtime();
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    const TimePoint start_time = runtime.now();
    if (const SearchResult result = co_await ask_controllers(); result.peer != nullptr) {
      peer_ = result.peer;
      leader_time_ = result.is_leader ? start_time : TimePoint::min();
      break;
    }
    if (!authentication_error_.ok() && peer_ == nullptr) {
      for (Waiter& waiter : waiters_) waiter.signal.notify();
    }
    co_await sleep_for(runtime, runtime.get_random().draw_duration(delay / 2, delay));
  }
  is_searching_ = false;
  for (Waiter& waiter : waiters_) waiter.signal.notify();
  for (const auto& listener : listeners_) listener();
}

Task<ControllerLink::SearchResult> ControllerLink::ask_controllers() {
  // In a partition, the timeout of a long poll would only delay the attempt that follows the healing.
  const bool is_cut_off = std::ranges::all_of(
      addresses_, [this](const std::string& address) { return client_.get_peer(address).is_failing(kReplyTimeout); });
  rpc::CallSet<control::FindLeader> calls(client_);
  for (std::uint32_t index = 0; index < addresses_.size(); ++index) {
    calls.start_call(index, client_.get_peer(addresses_[index]), {.wait_for_election = !is_cut_off});
  }
  const TimePoint deadline = get_runtime().now() + calls.extend_timeout(is_cut_off ? kProbeTimeout : kReplyTimeout);
  rpc::Peer* follower = nullptr;
  rpc::Peer* refusing_leader = nullptr;
  std::uint64_t log_sequence = 0;
  Status authentication_error;
  while (const auto outcome = co_await calls.wait_for_outcome(deadline)) {
    rpc::Peer* peer = &client_.get_peer(addresses_[outcome->tag]);
    if (!outcome->result.ok()) {
      const Status& status = outcome->result.status();
      authentication_error.Update(absl::IsUnauthenticated(status) ? status : peer->get_authentication_error());
      continue;
    }
    const bool has_other_incarnation =
        incarnation_id_ && outcome->result->incarnation_id && outcome->result->incarnation_id != incarnation_id_;
    if (cluster_id_ != 0 &&
        (outcome->result->is_rolled_back || outcome->result->cluster_id != cluster_id_ || has_other_incarnation)) {
      if (outcome->result->is_leader) refusing_leader = peer;
      continue;
    }
    if (outcome->result->is_leader) {
      rpc::Peer* other_leader = nullptr;
      if (cluster_id_ == 0 && outcome->result->lacks_groups) other_leader = co_await find_leader_with_groups();
      co_return SearchResult{other_leader != nullptr ? other_leader : peer, /*is_leader=*/true};
    }
    if (outcome->result->log_sequence > log_sequence) {
      log_sequence = outcome->result->log_sequence;
      follower = peer;
    }
  }
  authentication_error_ = authentication_error;
  co_return SearchResult{follower != nullptr ? follower : refusing_leader};
}

// No long poll, because the followers of a new cluster would hold it.
Task<rpc::Peer*> ControllerLink::find_leader_with_groups() {
  rpc::CallSet<control::FindLeader> calls(client_);
  for (std::uint32_t index = 0; index < addresses_.size(); ++index) {
    calls.start_call(index, client_.get_peer(addresses_[index]), {});
  }
  const TimePoint deadline = get_runtime().now() + kProbeTimeout;
  while (const auto outcome = co_await calls.wait_for_outcome(deadline)) {
    if (outcome->result.ok() && outcome->result->is_leader && !outcome->result->lacks_groups)
      co_return &client_.get_peer(addresses_[outcome->tag]);
  }
  co_return nullptr;
}

Status ControllerLink::make_search_error() const {
  if (!authentication_error_.ok() && peer_ == nullptr) return authentication_error_;
  return absl::UnavailableError(fmt::format(
      "no leading controller at [{}]: the controllers or etcd are unreachable, or their TLS settings or version differ",
      fmt::join(addresses_, ", ")));
}

}  // namespace tierq
