#pragma once

#include <filesystem>

#include "base/result.h"

namespace tierq::bench {

// Serves an image in memory for each device of the `DeviceControlFile` in `directory`, through FUSE and in a new mount
// namespace. An image serves one request at a time in order of arrival, at the speed of its profile. Returns only
// after a failure.
Status serve_device_images(const std::filesystem::path& directory);

}  // namespace tierq::bench
