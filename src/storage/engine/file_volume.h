#pragma once

#include <filesystem>
#include <memory>

#include "runtime/loop/worker_pool.h"
#include "runtime/volume.h"

namespace tierq {

// One volume runs at most this many jobs at a time. With as many threads for each volume, none waits for another.
inline constexpr std::size_t kMaxVolumeThreadCount = 5;

// Where a disk's volume is.
struct VolumeLocation {
  std::filesystem::path directory;
  bool is_failed = false;          // The directory is not accessed, and every call fails.
  bool creates_directory = false;  // False for a mount point.
  std::string name;                // For messages, if not `directory`.
};

class ClosableVolume : public Volume {
 public:
  // Drops the waiting jobs, and releases the directory once no job runs. Every later call fails, also in such a job.
  virtual void close() = 0;
};

// The volume opens and locks the directory before its first job or blocking call. If that fails, so does every call:
// with kNotFound if the directory is missing, and with kFailedPrecondition if it is locked or inaccessible. The volume
// never touches what appears at the path later. `workers` is destroyed first, so that no job is running when the volume
// is. Its threads may have private descriptor tables.
std::unique_ptr<ClosableVolume> open_file_volume(const VolumeLocation& location, WorkerPool& workers);

}  // namespace tierq
