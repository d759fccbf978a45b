#pragma once

#include <sys/epoll.h>

#include <deque>
#include <memory>
#include <vector>

#include "base/result.h"
#include "base/slot_map.h"
#include "runtime/loop/batch_interval.h"
#include "runtime/loop/event_clock.h"
#include "runtime/loop/file_descriptor.h"
#include "runtime/loop/late_replies.h"
#include "runtime/loop_meter.h"
#include "runtime/timer.h"

namespace boost::asio {
class io_context;  // NOLINT(readability-identifier-naming)
}

namespace tierq {

class EventLoop;

// A participant of the event loop, optionally with a file descriptor. Its callbacks may destroy it.
class EventSource {
 public:
  using Key = SlotMap<EventSource*>::Key;

  explicit EventSource(EventLoop& loop);
  EventSource(const EventSource&) = delete;
  EventSource& operator=(const EventSource&) = delete;
  virtual ~EventSource();

  // `events` is an epoll event mask.
  virtual void handle_events(std::uint32_t /*events*/) {}

  // Runs once at the end of every pass in which `request_flush` was called.
  virtual void flush() {}

 protected:
  Status watch_descriptor(FileDescriptor descriptor, std::uint32_t events);
  void set_watched_events(std::uint32_t events);
  void close_descriptor();
  void request_flush();

  // Lets `flush` wait for the loop's next round: see `EventLoop`.
  void set_flush_deferrable(bool is_deferrable) { is_flush_deferrable_ = is_deferrable; }

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] EventLoop& get_loop() const { return loop_; }
  [[nodiscard]] Key get_key() const { return key_; }

 private:
  friend class EventLoop;

  EventLoop& loop_;
  Key key_;
  FileDescriptor descriptor_;
  std::uint32_t watched_events_ = 0;
  bool flush_requested_ = false;
  bool is_flush_deferrable_ = false;
};

// One thread's loop over epoll, timers and, on demand, an Asio io_context. A pass delivers input, then runs timers,
// then flushes. See journal/030-event-loop.md for why frames do not go through Asio's reactor.
//
// Deferrable sources are flushed last, in rounds, and each once per round. A round is one pass, unless the loop is too
// busy to sleep. It is then spread over several, so that input and replies do not wait for all its sends, while these
// stay as few (journal/451-batching-and-the-tail.md).
class EventLoop {
 public:
  EventLoop();
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop();

  // Blocks until there is an event, unless work is pending. Returns the duration of the work.
  Duration run_pass();

  // Under load, starts rounds at least `minimum` apart, and further as `BatchInterval` says. Off by default.
  void set_batch_interval(Duration minimum) { batch_interval_.set_minimum(minimum); }
  void set_io_time(Duration io_time) { batch_interval_.set_io_time(io_time); }

  void suspend_batching() { ++batching_suspension_count_; }
  void resume_batching() { --batching_suspension_count_; }

  void announce_reply(TimePoint time, Duration latency) { late_replies_.add_reply(time, latency); }

  // Passes never block. That takes a whole CPU, and spares the senders and the timers the cost of a wake-up. It is for
  // load generators, whose own delays would count as the cluster's latency (journal/017-process-stalls.md).
  void set_busy_polling(bool enabled) { is_busy_polling_ = enabled; }

  // The input of one source is one event, and so are the timers of one pass.
  [[nodiscard]] const EventClock& get_clock() const { return clock_; }

  TimerQueue& get_timers() { return timers_; }
  [[nodiscard]] const LoopMeter& get_meter() const { return meter_; }

  // Created by the first call, because it adds system calls to every pass.
  boost::asio::io_context& get_io_context();

  // While suspended, no handler of the io_context runs.
  void set_io_context_suspended(bool suspended) { io_context_suspended_ = suspended; }
  [[nodiscard]] bool is_io_context_suspended() const { return io_context_suspended_; }

  // Returns null if the source has been destroyed.
  EventSource* find_source(EventSource::Key key) {
    EventSource** source = sources_.find(key);
    return source == nullptr ? nullptr : *source;
  }

 private:
  friend class EventSource;
  struct AsioState;

  void arm_timer(TimePoint expiry);
  void run_asio_handlers(bool may_block);
  int collect_events(bool may_block);
  void flush_source(EventSource::Key key);
  void flush_sources();
  void run_timers();
  void continue_round(TimePoint pass_start);
  Duration sleep_for_batch(Duration batch_interval);

  FileDescriptor epoll_;
  FileDescriptor timer_;
  TimePoint armed_expiry_ = kNever;
  BatchInterval batch_interval_;
  std::size_t batching_suspension_count_ = 0;
  LateReplies late_replies_;
  TimePoint timer_time_;  // The last pass ran the timers up to this time.
  bool is_busy_polling_ = false;
  TimePoint round_start_;
  Duration round_duration_{};  // Of the last round.
  Duration mean_round_interval_{};
  EventClock clock_;
  LoopMeter meter_;
  TimerQueue timers_;
  SlotMap<EventSource*> sources_;
  std::vector<epoll_event> events_;
  std::vector<EventSource::Key> flush_queue_;
  std::vector<EventSource::Key> flushing_;
  std::deque<EventSource::Key> deferrable_queue_;
  std::size_t round_count_ = 0;    // The first so many of `deferrable_queue_` belong to the current round.
  std::size_t portion_count_ = 0;  // The least that one pass takes of them.
  bool io_context_suspended_ = false;
  std::unique_ptr<AsioState> asio_;
};

}  // namespace tierq
