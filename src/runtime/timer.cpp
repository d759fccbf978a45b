#include "runtime/timer.h"

namespace tierq {

void Timer::start_at(TimePoint expiry) {
  if (expiry == kNever) {
    cancel();
    return;
  }
  unlink();
  if (heap_index_ == kNotInHeap) {
    heap_index_ = queue_.heap_.size();
    queue_.heap_.emplace_back();
  } else if (queue_.heap_[heap_index_].expiry == expiry) {
    return;
  }
  queue_.restore_heap(heap_index_, {.expiry = expiry, .sequence = queue_.next_sequence_++, .timer = this});
}

void Timer::start_immediately() {
  if (is_linked()) return;
  cancel();
  queue_.immediate_.push_back(*this);
}

void Timer::cancel() {
  unlink();
  if (heap_index_ != kNotInHeap) queue_.remove_entry(heap_index_);
}

TimePoint TimerQueue::get_next_expiry() const {
  if (!immediate_.empty()) return TimePoint::min();
  return heap_.empty() ? kNever : heap_.front().expiry;
}

void TimerQueue::run_expired(TimePoint now) {
  while (get_next_expiry() <= now) {
    Timer& timer = immediate_.empty() ? *heap_.front().timer : immediate_.front();
    timer.cancel();
    timer.callback_();
  }
}

void TimerQueue::remove_entry(std::size_t index) {
  heap_[index].timer->heap_index_ = Timer::kNotInHeap;
  const Entry last = heap_.back();
  heap_.pop_back();
  if (index < heap_.size()) restore_heap(index, last);
}

// Stores `entry` in the vacant position `index`, then sifts it up or down.
void TimerQueue::restore_heap(std::size_t index, Entry entry) {
  const auto fill_from = [&](std::size_t source) {
    heap_[index] = heap_[source];
    heap_[index].timer->heap_index_ = index;
    index = source;
  };
  while (index > 0 && entry.is_before(heap_[(index - 1) / 2])) fill_from((index - 1) / 2);
  for (std::size_t child = (2 * index) + 1; child < heap_.size(); child = (2 * index) + 1) {
    if (child + 1 < heap_.size() && heap_[child + 1].is_before(heap_[child])) ++child;
    if (!heap_[child].is_before(entry)) break;
    fill_from(child);
  }
  heap_[index] = entry;
  entry.timer->heap_index_ = index;
}

}  // namespace tierq
