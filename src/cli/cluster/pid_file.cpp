#include "cli/cluster/pid_file.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/config/files.h"
#include "cli/cluster/port_allocator.h"

namespace tierq {
namespace {

std::string get_directory_identity(const ClusterLayout& layout) {
  struct stat information{};
  if (::stat(ClusterLayout::get_state_directory(layout.directory).c_str(), &information) != 0) return "";
  return fmt::format("{} {}\n", information.st_dev, information.st_ino);
}

struct PidFile {
  std::string process_identity;
  bool is_copy = false;
};

// The second line is optional.
PidFile read_pid_file(const ClusterLayout& layout, ProcessId id) {
  const std::string text = config::read_file(layout.get_pid_file(id), kKiB).value_or("");
  const std::size_t line_size = text.find('\n') + 1;
  return {text.substr(0, line_size),
          line_size < text.size() && text.substr(line_size) != get_directory_identity(layout)};
}

}  // namespace

Status write_pid_file(const ClusterLayout& layout, ProcessId id, const Process& process) {
  return config::write_private_file(layout.get_pid_file(id), process.get_identity() + get_directory_identity(layout));
}

std::optional<Process> find_process(const ClusterLayout& layout, ProcessId id) {
  const PidFile file = read_pid_file(layout, id);
  return file.is_copy ? std::nullopt : Process::find_by_identity(file.process_identity);
}

Status check_not_running_copy(const ClusterLayout& layout) {
  for (const ProcessEntry& entry : layout.processes) {
    const PidFile file = read_pid_file(layout, entry.id);
    if (!file.is_copy) continue;
    if (const std::optional<Process> process = Process::find_by_identity(file.process_identity)) {
      return absl::FailedPreconditionError(
          fmt::format("{} is a copy of a cluster whose {} runs with pid {}: stop that cluster first",
                      layout.directory.string(), entry.id.get_name(), process->get_pid()));
    }
  }
  // The original may have started after the copy was made, so that no pid file names its processes.
  const auto is_own_control_process = [&](const ProcessEntry& entry) {
    return (entry.id.role == ProcessRole::kController || entry.id.role == ProcessRole::kEtcd) &&
           find_process(layout, entry.id).has_value();
  };
  for (const ProcessEntry& entry : layout.processes) {
    if (entry.id.role != ProcessRole::kController || !is_port_listening(entry.port)) continue;
    if (std::ranges::any_of(layout.processes, is_own_control_process)) break;
    return absl::FailedPreconditionError(
        fmt::format("the cluster in {0} is down, but another program uses port {1} of its {2}. If {0} is a copy of a "
                    "cluster that runs, or its original, stop that cluster first",
                    layout.directory.string(), entry.port, entry.id.get_name()));
  }
  return absl::OkStatus();
}

}  // namespace tierq
