#pragma once

#include <list>
#include <memory>

#include "base/task.h"
#include "runtime/signal.h"

namespace tierq {

// Makes the concurrent reads of one object's stripes complete in the order of their starts. A client gets the stripes
// in order, so one that counted against the limit before an earlier one would reach it in a later window. Copies
// share one order.
class ReadOrder {
 public:
  // One read in progress. It may outlive the order.
  class Position {
   public:
    Position(ReadOrder& order, Runtime& runtime)
        : reads_(order.reads_), signal_(reads_->emplace(reads_->end(), runtime)) {}
    Position(const Position&) = delete;
    Position& operator=(const Position&) = delete;

    ~Position() {
      reads_->erase(signal_);
      if (!reads_->empty()) reads_->front().notify();
    }

    [[nodiscard]] bool is_first() const { return signal_ == reads_->begin(); }

    // Yields false if an earlier read lasts until `deadline`.
    Task<bool> wait_until_first(TimePoint deadline) {
      while (!is_first()) {
        if (!co_await signal_->wait_until(deadline)) co_return false;
      }
      co_return true;
    }

   private:
    std::shared_ptr<std::list<Signal>> reads_;
    std::list<Signal>::iterator signal_;
  };

 private:
  std::shared_ptr<std::list<Signal>> reads_ = std::make_shared<std::list<Signal>>();
};

}  // namespace tierq
