#pragma once

#include <sched.h>

#include <string_view>
#include <vector>

namespace tierq {

cpu_set_t make_cpu_set(const std::vector<int>& cpus);

// The CPUs that this process may run on.
std::vector<int> list_allowed_cpus();

// Restricts the threads of process `pid` whose names start with `name_prefix` to `cpus`.
void move_threads(int pid, std::string_view name_prefix, const std::vector<int>& cpus);

}  // namespace tierq
