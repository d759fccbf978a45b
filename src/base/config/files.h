#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tierq::config {

// Fails with kNotFound if `path` does not exist, and with kInvalidArgument if it is longer than `max_size` bytes.
Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_size);

// Fails with kPermissionDenied if users other than its owner may access `path`, which must exist.
Status check_private_file(const std::filesystem::path& path);

// Replaces `path` atomically with a file that only its owner can read. With `sync`, the file survives a power loss.
Status write_private_file(const std::filesystem::path& path, std::string_view contents, bool sync = false);

}  // namespace tierq::config
