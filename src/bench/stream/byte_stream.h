#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/task.h"

namespace tierq::stream {

// A connection that carries HTTP in a benchmark: TCP between real processes, or frames in the simulator. One call at a
// time. Errors are kCancelled for a closed connection and kDeadlineExceeded.
class ByteStream {
 public:
  virtual ~ByteStream() = default;

  virtual Task<Status> write_all(std::string_view first, std::string_view second, TimePoint deadline) = 0;

  // Returns at least one byte. The view is valid until the caller suspends or reads again.
  virtual Task<Result<std::string_view>> read_some(TimePoint deadline) = 0;

  // True once the peer is known to have closed the connection.
  [[nodiscard]] virtual bool is_closed() const = 0;
};

// Starts to connect. A failure shows in the stream's first call.
using Connector = std::function<std::unique_ptr<ByteStream>(const std::string& address)>;

inline Status make_closed_error() { return absl::CancelledError("the connection is closed"); }
inline Status make_timeout_error() { return absl::DeadlineExceededError("no reply by the deadline"); }

}  // namespace tierq::stream
