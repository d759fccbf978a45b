#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"

namespace tierq {

// One disk of a node's configuration.
struct DiskLocation {
  std::string path;                // A mount point, or empty for the disk's subdirectory of the index's directory.
  bool is_failed = false;          // The node does not access the directory.
  bool has_hung_at_start = false;  // At the last start of the node within this process.
};

// The part of a node's configuration that can change while its process runs.
struct DiskSource {
  // By index: those that the process has started with, or that the node has opened since.
  std::vector<DiskLocation> disks;

  // Reads the configuration again.
  std::function<Result<std::vector<DiskLocation>>()> load_disks;
};

}  // namespace tierq
