#include "bench/check/run_view.h"

#include <numeric>
#include <tuple>

#include "base/check.h"
#include "bench/check/verdict.h"

namespace tierq::check {
namespace {

using history::Attempt;
using history::Role;
using history::StripeCompletion;

// When a reply that the client receives may have waited for it since a pause.
std::vector<Interval> find_client_pauses(const history::RunRecord& record, std::uint16_t client) {
  std::vector<Interval> pauses;
  for (const history::Fault& fault : record.faults) {
    if (fault.action == history::Action::kPause && fault.role == Role::kClient &&
        std::ranges::count(fault.targets, client) > 0) {
      pauses.push_back({.begin = fault.interval.begin, .end = fault.interval.end + kExcuseDelay});
    }
  }
  return pauses;
}

// An outage explains a missing reply however late the client notices it, but no reply that came after `excuse_end`.
bool is_excused_failure(const Attempt& attempt, Duration excuse_end) {
  const bool is_unanswered =
      attempt.outcome == history::Outcome::kTimeout || attempt.outcome == history::Outcome::kDisconnected;
  return is_unanswered ? excuse_end > -kForever : attempt.completed <= excuse_end;
}

}  // namespace

RunView::RunView(const history::RunRecord& record)
    : record_(record),
      outages_(record),
      capacity_periods_(compute_capacity_periods(record, outages_)),
      attempt_indexes_(record.tenants.size()),
      stripes_(record.tenants.size()) {
  for (const CapacityPeriod& period : capacity_periods_) {
    if (period.is_overcommitted()) overcommitted_.push_back(period.interval);
  }
  overcommitted_ = merge_intervals(std::move(overcommitted_));
  for (const auto* attempts : {&record.clients.attempts, &record.clients.read_back}) {
    for (const Attempt& attempt : *attempts) {
      check_invariant(
          attempt.tenant < record.tenants.size() && attempt.key < record.tenants[attempt.tenant].keys.size(),
          "an attempt names a tenant or key that is not in the run record");
    }
  }
  for (std::uint32_t index = 0; index < record.clients.attempts.size(); ++index) {
    attempt_indexes_[record.clients.attempts[index].tenant].push_back(index);
  }
  for (const StripeCompletion& stripe : record.clients.stripes) stripes_.at(stripe.tenant).push_back(stripe);
  for (auto& stripes : stripes_) std::ranges::sort(stripes, {}, &StripeCompletion::request);
}

const CapacityPeriod& RunView::get_capacity_period(Duration time) const {
  return *std::ranges::partition_point(capacity_periods_,
                                       [&](const CapacityPeriod& period) { return period.interval.end <= time; });
}

std::vector<Attempt> RunView::copy_attempts(std::size_t tenant) const {
  std::vector<Attempt> attempts;
  attempts.reserve(attempt_indexes_[tenant].size());
  for (const std::uint32_t index : attempt_indexes_[tenant]) attempts.push_back(record_.clients.attempts[index]);
  return attempts;
}

std::vector<Request> RunView::build_requests(std::size_t tenant) const {
  std::vector<Attempt> attempts = copy_attempts(tenant);
  std::ranges::sort(attempts, {}, [](const Attempt& attempt) {
    return std::make_tuple(attempt.request, attempt.is_success(), attempt.sent);
  });
  std::vector<Request> requests;
  requests.reserve(attempts.size());
  Duration excuse_end = -kForever;  // Of the previous attempt.
  for (const Attempt& attempt : attempts) {
    if (requests.empty() || requests.back().last_attempt.request != attempt.request) {
      requests.push_back({.first_sent = attempt.sent});
    } else if (is_excused_failure(requests.back().last_attempt, excuse_end)) {
      // The cluster cannot serve a request while its client waits to retry an excused attempt.
      requests.back().excused_until = std::max(requests.back().excused_until, attempt.sent);
    }
    excuse_end = find_excuse_end(attempt);
    requests.back().last_attempt = attempt;
    requests.back().excused_until = std::max(requests.back().excused_until, excuse_end);
  }
  return requests;
}

// A gateway's outage stops concerning a request when the attempt at that gateway ends.
Duration RunView::find_excuse_end(const Attempt& attempt) const {
  const history::TenantRecord& tenant = record_.tenants[attempt.tenant];
  std::optional<Duration> last = outages_.find_last_unavailability(
      tenant.keys[attempt.key].hash, {.begin = attempt.sent - kExcuseDelay, .end = attempt.completed});
  const auto add_outages = [&](Role role, std::size_t index, Duration since) {
    for (const Interval outage : outages_.get_intervals(role, index)) {
      if (!outage.overlaps({.begin = since - kExcuseDelay, .end = attempt.completed + 1ns})) continue;
      last = std::max(last.value_or(-kForever), std::min(outage.end, attempt.completed));
    }
  };
  add_outages(Role::kGateway, attempt.gateway, attempt.sent);
  add_outages(Role::kClient, tenant.client, attempt.scheduled);
  return last ? *last + kExcuseDelay : -kForever;
}

std::vector<WorkItem> RunView::build_work_items(std::size_t tenant) const {
  const std::vector<Interval> pauses = find_client_pauses(record_, record_.tenants[tenant].client);
  std::array<bool, qos::kClassIndexCount> has_class_limit{};
  for (const history::ClassRecord& entry : record_.classes) {
    if (entry.tenant == tenant) has_class_limit[entry.index] = entry.record.policies.front().policy.limit.has_value();
  }
  std::vector<WorkItem> items;
  items.reserve(attempt_indexes_[tenant].size());
  for (const Request& request : build_requests(tenant)) {
    const Attempt& attempt = request.last_attempt;
    const Duration timeout = record_.tenants[tenant].timeout;
    // Delays between the attempts can keep the client waiting for longer than the sum of its timeouts.
    const Duration deadline =
        std::max(request.first_sent + (timeout * record_.tenants[tenant].max_attempt_count), attempt.sent + timeout);
    const auto add_item = [&](Duration sent, Duration finished, double price_units, bool served) {
      const bool may_have_waited = std::ranges::any_of(
          pauses, [&](Interval pause) { return pause.contains(finished) && sent < pause.end - kExcuseDelay; });
      const bool excused =
          finished <= request.excused_until || has_class_limit[attempt.request % qos::kClassIndexCount];
      items.push_back({.scheduled = excused ? attempt.scheduled : std::max(attempt.scheduled, request.excused_until),
                       .finished = finished,
                       .deadline = attempt.completed <= deadline || !attempt.is_success() ? deadline : kForever,
                       .earliest_finish = may_have_waited ? sent : finished,
                       .price_units = price_units,
                       .gateway = attempt.gateway,
                       .served = served,
                       .excused = excused});
    };
    const auto stripes = std::ranges::equal_range(stripes_[tenant], attempt.request, {}, &StripeCompletion::request);
    double remaining_units = attempt.price_units;
    // The gateway reports the stripe times of an S3 upload. They count only within the times that the client saw, and
    // an unreported stripe completes with the reply.
    for (const StripeCompletion& stripe : stripes) {
      add_item(stripe.sent, std::max(stripe.completed, stripe.sent), stripe.price_units, true);
      remaining_units -= stripe.price_units;
    }
    if (attempt.is_success()) {
      if (stripes.empty() || remaining_units > kRoundingError * attempt.price_units) {
        add_item(attempt.sent, attempt.completed, remaining_units, true);
      }
      continue;
    }
    const std::size_t stripe_count =
        std::max<std::size_t>(1, divide_rounding_up(attempt.modeled_bytes, kPricedStripeSize));
    for (std::size_t stripe = stripes.size(); stripe < stripe_count && remaining_units > 0; ++stripe) {
      add_item(attempt.sent, attempt.completed, remaining_units / static_cast<double>(stripe_count - stripes.size()),
               false);
    }
  }
  if (!std::ranges::is_sorted(items, {}, &WorkItem::scheduled)) {
    std::ranges::sort(items, {}, &WorkItem::scheduled);
  }
  return items;
}

bool RunView::has_endpoint_outage(const Attempt& attempt, Duration delay) const {
  const Interval interval{.begin = attempt.sent - delay, .end = attempt.completed + 1ns};
  return overlaps_any(outages_.get_intervals(Role::kGateway, attempt.gateway), interval) ||
         overlaps_any(outages_.get_intervals(Role::kClient, record_.tenants[attempt.tenant].client), interval);
}

std::size_t RunView::count_unavailable_members(const Attempt& attempt) const {
  return outages_.count_unavailable_members(record_.tenants[attempt.tenant].keys[attempt.key].hash,
                                            {.begin = attempt.sent - kExcuseDelay, .end = attempt.completed});
}

std::vector<double> sum_completed_units(const std::vector<WorkItem>& items, std::size_t window_count, Duration length) {
  std::vector<double> sums(window_count + 1);
  for (const WorkItem& item : items) {
    if (!item.served || item.earliest_finish < Duration{}) continue;
    const std::size_t first = count_windows(item.finished, length);
    const std::size_t end = std::min(window_count, get_tick_index(item.earliest_finish) + 1);
    if (first >= end) continue;
    sums[first] += item.price_units;
    sums[end] -= item.price_units;
  }
  sums.pop_back();
  std::partial_sum(sums.begin(), sums.end(), sums.begin());
  return sums;
}

double find_max_price_units(const std::vector<WorkItem>& items) {
  return items.empty() ? 0 : std::ranges::max(items, {}, &WorkItem::price_units).price_units;
}

std::vector<Interval> find_excused_intervals(const std::vector<WorkItem>& items) {
  std::vector<Interval> intervals;
  for (const WorkItem& item : items) {
    if (item.excused) intervals.push_back({.begin = item.scheduled, .end = item.finished + kTick});
  }
  return merge_intervals(std::move(intervals));
}

}  // namespace tierq::check
