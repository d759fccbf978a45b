#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/shared_view.h"
#include "runtime/real/file_descriptor.h"
#include "runtime/real/value_log.h"

namespace tierq {

// Reads those values of a `ValueLog` that are in the page cache. It never waits for a device. Single-threaded.
class CachedValues {
 public:
  // `log` outlives this object.
  CachedValues(const ValueLog& log, bool is_in_memory) : log_(log), is_in_memory_(is_in_memory) {}

  // True if the log's files have no device behind them.
  [[nodiscard]] bool is_in_memory() const { return is_in_memory_; }

  // Returns no value unless all of `extent` is cached.
  std::optional<SharedView> find_file_range(Extent extent);

  // Returns false unless all of `extent` is cached and matches its checksum.
  bool read_value(Extent extent, Bytes& value);

 private:
  using File = std::shared_ptr<const FileDescriptor>;

  File open_segment(std::uint32_t segment);

  const ValueLog& log_;
  bool is_in_memory_;
  absl::flat_hash_map<std::uint32_t, File>
      files_;  // A segment is removed only when it is empty, so these pin no space.
};

}  // namespace tierq
