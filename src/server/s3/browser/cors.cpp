#include "server/s3/browser/cors.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "net/http/text.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

constexpr std::size_t kMaxRuleCount = 100;
constexpr auto kMethods = std::to_array<std::string_view>({"GET", "HEAD", "PUT", "POST", "DELETE"});

struct RuleList {
  const char* element_name;
  std::vector<std::string> CorsRule::* values;
};

constexpr auto kRuleLists = std::to_array<RuleList>({{"AllowedOrigin", &CorsRule::origins},
                                                     {"AllowedMethod", &CorsRule::methods},
                                                     {"AllowedHeader", &CorsRule::allowed_headers},
                                                     {"ExposeHeader", &CorsRule::exposed_headers}});

Status add_rule_element(CorsRule& rule, std::string_view name, const std::string& value) {
  const auto reject = [&](std::string_view reason) {
    return make_error(kInvalidRequest, fmt::format("{:.64} \"{:.64}\" {}", name, value, reason));
  };
  if (std::ranges::any_of(value, [](unsigned char byte) { return byte < ' ' || byte > '~'; }))
    return reject("is not printable ASCII");
  if (name == "ID") {
    rule.id = value;
    return absl::OkStatus();
  }
  if (name == "MaxAgeSeconds") {
    rule.max_age_seconds = http::parse_unsigned(value);
    return rule.max_age_seconds ? absl::OkStatus() : reject("is not a non-negative integer");
  }
  const auto* const list = std::ranges::find(kRuleLists, name, &RuleList::element_name);
  if (list == kRuleLists.end()) return make_error(kMalformedXml, fmt::format("a CORSRule has no element {:.64}", name));
  if (name == "AllowedMethod" && std::ranges::count(kMethods, value) == 0)
    return reject(fmt::format("is none of {}", fmt::join(kMethods, ", ")));
  if (std::ranges::count(value, '*') > 1) return reject("has more than one wildcard");
  (rule.*list->values).push_back(value);
  return absl::OkStatus();
}

bool matches_any_pattern(const std::vector<std::string>& patterns, std::string_view value) {
  const std::string text = http::to_lower_case(value);
  return std::ranges::any_of(patterns, [&](const std::string& original) {
    const std::string pattern = http::to_lower_case(original);
    const std::size_t wildcard = pattern.find('*');
    if (wildcard == std::string::npos) return pattern == text;
    return text.size() + 1 >= pattern.size() && text.starts_with(pattern.substr(0, wildcard)) &&
           text.ends_with(pattern.substr(wildcard + 1));
  });
}

bool allows_headers(const CorsRule& rule, std::string_view headers) {
  while (!headers.empty()) {
    const std::string_view name = http::trim_whitespace(http::consume_token(headers, ','));
    if (!name.empty() && !matches_any_pattern(rule.allowed_headers, name)) return false;
  }
  return true;
}

}  // namespace

Result<CorsRules> parse_cors_rules(std::string_view body) {
  const auto document = parse_xml(body, "CORSConfiguration");
  if (!document.ok()) return document.status();
  CorsRules rules;
  for (const pugi::xml_node element : document->document_element().children()) {
    if (std::string_view(element.name()) != "CORSRule" || rules.size() == kMaxRuleCount)
      return make_error(kMalformedXml,
                        fmt::format("CORSConfiguration may contain only up to {} CORSRule elements", kMaxRuleCount));
    CorsRule& rule = rules.emplace_back();
    for (const pugi::xml_node child : element.children()) {
      if (Status status = add_rule_element(rule, child.name(), child.child_value()); !status.ok()) return status;
    }
    if (rule.origins.empty() || rule.methods.empty())
      return make_error(kMalformedXml, "a CORSRule needs an AllowedOrigin and an AllowedMethod");
  }
  if (rules.empty()) return make_error(kMalformedXml, "CORSConfiguration has no CORSRule");
  return rules;
}

void add_cors_rules(XmlElement root, const CorsRules& rules) {
  for (const CorsRule& rule : rules) {
    XmlElement element = root.add_element("CORSRule");
    if (!rule.id.empty()) element.add_text("ID", rule.id);
    for (const auto& [name, values] : kRuleLists) {
      for (const std::string& value : rule.*values) element.add_text(name, value);
    }
    if (rule.max_age_seconds) element.add_number("MaxAgeSeconds", *rule.max_age_seconds);
  }
}

bool add_cors_fields(http::ResponseHead& head, const CorsRules& rules, const Request& request) {
  if (!rules.empty()) head.add_field("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method");
  const std::string_view origin = request.find_field("origin").value_or("");
  const std::string_view method =
      request.find_field("access-control-request-method").value_or(request.get_head().method);
  const std::string_view headers = request.find_field("access-control-request-headers").value_or("");
  const auto rule = std::ranges::find_if(rules, [&](const CorsRule& candidate) {
    return matches_any_pattern(candidate.origins, origin) && std::ranges::count(candidate.methods, method) > 0 &&
           allows_headers(candidate, headers);
  });
  if (rule == rules.end()) return false;
  const bool allows_all = std::ranges::count(rule->origins, "*") > 0;
  head.add_field("Access-Control-Allow-Origin", allows_all ? "*" : origin);
  if (!allows_all) head.add_field("Access-Control-Allow-Credentials", "true");
  head.add_field("Access-Control-Allow-Methods", fmt::to_string(fmt::join(rule->methods, ", ")));
  if (!headers.empty()) head.add_field("Access-Control-Allow-Headers", headers);
  if (!rule->exposed_headers.empty())
    head.add_field("Access-Control-Expose-Headers", fmt::to_string(fmt::join(rule->exposed_headers, ", ")));
  if (rule->max_age_seconds) head.add_field("Access-Control-Max-Age", std::to_string(*rule->max_age_seconds));
  return true;
}

}  // namespace tierq::s3
