#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <string>

#include "base/shared_view.h"
#include "runtime/loop/file_descriptor.h"
#include "runtime/timer.h"
#include "storage/engine/page_cache.h"

namespace tierq {

// Finds the ranges of a directory's files that are in the page cache. It never waits for a device. Single-threaded.
class CachedFiles {
 public:
  // A file that is not read for this long is closed within as long again. Otherwise the descriptors would grow with the
  // bytes ever written.
  static constexpr Duration kIdleTimeout = 500ms;

  // Takes the last reference to a closed file. Dropping it frees the blocks of a removed file, or ends a lazy unmount.
  using MappingReleaser = std::function<void(std::unique_ptr<PageCacheProbe>)>;

  // `directory` and `timers` outlive this object. `release_mapping` is not called after its destruction.
  CachedFiles(const FileDescriptor& directory, TimerQueue& timers, std::size_t max_open_count,
              MappingReleaser release_mapping = nullptr);

  // Returns no value unless all of the range is cached. The result is a copy if a later read of the file could wait.
  std::optional<SharedView> find_file_range(const std::string& name, std::uint32_t offset, std::uint32_t size);

  // A file stays open for as long as one of its ranges exists.
  void close_files() { files_.clear(); }

 private:
  struct OpenFile {
    OpenFile(FileDescriptor file, std::weak_ptr<MappingReleaser> releaser);
    OpenFile(const OpenFile&) = delete;
    OpenFile& operator=(const OpenFile&) = delete;
    ~OpenFile();

    FileDescriptor descriptor;
    std::unique_ptr<PageCacheProbe> probe;
    std::weak_ptr<MappingReleaser> release_mapping;
    bool has_locking_reads = false;
    bool was_read = true;  // Since `idle_timer_` was started.
  };

  std::shared_ptr<const OpenFile> open_file(const std::string& name);
  void close_idle_files();

  const FileDescriptor& directory_;
  std::size_t max_open_count_;
  absl::flat_hash_map<std::string, std::shared_ptr<OpenFile>> files_;
  std::shared_ptr<MappingReleaser> release_mapping_;  // Destroyed before `files_`.
  Timer idle_timer_;                                  // Pending while a file is open.
};

}  // namespace tierq
