#pragma once

#include <vector>

#include "bench/stream/byte_stream.h"
#include "net/http/exchange.h"

namespace tierq::stream {

// Reads HTTP/1.1 messages whose bodies have a Content-Length, as tierq and its load generator send them. The peer does
// not pipeline messages. The reader copies no body bytes, so a caller that suspends before it has read a whole body
// needs a stream whose views stay valid until its next read.
class MessageReader {
 public:
  // `stream` outlives the reader.
  explicit MessageReader(ByteStream& stream) : stream_(stream) {}

  // Requires that the previous body has been read. Invalidates the views of the previous head.
  Task<Status> read_head(TimePoint deadline);

  [[nodiscard]] std::string_view get_start_line() const { return start_line_; }
  [[nodiscard]] const std::vector<http::Field>& get_fields() const { return fields_; }

  // `name` is in lower case. Returns an empty view for a missing field.
  [[nodiscard]] std::string_view find_field(std::string_view name) const;

  // Whether any byte of the current message has arrived.
  [[nodiscard]] bool has_started() const { return !head_.empty(); }

  [[nodiscard]] std::uint64_t get_unread_size() const { return unread_size_; }

  // Returns 1 to `max_size` bytes, valid until the caller suspends or reads again. Requires unread bytes.
  Task<Result<std::string_view>> read_body(TimePoint deadline, std::size_t max_size = SIZE_MAX);

 private:
  void parse_head();

  ByteStream& stream_;
  std::string head_;
  std::string_view start_line_;
  std::vector<http::Field> fields_;
  std::string_view pending_;  // The rest of the stream's last read.
  std::uint64_t unread_size_ = 0;
};

}  // namespace tierq::stream
