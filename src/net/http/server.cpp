#include "net/http/server.h"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <list>

#include "net/http/connection.h"
#include "runtime/real/real_runtime.h"
#include "runtime/tcp/address.h"
#include "runtime/tcp/socket.h"
#include "runtime/tls/tls_context.h"
#include "scheduling/resources/resource_scheduler.h"

namespace tierq::http {
namespace {

// The usual cause of a failed accept is the limit of open files, which an immediate retry would hit again.
constexpr Duration kAcceptRetryDelay = 100ms;

constexpr Duration kAcceptCost = 20us;
constexpr Duration kTlsHandshakeCost = 500us;

// Keeps a slow reader from filling the kernel's send buffer, which may grow to megabytes.
constexpr int kMaxUnsentSize = 256 * kKiB;

// Accepting is a step of the anonymous clients, in one queue with the reads of their first requests. So a flood of
// connections waits in the kernel's accept queue, and cannot close a new connection before its request is read.
class SocketServer final : public Server, private EventSource {
 public:
  SocketServer(ServerConfig config, RealRuntime& runtime, Handler& handler, ResourceScheduler* resources,
               TlsContext tls_context)
      : EventSource(runtime.get_event_loop()),
        config_(std::move(config)),
        runtime_(runtime),
        handler_(handler),
        resources_(resources != nullptr ? *resources : own_resources_.emplace(runtime)),
        tls_context_(std::move(tls_context)),
        table_(runtime, config_.max_connection_count, resources_.listener, &resources_.reservations),
        acceptable_(runtime) {}

  Status listen(Endpoint endpoint) {
    Result<FileDescriptor> socket = open_listening_socket(endpoint, config_.port_sharing);
    if (!socket.ok()) return socket.status();
    set_socket_option(*socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentSize);
    address_ = format_endpoint(endpoint);
    Status status = watch_descriptor(std::move(*socket), EPOLLIN | EPOLLET);
    if (status.ok()) accept_task_.spawn(accept_connections());
    return status;
  }

  [[nodiscard]] std::string get_address() const override { return address_; }

  void start_drain() override {
    accept_task_.cancel_all();
    // Closing the listener resets the connections in its queue, whose requests may have arrived.
    for (std::size_t count = 0; count < config_.max_connection_count && accept_connection() == 0;) ++count;
    close_descriptor();
    for (Client& client : clients_) {
      client.state.is_draining = true;
      if (client.state.is_between_requests && !client.state.stream.has_input())
        client.state.cancellation.request_cancel();
    }
  }

  [[nodiscard]] bool has_connections() const override { return !clients_.empty(); }

 private:
  struct Client {
    Client(SocketServer& server, FileDescriptor socket)
        : state{.stream{server.runtime_, server.resources_.cpu, server.spare_output_, std::move(socket),
                        server.tls_context_.get(), server.config_.client_timeout},
                .entry{server.table_, [this, &server] { server.evict_client(*this); }},
                .cancellation{server.runtime_, [this, &server] { server.clients_.erase(position); }},
                .interim_interval = server.config_.interim_interval} {}

    std::list<Client>::iterator position;
    ConnectionState state;
    TaskScope task;
  };

  void handle_events(std::uint32_t /*events*/) override { acceptable_.notify(); }

  void evict_client(Client& client) {
    ConnectionState& state = client.state;
    if (state.owes_response || (state.is_reading_head && state.stream.has_input()))
      state.stream.try_write_all(handler_.get_eviction_response());
    clients_.erase(client.position);
  }

  // Returns 0, or the error number of `accept4`.
  int accept_connection() {
    FileDescriptor socket(accept4(get_descriptor(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (!socket.is_open()) return errno;
    // The kernel assigns the lowest free number. The last quarter is for the connections to the nodes.
    if (std::cmp_greater_equal(socket.get(), runtime_.get_descriptor_limit() / 4 * 3) && table_.close_idle_connection())
      socket = FileDescriptor(fcntl(socket.get(), F_DUPFD_CLOEXEC, 0));
    if (!table_.make_room()) return 0;
    Client& client = clients_.emplace_back(*this, std::move(socket));
    client.position = std::prev(clients_.end());
    client.task.spawn(serve_client(client.state));
    return 0;
  }

  Task<> accept_connections() {
    while (true) {
      co_await resources_.cpu.wait_for_turn({.cost = kAcceptCost});
      if (get_loop().is_io_context_suspended()) {
        co_await sleep_for(runtime_, kAcceptRetryDelay);
        continue;
      }
      const int error = accept_connection();
      if (error == 0) continue;
      if (error == EAGAIN) {
        co_await acceptable_.wait();
      } else if (error != ECONNABORTED && (error != EMFILE || !table_.close_idle_connection())) {
        runtime_.get_logger().warn("accepting an HTTP connection on {} failed: {}", address_,
                                   std::generic_category().message(error));
        co_await sleep_for(runtime_, kAcceptRetryDelay);
      }
    }
  }

  Task<> serve_client(ConnectionState& state) {
    if (tls_context_) co_await resources_.cpu.wait_for_turn({.cost = kTlsHandshakeCost});
    co_await serve_connection(runtime_, state, handler_);
    state.cancellation.request_cancel();
  }

  ServerConfig config_;
  RealRuntime& runtime_;
  Handler& handler_;
  std::optional<ResourceScheduler> own_resources_;
  ResourceScheduler& resources_;
  TlsContext tls_context_;
  SpareBuffer spare_output_;
  ConnectionTable table_;
  Signal acceptable_;
  std::string address_;
  std::list<Client> clients_;
  TaskScope accept_task_;
};

}  // namespace

Result<std::unique_ptr<Server>> Server::start(const ServerConfig& config, RealRuntime& runtime, Handler& handler,
                                              ResourceScheduler* resources) {
  if (config.tls_certificate_file.empty() != config.tls_key_file.empty()) {
    return absl::InvalidArgumentError("TLS needs both a certificate file and a key file");
  }
  Result<TlsContext> tls_context = TlsContext(nullptr, &SSL_CTX_free);
  if (!config.tls_key_file.empty()) {
    tls_context = load_tls_context({.certificate_file = config.tls_certificate_file, .key_file = config.tls_key_file});
  }
  if (!tls_context.ok()) return tls_context.status();
  const Result<Endpoint> endpoint = resolve_address(config.listen_address);
  if (!endpoint.ok()) return endpoint.status();

  auto server = std::make_unique<SocketServer>(config, runtime, handler, resources, std::move(*tls_context));
  if (Status status = server->listen(*endpoint); !status.ok()) return status;
  return server;
}

}  // namespace tierq::http
