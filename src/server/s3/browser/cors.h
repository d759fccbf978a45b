#pragma once

#include <optional>
#include <string>
#include <vector>

#include "server/s3/request/request.h"
#include "server/s3/request/xml.h"

// Cross-origin resource sharing.
namespace tierq::s3 {

// It is stored. An origin or a header may have one '*'.
struct CorsRule {
  std::string id;
  std::vector<std::string> origins;
  std::vector<std::string> methods;
  std::vector<std::string> allowed_headers;
  std::vector<std::string> exposed_headers;
  std::optional<std::uint64_t> max_age_seconds;
};

using CorsRules = std::vector<CorsRule>;

Result<CorsRules> parse_cors_rules(std::string_view body);
void add_cors_rules(XmlElement root, const CorsRules& rules);

// Adds the response fields of the first rule that allows `request`, which has Origin and may be a preflight. Returns
// false if no rule does.
bool add_cors_fields(http::ResponseHead& head, const CorsRules& rules, const Request& request);

}  // namespace tierq::s3
