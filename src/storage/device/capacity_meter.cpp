#include "storage/device/capacity_meter.h"

#include <algorithm>
#include <cmath>

#include "tierq/qos/shedding.h"

namespace tierq {
namespace {

// Short enough for the status to show an overcommitment within its 5 s.
constexpr Duration kLoadMemory = 2s;

}  // namespace

double CapacityMeter::get_unit_speed(const CostModel& model) const {
  return to_seconds(nominal_profile_.get_unit_cost()) / to_seconds(model.predict_time(IoKind::kRead, 4 * kKiB));
}

double CapacityMeter::get_decay(TimePoint now) const {
  return std::exp(-to_seconds(now - time_) / to_seconds(kLoadMemory));
}

void CapacityMeter::add_reserved_io(const CostModel& model, IoKind kind, std::uint64_t byte_count, TimePoint now) {
  const double decay = get_decay(now);
  const double priced_seconds = to_seconds(nominal_profile_.get_io_cost(byte_count)) / get_unit_speed(model);
  priced_load_ = (decay * priced_load_) + (priced_seconds / to_seconds(kLoadMemory));
  actual_load_ = (decay * actual_load_) + (to_seconds(model.predict_time(kind, byte_count)) / to_seconds(kLoadMemory));
  time_ = now;
}

// With the excess divided by the reservable fraction, reservations pass that fraction of the capacity just when they
// pass it of the device's time. The capacity is never less than if all I/O were like the reserved one.
double CapacityMeter::get_relative_speed(const CostModel& model, TimePoint now) const {
  if (actual_load_ <= priced_load_) return get_unit_speed(model);
  const double excess = get_decay(now) * (actual_load_ - priced_load_);
  return get_unit_speed(model) * std::max(1 - (excess / qos::kMaxReservedFraction), priced_load_ / actual_load_);
}

}  // namespace tierq
