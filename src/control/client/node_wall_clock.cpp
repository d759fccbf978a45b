#include "control/client/node_wall_clock.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>

namespace tierq {
namespace {

// A sample is too early by as much as its reply was delayed.
constexpr Duration kMaxRoundTrip = 1s;
constexpr Duration kTolerance = 5s;

// No signature is valid at a gateway with a larger error. It bounds the delay of an expiry by a wrong clock.
constexpr Duration kMaxError = (7 * 24h) + 15min;

// How long the time before a backward jump stays plausible. It bounds the effect of a jump that was a correction.
constexpr Duration kJumpRetention = 7 * 24h;

// More than the members that a group has in one rack.
constexpr std::size_t kMinVoteCount = 4;

// Nodes that may share a clock: those of a rack or, without that label, of a host.
std::string_view get_clock_domain(const NodeInfo& node) {
  return node.rack.empty() ? std::string_view(node.address).substr(0, node.address.rfind(':')) : node.rack;
}

// Whether `votes` include all samples of several racks, and of most racks that have any.
bool has_rack_majority(const ClusterMap& map, const auto& samples, const auto& votes) {
  if (votes.size() < 2) return false;
  absl::flat_hash_map<std::string_view, bool> rack_votes;
  for (const auto& sample : samples) {
    if (sample.node >= map.nodes.size() || map.nodes[sample.node].rack.empty()) return false;
    const bool has_voted = std::ranges::any_of(votes, [&](const auto& vote) { return vote.node == sample.node; });
    rack_votes.try_emplace(map.nodes[sample.node].rack, true).first->second &= has_voted;
  }
  const std::size_t count = std::ranges::count_if(rack_votes, [](const auto& entry) { return entry.second; });
  return count >= 2 && 2 * count > rack_votes.size();
}

}  // namespace

void NodeWallClock::record_sample(NodeId node, Duration wall_time, TimePoint call_time, TimePoint reply_time) {
  if (reply_time - call_time > kMaxRoundTrip) return;
  if (const auto* const earlier = std::ranges::find(samples_, node, &Sample::node); earlier != samples_.end()) {
    samples_.erase(earlier);
  } else if (samples_.size() == kSampleCount) {
    samples_.erase(samples_.begin());
  }
  samples_.push_back({node, wall_time - reply_time.time_since_epoch()});
}

Duration NodeWallClock::correct_time(const ClusterMap& map, Duration own_time, TimePoint now) const {
  // Nodes of earlier releases send no time, so the first upgraded rack would supply every sample.
  if (!map.is_upgrade_finalized()) return own_time;
  const auto has_several_domains = [&](const auto& samples) {
    const auto get_domain = [&](const Sample& sample) {
      return sample.node < map.nodes.size() ? get_clock_domain(map.nodes[sample.node]) : "";
    };
    return std::ranges::adjacent_find(samples, std::not_equal_to(), get_domain) != samples.end();
  };
  const Duration own_offset = own_time - now.time_since_epoch();
  for (const int sign : {-1, 1}) {
    decltype(samples_) votes;
    std::ranges::copy_if(samples_, std::back_inserter(votes),
                         [&](const Sample& sample) { return sign * (sample.offset - own_offset) > kTolerance; });
    const bool has_node_majority = votes.size() >= kMinVoteCount && 2 * votes.size() > samples_.size() &&
                                   has_several_domains(votes) == has_several_domains(samples_);
    if (!has_node_majority && !has_rack_majority(map, samples_, votes)) continue;
    std::ranges::sort(votes, {}, &Sample::offset);
    return now.time_since_epoch() + votes[votes.size() / 2].offset;
  }
  return own_time;
}

ClockError NodeWallClock::estimate_error(const ClusterMap& map, Duration own_time, TimePoint now) {
  if (!map.is_upgrade_finalized()) return {};
  const Duration own_offset = own_time - now.time_since_epoch();
  const Duration offset = correct_time(map, own_time, now) - now.time_since_epoch();
  ClockError error;
  std::size_t disagreeing_count = 0;
  const auto add_clock = [&](Duration clock_offset) {
    const Duration difference = clock_offset - offset;
    if (std::chrono::abs(difference) <= kTolerance) return;
    ++disagreeing_count;
    error = {std::clamp(difference, error.max_lag, kMaxError), std::clamp(-difference, error.max_lead, kMaxError)};
  };
  add_clock(own_offset);
  for (const Sample& sample : samples_) add_clock(sample.offset);
  if (disagreeing_count < 2) error = {};
  error.max_lag = std::clamp(measure_backward_jump(offset, own_offset, now), error.max_lag, kMaxError);
  return error;
}

Duration NodeWallClock::measure_backward_jump(Duration offset, Duration own_offset, TimePoint now) {
  if (samples_.size() < kMinVoteCount) return 0s;
  // An own clock that has not jumped is no evidence against the nodes'.
  const std::optional<Duration> start_offset = std::exchange(start_offset_, std::nullopt);
  if (start_offset && *start_offset - own_offset > kTolerance) max_offset_ = *start_offset;
  if (jump_time_ && now - *jump_time_ > kJumpRetention) max_offset_ = offset;
  max_offset_ = std::max(max_offset_, offset);
  if (max_offset_ - offset <= kTolerance) {
    jump_time_.reset();
    return 0s;
  }
  jump_time_ = jump_time_.value_or(now);
  return max_offset_ - offset;
}

}  // namespace tierq
