#include "bench/load/tenant_driver.h"

#include "runtime/signal.h"

namespace tierq::load {
namespace {

constexpr std::size_t kMaxOpenRequestCount = 500'000;
constexpr Duration kInitialBackoff = 10ms;
constexpr Duration kMaxBackoff = 2s;

// After a pause, arrivals that are this late are sent in portions, between which the process does its I/O.
constexpr Duration kOverdueTime = 10ms;

// Retries stop this long after the measured run.
constexpr Duration kRetryGraceTime = 2s;

// A saturating tenant keeps this many I/O times of work queued, and this many round trips of a slow network.
constexpr int kBacklogIoCount = 100;
constexpr int kBacklogRoundTripCount = 25;
constexpr double kMinWindow = 4;
constexpr double kMaxWindow = 65536;
constexpr double kWindowGain = 0.25;
constexpr Duration kRefillInterval = 50ms;

// The ideal server's backlog is kept above the lower bound, and credited up to the upper one.
constexpr Duration kMinIdealBacklog = 3 * kRefillInterval;
constexpr Duration kMaxIdealBacklog = 1s;

Duration choose_target_latency(const scenario::Scenario& scenario, const scenario::TenantGroup& group) {
  double window_count = 0;
  for (const scenario::SizeClass& size : group.sizes) {
    const std::uint32_t stripe_count = Layout::for_size(size.modeled_size).get_stripe_count();
    window_count += size.request_share * static_cast<double>(divide_rounding_up(stripe_count, native::kStripeWindow));
  }
  Duration round_trip{};
  for (const scenario::Event& event : scenario.events) round_trip = std::max(round_trip, event.link_fault.round_trip);
  const Duration backlog_time = std::max<Duration>(scenario.disk_profile.get_unit_cost() * kBacklogIoCount, 20ms) +
                                (kBacklogRoundTripCount * round_trip);
  // A lower target can be less than the latency of saturated disks, and then no request waits for its release.
  return std::min(from_seconds(to_seconds(backlog_time) * window_count), group.timeout * 2 / 3);
}

}  // namespace

TenantDriver::TenantDriver(RequestSender& sender, std::uint32_t tenant, ZipfTable& key_ranks,
                           std::size_t& open_request_count)
    : sender_(sender),
      runtime_(sender.get_runtime()),
      scenario_(sender.get_config().scenario),
      plan_(sender.get_tenants()[tenant]),
      group_(scenario_.groups[plan_.group_index]),
      tenant_(tenant),
      stream_(scenario_, plan_, tenant, key_ranks),
      next_request_(sender.get_config().tenants[tenant].first_request),
      process_request_count_(open_request_count) {
  tasks_.spawn(group_.saturate ? run_closed_loop() : run_open_loop());
}

Task<> TenantDriver::run_open_loop() {
  const Duration start_time = sender_.get_elapsed_time();
  Signal timer(runtime_);
  while (const std::optional<Duration> arrival = stream_.draw_arrival()) {
    if (*arrival < start_time) {
      stream_.draw_request();
      continue;
    }
    co_await timer.wait_until(sender_.to_time_point(*arrival));
    while (sender_.get_elapsed_time() - *arrival > kOverdueTime && sender_.is_pass_exhausted()) {
      co_await sleep_for(runtime_, 1ns);
    }
    start_request(*arrival);
  }
}

Task<> TenantDriver::run_closed_loop() {
  double saturating_count = 0;
  for (const scenario::TenantGroup& group : scenario_.groups) saturating_count += group.saturate ? group.count : 0;
  const std::vector<history::PolicyChange> policies = list_group_policies(scenario_, plan_.group_index);
  const double initial_rate = std::min(scenario_.get_capacity() / saturating_count,
                                       plan_.derive_policy(group_.policy).limit.value_or(scenario_.get_capacity()));
  target_latency_ = choose_target_latency(scenario_, group_);
  window_ = std::clamp(initial_rate * to_seconds(target_latency_) / get_mean_price(scenario_, group_), kMinWindow,
                       kMaxWindow);

  const DemandSchedule schedule(group_, scenario_.duration);
  Signal timer(runtime_);
  while (const std::optional<history::Interval> period = schedule.find_period(sender_.get_elapsed_time())) {
    co_await timer.wait_until(sender_.to_time_point(period->begin));
    period_end_ = period->end;
    for (Duration now = sender_.get_elapsed_time(); now < period_end_; now = sender_.get_elapsed_time()) {
      for (const history::PolicyChange& change : policies) {
        if (change.from <= now) reservation_ = plan_.derive_policy(change.policy).reservation;
      }
      fill_window(static_cast<std::size_t>(kMaxWindow));

      // A closed loop slows down with the system. Arrivals at the reserved rate go on regardless.
      while (reservation_ > 0 && ideal_finish_time_ < now + kMinIdealBacklog) start_saturating_request(now);
      co_await timer.wait_until(sender_.to_time_point(std::min(now + kRefillInterval, period_end_)));
    }
  }
}

void TenantDriver::fill_window(std::size_t max_count) {
  const Duration now = sender_.get_elapsed_time();
  const auto window = static_cast<std::size_t>(window_);
  if (now >= period_end_ || open_request_count_ >= window) return;
  for (std::size_t count = std::min(max_count, window - open_request_count_); count > 0; --count) {
    start_saturating_request(now);
  }
}

void TenantDriver::start_saturating_request(Duration now) {
  const double price_units = start_request(now);
  if (reservation_ <= 0) return;
  const Duration service_time = from_seconds(std::min(price_units / reservation_, to_seconds(scenario_.duration)));
  ideal_finish_time_ = std::clamp(ideal_finish_time_, now, now + kMaxIdealBacklog) + std::max(service_time, 1ns);
}

void TenantDriver::adjust_window(Duration latency, bool succeeded) {
  constexpr double kMinError = -2;
  const double error =
      succeeded ? std::max(1 - (to_seconds(latency) / to_seconds(target_latency_)), kMinError) : kMinError;
  window_ = std::clamp(window_ + (kWindowGain * error), kMinWindow, kMaxWindow);

  // A failed request is replaced at the next refill, or refusals would come back as fast as the network allows.
  if (succeeded) fill_window(2);
}

double TenantDriver::start_request(Duration scheduled) {
  const AttemptPlan plan{.tenant = tenant_,
                         .request = next_request_++,
                         .draw = stream_.draw_request(),
                         .scheduled = scheduled,
                         .timeout = group_.timeout};
  if (process_request_count_ < kMaxOpenRequestCount) {
    tasks_.spawn(run_request(plan));
  } else {
    sender_.record_cancelled(plan);
  }
  return sender_.get_price_units(plan.draw);
}

Task<> TenantDriver::run_request(AttemptPlan plan) {
  ++open_request_count_;
  ++process_request_count_;
  AttemptResult result;
  for (std::uint32_t attempt_count = 1;; ++attempt_count) {
    result = co_await sender_.send_attempt(plan);
    if (result.is_final() || group_.retry == scenario::RetryMode::kNone || attempt_count >= group_.max_attempt_count)
      break;
    const Duration delay = draw_retry_delay(result, attempt_count);
    if (sender_.get_elapsed_time() + delay > scenario_.duration + kRetryGraceTime) break;
    if (delay > Duration::zero()) co_await sleep_for(runtime_, delay);
    plan.is_retry = true;
    if (!is_busy(result.status)) ++plan.retry_count;
  }
  --open_request_count_;
  --process_request_count_;
  if (group_.saturate) adjust_window(sender_.get_elapsed_time() - plan.scheduled, result.is_final());
}

Duration TenantDriver::draw_retry_delay(const AttemptResult& result, std::uint32_t attempt_count) const {
  // Without a connection an attempt fails at once, so retrying it at once would use up the attempts in no time.
  const bool disconnected = result.outcome == history::Outcome::kDisconnected;
  if (attempt_count == 1 && disconnected) return Duration::zero();
  if (group_.retry == scenario::RetryMode::kImmediate && !disconnected) return Duration::zero();
  const Duration ceiling = std::min(kInitialBackoff * (1U << std::min(attempt_count - 1, 16U)), kMaxBackoff);
  return get_retry_delay(result.status) + runtime_.get_random().draw_duration(ceiling / 2, ceiling);
}

}  // namespace tierq::load
