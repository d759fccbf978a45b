#include "cli/cluster/port_allocator.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <algorithm>
#include <fstream>
#include <tuple>

#include "runtime/tcp/address.h"

namespace tierq {
namespace {

constexpr int kFirstPort = 12'288;
constexpr int kEndPort = 65'536;
constexpr PortRange kDefaultEphemeralPorts{32'768, 60'999};

Endpoint make_loopback_endpoint(std::uint16_t port) { return {boost::asio::ip::address_v4::loopback(), port}; }

FileDescriptor open_socket(int flags = 0) {
  return FileDescriptor(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC | flags, 0));
}

// Without SO_REUSEADDR, bind also fails for a connection in TIME_WAIT.
bool has_socket(std::uint16_t port) {
  const FileDescriptor socket = open_socket();
  const Endpoint endpoint = make_loopback_endpoint(port);
  return bind(socket.get(), endpoint.data(), endpoint.size()) != 0;
}

// SO_REUSEADDR ignores connections in TIME_WAIT, as the servers do.
FileDescriptor listen_on_port(std::uint16_t port) {
  FileDescriptor socket = open_socket(SOCK_NONBLOCK);
  const Endpoint endpoint = make_loopback_endpoint(port);
  const int enabled = 1;
  const bool listening = setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) == 0 &&
                         bind(socket.get(), endpoint.data(), endpoint.size()) == 0 && listen(socket.get(), 0) == 0;
  return listening ? std::move(socket) : FileDescriptor();
}

}  // namespace

PortRange read_ephemeral_ports() {
  PortRange range;
  return std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> range.first >> range.last ? range
                                                                                              : kDefaultEphemeralPorts;
}

PortAllocator::~PortAllocator() {
  for (std::size_t index = 0; index < blocks_.size(); ++index) {
    if (!guards_[index].is_open()) continue;
    const FileDescriptor client = open_socket(SOCK_NONBLOCK);
    const Endpoint endpoint = make_loopback_endpoint(blocks_[index]);
    std::ignore = connect(client.get(), endpoint.data(), endpoint.size());
    // The end that closes first enters TIME_WAIT.
    const FileDescriptor accepted(accept4(guards_[index].get(), nullptr, nullptr, SOCK_CLOEXEC));
  }
}

void PortAllocator::adopt_port(std::uint16_t port) {
  last_port_ = port;
  const auto block = static_cast<std::uint16_t>(port - (port % kBlockSize));
  if (std::ranges::find(blocks_, block) != blocks_.end()) return;
  blocks_.push_back(block);
  guards_.push_back(listen_on_port(block));
}

Result<std::uint16_t> PortAllocator::allocate_port() {
  while ((last_port_ + 1) % kBlockSize != 0) {
    if (is_port_free(++last_port_)) return last_port_;
  }
  std::vector<std::uint16_t> candidates;
  for (int block = kFirstPort; block < kEndPort; block += kBlockSize) {
    if (std::ranges::find(blocks_, block) == blocks_.end()) candidates.push_back(block);
  }
  random_.shuffle(candidates);
  // A cluster keeps its ports, and the host may have the default range again after a reboot.
  std::ranges::sort(candidates, {}, [&](int block) {
    const bool is_ephemeral = block <= ephemeral_ports_.last && block + kBlockSize > ephemeral_ports_.first;
    return std::pair(is_ephemeral, block >= kDefaultEphemeralPorts.first);
  });
  for (const std::uint16_t block : candidates) {
    if (has_socket(block)) continue;
    FileDescriptor guard = listen_on_port(block);
    bool is_free = guard.is_open();
    for (int offset = 1; is_free && offset < kBlockSize; ++offset) is_free = is_port_free(block + offset);
    if (!is_free) continue;
    blocks_.push_back(block);
    guards_.push_back(std::move(guard));
    return last_port_ = block + 1;
  }
  return absl::UnavailableError(
      fmt::format("no block of {} ports is free between {} and {}", kBlockSize, kFirstPort, kEndPort - 1));
}

bool is_port_free(std::uint16_t port) { return listen_on_port(port).is_open(); }

bool is_port_listening(std::uint16_t port) {
  const FileDescriptor socket = open_socket();
  const Endpoint endpoint = make_loopback_endpoint(port);
  return connect(socket.get(), endpoint.data(), endpoint.size()) == 0;
}

}  // namespace tierq
