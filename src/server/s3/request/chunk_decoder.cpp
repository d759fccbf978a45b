#include "server/s3/request/chunk_decoder.h"

#include "net/http/text.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

constexpr std::size_t kMaxLineSize = 512;
constexpr int kMaxTrailerLineCount = 8;

Status make_framing_error(std::string_view reason) {
  return make_error(kIncompleteBody, fmt::format("the aws-chunked body is malformed: {}", reason));
}

}  // namespace

Task<Result<std::size_t>> read_http_body(http::Exchange& exchange, std::span<char> buffer) {
  Result<std::size_t> size = co_await exchange.read_body(buffer);
  if (size.ok() || has_error_type(size.status())) co_return size;
  co_return make_error(absl::IsDeadlineExceeded(size.status()) ? kRequestTimeout : kIncompleteBody,
                       get_message(size.status()));
}

Task<Result<std::size_t>> ChunkDecoder::read_some(std::span<char> buffer) {
  if (remaining_size_ == 0 && !finished_) {
    if (Status status = co_await start_chunk(); !status.ok()) co_return status;
  }
  if (finished_) co_return 0;
  buffer = buffer.first(std::min<std::uint64_t>(buffer.size(), remaining_size_));
  Result<std::size_t> size = buffered_.copy(buffer.data(), buffer.size());
  buffered_.erase(0, *size);
  if (*size == 0) size = co_await read_http_body(exchange_, buffer);
  if (!size.ok()) co_return size;
  if (*size == 0) co_return make_framing_error("it ends inside a chunk");
  if (verifier_ != nullptr) sha256_.update({buffer.data(), *size});
  remaining_size_ -= *size;
  co_return size;
}

Task<Status> ChunkDecoder::start_chunk() {
  if (std::exchange(started_, true)) {
    const auto line = co_await read_line();
    if (!line.ok()) co_return line.status();
    if (*line != "") co_return make_framing_error("a chunk is not followed by a line break");
    if (Status status = verify_chunk(); !status.ok()) co_return status;
  }
  const auto line = co_await read_line();
  if (!line.ok()) co_return line.status();
  const std::string header = line->value_or("");
  std::string_view extension = header;
  const auto size = http::parse_unsigned(http::consume_token(extension, ';'), 16);
  if (!size) co_return make_framing_error("a chunk size is missing or not hexadecimal");
  signature_ = http::consume_token(extension, '=') == "chunk-signature" ? extension : "";
  remaining_size_ = *size;
  finished_ = *size == 0;
  co_return finished_ ? verify_chunk() : absl::OkStatus();
}

Status ChunkDecoder::verify_chunk() {
  return verifier_ == nullptr ? absl::OkStatus() : verifier_->verify_chunk(sha256_.finish(), signature_);
}

Task<Result<std::optional<Parameter>>> ChunkDecoder::read_trailer() {
  std::optional<Parameter> field;
  signature_.clear();
  for (int line_count = 0;; ++line_count) {
    const auto result = co_await read_line();
    if (!result.ok()) co_return result.status();
    const std::optional<std::string>& line = *result;
    if (!line) break;
    if (line_count == kMaxTrailerLineCount) co_return make_framing_error("the trailer has too many lines");
    if (line->empty()) continue;
    std::string_view value = *line;
    std::string name = http::to_lower_case(http::consume_token(value, ':'));
    if (name == "x-amz-trailer-signature") {
      signature_ = http::trim_whitespace(value);
    } else if (field) {
      co_return make_framing_error("the trailer has more than one field");
    } else {
      field = Parameter{std::move(name), std::string(http::trim_whitespace(value))};
    }
  }
  if (field && verifier_ != nullptr) {
    sha256_.update(fmt::format("{}:{}\n", field->name, field->value));
    if (Status status = verifier_->verify_trailer(sha256_.finish(), signature_); !status.ok()) co_return status;
  }
  co_return field;
}

Task<Result<std::optional<std::string>>> ChunkDecoder::read_line() {
  while (buffered_.find('\n') == Bytes::npos) {
    const std::size_t offset = buffered_.size();
    if (offset == kMaxLineSize) co_return make_framing_error(fmt::format("a line exceeds {} bytes", kMaxLineSize));
    buffered_.resize(kMaxLineSize);
    const Result<std::size_t> size = co_await read_http_body(exchange_, std::span(buffered_).subspan(offset));
    if (!size.ok()) co_return size.status();
    buffered_.resize(offset + *size);
    if (buffered_.empty()) co_return std::nullopt;
    if (*size == 0) co_return make_framing_error("it ends inside a line");
  }
  std::string line = buffered_.substr(0, buffered_.find('\n'));
  buffered_.erase(0, line.size() + 1);
  if (line.ends_with('\r')) line.pop_back();
  co_return line;
}

}  // namespace tierq::s3
