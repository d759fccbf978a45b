#pragma once

#include <sched.h>

#include <string_view>
#include <vector>

namespace tierq {

cpu_set_t make_cpu_set(const std::vector<int>& cpus);

// The CPUs that this process may run on.
std::vector<int> list_allowed_cpus();

// The number of CPUs that this process may run on, or the control group's CPU quota if that is lower. At least 1.
double count_usable_cores();

// Restricts the threads of process `pid` whose names start with `name_prefix` to `cpus`.
void move_threads(int pid, std::string_view name_prefix, const std::vector<int>& cpus);

}  // namespace tierq
