#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <optional>

#include "net/rpc/client.h"
#include "runtime/signal.h"

namespace tierq::rpc {

// Concurrent calls of one request type. `Handler::accept_outcome(tag, Result<Reply>&&)` gets each outcome as it
// arrives, possibly inside `start_call`, and must not start or cancel calls. Destroying the scope discards the replies
// still outstanding. A call has no timeout of its own. A `SharedView` in `Reply` is valid during `accept_outcome` only.
template <typename Request, typename Handler, typename Reply = Request::Reply>
class CallScope final : private ReplySink {
 public:
  CallScope(Client& client, Handler& handler) : client_(client), handler_(handler) {}
  CallScope(const CallScope&) = delete;
  CallScope& operator=(const CallScope&) = delete;
  ~CallScope() override {
    if (outstanding_count_ == 0) return;
    for (const CallId call_id : call_ids_) client_.cancel_call(call_id);
  }

  void start_call(std::uint32_t tag, Peer& peer, const Request& request) {
    ++outstanding_count_;
    call_ids_.push_back(peer.start_call(request, *this, tag));
  }

  [[nodiscard]] std::size_t get_outstanding_count() const { return outstanding_count_; }

 private:
  bool accept_reply(std::uint32_t tag, std::string_view body) override {
    Result<Reply> reply(absl::in_place);
    const DecodeResult result = decode_message(body, *reply);
    if (result == DecodeResult::kMalformed) return false;
    if (result == DecodeResult::kUnknownEnumValue) reply = make_unknown_value_error();
    --outstanding_count_;
    handler_.accept_outcome(tag, std::move(reply));
    return true;
  }

  void accept_error(std::uint32_t tag, Status status) override {
    --outstanding_count_;
    handler_.accept_outcome(tag, std::move(status));
  }

  Client& client_;
  Handler& handler_;
  std::size_t outstanding_count_ = 0;
  absl::InlinedVector<CallId, 9> call_ids_;
};

// A `CallScope` whose outcomes one coroutine consumes in order of arrival.
template <typename Request>
class CallSet {
 public:
  using Reply = Request::Reply;

  struct Outcome {
    std::uint32_t tag;
    Result<Reply> result;
  };

  explicit CallSet(Client& client) : signal_(client.get_runtime()), calls_(client, *this) {}

  void start_call(std::uint32_t tag, Peer& peer, const Request& request) {
    min_timeout_ = peer.extend_timeout(min_timeout_);
    calls_.start_call(tag, peer, request);
  }

  // See `Peer::extend_timeout`. It allows for the slowest of the peers that were called.
  [[nodiscard]] Duration extend_timeout(Duration timeout) const { return std::max(timeout, min_timeout_); }

  // The number of calls whose outcome has not been consumed.
  [[nodiscard]] std::size_t get_pending_count() const {
    return calls_.get_outstanding_count() + outcomes_.size() - consumed_count_;
  }

  // Returns an outcome that has already arrived, if any.
  std::optional<Outcome> take_outcome() {
    if (consumed_count_ == outcomes_.size()) return std::nullopt;
    std::optional<Outcome> outcome = std::move(outcomes_[consumed_count_++]);
    if (consumed_count_ == outcomes_.size()) {
      outcomes_.erase(outcomes_.begin(), outcomes_.end());
      consumed_count_ = 0;
    }
    return outcome;
  }

  // Yields no value if `deadline` passes first or no call is pending.
  Task<std::optional<Outcome>> wait_for_outcome(TimePoint deadline) {
    while (consumed_count_ == outcomes_.size() && get_pending_count() > 0) {
      if (!co_await signal_.wait_until(deadline)) break;
    }
    co_return take_outcome();
  }

 private:
  friend class CallScope<Request, CallSet>;

  void accept_outcome(std::uint32_t tag, Result<Reply>&& result) {
    outcomes_.push_back({tag, std::move(result)});
    signal_.notify();
  }

  Signal signal_;
  Duration min_timeout_{};
  std::size_t consumed_count_ = 0;
  CallScope<Request, CallSet> calls_;
  absl::InlinedVector<Outcome, 6> outcomes_;
};

// Sends one request and waits for its reply until `deadline`.
template <typename Request>
Task<Result<typename Request::Reply>> call(Peer& peer, Request request, TimePoint deadline) {
  CallSet<Request> calls(peer.get_client());
  calls.start_call(0, peer, request);
  auto outcome = co_await calls.wait_for_outcome(deadline);
  if (!outcome) co_return absl::DeadlineExceededError("no reply from " + peer.get_address() + " by the deadline");
  co_return std::move(outcome->result);
}

}  // namespace tierq::rpc
