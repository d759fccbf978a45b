#pragma once

#include "base/result.h"
#include "base/task.h"

namespace tierq::s3 {

// The content of a write: a request body, or the object that is copied.
class ByteSource {
 public:
  virtual ~ByteSource() = default;

  virtual Task<Result<Bytes>> read_exactly(std::size_t size) = 0;
};

}  // namespace tierq::s3
