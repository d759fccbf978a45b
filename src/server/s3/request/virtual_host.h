#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tierq::s3 {

// Returns the bucket that the Host field of a virtual-hosted request names, or an empty string for a path-style
// request.
//
// "localhost" always counts as one of `domains`. An IP address and a name without a dot cannot contain a bucket. Any
// other name outside `domains` is refused, because nothing tells whether its first labels are a bucket.
Result<std::string> find_host_bucket(std::string_view host_field, std::span<const std::string> domains);

// Removes the port and a final dot, and converts to lower case.
std::string normalize_host(std::string_view host_and_port);

}  // namespace tierq::s3
