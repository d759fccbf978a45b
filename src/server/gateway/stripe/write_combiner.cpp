#include "server/gateway/stripe/write_combiner.h"

#include <algorithm>

namespace tierq {

Task<Status> WriteCombiner::Entry::wait_for_turn(bool is_reserved, TimePoint deadline) {
  is_reserved_ = is_reserved;
  const auto [position, is_first] = combiner_.waiting_[is_reserved ? 1 : 0].try_emplace(key_);
  state_ = is_first ? State::kActive : State::kWaiting;
  if (is_first) co_return absl::OkStatus();
  position->second.push_back(this);
  co_await signal_.emplace(combiner_.runtime_).wait_until(deadline);
  if (state_ != State::kWaiting) co_return absl::OkStatus();
  finish_write(/*is_committed=*/false);
  co_return absl::DeadlineExceededError("an earlier write of the key did not finish by the deadline");
}

void WriteCombiner::Entry::end_wait(State state) {
  state_ = state;
  if (signal_) signal_->notify();
}

void WriteCombiner::Entry::finish_write(bool is_committed) {
  if (state_ != State::kWaiting && state_ != State::kActive) return;
  auto& keys = combiner_.waiting_[is_reserved_ ? 1 : 0];
  const auto position = keys.find(key_);
  std::vector<Entry*>& waiting = position->second;
  if (std::exchange(state_, State::kIdle) == State::kWaiting) {
    std::erase(waiting, this);
    return;
  }
  for (Entry* entry : waiting) {
    if (is_committed && entry->version_ < version_) entry->end_wait(State::kSuperseded);
  }
  std::erase_if(waiting, [](const Entry* entry) { return entry->is_superseded(); });
  if (waiting.empty()) {
    keys.erase(position);
    return;
  }
  const auto next = std::ranges::max_element(waiting, {}, &Entry::version_);
  (*next)->end_wait(State::kActive);
  waiting.erase(next);
}

}  // namespace tierq
