#include "server/node/scrub/scrub_schedule.h"

#include <algorithm>

#include "base/codec.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

// With an interval of seconds, every restart would otherwise cause a warning.
constexpr Duration kMinOverdueAge = 1min;

Bytes make_times_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("scrub")); }
Bytes make_skipped_disks_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("unscrubbed")); }

template <typename Value>
Value load_value(MonitoredStorage& storage, const Bytes& key, Value default_value) {
  return wire::decode<Value>(storage.get(key).value_or(std::nullopt).value_or("")).value_or(std::move(default_value));
}

}  // namespace

ScrubSchedule::ScrubSchedule(NodeState node, Duration last_end_time)
    : node_(node),
      interval_(node.config.scrub_interval),
      times_(load_value(node.storage, make_times_key(), PassTimes{last_end_time, last_end_time, last_end_time})),
      skipped_disks_(load_value(node.storage, make_skipped_disks_key(), std::vector<SkippedDisk>())) {}

std::uint64_t ScrubSchedule::get_store_id(std::uint8_t disk_index) const {
  const ClusterMap& map = node_.maps.get_map();
  return map.has_disk({node_.config.id, disk_index}) ? map.nodes[node_.config.id].disks[disk_index].store_id : 0;
}

Duration ScrubSchedule::get_complete_start(std::uint8_t disk_index) const {
  const auto disk = std::ranges::find(skipped_disks_, disk_index, &SkippedDisk::index);
  return disk != skipped_disks_.end() && disk->store_id == get_store_id(disk_index) ? disk->complete_start
                                                                                    : times_.complete_start;
}

bool ScrubSchedule::is_disk_skipped(std::uint8_t disk_index) const {
  return std::ranges::count(skipped_disks_, disk_index, &SkippedDisk::index) > 0;
}

void ScrubSchedule::record_pass_start() {
  times_.latest_start = get_wall_time();
  save_times();
}

void ScrubSchedule::record_pass_end(const std::vector<std::uint8_t>& skipped_disks) {
  std::vector<SkippedDisk> disks;
  disks.reserve(skipped_disks.size());
  for (const std::uint8_t index : skipped_disks)
    disks.push_back({index, get_store_id(index), get_complete_start(index)});
  skipped_disks_ = std::move(disks);
  times_.complete_start = times_.latest_start;
  times_.complete_end = get_wall_time();
  save_times();
}

// The absolute value keeps a wall clock that was once far ahead from postponing the scrub for good.
Duration ScrubSchedule::get_verification_age() const {
  Duration age = std::chrono::abs(get_wall_time() - times_.complete_start);
  for (const SkippedDisk& disk : skipped_disks_) {
    if (disk.index < node_.disks.get_disk_count() && node_.memberships.is_disk_ready(disk.index))
      age = std::max(age, std::chrono::abs(get_wall_time() - get_complete_start(disk.index)));
  }
  return age;
}

// A pass may take twice as long as the last one, or a tenth of the interval. The first one may take half.
bool ScrubSchedule::is_pass_due() const {
  const Duration last_duration =
      times_.complete_end > times_.complete_start ? times_.complete_end - times_.complete_start : interval_;
  return get_verification_age() >= interval_ - std::clamp(2 * last_duration, interval_ / 10, interval_ / 2);
}

bool ScrubSchedule::is_overdue() const { return get_verification_age() > std::max(interval_, kMinOverdueAge); }

void ScrubSchedule::save_times() {
  WriteBatch batch;
  batch.put(make_times_key(), wire::encode(times_));
  skipped_disks_.empty() ? batch.erase(make_skipped_disks_key())
                         : batch.put(make_skipped_disks_key(), wire::encode(skipped_disks_));
  node_.storage.write(std::move(batch));
}

}  // namespace tierq
