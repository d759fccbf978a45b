#pragma once

#include <boost/asio/io_context.hpp>
#include <memory>
#include <string>

#include "base/task.h"
#include "runtime/runtime.h"
#include "runtime/tls/tls_context.h"

namespace tierq {

struct HttpEndpoint {
  std::string host;
  std::string port;
  std::shared_ptr<SSL_CTX> tls_context;  // Null for plain HTTP.
};

struct HttpResponse {
  unsigned status_code = 0;
  std::string body;
};

// Sends HTTP/1.1 requests to one server, and keeps one idle connection to it.
class HttpClient {
 public:
  HttpClient(Runtime& runtime, boost::asio::io_context& context, HttpEndpoint endpoint)
      : runtime_(runtime), context_(context), endpoint_(std::move(endpoint)) {}

  // Returns the response, whatever its status code. Never repeats a request. Cancelling the task, or a
  // timeout, closes the connection.
  Task<Result<HttpResponse>> post_json(std::string target, std::string body, TimePoint deadline);

  // "host:port".
  [[nodiscard]] std::string get_authority() const;

 private:
  class Channel;
  class Resolver;

  Runtime& runtime_;
  boost::asio::io_context& context_;
  HttpEndpoint endpoint_;
  std::shared_ptr<Resolver> resolver_;
  std::shared_ptr<Channel> idle_channel_;
};

}  // namespace tierq
