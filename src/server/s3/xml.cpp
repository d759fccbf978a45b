#include "server/s3/xml.h"

#include <absl/strings/str_replace.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <sstream>

#include "server/s3/error.h"

namespace tierq::s3 {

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

XmlWriter::XmlWriter(const char* root_name) : root_(document_.append_child(root_name)) {
  // Clients look for the elements of an error outside any namespace.
  if (std::string_view(root_name) != "Error") root_.set_attribute("xmlns", "http://s3.amazonaws.com/doc/2006-03-01/");
}

std::string XmlWriter::serialize() const {
  std::ostringstream output;
  output << R"(<?xml version="1.0" encoding="UTF-8"?>)" << '\n';
  document_.save(output, "", pugi::format_raw | pugi::format_no_declaration | pugi::format_no_empty_element_tags);
  // pugixml leaves carriage returns in text, and parsers would turn them into line feeds.
  return absl::StrReplaceAll(output.str(), {{"\r", "&#13;"}});
}

Result<pugi::xml_document> parse_xml(std::string_view text, const char* root_name) {
  pugi::xml_document document;
  // Clients do not escape carriage returns in keys, and a key may consist of whitespace.
  constexpr unsigned kOptions = (pugi::parse_default | pugi::parse_ws_pcdata_single) & ~pugi::parse_eol;
  const pugi::xml_parse_result result = document.load_buffer(text.data(), text.size(), kOptions);
  if (!result) {
    return make_error(kMalformedXml, fmt::format("invalid XML at byte {}: {}", result.offset, result.description()));
  }
  if (std::string_view(document.document_element().name()) != root_name) {
    return make_error(kMalformedXml, fmt::format("the root element must be {}", root_name));
  }
  return document;
}

}  // namespace tierq::s3
