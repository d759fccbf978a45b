#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/task.h"

namespace tierq {
class Cancellation;
}

namespace tierq::http {

// The request line and the header fields together.
inline constexpr std::size_t kMaxHeaderSize = 16 * kKiB;

// As a `content_length`: the body ends with an empty call of `Exchange::send_body`.
inline constexpr std::uint64_t kUnknownLength = std::numeric_limits<std::uint64_t>::max();

struct Field {
  std::string_view name;  // In lower case.
  std::string_view value;
};

struct RequestHead {
  std::string_view method;
  std::string_view target;
  std::vector<Field> fields;
  std::optional<std::uint64_t> content_length;
  bool chunked = false;
};

struct ResponseHead {
  // Control characters in `value` become spaces, so a value can never start another field.
  void add_field(std::string_view name, std::string_view value) {
    const auto start = static_cast<std::ptrdiff_t>(fields.size());
    fields.append(name).append(": ").append(value);
    std::replace_if(
        fields.begin() + start, fields.end(), [](unsigned char byte) { return byte < ' ' && byte != '\t'; }, ' ');
    fields.append("\r\n");
  }

  int status = 200;
  std::string fields;  // Serialized.
};

// One request and its response. Errors are kDeadlineExceeded for a slow client, kInvalidArgument for malformed framing
// and kCancelled for a closed connection. A response that is left incomplete closes the connection.
class Exchange {
 public:
  virtual ~Exchange() = default;

  // Valid until the exchange ends.
  [[nodiscard]] virtual const RequestHead& get_request() const = 0;

  // A time by which the request had reached this machine. It may have waited since for its turn to be read. It is at
  // most `pause_start_time`, that of a pause of this process which has just ended, unless it is known to be later.
  [[nodiscard]] virtual TimePoint get_arrival_time(TimePoint pause_start_time) const { return pause_start_time; }

  // Call once the request has proved the key of `tenant`, whose shares the connection then uses. Fails as busy if the
  // tenant has its whole share of the connections.
  virtual Status set_tenant(TenantId /*tenant*/, std::size_t /*class_index*/) { return absl::OkStatus(); }

  // After `set_tenant`: charges the connection's CPU time to `account` instead of the tenant.
  virtual void set_cpu_account(TenantId /*account*/) {}

  // Keeps the client from timing out until the response's head. Call once the request's body has been read.
  virtual void start_interim_responses() {}

  // From now on, the handler's task is cancelled when the client ends its stream. Such a client may still read, so
  // with `allows_half_close` it is cancelled only if the response does not begin within half a second, and gets 503.
  virtual void enable_cancellation(bool /*allows_half_close*/) {}

  // Through which that happens. May be null.
  virtual Cancellation* get_cancellation() { return nullptr; }

  // Reads at least one byte into `buffer`, which must not be empty, or returns 0 at the end of the body. The first call
  // sends "100 Continue" if the client expects it.
  virtual Task<Result<std::size_t>> read_body(std::span<char> buffer) = 0;

  // Sends `head` and `body_prefix`, the first bytes of a body of `content_length` bytes. HEAD responses omit the body.
  virtual Task<Status> send_head(ResponseHead head, std::uint64_t content_length, std::string_view body_prefix) = 0;

  // Continues the body after `send_head`.
  virtual Task<Status> send_body(std::string_view data) = 0;
};

inline constexpr std::string_view kUnavailableResponse =
    "HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\nRetry-After: 1\r\nContent-Length: 0\r\n\r\n";

class Handler {
 public:
  virtual ~Handler() = default;

  virtual Task<> handle_exchange(Exchange& exchange) = 0;

  // A whole response, with its status line. A full table of connections sends it to a request that it closes before
  // `Exchange::set_tenant`.
  [[nodiscard]] virtual std::string_view get_eviction_response() const { return kUnavailableResponse; }
};

}  // namespace tierq::http
