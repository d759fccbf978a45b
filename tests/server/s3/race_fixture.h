#pragma once

#include <deque>
#include <memory>

#include "server/s3/service_fixture.h"

namespace tierq::s3 {

// Starts calls without waiting for them.
class RaceFixture : public ServiceFixture {
 public:
  using ServiceFixture::ServiceFixture;

  void start_call(Call call, std::size_t gateway) {
    calls_.spawn(store_outcome(std::move(call), gateway, outcomes.emplace_back()));
  }

  void randomize_delays(Duration max_delay) {
    store.get_delay = [this, max_delay](Step, const Bytes&) {
      return runtime.get_random().draw_duration(0ms, max_delay);
    };
  }

  void delay_commits(Bytes delayed_key, Duration delay) {
    store.get_delay = [delayed_key = std::move(delayed_key), delay](Step step, const Bytes& key) {
      return step == Step::kCommit && key == delayed_key ? delay : 1ms;
    };
  }

  // Starts `call` on gateway 0, and runs until the store's step number `step_index` has begun, which takes
  // `kStallDuration`. Returns false if the call has ended before that step.
  bool start_stalled_call(Call call, int step_index) {
    const auto remaining_count = std::make_shared<int>(step_index);
    store.get_delay = [remaining_count](Step, const Bytes&) {
      return (*remaining_count)-- == 0 ? kStallDuration : 1ms;
    };
    call.cancellation = &cancellation_;
    stalled_call_.spawn(store_outcome(std::move(call), 0, outcomes.emplace_back()));
    while (*remaining_count >= 0 && !stalled_call_.is_empty()) simulator.run_for(1ms);
    return std::exchange(*remaining_count, -1) < 0;
  }

  void close_stalled_connection() { cancellation_.request_cancel(); }

  void crash_stalled_gateway() {
    stalled_call_.cancel_all();
    restart_gateway(0);
  }

  static constexpr Duration kStallDuration = 5s;

  std::deque<std::string> outcomes;  // In the order of the starts.

 private:
  Task<> store_outcome(Call call, std::size_t gateway, std::string& outcome) {
    outcome = (co_await send_call(std::move(call), gateway)).get_outcome();
  }

  Cancellation cancellation_{runtime, [this] { stalled_call_.cancel_all(); }};
  TaskScope stalled_call_;
  TaskScope calls_;
};

}  // namespace tierq::s3
