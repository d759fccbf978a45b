#include "server/s3/object/tags.h"

#include <algorithm>

#include "net/http/text.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

constexpr ErrorType kInvalidTag{400, "InvalidTag"};
constexpr std::string_view kTagFieldPrefix = "x-tierq-tag-";
constexpr std::size_t kMaxKeyLength = 128;
constexpr std::size_t kMaxValueLength = 256;

// The longest ASCII tags fit. An object's tags share its record with the other stored fields.
constexpr std::size_t kMaxMeanTagSize = kMaxKeyLength + kMaxValueLength;

std::size_t count_characters(std::string_view text) {
  return std::ranges::count_if(text, [](unsigned char byte) { return (byte & 0xc0U) != 0x80U; });
}

Result<TagSet> validate_tags(TagSet tags, std::size_t max_count) {
  if (tags.size() > max_count)
    return make_error(kInvalidTag, fmt::format("there are {} tags; the limit is {}", tags.size(), max_count));
  std::size_t total_size = 0;
  for (const auto& [key, value] : tags) {
    if (key.empty() || count_characters(key) > kMaxKeyLength || count_characters(value) > kMaxValueLength) {
      return make_error(kInvalidTag,
                        fmt::format("the tag \"{:.64}\" needs a key of 1 to {} characters and a value of at most {}",
                                    key, kMaxKeyLength, kMaxValueLength));
    }
    for (const std::string_view text : {key, value}) {
      if (!validate_key(text).ok() || encode_unless_valid_xml(text) != text)
        return make_error(kInvalidTag, fmt::format("the tag \"{:.64}\" must be UTF-8 without control characters", key));
    }
    total_size += key.size() + value.size();
  }
  if (total_size > max_count * kMaxMeanTagSize) {
    return make_error(kInvalidTag,
                      fmt::format("the tags have {} bytes; the limit is {}", total_size, max_count * kMaxMeanTagSize));
  }
  std::ranges::sort(tags, {}, &Parameter::name);
  if (const auto tag = std::ranges::adjacent_find(tags, {}, &Parameter::name); tag != tags.end())
    return make_error(kInvalidTag, fmt::format("the tag key \"{:.64}\" occurs twice", tag->name));
  return tags;
}

}  // namespace

Result<TagSet> parse_tagging_field(std::string_view query) {
  TagSet tags;
  while (!query.empty()) {
    std::string_view pair = http::consume_token(query, '&');
    std::optional<std::string> key = http::decode_query_component(http::consume_token(pair, '='));
    std::optional<std::string> value = http::decode_query_component(pair);
    if (!key || !value) return make_error(kInvalidArgument, "x-amz-tagging has an invalid percent escape");
    tags.push_back({std::move(*key), std::move(*value)});
  }
  return validate_tags(std::move(tags), kMaxObjectTagCount);
}

Result<TagSet> parse_tagging_document(std::string_view body, std::size_t max_count) {
  const auto document = parse_xml(body, "Tagging");
  if (!document.ok()) return document.status();
  const pugi::xml_node tag_set = document->document_element().child("TagSet");
  if (!tag_set) return make_error(kMalformedXml, "Tagging has no TagSet");
  TagSet tags;
  for (const pugi::xml_node tag : tag_set.children()) {
    if (std::string_view(tag.name()) != "Tag" || !tag.child("Key") || !tag.child("Value"))
      return make_error(kMalformedXml, "a TagSet may contain only Tag elements with a Key and a Value");
    tags.push_back({tag.child_value("Key"), tag.child_value("Value")});
  }
  return validate_tags(std::move(tags), max_count);
}

void add_tag_elements(XmlElement parent, const TagSet& tags) {
  for (const auto& [key, value] : tags) parent.add_element("Tag").add_text("Key", key).add_text("Value", value);
}

bool is_tag_field(const Parameter& field) { return field.name.starts_with(kTagFieldPrefix); }

TagSet get_object_tags(const std::vector<Parameter>& fields) {
  TagSet tags;
  for (const Parameter& field : fields) {
    if (is_tag_field(field)) tags.push_back({field.name.substr(kTagFieldPrefix.size()), field.value});
  }
  return tags;
}

void set_object_tags(std::vector<Parameter>& fields, const TagSet& tags) {
  std::erase_if(fields, is_tag_field);
  for (const auto& [key, value] : tags) fields.push_back({std::string(kTagFieldPrefix) + key, value});
}

}  // namespace tierq::s3
