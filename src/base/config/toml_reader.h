#pragma once

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <concepts>
#include <filesystem>
#include <functional>
#include <initializer_list>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"

namespace tierq::config {

inline constexpr std::size_t kMaxTomlSize = 8 * kMiB;

// One value of a TOML document, or the absence of one. It is valid during the call of the `DocumentReader` only.
//
// A `read_*` method assigns `output` and returns true if the value is present and valid. Otherwise `output` keeps its
// default, and an invalid value is recorded as the document's error, so a reader needs no error handling of its own:
//
//   root.get("cluster").get("nodes").require().read_integer(config.node_count, 9, 1000);
class Field {
 public:
  struct Document;

  Field(Document& document, const void* node, std::string path, std::uint32_t line)
      : document_(&document), node_(node), path_(std::move(path)), line_(line) {}

  // The value of `key` in this table. Absent if this table is absent. Marks `key` as known.
  [[nodiscard]] Field get(std::string_view key) const;

  // The elements of an array or an array of tables, and the entries of a table in file order. Empty if absent.
  [[nodiscard]] std::vector<Field> get_elements() const;
  [[nodiscard]] std::vector<std::pair<std::string, Field>> get_entries() const;

  [[nodiscard]] bool is_present() const { return node_ != nullptr; }
  [[nodiscard]] bool is_string() const;
  [[nodiscard]] bool is_array() const;

  // Records an error if the value is absent.
  Field require() const;  // NOLINT(modernize-use-nodiscard): the result is for chaining only.

  // Records the error "FILE:LINE: KEY = VALUE: reason". Returns false.
  bool reject(std::string_view reason) const;  // NOLINT(modernize-use-nodiscard)

  // "FILE:LINE: KEY = VALUE", for errors that are found after the document has been read.
  [[nodiscard]] std::string describe() const;

  bool read_bool(bool& output) const;
  bool read_string(std::string& output) const;
  bool read_duration(Duration& output, Duration minimum = Duration::zero(), Duration maximum = Duration::max()) const;
  bool read_size(std::uint64_t& output) const;
  bool read_bandwidth(std::uint64_t& output) const;

  // Accepts an integer or a finite float. Bounds are inclusive.
  bool read_number(double& output, double minimum = 0, double maximum = std::numeric_limits<double>::max()) const;

  // The inclusive bounds are narrowed to the range of `T`.
  template <std::integral T>
  bool read_integer(T& output, std::int64_t minimum = 0, std::int64_t maximum = INT64_MAX) const {
    if (std::cmp_greater(maximum, std::numeric_limits<T>::max())) maximum = std::numeric_limits<T>::max();
    if (std::cmp_less(minimum, std::numeric_limits<T>::min())) minimum = std::numeric_limits<T>::min();
    std::int64_t value = 0;
    if (!read_int64(value, minimum, maximum)) return false;
    output = static_cast<T>(value);
    return true;
  }

  // Converts a string with `parse`, a function from std::string_view to a Result.
  template <typename T, typename Parser>
  bool read_parsed(T& output, Parser parse) const {
    std::string text;
    if (!read_string(text)) return false;
    auto result = parse(std::string_view(text));
    if (!result.ok()) return reject(get_message(result.status()));
    output = std::move(*result);
    return true;
  }

  template <typename T>
  bool read_choice(T& output, std::initializer_list<std::pair<std::string_view, T>> choices) const {
    return read_parsed(output, [&](std::string_view text) -> Result<T> {
      std::string names;
      for (const auto& [name, value] : choices) {
        if (boost::algorithm::iequals(name, text)) return value;
        names.append(names.empty() ? "" : ", ").append(name);
      }
      return absl::InvalidArgumentError("expected one of: " + names);
    });
  }

 private:
  bool read_int64(std::int64_t& output, std::int64_t minimum, std::int64_t maximum) const;

  Document* document_;
  const void* node_;  // A toml::node, which cannot be forward-declared because its namespace depends on the version.
  std::string path_;
  std::uint32_t line_;  // Of the enclosing table if the value is absent.
};

using DocumentReader = std::function<void(const Field& root)>;

// Parses a document and calls `reader` once. Fails with a syntax error, else with the first invalid value, else with
// the first key that `reader` never asked for, else with the first missing key.
Status read_toml_text(std::string_view text, const std::string& file_name, const DocumentReader& reader);
Status read_toml_file(const std::filesystem::path& path, const DocumentReader& reader);

// Returns `text` as a TOML string literal.
std::string quote_toml_string(std::string_view text);

}  // namespace tierq::config
