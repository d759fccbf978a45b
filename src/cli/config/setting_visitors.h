#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <map>

#include "base/config/toml_reader.h"
#include "base/config/units.h"
#include "runtime/tls/tls_files.h"

// Each file's settings are listed once, in a function that is called with either visitor. A key is "name" or
// "section.name".
namespace tierq::config {

void visit_tls_paths(auto& visitor, const std::string& section, auto& files) {
  for (const auto& [name, path] : {std::pair(".ca_file", &files.ca_file),
                                   {".certificate_file", &files.certificate_file},
                                   {".key_file", &files.key_file}}) {
    visitor.require_key(section + name);
    visitor.visit_path(section + name, *path);
  }
}

class SettingReader {
 public:
  SettingReader(Field root, std::filesystem::path base_directory)
      : root_(std::move(root)), base_directory_(std::move(base_directory)) {}

  void require_key(std::string_view key) const { find_field(key).require(); }
  void forbid_key(std::string_view key, std::string_view reason) const {
    check_value(key, !find_field(key).is_present(), reason);
  }
  void check_value(std::string_view key, bool is_valid, std::string_view reason) const {
    if (!is_valid) find_field(key).reject(reason);
  }

  template <typename T>
  void visit_integer(std::string_view key, T& value, std::int64_t minimum, std::int64_t maximum = INT64_MAX) const {
    find_field(key).read_integer(value, minimum, maximum);
  }
  // For an integer whose default is 0. The writer omits a 0, so a release that lacks the key can read the file.
  void visit_optional_count(std::string_view key, std::uint32_t& value, std::int64_t maximum) const {
    visit_integer(key, value, 0, maximum);
  }
  void visit_bool(std::string_view key, bool& value) const { find_field(key).read_bool(value); }
  void visit_string(std::string_view key, std::string& value) const { find_field(key).read_string(value); }
  void visit_size(std::string_view key, std::uint64_t& value) const { find_field(key).read_size(value); }
  void visit_bandwidth(std::string_view key, std::uint64_t& value) const { find_field(key).read_bandwidth(value); }
  void visit_duration(std::string_view key, Duration& value, Duration minimum) const {
    find_field(key).read_duration(value, minimum);
  }
  void visit_path(std::string_view key, std::string& value) const;
  void visit_policy(std::string_view key, std::string& value) const;
  void visit_address(std::string_view key, std::string& value) const;
  // Like `visit_addresses`, but also takes URLs with the scheme that `has_tls` implies, and removes that.
  void visit_endpoints(std::string_view key, std::vector<std::string>& values, bool has_tls) const;
  void visit_addresses(std::string_view key, std::vector<std::string>& values) const;
  void visit_host_names(std::string_view key, std::vector<std::string>& values) const;
  void visit_secret_file(std::string_view key, std::string& path, std::string& secret) const;
  void visit_tls_files(const std::string& section, TlsFiles& files) const;
  void check_certificate(const std::string& section, const TlsFiles& files) const;

  // Calls `visit_table(visitor, element)` for each table of the array `key`, if that is one.
  template <typename T>
  void visit_tables(std::string_view key, std::vector<T>& elements, auto visit_table) const {
    const Field field = find_field(key);
    if (!field.is_array()) return;
    for (const Field& table : field.get_elements()) {
      const SettingReader reader(table, base_directory_);
      visit_table(reader, elements.emplace_back());
    }
    if (elements.empty()) field.reject("expected at least one table");
  }

  [[nodiscard]] Field find_field(std::string_view key) const;

 private:
  Field root_;
  std::filesystem::path base_directory_;
};

class SettingWriter {
 public:
  void require_key(std::string_view /*key*/) {}
  void forbid_key(std::string_view /*key*/, std::string_view /*reason*/) {}
  void check_value(std::string_view /*key*/, bool /*is_valid*/, std::string_view /*reason*/) {}

  template <typename T>
  void visit_integer(std::string_view key, T value, std::int64_t /*minimum*/, std::int64_t /*maximum*/ = 0) {
    add_line(key, std::to_string(value));
  }
  void visit_optional_count(std::string_view key, std::uint32_t value, std::int64_t maximum) {
    if (value != 0) visit_integer(key, value, 0, maximum);
  }
  void visit_bool(std::string_view key, bool value) { add_line(key, value ? "true" : "false"); }
  void visit_string(std::string_view key, const std::string& value) {
    if (!value.empty()) add_line(key, quote_toml_string(value));
  }
  void visit_size(std::string_view key, std::uint64_t value) { visit_string(key, format_size(value)); }
  void visit_bandwidth(std::string_view key, std::uint64_t value) { visit_string(key, format_size(value) + "/s"); }
  void visit_duration(std::string_view key, Duration value, Duration /*minimum*/) {
    visit_string(key, format_duration(value));
  }
  void visit_path(std::string_view key, const std::string& value) { visit_string(key, value); }
  void visit_policy(std::string_view key, const std::string& value) { visit_string(key, value); }
  void visit_address(std::string_view key, const std::string& value) { visit_string(key, value); }
  void visit_addresses(std::string_view key, std::vector<std::string> values);
  void visit_endpoints(std::string_view key, const std::vector<std::string>& values, bool /*has_tls*/) {
    visit_addresses(key, values);
  }
  void visit_host_names(std::string_view key, const std::vector<std::string>& values) {
    if (!values.empty()) visit_addresses(key, values);
  }
  void visit_secret_file(std::string_view key, const std::string& path, const std::string& /*secret*/) {
    visit_string(key, path);
  }
  void visit_tls_files(const std::string& section, const TlsFiles& files) { visit_tls_paths(*this, section, files); }
  void check_certificate(const std::string& /*section*/, const TlsFiles& /*files*/) {}

  template <typename T>
  void visit_tables(std::string_view key, std::vector<T>& elements, auto visit_table) {
    for (T& element : elements) {
      SettingWriter writer;
      visit_table(writer, element);
      tables_ += fmt::format("\n[[{}]]\n{}", key, writer.get_text());
    }
  }

  [[nodiscard]] std::string get_text() const;
  [[nodiscard]] const std::map<std::string, std::string>& get_values() const { return values_; }

 private:
  void add_line(std::string_view key, std::string_view value);

  std::map<std::string, std::string> sections_;  // The top level has the empty name, so it comes first.
  std::map<std::string, std::string> values_;    // By key.
  std::string tables_;
};

}  // namespace tierq::config
