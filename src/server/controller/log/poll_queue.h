#pragma once

#include <deque>
#include <functional>

#include "control/client/messages.h"
#include "net/rpc/server.h"

namespace tierq {

// Long polls of one request type that wait for their answer.
template <typename Request>
class PollQueue {
 public:
  // `answer` must reply to the poll.
  explicit PollQueue(std::function<void(const Request&, const rpc::Responder<Request>&)> answer)
      : answer_(std::move(answer)) {}

  void add_poll(Request request, rpc::Responder<Request> responder, TimePoint now) {
    polls_.push_back({std::move(request), responder, now + control::kLongPollTimeout});
    if (polls_.size() > kMaxPollCount) answer_oldest();
  }

  void answer_expired(TimePoint now) {
    while (!polls_.empty() && polls_.front().expiry <= now) answer_oldest();
  }

  void answer_all() { answer_expired(kNever); }

 private:
  static constexpr std::size_t kMaxPollCount = 65'536;

  struct Poll {
    Request request;
    rpc::Responder<Request> responder;
    TimePoint expiry;
  };

  void answer_oldest() {
    answer_(polls_.front().request, polls_.front().responder);
    polls_.pop_front();
  }

  std::function<void(const Request&, const rpc::Responder<Request>&)> answer_;
  std::deque<Poll> polls_;
};

}  // namespace tierq
