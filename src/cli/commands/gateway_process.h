#pragma once

#include <filesystem>

#include "base/result.h"

namespace tierq::cli {

// Runs a gateway process until SIGTERM. Each of its logic threads is a whole gateway, with its own connections, shares
// and budgets. They have only the S3 port in common, and the first one also serves the native protocol.
Status run_gateway(const std::filesystem::path& config_file);

}  // namespace tierq::cli
