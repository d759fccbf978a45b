#pragma once

#include <absl/container/flat_hash_map.h>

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

  // `directory` and `timers` outlive this object.
  CachedFiles(const FileDescriptor& directory, TimerQueue& timers, std::size_t max_open_count)
      : directory_(directory), max_open_count_(max_open_count), idle_timer_(timers, [this] { close_idle_files(); }) {}

  // Returns no value unless all of the range is cached.
  std::optional<SharedView> find_file_range(const std::string& name, std::uint32_t offset, std::uint32_t size);

  // A file stays open for as long as one of its ranges exists.
  void close_files() { files_.clear(); }

 private:
  struct OpenFile {
    std::shared_ptr<const FileDescriptor> descriptor;
    std::unique_ptr<PageCacheProbe> probe;
    bool was_read = true;  // Since `idle_timer_` was started.
  };

  const OpenFile* open_file(const std::string& name);
  void close_idle_files();

  const FileDescriptor& directory_;
  std::size_t max_open_count_;
  absl::flat_hash_map<std::string, OpenFile> files_;
  Timer idle_timer_;  // Pending while a file is open.
};

}  // namespace tierq
