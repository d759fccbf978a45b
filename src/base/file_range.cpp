#include "base/file_range.h"

#include <unistd.h>

#include <algorithm>

namespace tierq {

void FileRange::append_to(Bytes& output, std::size_t skipped_size) const {
  const std::size_t start = output.size();
  output.resize(start + size - skipped_size);
  read_bytes(std::span(output).subspan(start), skipped_size);
}

void FileRange::read_bytes(std::span<char> output, std::size_t start) const {
  const ssize_t read_size = pread(descriptor, output.data(), output.size(), static_cast<off_t>(offset + start));
  std::ranges::fill(output.subspan(std::max<ssize_t>(read_size, 0)), '\0');
}

}  // namespace tierq
