#pragma once

#include <filesystem>

#include "base/result.h"

// An operator declares that a node's data directory replaces a lost one with a file in it. The file is on the new
// volume, so it outlasts a crash before the node has registered, and is absent if that volume later fails to mount.
namespace tierq {

// Creates `data_directory` if it is missing.
Status declare_disk_empty(const std::filesystem::path& data_directory);

bool is_disk_declared_empty(const std::filesystem::path& data_directory);

}  // namespace tierq
