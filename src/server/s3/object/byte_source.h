#pragma once

#include "base/result.h"
#include "base/task.h"

namespace tierq::s3 {

// The content of a write: a request body, or the object that is copied.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  // The size of a form's file is an upper bound until the read that yields its last byte.
  [[nodiscard]] virtual std::uint64_t get_size() const = 0;

  // Yields fewer than `size` bytes only if it has lowered `get_size`.
  virtual Task<Result<Bytes>> read_exactly(std::size_t size) = 0;
};

}  // namespace tierq::s3
