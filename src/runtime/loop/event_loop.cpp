#include "runtime/loop/event_loop.h"

#include <sys/timerfd.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include <thread>

#include "base/check.h"
#include "runtime/real/boot_clock.h"

namespace tierq {
namespace {

constexpr EventSource::Key kTimerKey = 0;

// The mean interval between rounds is over about this many.
constexpr int kRoundSmoothing = 16;

// Each pass of a round costs a poll, and smaller packets for the replies.
constexpr std::size_t kMaxPassesPerRound = 4;
constexpr std::size_t kMinPortionCount = 4;

// Keeps busy HTTP clients from starving the timers.
constexpr int kMaxAsioHandlersPerPass = 256;

}  // namespace

EventSource::EventSource(EventLoop& loop) : loop_(loop), key_(loop.sources_.insert(this)) {}

EventSource::~EventSource() {
  close_descriptor();
  loop_.sources_.erase(key_);
}

Status EventSource::watch_descriptor(FileDescriptor descriptor, std::uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = key_}};
  if (epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_ADD, descriptor.get(), &event) != 0) {
    return absl::ErrnoToStatus(errno, "cannot watch a file descriptor");
  }
  descriptor_ = std::move(descriptor);
  watched_events_ = events;
  return absl::OkStatus();
}

void EventSource::set_watched_events(std::uint32_t events) {
  if (std::exchange(watched_events_, events) == events) return;
  epoll_event event{.events = events, .data = {.u64 = key_}};
  check_invariant(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_MOD, descriptor_.get(), &event) == 0, "epoll_ctl failed");
}

void EventSource::close_descriptor() {
  if (!descriptor_.is_open()) return;
  // Closing alone would leave the registration in place while a forked child holds a duplicate.
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, descriptor_.get(), nullptr);
  descriptor_ = FileDescriptor();
}

void EventSource::request_flush() {
  if (std::exchange(flush_requested_, true)) return;
  is_flush_deferrable_ ? loop_.deferrable_queue_.push_back(key_) : loop_.flush_queue_.push_back(key_);
}

// While Asio is in use, the thread blocks in Asio's reactor, which watches this loop's epoll descriptor.
struct EventLoop::AsioState {
  explicit AsioState(int epoll_descriptor) : epoll_watcher(context, dup(epoll_descriptor)) {}

  boost::asio::io_context context{1};
  boost::asio::posix::stream_descriptor epoll_watcher;
  bool watching = false;
};

EventLoop::EventLoop()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)), timer_(timerfd_create(kRuntimeClockId, TFD_CLOEXEC | TFD_NONBLOCK)) {
  // Edge-triggered, so that an expiry needs no read.
  epoll_event event{.events = EPOLLIN | EPOLLET, .data = {.u64 = kTimerKey}};
  check_invariant(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, timer_.get(), &event) == 0, "cannot create the event loop");
  timers_.set_tick_origin(read_boot_clock());
}

EventLoop::~EventLoop() = default;

boost::asio::io_context& EventLoop::get_io_context() {
  if (!asio_) asio_ = std::make_unique<AsioState>(epoll_.get());
  return asio_->context;
}

// Returns how long the loop waited for a CPU after its sleep.
Duration EventLoop::sleep_for_batch(Duration batch_interval) {
  const TimePoint batch_end = std::min(round_start_ + batch_interval, late_replies_.find_next_reply(timer_time_));
  const TimePoint now = read_boot_clock();
  // With rare events, the sleep would only add a wake-up to each.
  if (mean_round_interval_ >= 2 * batch_interval || now >= batch_end) return {};
  std::this_thread::sleep_for(batch_end - now);
  const Duration wakeup_delay = read_boot_clock() - batch_end;
  batch_interval_.record_wakeup(wakeup_delay);
  return wakeup_delay;
}

