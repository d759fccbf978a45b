#pragma once

#include <optional>
#include <vector>

#include "server/s3/object/tags.h"
#include "server/s3/schema.h"

// The lifecycle rules of a bucket. The structures are stored. Times are durations since the Unix epoch.
namespace tierq::s3 {

struct LifecycleRule {
  // These require that the key has `prefix`.
  [[nodiscard]] bool is_object_expired(const ObjectMetadata& object, Duration now) const;
  [[nodiscard]] bool is_upload_expired(Duration creation_time, Duration now) const;

  std::string id;
  bool is_enabled = false;
  bool has_filter = false;  // Otherwise the client has put the prefix in the rule itself.
  std::string prefix;
  TagSet tags;
  std::optional<std::uint64_t> size_greater_than;
  std::optional<std::uint64_t> size_less_than;
  std::optional<std::uint64_t> expiration_days;
  std::optional<Duration> expiration_date;
  std::optional<std::uint64_t> abort_days;
};

// The next listing of a pass over the rules.
struct LifecycleCursor {
  std::uint32_t step = 0;  // Each rule has one for its objects, and then one for its uploads.
  Bytes next_key;          // Empty at the start of a step.
};

struct Lifecycle {
  std::vector<LifecycleRule> rules;
  Duration rule_time{};                   // The time at which the latest pass evaluates the rules.
  std::optional<LifecycleCursor> cursor;  // Set while a pass is unfinished.
};

// Fails with NotImplemented for transitions, and for actions on versions.
Result<std::vector<LifecycleRule>> parse_lifecycle_rules(std::string_view body);
void add_lifecycle_rules(XmlElement root, const std::vector<LifecycleRule>& rules);

}  // namespace tierq::s3
