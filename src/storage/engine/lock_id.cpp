#include "storage/engine/lock_id.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include <boost/container_hash/hash.hpp>
#include <fstream>

namespace tierq {

// `PinnedDirectory` locks the directory and keeps it open, so no other file gets its inode number meanwhile.
std::uint64_t get_lock_id(const std::filesystem::path& directory) {
  std::string boot_id;
  struct stat file{};
  if (!(std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id) || stat(directory.c_str(), &file) != 0) return 0;
  return boost::hash_value(fmt::format("{} {} {}", boot_id, file.st_dev, file.st_ino));
}

}  // namespace tierq
