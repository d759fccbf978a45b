#include "s3/s3_client.h"

#include <absl/time/clock.h>

#include <boost/asio/write.hpp>
#include <boost/beast/http/read.hpp>
#include <boost/beast/http/string_body.hpp>

namespace tierq::s3 {
namespace {

// Like the AWS SDKs, the client repeats a request that got status 503. Its time and CPU count towards the one request.
constexpr int kMaxAttemptCount = 10;

}  // namespace

Client::Client(const Endpoint& endpoint, Credentials credentials)
    : host_(format_endpoint(endpoint)), credentials_(std::move(credentials)) {
  socket_.connect(endpoint);
  socket_.set_option(boost::asio::ip::tcp::no_delay(true));
  input_.reserve(64 * kKiB);  // Beast reads no more than the buffer's capacity at once.
}

ClientReply Client::send_request(std::string_view method, std::string_view target) {
  return send_request(method, target, {}, compute_hex_digest(Algorithm::kSha256, {}));
}

ClientReply Client::send_request(std::string_view method, std::string_view target, std::string_view body,
                                 std::string payload_hash) {
  Fields fields{{"host", host_}, {"x-amz-content-sha256", std::move(payload_hash)}};
  sign_request(digests_, credentials_, absl::Now(), method, target, fields);
  std::string head = fmt::format("{} {} HTTP/1.1\r\ncontent-length: {}\r\n", method, target, body.size());
  for (const auto& [name, value] : fields) head += fmt::format("{}: {}\r\n", name, value);
  head += "\r\n";
  const std::array<boost::asio::const_buffer, 2> buffers{boost::asio::buffer(head), boost::asio::buffer(body)};
  for (int attempt = 1;; ++attempt) {
    // The default completion condition writes 64 KiB per call.
    boost::asio::write(socket_, buffers, [](const auto& error, std::size_t /*size*/) { return error ? 0 : kGiB; });

    boost::beast::http::response_parser<boost::beast::http::string_body> parser;
    parser.body_limit(std::numeric_limits<std::uint64_t>::max());
    boost::beast::http::read(socket_, input_, parser);
    auto response = parser.release();
    if (response.result_int() / 100 == 2) return {std::string(response["etag"]), std::move(response.body())};
    if (response.result_int() != 503 || !response.keep_alive() || attempt == kMaxAttemptCount) {
      throw std::runtime_error(
          fmt::format("{} {} got status {}: {}", method, target, response.result_int(), response.body()));
    }
    absl::SleepFor(absl::Milliseconds(50) * attempt);
  }
}

}  // namespace tierq::s3
