#include "server/s3/request/xml.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <boost/locale/utf.hpp>
#include <iterator>
#include <sstream>

#include "net/http/text.h"
#include "server/s3/request/error.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

// Like the root, these may have no children. Their whitespace is then indentation, whereas that of a key is its value.
constexpr std::array<std::string_view, 3> kOptionalContainers = {"Filter", "And", "TagSet"};

// No request has deeper elements.
constexpr int kMaxDepth = 8;

// These bound how long one document holds the event loop. A part has two tags for itself, its number, its ETag and
// each of five checksums.
constexpr std::size_t kMaxChildCount = 2 * kMaxPartCount;
constexpr std::size_t kMaxTagCount = 20 * kMaxPartCount;

// The list entries that are not children of the root.
constexpr auto kNestedListEntries =
    std::to_array<std::string_view>({"AllowedHeader", "AllowedMethod", "AllowedOrigin", "ExposeHeader", "Tag"});

// `name` is the text between '&' and ';'. pugixml would keep an unknown reference as text, and end the text at "&#0;".
bool append_reference(std::string& text, std::string_view name) {
  for (const auto& [entity, character] :
       {std::pair("amp", '&'), {"lt", '<'}, {"gt", '>'}, {"quot", '"'}, {"apos", '\''}}) {
    if (name != entity) continue;
    text += character;
    return true;
  }
  if (!name.starts_with('#')) return false;
  const bool is_hexadecimal = name.starts_with("#x");
  const std::uint64_t number =
      http::parse_unsigned(name.substr(is_hexadecimal ? 2 : 1), is_hexadecimal ? 16 : 10).value_or(0);
  namespace utf = boost::locale::utf;
  const auto code_point = static_cast<utf::code_point>(number);
  if (number == 0 || code_point != number || !utf::is_valid_codepoint(code_point)) return false;
  utf::utf_traits<char>::encode(code_point, std::back_inserter(text));
  return true;
}

bool append_unescaped(std::string& text, std::string_view escaped) {
  for (std::size_t start = 0; (start = escaped.find('&')) != std::string_view::npos;) {
    const std::size_t end = escaped.find(';', start);
    text += escaped.substr(0, start);
    if (end == std::string_view::npos || !append_reference(text, escaped.substr(start + 1, end - start - 1)))
      return false;
    escaped.remove_prefix(end + 1);
  }
  text += escaped;
  return true;
}

// Leaves `element` with either child elements or one text node, so that a caller cannot see a part of a value.
Status normalize_element(pugi::xml_node element, int depth) {  // NOLINT(misc-no-recursion): `depth` bounds it.
  const auto reject = [&](std::string_view reason) {
    return make_error(kMalformedXml, fmt::format("the element {:.64} {}", element.name(), reason));
  };
  if (depth > kMaxDepth) return reject("is nested too deeply");
  if (std::string_view(element.name()).find(':') != std::string_view::npos) return reject("has a namespace prefix");
  std::string text;
  absl::flat_hash_set<std::string_view> names;
  std::size_t child_count = 0;
  for (pugi::xml_node next = element.first_child(); next;) {
    const pugi::xml_node child = std::exchange(next, next.next_sibling());
    if (child.type() == pugi::node_element) {
      if (++child_count > kMaxChildCount) return reject(fmt::format("has more than {} children", kMaxChildCount));
      if (Status status = normalize_element(child, depth + 1); !status.ok()) return status;
      // Only the entries of a list may repeat.
      const bool is_list_entry = depth == 0
                                     ? child.first_child().type() == pugi::node_element
                                     : std::ranges::count(kNestedListEntries, std::string_view(child.name())) > 0;
      if (!names.insert(child.name()).second && !is_list_entry)
        return reject(fmt::format("has more than one {:.64}", child.name()));
      continue;
    }
    if (child.type() == pugi::node_cdata) {
      text += child.value();
    } else if (!append_unescaped(text, child.value())) {
      return reject("has an invalid entity or character reference");
    }
    element.remove_child(child);
  }
  const bool is_container =
      !names.empty() || depth == 0 || std::ranges::count(kOptionalContainers, std::string_view(element.name())) > 0;
  if (is_container && text.find_first_not_of(" \t\r\n") == std::string::npos) return absl::OkStatus();
  if (!names.empty()) return reject("has both text and child elements");
  if (!text.empty()) element.text().set(text.c_str());
  return absl::OkStatus();
}

}  // namespace

XmlElement& XmlElement::add_text(const char* name, std::string_view value) {
  XmlElement child = add_element(name);
  if (!value.empty()) child.set_text(value);
  return *this;
}

XmlElement& XmlElement::add_time(const char* name, Duration since_epoch) {
  // Whole seconds, so that the time equals the Last-Modified field.
  const absl::Time time = absl::FromUnixNanos(since_epoch.count());
  return add_text(name, absl::FormatTime("%Y-%m-%dT%H:%M:%S.000Z", time, absl::UTCTimeZone()));
}

std::string encode_unless_valid_xml(std::string_view text) {
  const auto is_forbidden = [](unsigned char byte) {
    return byte < ' ' && byte != '\t' && byte != '\n' && byte != '\r';
  };
  const bool is_valid = std::ranges::none_of(text, is_forbidden) && text.find("\uFFFE") == std::string_view::npos &&
                        text.find("\uFFFF") == std::string_view::npos;
  return is_valid ? std::string(text) : http::encode_path(text);
}

XmlWriter::XmlWriter(const char* root_name) : root_(document_.append_child(root_name)) {
  // Clients look for the elements of an error outside any namespace.
  if (std::string_view(root_name) != "Error") root_.set_attribute("xmlns", "http://s3.amazonaws.com/doc/2006-03-01/");
}

std::string XmlWriter::serialize() const {
  std::ostringstream output;
  output << kXmlDeclaration;
  document_.save(output, "", pugi::format_raw | pugi::format_no_declaration | pugi::format_no_empty_element_tags);
  // pugixml leaves carriage returns in text, and parsers would turn them into line feeds.
  return absl::StrReplaceAll(output.str(), {{"\r", "&#13;"}});
}

Result<pugi::xml_document> parse_xml(std::string_view text, const char* root_name) {
  pugi::xml_document document;
  if (text.find('\0') != std::string_view::npos) return make_error(kMalformedXml, "the body must be UTF-8 without NUL");
  if (std::cmp_greater(std::ranges::count(text, '<'), kMaxTagCount))
    return make_error(kMalformedXml, fmt::format("the body has more than {} tags", kMaxTagCount));
  // Clients do not escape carriage returns in keys, and a key may consist of whitespace.
  constexpr unsigned kOptions = pugi::parse_cdata | pugi::parse_ws_pcdata | pugi::parse_doctype;
  const pugi::xml_parse_result result = document.load_buffer(text.data(), text.size(), kOptions);
  if (!result) {
    return make_error(kMalformedXml, fmt::format("invalid XML at byte {}: {}", result.offset, result.description()));
  }
  if (std::string_view(document.document_element().name()) != root_name) {
    return make_error(kMalformedXml, fmt::format("the root element must be {}", root_name));
  }
  if (document.first_child() != document.last_child())
    return make_error(kMalformedXml, "the body must have one root element and no document type declaration");
  if (Status status = normalize_element(document.document_element(), 0); !status.ok()) return status;
  return document;
}

}  // namespace tierq::s3
