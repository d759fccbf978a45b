#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"
#include "runtime/real/real_runtime.h"
#include "storage/engine/rocks_storage.h"

namespace tierq::cli {

// Opens or creates the store of a node in `directory`.
Result<std::unique_ptr<Storage>> open_node_storage(RealRuntime& runtime, const std::filesystem::path& directory,
                                                   StorageLayout layout);

// Runs a storage node until SIGTERM or SIGINT.
Status run_node(const std::filesystem::path& config_file, bool is_empty_disk);

}  // namespace tierq::cli
