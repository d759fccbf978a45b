#include "runtime/tcp/socket.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <string_view>

namespace tierq {
namespace {

// Frees the sessions of clients whose machine vanished. Clients detect dead servers sooner, with pings.
constexpr int kKeepaliveIdleSeconds = 120;

}  // namespace

void set_socket_option(const FileDescriptor& socket, int level, int name, int value) {
  setsockopt(socket.get(), level, name, &value, sizeof(value));
}

FileDescriptor open_socket(const Endpoint& endpoint) {
  FileDescriptor socket(::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket.is_open()) return socket;
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  // Loopback has no congestion. A default such as BBR would still set a timer for each packet of a large frame.
  constexpr std::string_view kAlgorithm = "reno";  // The one that every user may choose.
  if (endpoint.address().is_loopback())
    setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
  return socket;
}

Result<FileDescriptor> open_listening_socket(Endpoint& endpoint, PortSharing sharing) {
  const std::string address = format_endpoint(endpoint);
  FileDescriptor socket = open_socket(endpoint);
  if (!socket.is_open()) return absl::ErrnoToStatus(errno, "cannot open a socket for " + address);
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  auto size = static_cast<socklen_t>(endpoint.size());
  if (sharing == PortSharing::kLater) set_socket_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  const bool is_bound = bind(socket.get(), endpoint.data(), size) == 0;
  if (is_bound && sharing == PortSharing::kFirst) set_socket_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  if (!is_bound || ::listen(socket.get(), SOMAXCONN) != 0 || getsockname(socket.get(), endpoint.data(), &size) != 0) {
    return absl::ErrnoToStatus(errno, "cannot listen on " + address);
  }
  return socket;
}

}  // namespace tierq
