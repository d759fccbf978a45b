#pragma once

#include <absl/strings/ascii.h>

#include <boost/beast/http/basic_parser.hpp>
#include <span>
#include <string>

#include "net/http/exchange.h"

namespace tierq::http {

// Parses one request without allocating per field.
class RequestParser final : public boost::beast::http::basic_parser<true> {
 public:
  // The views in `head` point into `storage`. Both are cleared and must outlive the parser.
  RequestParser(RequestHead& head, std::string& storage) : head_(head), storage_(storage) {
    header_limit(kMaxHeaderSize);
    body_limit(std::numeric_limits<std::uint64_t>::max());
    head_.fields.clear();
    storage_.clear();
    storage_.reserve(kMaxHeaderSize);
  }

  // Where `put` stores the bytes of a chunked body. It shrinks from the front as they arrive.
  std::span<char>& get_output() { return output_; }

  // False for a client of HTTP/1.0.
  [[nodiscard]] bool accepts_chunks() const { return accepts_chunks_; }

 private:
  using Error = boost::beast::error_code;
  using Text = boost::beast::string_view;

  // Never reallocates `storage_`, which would invalidate the earlier views.
  std::string_view store_text(Text text, Error& error) {
    if (storage_.size() + text.size() > kMaxHeaderSize) {
      error = boost::beast::http::error::header_limit;
      return {};
    }
    const std::size_t offset = storage_.size();
    storage_.append(text.data(), text.size());
    return std::string_view(storage_).substr(offset);
  }

  void on_request_impl(boost::beast::http::verb /*verb*/, Text method, Text target, int version,
                       Error& error) override {
    accepts_chunks_ = version >= 11;
    head_.method = store_text(method, error);
    head_.target = store_text(target, error);
  }

  void on_field_impl(boost::beast::http::field /*field*/, Text name, Text value, Error& error) override {
    if (is_header_done()) return;  // An HTTP trailer.
    const std::string_view stored_name = store_text(name, error);
    for (char& character : std::span(storage_).last(stored_name.size())) character = absl::ascii_tolower(character);
    head_.fields.push_back({stored_name, store_text(value, error)});
  }

  std::size_t on_chunk_body_impl(std::uint64_t /*remaining*/, Text body, Error& error) override {
    const std::size_t byte_count = body.copy(output_.data(), output_.size());
    output_ = output_.subspan(byte_count);
    if (byte_count < body.size()) error = boost::beast::http::error::need_buffer;
    return byte_count;
  }

  // A body with a Content-Length bypasses the parser.
  std::size_t on_body_impl(Text /*body*/, Error& /*error*/) override { return 0; }
  void on_response_impl(int /*code*/, Text /*reason*/, int /*version*/, Error& /*error*/) override {}
  void on_header_impl(Error& /*error*/) override {}
  void on_body_init_impl(const boost::optional<std::uint64_t>& /*length*/, Error& /*error*/) override {}
  void on_chunk_header_impl(std::uint64_t /*size*/, Text /*extensions*/, Error& /*error*/) override {}
  void on_finish_impl(Error& /*error*/) override {}

  RequestHead& head_;
  std::string& storage_;
  std::span<char> output_;
  bool accepts_chunks_ = false;
};

}  // namespace tierq::http
