#include "cli/config/setting_visitors.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/config/files.h"
#include "cli/config/role_config.h"
#include "runtime/tcp/address.h"
#include "scheduling/registry/policies.h"

namespace tierq::config {
namespace {

std::pair<std::string_view, std::string_view> split_key(std::string_view key) {
  const std::size_t dot = key.find('.');
  if (dot == std::string_view::npos) return {"", key};
  return {key.substr(0, dot), key.substr(dot + 1)};
}

void read_address(const Field& field, std::string& value) {
  if (!field.read_string(value)) return;
  if (const Status status = parse_address(value).status(); !status.ok()) field.reject(get_message(status));
}

}  // namespace

Field SettingReader::find_field(std::string_view key) const {
  const auto [section, name] = split_key(key);
  return section.empty() ? root_.get(name) : root_.get(section).get(name);
}

void SettingReader::visit_path(std::string_view key, std::string& value) const {
  const Field field = find_field(key);
  const bool was_set = !value.empty();  // By stored settings, which an empty path unsets.
  if (!field.read_string(value) || (value.empty() && was_set)) return;
  if (value.empty()) field.reject("expected a path");
  value = base_directory_ / value;
}

void SettingReader::visit_policy(std::string_view key, std::string& value) const {
  const Field field = find_field(key);
  if (!field.read_string(value)) return;
  // The values of parameters keep their case, because units such as "MiB" depend on it.
  bool is_in_value = false;
  for (char& character : value) {
    if (character == '=' || character == ',') is_in_value = character == '=';
    if (!is_in_value) character = absl::ascii_tolower(character);
  }
  if (const Status status = make_policy(value).status(); !status.ok()) field.reject(get_message(status));
}

void SettingReader::visit_address(std::string_view key, std::string& value) const {
  read_address(find_field(key), value);
}

void SettingReader::visit_addresses(std::string_view key, std::vector<std::string>& values) const {
  const Field field = find_field(key).require();
  for (const Field& element : field.get_elements()) read_address(element, values.emplace_back());
  if (values.empty()) field.reject("expected at least one address");
}

void SettingReader::visit_endpoints(std::string_view key, std::vector<std::string>& values, bool has_tls) const {
  const std::string_view scheme = has_tls ? "https://" : "http://";
  const auto parse_endpoint = [&](std::string_view text) -> Result<std::string> {
    if (text.starts_with(scheme)) text = text.substr(scheme.size(), text.find_last_not_of('/') + 1 - scheme.size());
    if (text.find("://") != std::string_view::npos) {
      return absl::InvalidArgumentError(fmt::format("expected HOST:PORT or {}HOST:PORT, because [{}_tls] is {}", scheme,
                                                    key, has_tls ? "set" : "not set"));
    }
    if (Status status = parse_address(std::string(text)).status(); !status.ok()) return status;
    return std::string(text);
  };
  const Field field = find_field(key).require();
  for (const Field& element : field.get_elements()) element.read_parsed(values.emplace_back(), parse_endpoint);
  if (values.empty()) field.reject("expected at least one address");
}

void SettingReader::visit_host_names(std::string_view key, std::vector<std::string>& values) const {
  const Field field = find_field(key);
  if (field.is_present()) values.clear();
  for (const Field& element : field.get_elements()) {
    std::string& name = values.emplace_back();
    element.read_string(name);
    const auto is_valid = [](char character) {
      return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_';
    };
    if (name.empty() || name.starts_with('.') || !std::ranges::all_of(name, is_valid))
      element.reject("expected a DNS name without a scheme, a port or a wildcard");
  }
}

void SettingReader::visit_secret_file(std::string_view key, std::string& path, std::string& secret) const {
  const Field field = find_field(key);
  visit_path(key, path);
  if (!field.is_string()) return;
  const Result<std::string> contents = load_secret_file(path);
  if (contents.ok()) {
    secret = *contents;
  } else {
    field.reject(get_message(contents.status()));
  }
}

void SettingReader::visit_tls_files(const std::string& section, TlsFiles& files) const {
  if (!find_field(section).is_present()) return;
  visit_tls_paths(*this, section, files);
  if (!files.certificate_file.empty() && !files.key_file.empty()) check_certificate(section, files);
}

void SettingReader::check_certificate(const std::string& section, const TlsFiles& files) const {
  const Status status = check_certificate_files(files);
  if (!status.ok()) find_field(section).reject(get_message(status));
}

void SettingWriter::visit_addresses(std::string_view key, std::vector<std::string> values) {
  for (std::string& value : values) value = quote_toml_string(value);
  add_line(key, fmt::format("[{}]", fmt::join(values, ", ")));
}

std::string SettingWriter::get_text() const {
  std::string text;
  for (const auto& [name, lines] : sections_) {
    if (!text.empty()) text += '\n';
    text += name.empty() ? lines : fmt::format("[{}]\n{}", name, lines);
  }
  return text + tables_;
}

void SettingWriter::add_line(std::string_view key, std::string_view value) {
  values_[std::string(key)] = value;
  const auto [section, name] = split_key(key);
  sections_[std::string(section)] += fmt::format("{} = {}\n", name, value);
}

}  // namespace tierq::config
