#include "storage/campaign/s3_connection.h"

#include "bench/stream/frame_stream.h"
#include "bench/stream/message_reader.h"

namespace tierq::campaign {

std::string S3Response::find_element(std::string_view name) const {
  const std::string tag = fmt::format("<{}>", name);
  const std::size_t tag_offset = body.find(tag);
  if (tag_offset == std::string::npos) return {};
  const std::size_t begin = tag_offset + tag.size();
  std::string text = body.substr(begin, body.find('<', begin) - begin);
  constexpr std::string_view kQuote = "&quot;";
  for (std::size_t offset = 0; (offset = text.find(kQuote)) != std::string::npos;)
    text.replace(offset, kQuote.size(), "\"");
  return text;
}

Task<S3Response> send_s3_request(Runtime& runtime, const s3::DigestFactory& digests, std::string address,
                                 s3::Credentials credentials, S3Request request, Duration timeout) {
  const TimePoint deadline = runtime.now() + timeout;
  request.fields["host"] = "127.0.0.1";
  request.fields["x-amz-content-sha256"] = "UNSIGNED-PAYLOAD";
  if (!credentials.access_key.empty()) {
    s3::sign_request(digests, credentials, absl::FromUnixNanos(runtime.get_wall_time().time_since_epoch().count()),
                     request.method, request.target, request.fields);
  }
  std::string head = fmt::format("{} {} HTTP/1.1\r\n", request.method, request.target);
  for (const auto& [name, value] : request.fields) head += fmt::format("{}: {}\r\n", name, value);
  head += fmt::format("content-length: {}\r\n\r\n", request.body.size());

  stream::FrameStream stream(runtime, runtime.connect(address));
  stream::MessageReader reader(stream);
  if (!(co_await stream.write_all(head, request.body, deadline)).ok()) co_return S3Response{};
  if (!(co_await reader.read_head(deadline)).ok()) co_return S3Response{};
  std::string_view line = reader.get_start_line();
  http::consume_token(line, ' ');
  S3Response response{.status = std::stoi(std::string(line)),
                      .etag = std::string(reader.find_field("etag")),
                      .value_id = std::string(reader.find_field("x-amz-meta-value-id"))};
  while (request.method != "HEAD" && reader.get_unread_size() > 0) {
    const Result<std::string_view> data = co_await reader.read_body(deadline);
    if (!data.ok()) co_return S3Response{};
    response.body.append(*data);
  }
  co_return response;
}

}  // namespace tierq::campaign
