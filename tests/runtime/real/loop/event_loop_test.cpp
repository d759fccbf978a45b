#include "runtime/loop/event_loop.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <numeric>
#include <vector>

namespace tierq {
namespace {

constexpr int kReplyIndex = -1;
constexpr int kCallCount = 32;

// Has output again directly after each flush, like a connection of a busy gateway.
class BusySource final : public EventSource {
 public:
  BusySource(EventLoop& loop, int index, std::vector<int>& flushed_indexes)
      : EventSource(loop), index_(index), flushed_indexes_(flushed_indexes) {
    set_flush_deferrable(index != kReplyIndex);
    request_flush();
  }

  void flush() override {
    flushed_indexes_.push_back(index_);
    request_flush();
  }

 private:
  int index_;
  std::vector<int>& flushed_indexes_;
};

class EventLoopTest : public testing::Test {
 protected:
  EventLoopTest() {
    for (int index = 0; index < kCallCount; ++index) sources_.emplace_back(loop_, index, flushed_indexes_);
    sources_.emplace_back(loop_, kReplyIndex, flushed_indexes_);
  }

  // Expects the reply first in every pass, and every call once, in order. Returns the number of passes.
  int run_round() {
    int pass_count = 0;
    std::vector<int> call_indexes;
    for (; call_indexes.size() < kCallCount; ++pass_count) {
      flushed_indexes_.clear();
      loop_.run_pass();
      EXPECT_EQ(flushed_indexes_.at(0), kReplyIndex);
      call_indexes.insert(call_indexes.end(), flushed_indexes_.begin() + 1, flushed_indexes_.end());
    }
    std::vector<int> expected_indexes(kCallCount);
    std::iota(expected_indexes.begin(), expected_indexes.end(), 0);
    EXPECT_EQ(call_indexes, expected_indexes);
    return pass_count;
  }

  EventLoop loop_;
  std::vector<int> flushed_indexes_;
  std::deque<BusySource> sources_;
};

TEST_F(EventLoopTest, ARoundIsOnePassWithoutBatching) {
  for (int count = 0; count < 100; ++count) EXPECT_EQ(run_round(), 1);
}

// A pass whose input took long flushes more sources, so only the largest count is certain.
TEST_F(EventLoopTest, ALoopThatNeverSleepsSpreadsARoundOverFourPasses) {
  loop_.set_batch_interval(1ns);
  int max_pass_count = 0;
  for (int count = 0; count < 1000; ++count) max_pass_count = std::max(max_pass_count, run_round());
  EXPECT_EQ(max_pass_count, 4);
}

}  // namespace
}  // namespace tierq
