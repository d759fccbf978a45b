#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tierq {

using Endpoint = boost::asio::ip::tcp::endpoint;

struct HostAndPort {
  std::string host;  // An IPv6 address has no brackets.
  std::uint16_t port = 0;
};

// Accepts "name:port", "192.0.2.1:port" and "[2001:db8::1]:port".
Result<HostAndPort> parse_address(std::string_view address);

// Returns no value if the host is a name.
std::optional<Endpoint> to_numeric_endpoint(const HostAndPort& address);

// Blocks while it resolves a name. Prefers IPv4, so that listeners and clients choose the same address of a name.
Result<Endpoint> resolve_address(std::string_view address);

// Without a scope id, which is local to one machine, and IPv4 where a dual-stack socket reports a mapped address.
Endpoint normalize_endpoint(Endpoint endpoint);

// Blocks while it resolves a name.
bool is_loopback_address(std::string_view address);

std::string format_endpoint(const Endpoint& endpoint);

}  // namespace tierq
