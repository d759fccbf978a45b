#pragma once

#include <absl/container/btree_map.h>

#include "runtime/volume.h"

namespace tierq {

// The durable content of a simulated file. It stores no zero padding, so that a padded log takes no more memory.
class SimFile {
 public:
  [[nodiscard]] Bytes read(std::uint64_t offset, std::uint64_t size) const;
  void write(std::uint64_t offset, Bytes bytes);
  void punch_hole(std::uint64_t offset, std::uint64_t size);
  void resize(std::uint64_t size);

  [[nodiscard]] std::vector<VolumeFile::Range> list_data_ranges() const;
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  [[nodiscard]] std::uint64_t get_used_bytes() const { return used_bytes_; }

 private:
  using Extents = absl::btree_map<std::uint64_t, Bytes>;

  // The first extent that ends after `offset`.
  [[nodiscard]] Extents::const_iterator find_extent(std::uint64_t offset) const;

  Extents extents_;  // By offset. They are not empty, and do not overlap.
  std::uint64_t size_ = 0;
  std::uint64_t used_bytes_ = 0;
};

}  // namespace tierq
