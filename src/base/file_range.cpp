#include "base/file_range.h"

#include <unistd.h>

#include <tuple>

namespace tierq {

void FileRange::append_to(Bytes& output, std::size_t skipped_size) const {
  const std::size_t start = output.size();
  output.resize(start + size - skipped_size);
  std::ignore = pread(descriptor, &output[start], size - skipped_size, static_cast<off_t>(offset + skipped_size));
}

}  // namespace tierq
