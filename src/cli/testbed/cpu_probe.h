#pragma once

namespace tierq::bench {

struct CpuAvailability {
  double usable_core_count = 0;    // By the affinity mask and the control group's quota.
  double obtained_core_count = 0;  // CPU time per second that one spinning thread for each usable core has obtained.

  // The cores that other programs leave idle. If those are few, it is what a program can take from them, up to two.
  [[nodiscard]] double get_available_core_count() const;
};

// Keeps every usable core busy for 2 s, and returns the worst quarter of that time. The result reflects other programs,
// the quotas of all enclosing control groups, and the time that a hypervisor reports as stolen.
CpuAvailability measure_cpu_availability();

}  // namespace tierq::bench