Duration EventLoop::run_pass() {
  const Duration batch_interval = batching_suspension_count_ > 0 ? Duration::zero() : batch_interval_.get_interval();
  meter_.set_batch_interval(batch_interval);
  const bool starts_round = round_count_ == 0;
  const Duration wakeup_delay = starts_round ? sleep_for_batch(batch_interval) : Duration::zero();
  TimePoint input_time = read_boot_clock();
  const TimePoint next_expiry = timers_.get_next_expiry();
  bool may_block = !is_busy_polling_ && next_expiry > input_time && flush_queue_.empty() && deferrable_queue_.empty();
  if (may_block) arm_timer(next_expiry);
  if (asio_ && !io_context_suspended_) run_asio_handlers(std::exchange(may_block, false));

  const int event_count = collect_events(may_block);
  const TimePoint start_time = read_boot_clock();
  // A timer that was due shows how long the process waited for a CPU after its wake-up.
  const TimePoint due_time = std::clamp(next_expiry, input_time, start_time);
  const Duration idle_duration = due_time - input_time;
  if (starts_round) {
    const Duration round_interval = start_time - std::exchange(round_start_, start_time);
    mean_round_interval_ +=
        (std::min(round_interval, kRoundSmoothing * 2 * batch_interval) - mean_round_interval_) / kRoundSmoothing;
  }
  for (int index = 0; index < event_count; ++index) {
    const epoll_event event = events_[index];
    if (event.data.u64 == kTimerKey) {
      input_time = std::max(input_time, std::exchange(armed_expiry_, kNever));
    } else if (EventSource* source = find_source(event.data.u64)) {
      const EventClock::Scope scope(clock_);
      source->handle_events(event.events);
    }
  }

  // `input_time` is a lower bound on when the events were collected. If the process was stopped since then, the
  // timeouts that expired meanwhile wait for the next pass, which first delivers the replies that they are waiting for.
  timer_time_ = std::min<TimePoint>(read_boot_clock(), input_time + kMaxInputAge);
  run_timers();
  flush_sources();
  if (starts_round) {
    round_count_ = deferrable_queue_.size();
    const bool is_saturated = batch_interval > Duration::zero() && round_duration_ >= batch_interval;
    portion_count_ =
        is_saturated ? std::max(kMinPortionCount, divide_rounding_up(round_count_, kMaxPassesPerRound)) : round_count_;
  }
  continue_round(start_time);
  const TimePoint end_time = read_boot_clock();
  meter_.record_pass(end_time - due_time + wakeup_delay, idle_duration);
  if (round_count_ == 0) {
    round_duration_ = end_time - round_start_;
    batch_interval_.record_pass(round_duration_);
  }
  return end_time - start_time;
}

void EventLoop::run_timers() {
  const EventClock::Scope scope(clock_);
  timers_.run_expired(timer_time_);
}

// A timer that is armed too early stays armed: most timeouts are cancelled, and one spurious wake-up is cheaper than a
// system call in every pass.
void EventLoop::arm_timer(TimePoint expiry) {
  if (expiry >= armed_expiry_) return;
  armed_expiry_ = expiry;
  const Duration time = expiry.time_since_epoch();
  const itimerspec setting{.it_value = {.tv_sec = time / 1s, .tv_nsec = (time % 1s).count()}};
  check_invariant(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0, "timerfd_settime failed");
}

void EventLoop::run_asio_handlers(bool may_block) {
  if (!std::exchange(asio_->watching, true)) {
    asio_->epoll_watcher.async_wait(boost::asio::posix::descriptor_base::wait_read,
                                    [this](boost::system::error_code /*error*/) { asio_->watching = false; });
  }
  // An io_context stops whenever it runs out of work.
  asio_->context.restart();
  if (may_block) asio_->context.run_one();
  for (int count = 0; count < kMaxAsioHandlersPerPass && asio_->context.poll_one() > 0;) ++count;
}

int EventLoop::collect_events(bool may_block) {
  // Room for every source, so that no input is left for after the timers.
  if (events_.size() <= sources_.size()) events_.resize(sources_.size() + 1);
  const int count = epoll_wait(epoll_.get(), events_.data(), static_cast<int>(events_.size()), may_block ? -1 : 0);
  check_invariant(count >= 0 || errno == EINTR, "epoll_wait failed");
  return std::max(count, 0);
}

void EventLoop::flush_source(EventSource::Key key) {
  if (EventSource* source = find_source(key)) {
    source->flush_requested_ = false;
    source->flush();
  }
}

void EventLoop::flush_sources() {
  flushing_.swap(flush_queue_);
  for (const EventSource::Key key : flushing_) flush_source(key);
  flushing_.clear();
}

// The sends get at least a third of the pass. So long passes do not multiply, and under overload a round is one pass.
void EventLoop::continue_round(TimePoint pass_start) {
  if (round_count_ == 0) return;
  const TimePoint end_time = pass_start + ((read_boot_clock() - pass_start) * 3 / 2);
  for (std::size_t count = 0; round_count_ > 0 && (count < portion_count_ || read_boot_clock() < end_time); ++count) {
    const EventSource::Key key = deferrable_queue_.front();
    deferrable_queue_.pop_front();
    --round_count_;
    flush_source(key);
  }
}

}  // namespace tierq
