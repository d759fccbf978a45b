#include <fmt/format.h>

#include "bench/check/promises.h"

namespace tierq::check {
namespace {

using history::Outcome;

// Returns an empty string if `attempt` kept the promise.
std::string_view find_violation(const history::Attempt& attempt, Duration timeout) {
  if (attempt.outcome == Outcome::kBusyWithoutDelay) return "got a busy reply without a retry delay";
  if (attempt.outcome == Outcome::kDisconnected) return "lost its connection to a running gateway";
  if (attempt.outcome == Outcome::kTimeout || attempt.completed - attempt.sent > timeout) {
    return "got no reply by its deadline";
  }
  return {};
}

// Whether the connection of a failed attempt was not live. A pause leaves it open, so the reply is still due if the
// pause ended more than `kExcuseDelay` before the deadline.
bool is_excused(const RunView& view, const history::Attempt& attempt) {
  if (attempt.outcome == Outcome::kBusyWithoutDelay) return false;
  // A restarted gateway needs some time before it accepts connections.
  if (attempt.outcome == Outcome::kDisconnected) return view.has_endpoint_outage(attempt, kExcuseDelay);
  const history::TenantRecord& tenant = view.get_record().tenants[attempt.tenant];
  return std::ranges::any_of(view.get_record().faults, [&](const history::Fault& fault) {
    const bool is_own =
        (fault.role == history::Role::kGateway && std::ranges::count(fault.targets, attempt.gateway) > 0) ||
        (fault.role == history::Role::kClient && std::ranges::count(fault.targets, tenant.client) > 0);
    const Duration since = fault.action == history::Action::kPause
                               ? std::max(attempt.sent, attempt.sent + tenant.timeout - kExcuseDelay)
                               : attempt.sent;
    return is_own && is_outage(fault) && fault.interval.overlaps({.begin = since, .end = attempt.completed + 1ns});
  });
}

}  // namespace

Verdict check_answered(const RunView& view) {
  const history::RunRecord& record = view.get_record();
  Verdict verdict{.promise = "answered"};
  std::size_t excused_count = 0;
  std::size_t violation_count = 0;
  for (const history::Attempt& attempt : record.clients.attempts) {
    // A request has no deadline unless its client announces one.
    if (attempt.outcome == Outcome::kTimeout && !record.metadata.announces_timeouts) continue;
    const history::TenantRecord& tenant = record.tenants[attempt.tenant];
    const Interval interval{.begin = attempt.sent, .end = attempt.completed};
    const std::string_view violation = find_violation(attempt, tenant.timeout);
    if (violation.empty()) {
      if (attempt.outcome == Outcome::kCancelled) continue;
      verdict.record_margin(1 - (to_seconds(interval.get_length()) / to_seconds(tenant.timeout)), interval, [&] {
        return fmt::format("the reply nearest to its deadline took {:.1f} ms of {:g} s (tenant {}, gateway {})",
                           to_seconds(interval.get_length()) * 1000, to_seconds(tenant.timeout), tenant.name,
                           attempt.gateway);
      });
      continue;
    }
    if (is_excused(view, attempt)) {
      ++excused_count;
    } else {
      ++violation_count;
      verdict.record_margin(-1, interval, tenant, [&] {
        return fmt::format("a request of tenant {} to gateway {} {}", tenant.name, attempt.gateway, violation);
      });
    }
  }
  if (violation_count > 1) verdict.message += fmt::format(" ({} attempts in all)", violation_count);
  if (excused_count > 0) {
    verdict.excused_fraction = static_cast<double>(excused_count) / static_cast<double>(record.clients.attempts.size());
  }
  verdict.set_default(PromiseStatus::kNotExercised, "no request was sent on a live connection");
  return verdict;
}

}  // namespace tierq::check
