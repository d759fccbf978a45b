#pragma once

#include <list>
#include <optional>

#include "runtime/signal.h"

namespace tierq::s3 {

// Runs tasks concurrently and yields their results in the order of their starts. Destruction cancels the tasks.
template <typename T>
class Pipeline {
 public:
  explicit Pipeline(Runtime& runtime) : finished_(runtime) {}

  // The number of results that have not been taken.
  [[nodiscard]] std::size_t get_size() const { return results_.size(); }

  // Whether `take_result` would return at once. Requires `get_size() > 0`.
  [[nodiscard]] bool has_result() const { return results_.front().has_value(); }

  void start_task(Task<T> task) { tasks_.spawn(store_result(std::move(task), results_.emplace_back())); }

  // Requires `get_size() > 0`.
  Task<T> take_result() {
    std::optional<T>& slot = results_.front();
    while (!slot) co_await finished_.wait();
    T result = std::move(*slot);
    results_.pop_front();
    co_return result;
  }

 private:
  Task<> store_result(Task<T> task, std::optional<T>& slot) {
    slot.emplace(co_await task);
    finished_.notify();
  }

  std::list<std::optional<T>> results_;
  Signal finished_;
  TaskScope tasks_;
};

}  // namespace tierq::s3
