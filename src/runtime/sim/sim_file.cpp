#include "runtime/sim/sim_file.h"

#include <algorithm>

namespace tierq {

SimFile::Extents::const_iterator SimFile::find_extent(std::uint64_t offset) const {
  const auto next = extents_.upper_bound(offset);
  if (next == extents_.begin()) return next;
  const auto previous = std::prev(next);
  return previous->first + previous->second.size() > offset ? previous : next;
}

Bytes SimFile::read(std::uint64_t offset, std::uint64_t size) const {
  const std::uint64_t end = std::max(offset, std::min(offset + size, size_));
  Bytes result;
  result.reserve(end - offset);
  for (auto extent = find_extent(offset); extent != extents_.end() && extent->first < end; ++extent) {
    const std::uint64_t begin = std::max(offset, extent->first);
    result.resize(begin - offset);
    result.append(extent->second, begin - extent->first, end - begin);
  }
  result.resize(end - offset);
  return result;
}

void SimFile::write(std::uint64_t offset, Bytes bytes) {
  if (bytes.empty()) return;
  punch_hole(offset, bytes.size());
  size_ = std::max(size_, offset + bytes.size());
  used_bytes_ += bytes.size();
  extents_.emplace(offset, std::move(bytes));
}

void SimFile::punch_hole(std::uint64_t offset, std::uint64_t size) {
  const std::uint64_t end = offset + size;
  for (auto extent = find_extent(offset); size > 0 && extent != extents_.end() && extent->first < end;
       extent = find_extent(offset)) {
    const auto removed = extents_.extract(extent);
    const std::uint64_t begin = removed.key();
    const Bytes& bytes = removed.mapped();
    used_bytes_ -= std::min(end, begin + bytes.size()) - std::max(offset, begin);
    if (begin < offset) extents_.emplace(begin, bytes.substr(0, offset - begin));
    if (begin + bytes.size() > end) extents_.emplace(end, bytes.substr(end - begin));
  }
}

void SimFile::resize(std::uint64_t size) {
  if (size < size_) punch_hole(size, size_ - size);
  size_ = size;
}

std::vector<VolumeFile::Range> SimFile::list_data_ranges() const {
  std::vector<VolumeFile::Range> ranges;
  for (const auto& [offset, bytes] : extents_) {
    const std::uint64_t begin = offset - (offset % kVolumeBlockSize);
    if (ranges.empty() || ranges.back().end < begin) ranges.push_back({.begin = begin});
    ranges.back().end = std::min(size_, round_up_to_block(offset + bytes.size()));
  }
  return ranges;
}

}  // namespace tierq
