#pragma once

#include <cstdint>
#include <string>

#include "storage/engine/directories.h"

namespace tierq {

// Holds real space on the index's volume, and gives it up when something else has filled that. The index can then open
// again and store deletes, which free more. Its methods block.
class ReserveFile {
 public:
  // `directory` outlives this object. A `size` of 0 reserves nothing.
  ReserveFile(const PinnedDirectory& directory, std::uint64_t size);

  // Call before `update_allocation`. Removes a file of another size.
  void free_if_resized();

  // Frees the space if the volume is nearly full, and takes it again once there is plenty. Call periodically.
  void update_allocation();

  // For a write that has failed although the volume seems to have space, as under a quota.
  void free_space();

 private:
  const PinnedDirectory& directory_;
  std::string path_;
  std::uint64_t size_;
  bool is_allocated_;
  int skipped_call_count_ = 0;  // Before the next attempt to allocate.
};

}  // namespace tierq
