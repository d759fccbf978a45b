#include "server/s3/request/virtual_host.h"

#include <fmt/format.h>

#include <algorithm>

#include "net/http/text.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

bool is_ip_address(std::string_view host) {
  return host.starts_with('[') ||
         (host.find_first_not_of("0123456789.") == std::string_view::npos && std::ranges::count(host, '.') == 3);
}

}  // namespace

std::string normalize_host(std::string_view host_and_port) {
  std::string_view host =
      host_and_port.ends_with(']') ? host_and_port : host_and_port.substr(0, host_and_port.rfind(':'));
  if (host.ends_with('.')) host.remove_suffix(1);
  return http::to_lower_case(host);
}

Result<std::string> find_host_bucket(std::string_view host_field, std::span<const std::string> domains) {
  const std::string host = normalize_host(host_field);
  if (host.find('.') == std::string::npos || is_ip_address(host)) return std::string();
  // The longest domain wins.
  for (std::string_view suffix = host; !suffix.empty(); http::consume_token(suffix, '.')) {
    if (suffix != "localhost" && std::ranges::find(domains, suffix) == domains.end()) continue;
    if (suffix.size() == host.size()) return std::string();
    std::string bucket = host.substr(0, host.size() - suffix.size() - 1);
    if (!bucket.empty() && bucket.find('/') == std::string::npos) return bucket;
    return make_error(kInvalidBucketName, fmt::format("the host \"{}\" names no valid bucket", host));
  }
  return make_error(kInvalidRequest,
                    fmt::format("the host \"{}\" is not in the gateway's s3.domains, nor below one of them", host));
}

}  // namespace tierq::s3
