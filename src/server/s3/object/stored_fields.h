#pragma once

#include <vector>

#include "server/s3/request/request.h"

// The header fields that are stored with an object: user metadata, Content-Type and the like.
namespace tierq::s3 {

Result<std::vector<Parameter>> extract_stored_fields(const Request& request);

// Adds `fields` to a response, with the request's "response-*" parameters overriding them.
void add_stored_fields(http::ResponseHead& head, const std::vector<Parameter>& fields, const Request& request);

// True for a query parameter such as "response-content-type".
bool is_override_parameter(std::string_view name);

}  // namespace tierq::s3
