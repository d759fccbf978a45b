#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/shared_view.h"
#include "runtime/loop/file_descriptor.h"
#include "runtime/timer.h"
#include "storage/engine/page_cache.h"
#include "storage/engine/value_log.h"

namespace tierq {

// Reads those values of a `ValueLog` that are in the page cache. It never waits for a device. Single-threaded.
class CachedValues {
 public:
  // A segment that is not read for this long is closed within as long again. Otherwise the descriptors would grow with
  // the bytes ever written.
  static constexpr Duration kIdleTimeout = 500ms;

  // `log` and `timers` outlive this object.
  CachedValues(const ValueLog& log, TimerQueue& timers, bool is_in_memory)
      : log_(log), is_in_memory_(is_in_memory), idle_timer_(timers, [this] { close_idle_segments(); }) {}

  // True if the log's files have no device behind them.
  [[nodiscard]] bool is_in_memory() const { return is_in_memory_; }

  // Returns no value unless all of `extent` is cached.
  std::optional<SharedView> find_file_range(Extent extent);

  // Returns false unless all of `extent` is cached and matches its checksum.
  bool read_value(Extent extent, Bytes& value);

 private:
  using File = std::shared_ptr<const FileDescriptor>;

  struct OpenSegment {
    File file;
    std::unique_ptr<PageCacheProbe> probe;  // Null for a file in memory.
    bool was_read = true;                   // Since `idle_timer_` was started.
  };

  const OpenSegment* open_segment(std::uint32_t segment);
  File open_if_cached(Extent extent);
  void close_idle_segments();

  const ValueLog& log_;
  bool is_in_memory_;
  absl::flat_hash_map<std::uint32_t, OpenSegment> segments_;
  Timer idle_timer_;  // Pending while a segment is open.
};

}  // namespace tierq
