#include "runtime/tcp/address.h"

#include <fmt/format.h>

#include <boost/asio/io_context.hpp>
#include <charconv>

namespace tierq {

Result<HostAndPort> parse_address(std::string_view address) {
  const std::size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  const std::string_view port = colon == std::string_view::npos ? "" : address.substr(colon + 1);
  const bool bracketed = host.starts_with('[') && host.ends_with(']');
  if (bracketed) host = host.substr(1, host.size() - 2);
  HostAndPort result{.host = std::string(host)};
  const auto [end, error] = std::from_chars(port.begin(), port.end(), result.port);
  if (error != std::errc() || end != port.end() || host.empty() ||
      host.find_first_of(bracketed ? " /[]" : " /[]:") != std::string_view::npos) {
    return absl::InvalidArgumentError(R"(expected "host:port", such as "10.0.0.1:7000" or "[::1]:7000")");
  }
  return result;
}

std::optional<Endpoint> to_numeric_endpoint(const HostAndPort& address) {
  boost::system::error_code error;
  const boost::asio::ip::address ip_address = boost::asio::ip::make_address(address.host, error);
  if (error) return std::nullopt;
  return Endpoint(ip_address, address.port);
}

Result<Endpoint> resolve_address(std::string_view address) {
  const Result<HostAndPort> parsed = parse_address(address);
  if (!parsed.ok()) {
    return absl::InvalidArgumentError(fmt::format("invalid address \"{}\": {}", address, get_message(parsed.status())));
  }
  if (const std::optional<Endpoint> endpoint = to_numeric_endpoint(*parsed)) return *endpoint;
  try {
    boost::asio::io_context context;
    const auto entries = boost::asio::ip::tcp::resolver(context).resolve(parsed->host, std::to_string(parsed->port));
    for (const auto& entry : entries) {
      if (entry.endpoint().address().is_v4()) return entry.endpoint();
    }
    return entries.begin()->endpoint();
  } catch (const boost::system::system_error& error) {
    return absl::UnavailableError(fmt::format("cannot resolve {}: {}", parsed->host, error.code().message()));
  }
}

Endpoint normalize_endpoint(Endpoint endpoint) {
  namespace ip = boost::asio::ip;
  if (!endpoint.address().is_v6()) return endpoint;
  const ip::address_v6 address(endpoint.address().to_v6().to_bytes());
  endpoint.address(address.is_v4_mapped() ? ip::address(ip::make_address_v4(ip::v4_mapped, address)) : address);
  return endpoint;
}

bool is_loopback_address(std::string_view address) {
  const Result<Endpoint> endpoint = resolve_address(address);
  return endpoint.ok() && endpoint->address().is_loopback();
}

std::string format_endpoint(const Endpoint& endpoint) {
  const std::string host = endpoint.address().to_string();
  return fmt::format("{}:{}", endpoint.address().is_v6() ? "[" + host + "]" : host, endpoint.port());
}

}  // namespace tierq
