#include "control/consensus/etcd/http_client.h"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/connect.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ssl/stream.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <functional>
#include <vector>

#include "runtime/signal.h"

namespace tierq {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using boost::system::error_code;

constexpr std::uint64_t kMaxResponseSize = 64 * kMiB;

}  // namespace

// Remembers the server's addresses, because a lookup can take longer than the request that started it.
class HttpClient::Resolver : public std::enable_shared_from_this<Resolver> {
 public:
  using Callback = std::function<void(error_code, const tcp::resolver::results_type&)>;

  explicit Resolver(boost::asio::io_context& context) : resolver_(context) {}

  // Calls `on_resolved` at once if addresses are known, and looks them up again for the next call.
  void resolve_endpoint(const HttpEndpoint& endpoint, Callback on_resolved) {
    results_.empty() ? callbacks_.push_back(std::move(on_resolved)) : on_resolved({}, results_);
    if (std::exchange(is_resolving_, true)) return;
    resolver_.async_resolve(endpoint.host, endpoint.port, tcp::resolver::numeric_service,
                            [self = shared_from_this()](error_code error, const tcp::resolver::results_type& results) {
                              self->is_resolving_ = false;
                              if (!error) self->results_ = results;
                              for (const Callback& callback : std::exchange(self->callbacks_, {}))
                                callback(error, results);
                            });
  }

 private:
  tcp::resolver resolver_;
  tcp::resolver::results_type results_;
  std::vector<Callback> callbacks_;
  bool is_resolving_ = false;
};

// One connection. Its pending handlers own it, because they may run after the requesting task was cancelled.
class HttpClient::Channel : public std::enable_shared_from_this<Channel> {
 public:
  Channel(boost::asio::io_context& context, const HttpEndpoint& endpoint) : socket_(context) {
    if (!endpoint.tls_context) return;
    tls_stream_.emplace(socket_, SSL_new(endpoint.tls_context.get()));
    expect_tls_host(*tls_stream_->native_handle(), endpoint.host);
  }

  // Notifies `signal` when the exchange has ended, unless `abort_exchange` is called first.
  void start_exchange(Resolver& resolver, const HttpEndpoint& endpoint, http::request<http::string_body> request,
                      Signal& signal) {
    signal_ = &signal;
    request_ = std::move(request);
    parser_.emplace().body_limit(kMaxResponseSize);
    if (socket_.is_open()) {
      write_request();
      return;
    }
    resolver.resolve_endpoint(
        endpoint, [self = shared_from_this()](error_code error, const tcp::resolver::results_type& results) {
          if (self->check_step(error)) self->connect_socket(results);
        });
  }

  // Does nothing after the exchange has ended.
  void abort_exchange() {
    if (std::exchange(signal_, nullptr) != nullptr) std::ignore = socket_.close(error_);
  }

  [[nodiscard]] const error_code& get_error() const { return error_; }
  http::response<http::string_body> take_response() { return parser_->release(); }

 private:
  // Returns true if the exchange goes on.
  bool check_step(error_code error) {
    if (error) finish_exchange(error);
    return signal_ != nullptr;
  }

  void finish_exchange(error_code error) {
    error_ = error;
    if (signal_ != nullptr) std::exchange(signal_, nullptr)->notify();
  }

  void connect_socket(const tcp::resolver::results_type& results) {
    boost::asio::async_connect(socket_, results, [self = shared_from_this()](error_code error, const tcp::endpoint&) {
      if (!error) std::ignore = self->socket_.set_option(tcp::no_delay(true), error);
      if (self->check_step(error)) self->tls_stream_ ? self->start_handshake() : self->write_request();
    });
  }

  void start_handshake() {
    tls_stream_->async_handshake(boost::asio::ssl::stream_base::client, [self = shared_from_this()](error_code error) {
      if (self->check_step(error)) self->write_request();
    });
  }

  void write_request() { tls_stream_ ? write_request(*tls_stream_) : write_request(socket_); }

  void write_request(auto& stream) {
    http::async_write(stream, request_, [self = shared_from_this(), &stream](error_code error, std::size_t) {
      if (self->check_step(error)) self->read_response(stream);
    });
  }

  void read_response(auto& stream) {
    // Beast reads no more than the buffer's free capacity at a time, and only 512 bytes if it has none.
    buffer_.reserve(64 * kKiB);
    http::async_read(stream, buffer_, *parser_,
                     [self = shared_from_this()](error_code error, std::size_t) { self->finish_exchange(error); });
  }

  tcp::socket socket_;
  std::optional<boost::asio::ssl::stream<tcp::socket&>> tls_stream_;
  boost::beast::flat_buffer buffer_;
  http::request<http::string_body> request_;
  std::optional<http::response_parser<http::string_body>> parser_;
  Signal* signal_ = nullptr;
  error_code error_;
};

std::string HttpClient::get_authority() const {
  const bool is_ipv6 = endpoint_.host.find(':') != std::string::npos;
  return (is_ipv6 ? "[" + endpoint_.host + "]" : endpoint_.host) + ":" + endpoint_.port;
}

Task<Result<HttpResponse>> HttpClient::post_json(std::string target, std::string body, TimePoint deadline) {
  http::request<http::string_body> request(http::verb::post, target, 11, std::move(body));
  request.set(http::field::host, get_authority());
  request.set(http::field::content_type, "application/json");
  request.prepare_payload();

  const std::shared_ptr<Channel> channel =
      idle_channel_ ? std::move(idle_channel_) : std::make_shared<Channel>(context_, endpoint_);
  Signal signal(runtime_);
  const absl::Cleanup abort_exchange = [&] { channel->abort_exchange(); };
  if (!resolver_) resolver_ = std::make_shared<Resolver>(context_);
  channel->start_exchange(*resolver_, endpoint_, std::move(request), signal);
  if (!co_await signal.wait_until(deadline)) co_return absl::DeadlineExceededError("no response by the deadline");
  if (channel->get_error()) co_return absl::UnavailableError(channel->get_error().message());
  http::response<http::string_body> response = channel->take_response();
  if (response.keep_alive()) idle_channel_ = channel;
  co_return HttpResponse{response.result_int(), std::move(response.body())};
}

}  // namespace tierq
