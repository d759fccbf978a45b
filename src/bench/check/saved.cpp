#include <fmt/format.h>

#include <span>

#include "bench/check/linearizability.h"
#include "bench/check/promises.h"

namespace tierq::check {
namespace {

using history::Attempt;
using history::Operation;
using history::Outcome;

constexpr std::size_t kMinNodeCountForAvailability = 11;

// Fewer failures than this do not show that service has stopped.
constexpr std::size_t kMinFailureCount = 10;

// The gateway deducts its estimate of the transit delay from a timeout, so a request can expire early.
constexpr double kExpiredTimeoutFraction = 0.75;

bool has_failed(const Attempt& attempt) {
  return attempt.outcome == Outcome::kError || attempt.outcome == Outcome::kTimeout;
}

Interval get_interval(const Attempt& attempt) { return {.begin = attempt.sent, .end = attempt.completed}; }

// A listing, and an object of several stripes, may use any group.
history::KeyHash get_key_hash(const RunView& view, const Attempt& attempt) {
  if (attempt.operation == Operation::kList || attempt.modeled_bytes > kPricedStripeSize) return std::nullopt;
  return view.get_record().tenants[attempt.tenant].keys[attempt.key].hash;
}

bool has_expired(const RunView& view, const Attempt& attempt) {
  return has_failed(attempt) &&
         to_seconds(get_interval(attempt).get_length()) >=
             kExpiredTimeoutFraction * to_seconds(view.get_record().tenants[attempt.tenant].timeout);
}

// When attempts expire for another reason than a lost member: disks or links are slowed, or attempts expire within a
// window in groups that have all members. Disjoint and in time order.
std::vector<Interval> find_congested_intervals(const RunView& view) {
  std::vector<Interval> intervals;
  for (const history::Fault& fault : view.get_record().faults) {
    if (fault.action == history::Action::kSlowDisk || fault.action == history::Action::kSlowNetwork)
      intervals.push_back(fault.interval);
  }
  for (const Attempt& attempt : view.get_record().clients.attempts) {
    if (has_expired(view, attempt) && !view.has_endpoint_outage(attempt, kExcuseDelay) &&
        view.get_outages().count_unavailable_members(get_key_hash(view, attempt), get_interval(attempt)) == 0) {
      intervals.push_back({.begin = attempt.sent - kWindow, .end = attempt.completed + kWindow});
    }
  }
  return merge_intervals(std::move(intervals));
}

// Requires that no attempt fails while one or two nodes are down. One may expire in a congested cluster, if its timeout
// is too short to detect a loss, or if it has several stripes, each of which waits for its tenant's rate.
void check_failed_attempts(const RunView& view, Verdict& verdict) {
  const Outages& outages = view.get_outages();
  const std::vector<Interval> congested = find_congested_intervals(view);
  for (const Attempt& attempt : view.get_record().clients.attempts) {
    if (!has_failed(attempt) || view.has_endpoint_outage(attempt, kExcuseDelay)) continue;
    const Interval interval = get_interval(attempt);
    const Interval recent{.begin = attempt.sent - kExcuseDelay, .end = attempt.completed};
    const std::size_t node_count = outages.count_unavailable_nodes(recent);
    if (node_count == 0 || node_count > kToleratedLossCount ||
        outages.count_unavailable_members(get_key_hash(view, attempt), recent) > kToleratedLossCount) {
      continue;
    }
    const history::TenantRecord& tenant = view.get_record().tenants[attempt.tenant];
    const bool may_expire =
        overlaps_any(congested, interval) || tenant.timeout < kExcuseDelay || attempt.modeled_bytes > kPricedStripeSize;
    if (may_expire && has_expired(view, attempt)) continue;
    verdict.record_violation(
        interval,
        fmt::format("tenant {}, key {}: a {} failed after {:.3f} s with {} of the nodes down", tenant.name, attempt.key,
                    attempt.is_write() ? "write" : "read", to_seconds(interval.get_length()), node_count));
  }
}

// Requires that reads and writes succeed in groups with one member down, and in groups with two, even under congestion.
void check_progress(const RunView& view, Verdict& verdict) {
  struct Tally {
    std::size_t success_count = 0;
    std::size_t failure_count = 0;
    Interval failures{.begin = kForever};
  };
  std::array<std::array<Tally, 2>, kToleratedLossCount + 1> tallies{};
  const Outages& outages = view.get_outages();
  for (const Attempt& attempt : view.get_record().clients.attempts) {
    const bool failed = has_failed(attempt);
    if (!failed && !attempt.is_success()) continue;
    const std::size_t node_count = outages.count_unavailable_nodes(get_interval(attempt));
    if (node_count == 0 || node_count > kToleratedLossCount || view.has_endpoint_outage(attempt, kExcuseDelay))
      continue;
    // The groups of these are unknown, so their success proves nothing about a group with members down.
    if (attempt.operation == Operation::kList || attempt.modeled_bytes > kPricedStripeSize) continue;

    // A success proves availability only for the members that were still down when it completed.
    const history::KeyHash hash = get_key_hash(view, attempt);
    const std::size_t down_count =
        std::min(outages.count_unavailable_members(hash, {.begin = attempt.sent, .end = attempt.sent}),
                 outages.count_unavailable_members(hash, {.begin = attempt.completed, .end = attempt.completed}));
    if (down_count == 0 || view.count_unavailable_members(attempt) > kToleratedLossCount) continue;
    Tally& tally = tallies[down_count][attempt.operation == Operation::kGet ? 0 : 1];
    ++(failed ? tally.failure_count : tally.success_count);
    tally.failures = {.begin = std::min(tally.failures.begin, attempt.sent),
                      .end = std::max(tally.failures.end, attempt.completed)};
  }
  for (std::size_t down_count = 1; down_count < tallies.size(); ++down_count) {
    for (std::size_t kind = 0; kind < 2; ++kind) {
      const Tally& tally = tallies[down_count][kind];
      if (tally.success_count > 0 || tally.failure_count < kMinFailureCount) continue;
      verdict.record_violation(tally.failures,
                               fmt::format("all {} {} failed in groups with {} of 9 members down", tally.failure_count,
                                           kind == 0 ? "reads" : "writes", down_count));
    }
  }
}

struct KeyCounts {
  std::size_t checked = 0;
  std::size_t anomalous = 0;
  std::size_t written = 0;
  std::size_t read_back = 0;
  std::size_t excused = 0;
};

void check_key(const RunView& view, std::span<const Attempt> attempts, std::span<const Attempt> read_back,
               KeyCounts& counts, Verdict& verdict) {
  const history::TenantRecord& tenant = view.get_record().tenants[attempts.front().tenant];
  const std::uint32_t key = attempts.front().key;
  const auto record_anomaly = [&](Interval interval, std::string_view description) {
    ++counts.anomalous;
    verdict.record_violation(interval, fmt::format("tenant {}, key {}: {}", tenant.name, key, description));
  };
  ++counts.checked;
  const bool written =
      std::ranges::any_of(attempts, [](const Attempt& attempt) { return attempt.is_write() && !attempt.is_busy(); });
  counts.written += written ? 1 : 0;
  if (const auto anomaly = find_linearizability_anomaly(attempts, tenant.keys[key].initial_value)) {
    record_anomaly(anomaly->interval, anomaly->description);
  } else if (std::ranges::any_of(read_back, &Attempt::is_success)) {
    counts.read_back += written ? 1 : 0;
  } else if (!read_back.empty()) {
    const Attempt& last = *std::ranges::max_element(read_back, {}, &Attempt::sent);
    if (view.count_unavailable_members(last) > kToleratedLossCount || view.has_endpoint_outage(last, kExcuseDelay)) {
      counts.excused += written ? 1 : 0;
    } else {
      record_anomaly({.begin = last.sent, .end = last.completed}, "the final read-back failed");
    }
  }
}

}  // namespace

Verdict check_saved(const RunView& view) {
  const history::RunRecord& record = view.get_record();
  std::vector<std::vector<Attempt>> read_backs(record.tenants.size());
  for (const Attempt& attempt : record.clients.read_back) read_backs[attempt.tenant].push_back(attempt);

  Verdict verdict{.promise = "saved"};
  KeyCounts counts;
  for (std::size_t tenant = 0; tenant < record.tenants.size(); ++tenant) {
    std::vector<Attempt>& read_back = read_backs[tenant];
    std::vector<Attempt> attempts = view.copy_attempts(tenant);
    attempts.insert(attempts.end(), read_back.begin(), read_back.end());
    std::ranges::sort(attempts, {}, &Attempt::key);
    std::ranges::sort(read_back, {}, &Attempt::key);
    for (auto begin = attempts.begin(); begin != attempts.end();) {
      const auto end = std::ranges::upper_bound(begin, attempts.end(), begin->key, {}, &Attempt::key);
      const auto key_read_back = std::ranges::equal_range(read_back, begin->key, {}, &Attempt::key);
      check_key(view, {begin, end}, {key_read_back.begin(), key_read_back.end()}, counts, verdict);
      begin = end;
    }
  }
  if (counts.anomalous > 1) verdict.message += fmt::format(" ({} keys have anomalies)", counts.anomalous);
  if (record.node_count >= kMinNodeCountForAvailability) {
    check_progress(view, verdict);
    check_failed_attempts(view, verdict);
  }

  if (counts.read_back + counts.excused < counts.written) {
    verdict.mark_not_exercised(
        fmt::format("only {} of {} written keys were read back", counts.read_back, counts.written));
  } else if (counts.read_back == 0) {
    verdict.mark_not_exercised("no key was written and read back");
  } else {
    verdict.excused_fraction = static_cast<double>(counts.excused) / static_cast<double>(counts.written);
    verdict.set_default(PromiseStatus::kHeld,
                        fmt::format("{} attempts on {} keys are linearizable; {} written keys were read back",
                                    record.clients.attempts.size(), counts.checked, counts.read_back));
  }
  return verdict;
}

}  // namespace tierq::check
