#include "control/client/node_delay_table.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace tierq {
namespace {

// A delay counts if it exceeds both `kMinDelay` and this many round trips.
constexpr int kMinRoundTripCount = 2;
constexpr Duration kMinDelay = 2ms;

// A delay is shared if more than one in this many nodes have half of it, as at a remote site. The other nodes' disks
// could not take their reads. A delay far above `kMaxSharedDelay` is congestion, however many have it.
constexpr std::size_t kSharedDelayDivisor = 6;
constexpr std::size_t kMinAvoidableCount = 2;
constexpr Duration kMaxSharedDelay = 150ms;
constexpr Duration kSharedDelayLifetime = 100ms;

// A lookup of a stripe waits so briefly for its last members that their delay may not seem significant.
constexpr int kMaxMissingCount = 8;

constexpr Duration kProbeInterval = 1s;
constexpr Duration kEntryLifetime = 10s;

constexpr int kLookupSmoothing = 32;
constexpr int kDelaySmoothing = 4;

// One stalled lookup counts as little more than the mean.
void update_average(Duration& average, Duration sample) {
  average += (std::min(sample, (2 * average) + kMinDelay) - average) / kLookupSmoothing;
}

}  // namespace

void NodeDelayTable::record_lookup(Duration round_trip, Duration disk_wait) {
  update_average(round_trip_, round_trip);
  update_average(disk_wait_, disk_wait);
  if (runtime_.get_recent_time() >= shared_delay_expiry_) update_shared_delay();
}

void NodeDelayTable::update_shared_delay() {
  const TimePoint now = runtime_.get_recent_time();
  std::vector<Duration> delays;
  for (const Entry& entry : entries_) {
    if (now < entry.expiry) delays.push_back(entry.delay);
  }
  const std::size_t avoidable_count = std::max(kMinAvoidableCount, delays.size() / kSharedDelayDivisor);
  if (delays.size() <= avoidable_count) return;
  const auto quantile = delays.begin() + static_cast<std::ptrdiff_t>(avoidable_count);
  std::ranges::nth_element(delays, quantile, std::greater());
  shared_delay_ = std::min(*quantile, kMaxSharedDelay);
  shared_delay_expiry_ = now + kSharedDelayLifetime;
}

void NodeDelayTable::record_delay(NodeId node, Duration delay) {
  add_sample(node, delay);
  entries_[node].missing_count = 0;
  if (TimePoint& probe_time = entries_[node].probe_time; probe_time != kNever)
    probe_time = runtime_.get_recent_time() + kProbeInterval;
}

void NodeDelayTable::add_sample(NodeId node, Duration delay) {
  Entry& entry = renew_entry(node);
  entry.delay += (std::max(delay, Duration{}) - entry.delay) / kDelaySmoothing;
}

// The reply is expected to take as long again.
void NodeDelayTable::record_missing_reply(NodeId node, Duration delay) {
  add_sample(node, std::max(2 * delay, renew_entry(node).delay));
  entries_[node].missing_count = std::min(entries_[node].missing_count + 1, kMaxMissingCount);
}

Duration NodeDelayTable::get_delay(NodeId node) const {
  const Duration delay = get_significant_delay(node);
  return delay > 2 * shared_delay_ ? delay : Duration{};
}

Duration NodeDelayTable::get_significant_delay(NodeId node) const {
  if (node >= entries_.size()) return {};
  const Entry& entry = entries_[node];
  const bool is_significant = entry.delay > std::max(kMinDelay, kMinRoundTripCount * round_trip_);
  return is_significant && runtime_.get_recent_time() < entry.expiry ? entry.delay : Duration{};
}

bool NodeDelayTable::is_avoided(NodeId node) const { return get_delay(node) > disk_wait_ / 2; }

bool NodeDelayTable::is_probe_due(NodeId node) const {
  if (node >= entries_.size()) return false;
  const Entry& entry = entries_[node];
  return (entry.missing_count == kMaxMissingCount || get_significant_delay(node) > disk_wait_ / 2) &&
         runtime_.get_recent_time() >= entry.probe_time;
}

void NodeDelayTable::start_probe(NodeId node, Task<Status> call) {
  entries_[node].probe_time = kNever;
  tasks_.spawn(run_probe(node, std::move(call)));
}

NodeDelayTable::Entry& NodeDelayTable::renew_entry(NodeId node) {
  if (node >= entries_.size()) entries_.resize(std::size_t{node} + 1);
  Entry& entry = entries_[node];
  const TimePoint now = runtime_.get_recent_time();
  if (now >= entry.expiry) entry.delay = {};
  entry.expiry = now + kEntryLifetime;
  return entry;
}

// Samples are rare here, so each has half of the weight. After a prompt reply the next lookup probes again.
Task<> NodeDelayTable::run_probe(NodeId node, Task<Status> call) {
  const TimePoint start_time = runtime_.now();
  const bool has_failed = !(co_await std::move(call)).ok();
  const TimePoint now = runtime_.now();
  const Duration delay = std::max(now - start_time - round_trip_, Duration{});
  Entry& entry = renew_entry(node);
  const bool is_recovering = !has_failed && delay < entry.delay / 4;
  entry.probe_time = is_recovering ? now : start_time + kProbeInterval;
  entry.delay = (entry.delay + delay) / 2;
  entry.missing_count = 0;
}

}  // namespace tierq
