#pragma once

#include <filesystem>

#include "base/result.h"
#include "control/placement/cluster_map.h"

namespace tierq::data_scale {

struct Placement {
  TenantId tenant = 0;
  Epoch epoch = 0;
  std::vector<Group> groups;
};

struct FillSettings {
  std::filesystem::path data_directory;
  NodeId node = 0;
  std::uint64_t object_count = 0;
  bool uses_format1 = false;  // For version 0.3.0.
};

// Adds to the store of a stopped node what it would hold after a PUT of each object and a sweep.
Status fill_store(const Placement& placement, const FillSettings& settings);

}  // namespace tierq::data_scale
