#include "runtime/tcp/tcp_network.h"

#include <sys/socket.h>

#include "runtime/real/boot_clock.h"
#include "runtime/tcp/name_resolver.h"
#include "runtime/tcp/socket.h"
#include "runtime/tcp/tcp_connection.h"
#include "runtime/tls/tls_stream.h"

namespace tierq {
namespace {

constexpr int kMaxAcceptsPerPass = 64;
constexpr Duration kAcceptRetryDelay = 100ms;

// Returns no descriptor on an immediate failure.
FileDescriptor start_connecting(const Endpoint& endpoint) {
  FileDescriptor socket = open_socket(endpoint);
  const bool started = ::connect(socket.get(), endpoint.data(), endpoint.size()) == 0 || errno == EINPROGRESS;
  return started ? std::move(socket) : FileDescriptor();
}

}  // namespace

class TcpNetwork::TcpListener final : public Listener, private EventSource {
 public:
  TcpListener(TcpNetwork& network, Runtime::AcceptHandler on_accept)
      : EventSource(network.loop_),
        network_(network),
        on_accept_(std::move(on_accept)),
        retry_timer_(network.loop_.get_timers(), [this] { set_watched_events(EPOLLIN); }) {}

  // Frees the port even if a worker thread that is starting has a duplicate of the socket.
  ~TcpListener() override { shutdown(get_descriptor(), SHUT_RDWR); }

  Status bind_endpoint(Endpoint endpoint) {
    Result<FileDescriptor> socket = open_listening_socket(endpoint);
    if (!socket.ok()) return socket.status();
    address_ = format_endpoint(endpoint);
    return watch_descriptor(std::move(*socket), EPOLLIN);
  }

  [[nodiscard]] std::string get_address() const override { return address_; }

 private:
  void handle_events(std::uint32_t /*events*/) override {
    EventLoop& loop = get_loop();
    const Key key = get_key();
    for (int count = 0; count < kMaxAcceptsPerPass && loop.find_source(key) != nullptr; ++count) {
      FileDescriptor socket(accept4(get_descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!socket.is_open()) {
        if (errno == EMFILE || errno == ENFILE || errno == ENOBUFS || errno == ENOMEM) suspend_accepting(errno);
        return;
      }
      accept_failing_ = false;
      auto connection = std::make_unique<TcpConnection>(network_, TcpConnection::Side::kServer);
      connection->set_read_limit(network_.request_read_limit_);
      if (network_.certificate_context_) connection->start_certificate_tls({});
      connection->attach_socket(std::move(socket));
      on_accept_(std::move(connection));
    }
  }

  // The listener stays readable, so retrying at once would spin. Clients wait in the kernel's accept queue.
  void suspend_accepting(int error) {
    if (!std::exchange(accept_failing_, true)) {
      network_.logger_.warn("cannot accept connections on {}: {}", address_, std::generic_category().message(error));
    }
    set_watched_events(0);
    retry_timer_.start_at(read_boot_clock() + kAcceptRetryDelay);
  }

  TcpNetwork& network_;
  Runtime::AcceptHandler on_accept_;
  std::string address_;
  bool accept_failing_ = false;
  Timer retry_timer_;
};

TcpNetwork::TcpNetwork(EventLoop& loop, spdlog::logger& logger)
    : loop_(loop),
      logger_(logger),
      receive_buffer_(std::make_unique_for_overwrite<ReceiveBuffer>()),
      plaintext_buffer_(std::make_unique_for_overwrite<ReceiveBuffer>()) {}

TcpNetwork::~TcpNetwork() = default;

Status TcpNetwork::enable_tls(const TlsFiles& files) {
  if (files.ca_file.empty() || certificate_context_) return absl::OkStatus();
  Result<TlsContext> context = load_tls_context(files);
  if (!context.ok()) return context.status();
  certificate_context_ = std::move(*context);
  TlsStream::configure_context(*certificate_context_);
  return absl::OkStatus();
}

SSL_CTX& TcpNetwork::get_shared_key_context() {
  if (!shared_key_context_) {
    shared_key_context_ = *load_tls_context({});
    TlsStream::configure_context(*shared_key_context_);
  }
  return *shared_key_context_;
}

Result<std::unique_ptr<Listener>> TcpNetwork::listen(const std::string& address, Runtime::AcceptHandler on_accept) {
  const Result<Endpoint> endpoint = resolve_address(address);
  if (!endpoint.ok()) return endpoint.status();
  auto listener = std::make_unique<TcpListener>(*this, std::move(on_accept));
  if (Status status = listener->bind_endpoint(*endpoint); !status.ok()) return status;
  return listener;
}

std::unique_ptr<Connection> TcpNetwork::connect(const std::string& address) {
  auto connection = std::make_unique<TcpConnection>(*this, TcpConnection::Side::kClient);
  const Result<HostAndPort> parsed = parse_address(address);
  if (parsed.ok() && certificate_context_) connection->start_certificate_tls(parsed->host);
  if (!parsed.ok()) {
    connection->attach_socket(FileDescriptor());
  } else if (const std::optional<Endpoint> endpoint = to_numeric_endpoint(*parsed)) {
    connection->set_destination(*endpoint);
    connection->attach_socket(start_connecting(*endpoint));
  } else {
    if (!resolver_) resolver_ = std::make_unique<NameResolver>(loop_);
    resolver_->resolve_name(address, [token = connection->create_lifetime_token(),
                                      target = connection.get()](const std::optional<Endpoint>& resolved) {
      if (token.expired()) return;
      if (resolved) target->set_destination(*resolved);
      target->attach_socket(resolved ? start_connecting(*resolved) : FileDescriptor());
    });
  }
  return connection;
}

}  // namespace tierq
