#include "server/s3/bucket/lifecycle.h"

#include <absl/time/time.h>

#include <algorithm>

#include "net/http/text.h"
#include "server/s3/object/object_date.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

constexpr std::size_t kMaxRuleCount = 100;
constexpr std::size_t kMaxIdSize = 255;
constexpr std::uint64_t kMaxDayCount = 36'500;  // Keeps the sum with a date within a `Duration`.

// As in Amazon S3, the end of the period is rounded up to midnight UTC.
bool has_period_ended(Duration start_time, std::uint64_t day_count, Duration now) {
  return std::chrono::ceil<std::chrono::days>(start_time) + std::chrono::days(day_count) <= now;
}

Status reject_element(pugi::xml_node element) {
  const std::string_view name = element.name();
  if (name.ends_with("Transition") || name == "NoncurrentVersionExpiration" || name == "ExpiredObjectDeleteMarker")
    return make_error(kNotImplemented,
                      fmt::format("{:.64} is not supported: there are no storage classes or versions", name));
  return make_error(kMalformedXml,
                    fmt::format("{:.64} may not contain \"{:.64}\" here", element.parent().name(), name));
}

Status parse_number(pugi::xml_node element, std::uint64_t min, std::uint64_t max,
                    std::optional<std::uint64_t>& number) {
  number = http::parse_unsigned(element.child_value());
  if (number && *number >= min && *number <= max) return absl::OkStatus();
  return make_error(kInvalidArgument, fmt::format("{} must be from {} to {}, not \"{:.64}\"", element.name(), min, max,
                                                  element.child_value()));
}

// A `Duration` ends in the year 2262. A later date is stored as its number of days below the maximum, and so is never
// due.
constexpr auto kLastStoredDate = std::chrono::floor<std::chrono::days>(Duration::max());
constexpr absl::CivilDay kFirstDay(1970, 1, 1);
constexpr absl::CivilDay kLastDay(9999, 12, 31);

Status parse_date(std::string_view text, std::optional<Duration>& date) {
  absl::Time time;
  // s3cmd sends a date without a time.
  const char* format = text.find('T') == std::string_view::npos ? "%E4Y-%m-%d" : absl::RFC3339_full;
  if (absl::ParseTime(format, std::string(text), &time, nullptr)) {
    const absl::CivilDay day = absl::ToCivilDay(time, absl::UTCTimeZone());
    if (day >= kFirstDay && day <= kLastDay && time == absl::FromCivil(day, absl::UTCTimeZone())) {
      const std::chrono::days day_count(day - kFirstDay);
      date = day_count <= kLastStoredDate ? day_count : Duration::max() - Duration(day_count.count());
      return absl::OkStatus();
    }
  }
  return make_error(kInvalidArgument, fmt::format("the Date \"{:.64}\" is not midnight UTC in ISO 8601", text));
}

std::string format_date(Duration date) {
  const std::int64_t day_count = date <= kLastStoredDate ? date / 24h : (Duration::max() - date).count();
  return absl::FormatCivilTime(kFirstDay + day_count) + "T00:00:00.000Z";
}

// An element that is not understood must fail, since the rule would otherwise delete more than it says.
Status parse_predicate(pugi::xml_node element, LifecycleRule& rule) {
  const std::string_view name = element.name();
  if (name == "ObjectSizeGreaterThan") return parse_number(element, 0, INT64_MAX, rule.size_greater_than);
  if (name == "ObjectSizeLessThan") return parse_number(element, 0, INT64_MAX, rule.size_less_than);
  if (name == "Prefix" && element.first_child().type() != pugi::node_element) {
    rule.prefix = element.child_value();
    return validate_key(rule.prefix, "prefix");
  }
  if (name != "Tag" || !element.child("Key")) return reject_element(element);
  for (const pugi::xml_node child : element.children()) {
    const std::string_view child_name = child.name();
    if (child.type() == pugi::node_element && child_name != "Key" && child_name != "Value")
      return reject_element(child);
  }
  rule.tags.push_back({element.child_value("Key"), element.child_value("Value")});
  return absl::OkStatus();
}

Status parse_filter(pugi::xml_node filter, LifecycleRule& rule) {
  rule.has_filter = true;
  if (filter.first_child() != filter.last_child())
    return make_error(kMalformedXml, "a Filter with several conditions needs And");
  Status status;
  for (const pugi::xml_node element : (filter.child("And") ? filter.child("And") : filter).children())
    status.Update(parse_predicate(element, rule));
  return status;
}

Status parse_rule_element(pugi::xml_node element, LifecycleRule& rule) {
  const std::string_view name = element.name();
  if (name == "ID" || name == "Status") return absl::OkStatus();
  if (name == "Prefix") return parse_predicate(element, rule);
  if (name == "Filter") return parse_filter(element, rule);
  if (name != "Expiration" && name != "AbortIncompleteMultipartUpload") return reject_element(element);
  const pugi::xml_node child = element.first_child();
  if (!child || child != element.last_child())
    return make_error(kMalformedXml, fmt::format("{} needs exactly one element", name));
  const std::string_view child_name = child.name();
  if (name == "Expiration" && child_name == "Days") return parse_number(child, 1, kMaxDayCount, rule.expiration_days);
  if (name == "Expiration" && child_name == "Date") return parse_date(child.child_value(), rule.expiration_date);
  if (name != "Expiration" && child_name == "DaysAfterInitiation")
    return parse_number(child, 1, kMaxDayCount, rule.abort_days);
  return reject_element(child);
}

