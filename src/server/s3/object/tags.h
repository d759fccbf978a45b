#pragma once

#include <vector>

#include "server/s3/request/request.h"
#include "server/s3/request/xml.h"

// The tags of an object or a bucket.
namespace tierq::s3 {

using TagSet = std::vector<Parameter>;  // In order of their keys.

inline constexpr std::size_t kMaxObjectTagCount = 10;
inline constexpr std::size_t kMaxBucketTagCount = 50;

// These fail with InvalidTag for tags beyond the limits. The first takes the value of x-amz-tagging.
Result<TagSet> parse_tagging_field(std::string_view query);
Result<TagSet> parse_tagging_document(std::string_view body, std::size_t max_count);

// Adds a Tag element for each of `tags`.
void add_tag_elements(XmlElement parent, const TagSet& tags);

// An object's tags are among its stored fields.
bool is_tag_field(const Parameter& field);
TagSet get_object_tags(const std::vector<Parameter>& fields);
void set_object_tags(std::vector<Parameter>& fields, const TagSet& tags);

}  // namespace tierq::s3
