#include "net/http/server.h"

#include <csignal>

#include "net/http/connection.h"
#include "runtime/real/address.h"
#include "runtime/real/real_runtime.h"
#include "runtime/real/tls_context.h"

namespace tierq::http {
namespace {

using boost::asio::ip::tcp;

// The usual cause of a failed accept is the limit of open files, which an immediate retry would hit again.
constexpr Duration kAcceptRetryDelay = 100ms;

class AsioServer final : public Server {
 public:
  AsioServer(ServerConfig config, RealRuntime& runtime, Handler& handler, TlsContext tls_context)
      : config_(std::move(config)),
        runtime_(runtime),
        handler_(handler),
        tls_context_(std::move(tls_context)),
        acceptor_(runtime.get_io_context()),
        accept_timer_(runtime.get_timers(), [this] { accept_connection(); }) {}

  Status listen(const Endpoint& endpoint) {
    boost::system::error_code error;
    error = acceptor_.open(endpoint.protocol(), error);
    if (!error) error = acceptor_.set_option(tcp::acceptor::reuse_address(true), error);
    if (!error) error = acceptor_.bind(endpoint, error);
    if (!error) error = acceptor_.listen(tcp::acceptor::max_listen_connections, error);
    if (!error) address_ = format_endpoint(acceptor_.local_endpoint(error));
    if (error) {
      return absl::UnavailableError(fmt::format("cannot listen on {}: {}", config_.listen_address, error.message()));
    }
    accept_connection();
    return absl::OkStatus();
  }

  [[nodiscard]] std::string get_address() const override { return address_; }

 private:
  void accept_connection() {
    acceptor_.async_accept(
        [this, lifetime = std::weak_ptr(lifetime_)](boost::system::error_code error, tcp::socket socket) {
          if (lifetime.expired()) return;
          if (error) {
            runtime_.get_logger().warn("accepting an HTTP connection on {} failed: {}", address_, error.message());
            accept_timer_.start_at(runtime_.now() + kAcceptRetryDelay);
            return;
          }
          error = socket.non_blocking(true, error);
          if (!error) error = socket.set_option(tcp::no_delay(true), error);
          if (!error && connection_count_ < config_.max_connection_count) tasks_.spawn(serve_socket(std::move(socket)));
          accept_connection();
        });
  }

  Task<> serve_socket(tcp::socket socket) {
    ++connection_count_;
    SocketStream stream(runtime_, std::move(socket), tls_context_.get(), config_.client_timeout);
    co_await serve_connection(runtime_, stream, handler_);
    --connection_count_;
  }

  ServerConfig config_;
  RealRuntime& runtime_;
  Handler& handler_;
  TlsContext tls_context_;
  tcp::acceptor acceptor_;
  Timer accept_timer_;
  std::string address_;
  std::size_t connection_count_ = 0;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();  // Asio handlers may run after destruction.
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(const ServerConfig& config, RealRuntime& runtime, Handler& handler) {
  if (config.tls_certificate_file.empty() != config.tls_key_file.empty()) {
    return absl::InvalidArgumentError("TLS needs both a certificate file and a key file");
  }
  Result<TlsContext> tls_context = TlsContext(nullptr, &SSL_CTX_free);
  if (!config.tls_key_file.empty()) {
    tls_context = load_tls_context({.certificate_file = config.tls_certificate_file, .key_file = config.tls_key_file});
    static_cast<void>(std::signal(SIGPIPE, SIG_IGN));  // OpenSSL writes to sockets without MSG_NOSIGNAL.
  }
  if (!tls_context.ok()) return tls_context.status();
  const Result<Endpoint> endpoint = resolve_address(config.listen_address);
  if (!endpoint.ok()) return endpoint.status();

  auto server = std::make_unique<AsioServer>(config, runtime, handler, std::move(*tls_context));
  if (Status status = server->listen(*endpoint); !status.ok()) return status;
  return server;
}

}  // namespace tierq::http
