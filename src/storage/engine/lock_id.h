#pragma once

#include <cstdint>
#include <filesystem>

namespace tierq {

// Identifies the lock of the open storage in `directory`, for `NodeConfig::lock_id`. A copy of the directory has
// another id, and so has the same directory under another kernel or after a reboot. Returns 0 if the system does not
// tell.
std::uint64_t get_lock_id(const std::filesystem::path& directory);

}  // namespace tierq
