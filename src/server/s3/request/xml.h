#pragma once

#include <pugixml.hpp>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tierq::s3 {

// The start of every serialized document.
inline constexpr std::string_view kXmlDeclaration = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

// An element of an `XmlWriter`'s document. Values are escaped.
class XmlElement {
 public:
  explicit XmlElement(pugi::xml_node node) : node_(node) {}

  XmlElement add_element(const char* name) { return XmlElement(node_.append_child(name)); }
  void set_attribute(const char* name, const char* value) { node_.append_attribute(name) = value; }

  // These add a child element with text, and return this element.
  XmlElement& add_text(const char* name, std::string_view value);
  XmlElement& add_number(const char* name, std::uint64_t value) { return add_text(name, std::to_string(value)); }
  XmlElement& add_bool(const char* name, bool value) { return add_text(name, value ? "true" : "false"); }
  XmlElement& add_time(const char* name, Duration since_epoch);

  void set_text(std::string_view value) { node_.text().set(value.data(), value.size()); }

 private:
  pugi::xml_node node_;
};

// For a name that a response only echoes. Percent-encodes `text` if it has a character that XML 1.0 cannot hold.
std::string encode_unless_valid_xml(std::string_view text);

// A response document.
class XmlWriter {
 public:
  explicit XmlWriter(const char* root_name);

  XmlElement& get_root() { return root_; }
  [[nodiscard]] std::string serialize() const;

 private:
  pugi::xml_document document_;
  XmlElement root_;
};

// Parses a request body. Fails with MalformedXML unless its root element is `root_name`. Each element of the result has
// either child elements or its whole text in one node, however the body divides it among CDATA sections, references and
// comments.
Result<pugi::xml_document> parse_xml(std::string_view text, const char* root_name);

}  // namespace tierq::s3
