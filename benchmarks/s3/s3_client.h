#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/beast/core/flat_buffer.hpp>

#include "runtime/tcp/address.h"
#include "server/s3/request_signer.h"

namespace tierq::s3 {

struct ClientReply {
  std::string etag;
  Bytes body;
};

// One blocking HTTP connection that signs requests and their payloads, as the AWS SDKs do without TLS.
class Client {
 public:
  Client(const Endpoint& endpoint, Credentials credentials);

  // Throws for a network error and for any status but 2xx. `payload_hash` is the SHA-256 of `body`, in hexadecimal.
  ClientReply send_request(std::string_view method, std::string_view target, std::string_view body,
                           std::string payload_hash);

  // A request without a body.
  ClientReply send_request(std::string_view method, std::string_view target);

  [[nodiscard]] std::string compute_hex_digest(Algorithm algorithm, std::string_view data) const {
    return encode_hex(digests_.compute_digest(algorithm, data));
  }

 private:
  std::string host_;
  Credentials credentials_;
  DigestFactory digests_;
  boost::asio::io_context io_context_;
  boost::asio::ip::tcp::socket socket_{io_context_};
  boost::beast::flat_buffer input_;
};

}  // namespace tierq::s3
