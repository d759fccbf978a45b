#pragma once

#include <filesystem>

#include "base/result.h"

namespace tierq {

// Deletes the contents of `directory`, if it exists. It stays, because it may be a mount point or a link to a volume.
Status empty_directory(const std::filesystem::path& directory);

// Replaces `target` with a copy of the RocksDB directory `source`, which no running thread may modify meanwhile. Both
// are on one file system. If `source` does not exist, `target` stays as it is.
Status copy_store(const std::filesystem::path& source, const std::filesystem::path& target);

}  // namespace tierq
