#include "server/controller/membership/weight_tracker.h"

#include <cmath>
#include <utility>

#include "control/placement/topology.h"

namespace tierq {
namespace {

constexpr Duration kSampleInterval = 500ms;
constexpr Duration kMaxChangeDelay = 24h;

// Smaller differences are left to the readers and writers, which prefer the disks with shorter queues.
constexpr double kMinSpeedRatio = 1.5;
constexpr double kMinSpeedFactor = 0.01;

// The size of a file system in a shared pool changes with the pool's other contents.
constexpr double kMinSizeRatio = 1.02;

// No factor is below the used part of the space divided by this, so the slow disks take data before the others fill up.
constexpr double kMaxUsedFraction = 0.8;

// The upper quartile, so that a few fast disks do not attract the data of all others.
double find_reference_speed(std::vector<double> speeds) {
  const auto quartile = speeds.begin() + (3 * std::ssize(speeds) / 4);
  std::ranges::nth_element(speeds, quartile);
  return *quartile;
}

double compute_min_factor(const ClusterMap& map, std::uint64_t stored_bytes) {
  double total_bytes = 0;
  for (const NodeInfo& node : map.nodes) {
    for (std::size_t index = 0; index < node.disks.size() && is_node_eligible(node); ++index)
      total_bytes += node.disks[index].is_usable() ? static_cast<double>(node.get_disk_weight(index).size_bytes) : 0;
  }
  const double used_fraction = total_bytes > 0 ? static_cast<double>(stored_bytes) / total_bytes : 0;
  return std::max(kMinSpeedFactor, used_fraction / kMaxUsedFraction);
}

int compare_with_ratio(double value, double reference, double min_ratio) {
  if (value >= min_ratio * reference) return 1;
  return reference >= min_ratio * value ? -1 : 0;
}

DiskWeight& edit_weight(MapEditor& editor, DiskId disk) {
  NodeInfo& node = editor.edit_node(disk.node);
  node.disk_weights.resize(node.disks.size());
  return node.disk_weights[disk.index];
}

}  // namespace

WeightTracker::WeightTracker(const ClusterMap& map) {
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    for (std::size_t index = 0; index < map.nodes[node].disks.size(); ++index)
      disks_[{static_cast<NodeId>(node), static_cast<std::uint8_t>(index)}].store_id =
          map.nodes[node].disks[index].store_id;
  }
}

bool WeightTracker::take_sample(const ClusterMap& map, const ReportTable& reports, std::uint64_t stored_bytes,
                                TimePoint now) {
  if (!map.has_format4() || now < sample_time_) return false;
  sample_time_ = now + kSampleInterval;
  const DiskValues speeds = list_comparable_speeds(map, reports);
  std::vector<DiskId> measured_disks;
  std::vector<double> measured_speeds;
  for (std::size_t node = 0; node < speeds.size(); ++node) {
    const NodeReport* report = reports.find_report(static_cast<NodeId>(node));
    for (std::size_t index = 0; index < speeds[node].size(); ++index) {
      const DiskId disk{static_cast<NodeId>(node), static_cast<std::uint8_t>(index)};
      const std::uint64_t store_id = map.nodes[node].disks[index].store_id;
      if (disks_[disk].store_id != store_id) disks_[disk] = {.store_id = store_id, .is_new = true};
      if (map.is_disk_up(disk) && report != nullptr && report->map_epoch != 0 && report->is_speed_measured) {
        measured_disks.push_back(disk);
        measured_speeds.push_back(speeds[node][index]);
      } else {
        disks_[disk].difference.reset();
      }
    }
  }
  const double reference_speed = measured_speeds.empty() ? 0 : find_reference_speed(measured_speeds);
  if (reference_speed <= 0) return false;
  const double min_factor = compute_min_factor(map, stored_bytes);
  bool is_change_due = false;
  for (const DiskId disk : measured_disks) {
    const double ratio = std::max(min_factor, speeds[disk.node][disk.index] / reference_speed);
    const auto factor = static_cast<float>(ratio * kMinSpeedRatio >= 1 ? 1 : ratio);
    const int direction =
        compare_with_ratio(factor, map.nodes[disk.node].get_disk_weight(disk.index).speed_factor, kMinSpeedRatio);
    DiskState& state = disks_[disk];
    std::optional<Difference>& difference = state.difference;
    const bool had_matched = std::exchange(state.has_matched, direction == 0);
    if (direction == 0) {
      difference.reset();
      if (had_matched) state.is_new = false;
      continue;
    }
    if (!difference || difference->direction != direction)
      difference = {now + (state.is_new ? kNewDiskDelay : state.delay), direction, factor};
    difference->factor = direction > 0 ? std::min(difference->factor, factor) : std::max(difference->factor, factor);
    is_change_due = is_change_due || difference->due_time <= now;
  }
  return is_change_due;
}

void WeightTracker::update_weights(MapEditor& editor, const ReportTable& reports, TimePoint now) {
  const ClusterMap& map = editor.get_map();
  if (!map.has_format4()) return;
  for (std::size_t node = 0; node < map.nodes.size(); ++node) {
    const NodeReport* report = reports.find_report(static_cast<NodeId>(node));
    if (report == nullptr) continue;
    for (std::size_t index = 0; index < std::min(report->disks.size(), map.nodes[node].disks.size()); ++index) {
      const std::uint64_t size = report->disks[index].size_bytes;
      const auto stored_size = static_cast<double>(map.nodes[node].get_disk_weight(index).size_bytes);
      if (size > 0 && compare_with_ratio(static_cast<double>(size), stored_size, kMinSizeRatio) != 0)
        edit_weight(editor, {static_cast<NodeId>(node), static_cast<std::uint8_t>(index)}).size_bytes = size;
    }
  }
  for (auto& [disk, state] : disks_) {
    if (!state.difference || state.difference->due_time > now || !map.has_disk(disk)) continue;
    edit_weight(editor, disk).speed_factor = state.difference->factor;
    if (state.last_direction == -state.difference->direction) state.delay = std::min(2 * state.delay, kMaxChangeDelay);
    state.last_direction = state.difference->direction;
    state.difference.reset();
  }
}

}  // namespace tierq
