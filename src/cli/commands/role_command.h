#pragma once

#include <filesystem>

#include "base/result.h"

namespace tierq::cli {

// Runs a storage node until SIGTERM or SIGINT.
Status run_node(const std::filesystem::path& config_file, bool is_empty_disk);

}  // namespace tierq::cli
