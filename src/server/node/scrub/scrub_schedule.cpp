#include "server/node/scrub/scrub_schedule.h"

#include <algorithm>

#include "base/codec.h"
#include "runtime/storage_keys.h"

namespace tierq {
namespace {

// With an interval of seconds, every restart would otherwise cause a warning.
constexpr Duration kMinOverdueAge = 1min;

Bytes make_times_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("scrub")); }

}  // namespace

ScrubSchedule::ScrubSchedule(Runtime& runtime, MonitoredStorage& storage, Duration interval, Duration last_end_time)
    : runtime_(runtime),
      storage_(storage),
      interval_(interval),
      times_(wire::decode<PassTimes>(storage.get(make_times_key()).value_or(std::nullopt).value_or(""))
                 .value_or(PassTimes{last_end_time, last_end_time, last_end_time})) {}

void ScrubSchedule::record_pass_start() {
  times_.latest_start = get_wall_time();
  save_times();
}

void ScrubSchedule::record_pass_end() {
  times_.complete_start = times_.latest_start;
  times_.complete_end = get_wall_time();
  save_times();
}

// The absolute value keeps a wall clock that was once far ahead from postponing the scrub for good.
Duration ScrubSchedule::get_verification_age() const {
  return std::chrono::abs(get_wall_time() - times_.complete_start);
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
  storage_.write(std::move(batch));
}

}  // namespace tierq
