#include "cli/cluster/cpu_affinity.h"

#include <fmt/format.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

namespace tierq {

cpu_set_t make_cpu_set(const std::vector<int>& cpus) {
  cpu_set_t cpu_set{};
  for (const int cpu : cpus) CPU_SET(cpu, &cpu_set);
  return cpu_set;
}

std::vector<int> list_allowed_cpus() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof(allowed), &allowed);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

double count_usable_cores() {
  auto core_count = static_cast<double>(list_allowed_cpus().size());
  double quota = 0;
  double period = 0;
  // Without a quota, the first field is "max".
  if (std::ifstream("/sys/fs/cgroup/cpu.max") >> quota >> period) core_count = std::min(core_count, quota / period);
  return std::max(core_count, 1.0);
}

void move_threads(int pid, std::string_view name_prefix, const std::vector<int>& cpus) {
  const cpu_set_t allowed = make_cpu_set(cpus);
  std::error_code error;
  for (const auto& thread : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), error)) {
    if (std::string name; std::ifstream(thread.path() / "comm") >> name && name.starts_with(name_prefix))
      sched_setaffinity(std::stoi(thread.path().filename()), sizeof(allowed), &allowed);
  }
}

}  // namespace tierq
