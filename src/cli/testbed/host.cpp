#include "cli/testbed/host.h"

#include <fmt/format.h>
#include <mntent.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <fstream>
#include <memory>
#include <sstream>

namespace tierq::bench {

std::uint64_t get_memory_size() {
  const auto size = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
  std::uint64_t limit = 0;
  return std::ifstream("/sys/fs/cgroup/memory.max") >> limit ? std::min(size, limit) : size;
}

std::uint64_t count_sent_packets() {
  std::ifstream file("/proc/net/snmp");
  for (std::string names, values; std::getline(file, names) && std::getline(file, values);) {
    std::istringstream name_words(names);
    std::istringstream value_words(values);
    for (std::string name, value; name_words >> name && value_words >> value;) {
      if (name == "OutSegs") return std::stoull(value);
    }
  }
  return 0;
}

std::uint64_t count_wakeups(int pid) {
  constexpr std::string_view kLabel = "voluntary_ctxt_switches:";
  std::uint64_t total = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error);
       thread != std::filesystem::directory_iterator(); thread.increment(error)) {
    std::ifstream file(thread->path() / "status");
    for (std::string line; std::getline(file, line);) {
      if (line.starts_with(kLabel)) total += std::stoull(line.substr(kLabel.size()));
    }
  }
  return total;
}

std::string find_file_system_type(const std::filesystem::path& path) {
  std::error_code error;
  const std::string target = (std::filesystem::canonical(path, error) / "").string();
  const std::unique_ptr<FILE, int (*)(FILE*)> mounts(setmntent("/proc/self/mounts", "re"), endmntent);
  std::string type = "unknown";
  std::size_t longest_match = 0;
  while (const mntent* mount = mounts ? getmntent(mounts.get()) : nullptr) {
    const std::string prefix = (std::filesystem::path(mount->mnt_dir) / "").string();
    if (prefix.size() < longest_match || !target.starts_with(prefix)) continue;
    longest_match = prefix.size();
    type = mount->mnt_type;
  }
  return type;
}

Status enter_mount_namespace() {
  if (unshare(CLONE_NEWNS) == 0 && mount(nullptr, "/", nullptr, MS_REC | MS_SLAVE, nullptr) == 0)
    return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot create a mount namespace");
}

Result<ScratchDirectory> ScratchDirectory::create(const std::vector<std::filesystem::path>& parents,
                                                  std::uint64_t byte_count) {
  std::vector<std::string> reasons;
  for (const std::filesystem::path& parent : parents) {
    std::error_code error;
    const std::uint64_t free_bytes = std::filesystem::space(parent, error).available;
    if (error || free_bytes < byte_count) {
      reasons.push_back(parent.string() + ": " +
                        (error ? error.message() : fmt::format("{} MiB free", free_bytes / kMiB)));
      continue;
    }
    std::string path = std::filesystem::absolute(parent / "tierq-bench-XXXXXX").string();
    if (mkdtemp(path.data()) == nullptr)
      return absl::ErrnoToStatus(errno, "cannot create a directory in " + parent.string());
    return ScratchDirectory(path);
  }
  return absl::OutOfRangeError(
      fmt::format("no room for about {} MiB of data ({}); raise data.size_scale or data.cold_size_scale, or use "
                  "another --data-directory",
                  byte_count / kMiB, fmt::join(reasons, "; ")));
}

ScratchDirectory::~ScratchDirectory() {
  std::error_code error;
  if (!path_.empty()) std::filesystem::remove_all(path_, error);
}

}  // namespace tierq::bench
