#include "control/client/repair_estimate.h"

#include <map>
#include <ranges>

namespace tierq {
namespace {

// A node that joins groups copies this many records per second at most.
constexpr double kRecordsPerSecond = 32'000;

constexpr int kBalancingRoundCount = 30;

struct Rebuild {
  std::vector<DiskId> sources;
  std::vector<double> parts;  // By source: of the slot's shards, those that it serves. They sum to `kDataShardCount`.
};

class DiskLoads {
 public:
  explicit DiskLoads(const DiskRates& rates) : rates_(rates) {}

  void add_work(DiskId disk, double seconds) { seconds_[disk] += seconds / rates_[disk.node][disk.index]; }
  [[nodiscard]] double get_seconds(DiskId disk) const { return seconds_.at(disk); }

  [[nodiscard]] double get_max_seconds() const {
    return seconds_.empty() ? 0 : std::ranges::max(seconds_ | std::views::values);
  }

 private:
  const DiskRates& rates_;
  std::map<DiskId, double> seconds_;
};

// Readers prefer the sources with the shortest queues. So reads shift from the busiest source to the least busy.
void shift_reads(Rebuild& rebuild, double slot_seconds, const DiskRates& rates, DiskLoads& loads) {
  std::optional<std::size_t> from;
  std::optional<std::size_t> to;
  const auto get_seconds = [&](std::size_t index) { return loads.get_seconds(rebuild.sources[index]); };
  for (std::size_t index = 0; index < rebuild.sources.size(); ++index) {
    if (rebuild.parts[index] > 0 && (!from || get_seconds(index) > get_seconds(*from))) from = index;
    if (rebuild.parts[index] < 1 && (!to || get_seconds(index) < get_seconds(*to))) to = index;
  }
  if (!from || !to || get_seconds(*from) <= get_seconds(*to)) return;
  const auto get_slope = [&](std::size_t index) {
    return slot_seconds / rates[rebuild.sources[index].node][rebuild.sources[index].index];
  };
  const double part = std::min({(get_seconds(*from) - get_seconds(*to)) / (get_slope(*from) + get_slope(*to)),
                                rebuild.parts[*from], 1 - rebuild.parts[*to]});
  rebuild.parts[*from] -= part;
  rebuild.parts[*to] += part;
  loads.add_work(rebuild.sources[*from], -part * slot_seconds);
  loads.add_work(rebuild.sources[*to], part * slot_seconds);
}

}  // namespace

double estimate_repair_seconds(const ClusterMap& map, const SlotCost& cost, const DiskRates& rates) {
  const double read_seconds = cost.stripe_seconds + (cost.copy_seconds / kDataShardCount);
  DiskLoads loads(rates);
  std::vector<Rebuild> rebuilds;
  std::vector<double> record_counts(map.nodes.size());
  for (const Group& group : map.groups) {
    if (group.backfills.empty()) continue;
    std::vector<DiskId> targets;
    Rebuild rebuild;
    for (std::size_t slot = 0; slot < kGroupSize; ++slot) {
      const DiskId disk = group.disks[slot];
      if (rates[disk.node][disk.index] > 0)
        (map.is_rebuilding(group, slot) ? targets : rebuild.sources).push_back(disk);
    }
    if (rebuild.sources.size() < kDataShardCount) continue;
    rebuild.parts.assign(rebuild.sources.size(), kDataShardCount / static_cast<double>(rebuild.sources.size()));
    for (const DiskId target : targets) {
      loads.add_work(target, cost.stripe_seconds + cost.copy_seconds);
      record_counts[target.node] += cost.record_count;
      for (const DiskId source : rebuild.sources) loads.add_work(source, rebuild.parts.front() * read_seconds);
      rebuilds.push_back(rebuild);
    }
  }
  for (int round = 0; round < kBalancingRoundCount && read_seconds > 0; ++round) {
    for (Rebuild& rebuild : rebuilds) shift_reads(rebuild, read_seconds, rates, loads);
  }
  return std::max(loads.get_max_seconds(), std::ranges::max(record_counts) / kRecordsPerSecond);
}

}  // namespace tierq
