#pragma once

#include "storage/device/cost_model.h"

namespace tierq {

// Derives a device's capacity from its cost model. The capacity is its rate of 4 KiB reads, less what reserved I/O
// takes beyond its price at that rate. Unreserved I/O does not count, so a flood of expensive writes sheds no
// reservation.
class CapacityMeter {
 public:
  CapacityMeter(const DiskProfile& nominal_profile, TimePoint now) : nominal_profile_(nominal_profile), time_(now) {}

  // A read counts even if a cache has served it, because the next one may miss.
  void add_reserved_io(const CostModel& model, IoKind kind, std::uint64_t byte_count, TimePoint now);

  // The capacity over the nominal one.
  [[nodiscard]] double get_relative_speed(const CostModel& model, TimePoint now) const;

 private:
  [[nodiscard]] double get_unit_speed(const CostModel& model) const;
  [[nodiscard]] double get_decay(TimePoint now) const;

  DiskProfile nominal_profile_;

  // Moving averages as of `time_`, in fractions of the device's time.
  double priced_load_ = 0;  // What the reserved I/O would take if it cost its price.
  double actual_load_ = 0;
  TimePoint time_;
};

}  // namespace tierq
