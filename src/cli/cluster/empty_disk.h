#pragma once

#include <cstdint>
#include <filesystem>

#include "base/result.h"

// An operator declares that a node's data directory replaces another, or has moved, with a file in it. The file is on
// the volume, so it outlasts a crash before the node has registered, and is absent if that volume later fails to mount.
namespace tierq {

enum class DiskDeclaration : std::uint8_t {
  kEmpty,  // The directory is unused, and replaces one that is lost.
  kMoved,  // The directory has served as this node at another address.
};

// Creates `data_directory` if it is missing.
Status declare_disk(const std::filesystem::path& data_directory, DiskDeclaration declaration);

bool is_disk_declared(const std::filesystem::path& data_directory, DiskDeclaration declaration);

// Call once the node is registered: a declaration holds for one replacement.
Status remove_disk_declarations(const std::filesystem::path& data_directory);

}  // namespace tierq
