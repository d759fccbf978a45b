#include "server/s3/browser/cors.h"

#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "net/http/text.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

constexpr std::size_t kMaxRuleCount = 100;

// Anyone can send a preflight, and chooses its number of header names. Each name is compared with each pattern, so the
// sum of the compared patterns' stored sizes is bounded.
constexpr std::size_t kMaxComparedSize = 64 * kKiB;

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

bool matches_pattern(std::string_view pattern, std::string_view text) {
  const auto is_equal = [](std::string_view left, std::string_view right) {
    return absl::EqualsIgnoreCase({left.data(), left.size()}, {right.data(), right.size()});
  };
  const std::size_t wildcard = pattern.find('*');
  if (wildcard == std::string_view::npos) return is_equal(pattern, text);
  const std::string_view suffix = pattern.substr(wildcard + 1);
  return text.size() + 1 >= pattern.size() && is_equal(pattern.substr(0, wildcard), text.substr(0, wildcard)) &&
         is_equal(suffix, text.substr(text.size() - suffix.size()));
}

// Matches one request against a bucket's rules. Nothing matches once it has compared `kMaxComparedSize`.
class RuleMatcher {
 public:
  RuleMatcher(std::string_view origin, std::string_view method, std::string_view headers)
      : origin_(origin), method_(method) {
    while (!headers.empty()) {
      const std::string_view name = http::trim_whitespace(http::consume_token(headers, ','));
      if (!name.empty()) header_names_.push_back(name);
    }
  }

  bool matches_rule(const CorsRule& rule) {
    return matches_any_pattern(rule.origins, origin_) && std::ranges::count(rule.methods, method_) > 0 &&
           std::ranges::all_of(header_names_,
                               [&](std::string_view name) { return matches_any_pattern(rule.allowed_headers, name); });
  }

 private:
  bool matches_any_pattern(const std::vector<std::string>& patterns, std::string_view text) {
    for (const std::string& pattern : patterns) {
      compared_size_ += sizeof(std::uint32_t) + pattern.size();
      if (compared_size_ > kMaxComparedSize) return false;
      if (matches_pattern(pattern, text)) return true;
    }
    return false;
  }

  std::string_view origin_;
  std::string_view method_;
  std::vector<std::string_view> header_names_;
  std::size_t compared_size_ = 0;
};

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
  RuleMatcher matcher(origin, method, headers);
  const auto rule =
      std::ranges::find_if(rules, [&](const CorsRule& candidate) { return matcher.matches_rule(candidate); });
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