bool is_valid_xml_text(std::string_view text) {
  return validate_key(text).ok() && encode_unless_valid_xml(text) == text;
}

// A response that returns the rule must be valid XML 1.0.
bool has_valid_text(const LifecycleRule& rule) {
  return is_valid_xml_text(rule.id) && is_valid_xml_text(rule.prefix) &&
         std::ranges::all_of(rule.tags, [](const Parameter& tag) {
           return is_valid_xml_text(tag.name) && is_valid_xml_text(tag.value);
         });
}

Result<LifecycleRule> parse_rule(pugi::xml_node element) {
  if (std::string_view(element.name()) != "Rule") return reject_element(element);
  const std::string_view state = element.child_value("Status");
  if (state != "Enabled" && state != "Disabled")
    return make_error(kMalformedXml, "a Rule needs the Status Enabled or Disabled");
  if (element.child("Prefix").empty() == element.child("Filter").empty())
    return make_error(kMalformedXml, "a Rule needs either a Filter or a Prefix; an empty one selects all objects");
  LifecycleRule rule{.id = element.child_value("ID"), .is_enabled = state == "Enabled"};
  for (const pugi::xml_node child : element.children()) {
    if (Status status = parse_rule_element(child, rule); !status.ok()) return status;
  }
  if (rule.id.size() > kMaxIdSize)
    return make_error(kInvalidArgument, fmt::format("a rule's ID exceeds {} bytes", kMaxIdSize));
  if (!has_valid_text(rule))
    return make_error(kInvalidArgument,
                      "a rule's ID, Prefix and Tag must be UTF-8 of at most 1024 bytes without control characters");
  if (!rule.expiration_days && !rule.expiration_date && !rule.abort_days)
    return make_error(kInvalidRequest, "a Rule needs Expiration or AbortIncompleteMultipartUpload");
  if (rule.abort_days && (!rule.tags.empty() || rule.size_greater_than || rule.size_less_than))
    return make_error(kInvalidRequest, "AbortIncompleteMultipartUpload can be filtered only by a prefix");
  return rule;
}

void add_filter(XmlElement element, const LifecycleRule& rule) {
  const std::size_t count = rule.tags.size() + (rule.prefix.empty() ? 0 : 1) + (rule.size_greater_than ? 1 : 0) +
                            (rule.size_less_than ? 1 : 0);
  if (rule.has_filter) element = element.add_element("Filter");
  if (count > 1) element = element.add_element("And");
  if (count == 0 || !rule.prefix.empty()) element.add_text("Prefix", rule.prefix);
  add_tag_elements(element, rule.tags);
  if (rule.size_greater_than) element.add_number("ObjectSizeGreaterThan", *rule.size_greater_than);
  if (rule.size_less_than) element.add_number("ObjectSizeLessThan", *rule.size_less_than);
}

}  // namespace

bool LifecycleRule::is_object_expired(const ObjectMetadata& object, Duration now) const {
  const Duration start_time = object.modification_time + get_clock_lag(object.fields);
  const bool is_due = expiration_days ? has_period_ended(start_time, *expiration_days, now)
                                      : expiration_date && *expiration_date <= now;
  if (!is_due || (size_greater_than && object.size <= *size_greater_than) ||
      (size_less_than && object.size >= *size_less_than))
    return false;
  const TagSet object_tags = get_object_tags(object.fields);
  return std::ranges::all_of(tags, [&](const Parameter& tag) {
    const auto object_tag = std::ranges::find(object_tags, tag.name, &Parameter::name);
    return object_tag != object_tags.end() && object_tag->value == tag.value;
  });
}

bool LifecycleRule::is_upload_expired(Duration creation_time, Duration now) const {
  return abort_days && has_period_ended(creation_time, *abort_days, now);
}

Result<std::vector<LifecycleRule>> parse_lifecycle_rules(std::string_view body) {
  const auto document = parse_xml(body, "LifecycleConfiguration");
  if (!document.ok()) return document.status();
  std::vector<LifecycleRule> rules;
  for (const pugi::xml_node element : document->document_element().children()) {
    if (rules.size() == kMaxRuleCount)
      return make_error(kInvalidRequest, fmt::format("there are more than {} rules", kMaxRuleCount));
    Result<LifecycleRule> rule = parse_rule(element);
    if (!rule.ok()) return rule.status();
    if (rule->id.empty()) rule->id = fmt::format("tierq-rule-{}", rules.size() + 1);
    if (std::ranges::count(rules, rule->id, &LifecycleRule::id) > 0)
      return make_error(kInvalidArgument, fmt::format("the rule ID \"{:.64}\" occurs twice", rule->id));
    rules.push_back(std::move(*rule));
  }
  if (rules.empty()) return make_error(kMalformedXml, "LifecycleConfiguration has no Rule");
  return rules;
}

void add_lifecycle_rules(XmlElement root, const std::vector<LifecycleRule>& rules) {
  for (const LifecycleRule& rule : rules) {
    XmlElement element = root.add_element("Rule");
    element.add_text("ID", rule.id).add_text("Status", rule.is_enabled ? "Enabled" : "Disabled");
    add_filter(element, rule);
    if (rule.expiration_days) element.add_element("Expiration").add_number("Days", *rule.expiration_days);
    if (rule.expiration_date) element.add_element("Expiration").add_text("Date", format_date(*rule.expiration_date));
    if (rule.abort_days)
      element.add_element("AbortIncompleteMultipartUpload").add_number("DaysAfterInitiation", *rule.abort_days);
  }
}

}  // namespace tierq::s3
