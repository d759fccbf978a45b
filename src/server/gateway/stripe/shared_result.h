#pragma once

#include <absl/cleanup/cleanup.h>

#include <list>
#include <memory>

#include "base/result.h"
#include "runtime/signal.h"

namespace tierq {

// A value that one coroutine produces for several. It must outlive their tasks.
template <typename T>
class SharedResult {
 public:
  // Requires a value.
  [[nodiscard]] const T& get_value() const { return *value_; }

  void set_value(T value) {
    value_ = std::make_unique<T>(std::move(value));
    notify_waiters();
  }

  // Yields false if `deadline` passes before the value is set or its producer stops.
  Task<bool> wait_for_change(Runtime& runtime, TimePoint deadline) {
    const auto signal = waiters_.emplace(waiters_.end(), runtime);
    const absl::Cleanup stop_waiting = [&] { waiters_.erase(signal); };
    co_return co_await signal->wait_until(deadline);
  }

  // Runs `producer` unless another caller's has succeeded or is running. If that one fails or is cancelled, the next
  // caller's runs.
  Task<Result<T>> get_or_produce(Runtime& runtime, Task<Result<T>> producer, TimePoint deadline) {
    while (!value_ && is_producing_) {
      if (!co_await wait_for_change(runtime, deadline))
        co_return absl::DeadlineExceededError("a concurrent read of the same stripe did not finish by the deadline");
    }
    if (value_) co_return *value_;
    is_producing_ = true;
    const absl::Cleanup stop_producing = [this] {
      is_producing_ = false;
      notify_waiters();
    };
    Result<T> result = co_await producer;
    if (result.ok()) value_ = std::make_unique<T>(*result);
    co_return result;
  }

 private:
  void notify_waiters() {
    for (Signal& signal : waiters_) signal.notify();
  }

  std::unique_ptr<T> value_;
  bool is_producing_ = false;
  std::list<Signal> waiters_;
};

}  // namespace tierq
