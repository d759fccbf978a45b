#include "base/config/toml_reader.h"

#include <fmt/format.h>
#include <toml++/toml.h>

#include <map>
#include <set>
#include <sstream>

#include "base/config/files.h"
#include "base/config/units.h"

namespace tierq::config {

struct Field::Document {
  std::string file_name;
  std::map<const toml::table*, std::set<std::string, std::less<>>> known_keys;
  Status invalid_value;
  Status missing_key;
};

namespace {

// toml++ limits the nesting of values but not of dotted keys, and destroys tables recursively.
constexpr std::ptrdiff_t kMaxDotsPerLine = 1000;

const toml::node* to_node(const void* node) { return static_cast<const toml::node*>(node); }

template <typename T>
auto* cast_node(const void* node) {
  return node == nullptr ? nullptr : to_node(node)->as<T>();
}

std::string join_path(const std::string& parent, std::string_view key) {
  return parent.empty() ? std::string(key) : fmt::format("{}.{}", parent, key);
}

std::string format_value(const toml::node& node) {
  std::ostringstream stream;
  stream << toml::toml_formatter(
      node, toml::format_flags::allow_unicode_strings | toml::format_flags::relaxed_float_precision);
  return stream.str();
}

// Returns the first key, in this value or below, that no reader asked for.
Status find_unknown_key(Field::Document& document, const toml::node& node, const std::string& path) {
  Status status;
  if (const toml::array* array = node.as_array()) {
    for (std::size_t index = 0; index < array->size() && status.ok(); ++index) {
      status = find_unknown_key(document, (*array)[index], fmt::format("{}[{}]", path, index));
    }
  } else if (const toml::table* table = node.as_table()) {
    const auto& known_keys = document.known_keys[table];
    for (const auto& [key, value] : *table) {
      const std::string key_path = join_path(path, key.str());
      if (!known_keys.contains(key.str())) {
        return absl::InvalidArgumentError(fmt::format("{}:{}: unknown key {}; expected one of: {}", document.file_name,
                                                      key.source().begin.line, key_path, fmt::join(known_keys, ", ")));
      }
      status = find_unknown_key(document, value, key_path);
      if (!status.ok()) break;
    }
  }
  return status;
}

Status check_key_nesting(std::string_view text, const std::string& file_name) {
  std::size_t line = 1;
  std::ptrdiff_t dot_count = 0;
  for (const char character : text) {
    if (character == '\n') {
      ++line;
      dot_count = 0;
    } else if (character == '.' && ++dot_count > kMaxDotsPerLine) {
      return absl::InvalidArgumentError(
          fmt::format("{}:{}: a line may contain at most {} dots", file_name, line, kMaxDotsPerLine));
    }
  }
  return absl::OkStatus();
}

}  // namespace

Field Field::get(std::string_view key) const {
  const toml::table* table = cast_node<toml::table>(node_);
  const toml::node* child = nullptr;
  if (table != nullptr) {
    document_->known_keys[table].emplace(key);
    child = table->get(key);
  } else if (is_present()) {
    reject("expected a table");
  }
  return {*document_, child, join_path(path_, key), child != nullptr ? child->source().begin.line : line_};
}

std::vector<Field> Field::get_elements() const {
  std::vector<Field> elements;
  if (const toml::array* array = cast_node<toml::array>(node_)) {
    for (const toml::node& element : *array) {
      elements.emplace_back(*document_, &element, fmt::format("{}[{}]", path_, elements.size()),
                            element.source().begin.line);
    }
  } else if (is_present()) {
    reject(to_node(node_)->is_table() ? fmt::format("expected an array of tables, written [[{}]]", path_)
                                      : "expected an array");
  }
  return elements;
}

std::vector<std::pair<std::string, Field>> Field::get_entries() const {
  std::vector<std::pair<std::string, Field>> entries;
  if (const toml::table* table = cast_node<toml::table>(node_)) {
    for (const auto& entry : *table) entries.emplace_back(entry.first.str(), get(entry.first.str()));
  } else if (is_present()) {
    reject("expected a table");
  }
  std::ranges::sort(entries, [](const auto& left, const auto& right) {
    return to_node(left.second.node_)->source().begin < to_node(right.second.node_)->source().begin;
  });
  return entries;
}

bool Field::is_array() const { return cast_node<toml::array>(node_) != nullptr; }

bool Field::is_string() const { return cast_node<std::string>(node_) != nullptr; }

Field Field::require() const {
  if (!is_present()) reject("this key is required");
  return *this;
}

bool Field::reject(std::string_view reason) const {
  (is_present() ? document_->invalid_value : document_->missing_key)
      .Update(absl::InvalidArgumentError(fmt::format("{}: {}", describe(), reason)));
  return false;
}

std::string Field::describe() const {
  constexpr std::size_t kMaxValueLength = 80;
  std::string description = fmt::format("{}:{}: {}", document_->file_name, line_, path_);
  if (!is_present() || to_node(node_)->is_table() || to_node(node_)->is_array_of_tables()) return description;
  const std::string value = format_value(*to_node(node_));
  return description + " = " + value.substr(0, kMaxValueLength) + (value.size() > kMaxValueLength ? "..." : "");
}

bool Field::read_bool(bool& output) const {
  const auto* value = cast_node<bool>(node_);
  if (value == nullptr) return is_present() && reject("expected true or false");
  output = value->get();
  return true;
}

bool Field::read_string(std::string& output) const {
  const auto* value = cast_node<std::string>(node_);
  if (value == nullptr) return is_present() && reject("expected a string in quotes");
  output = value->get();
  return true;
}

bool Field::read_duration(Duration& output, Duration minimum, Duration maximum) const {
  const auto parse = [&](std::string_view text) -> Result<Duration> {
    Result<Duration> value = parse_signed_duration(text);
    if (value.ok() && *value < minimum) {
      return absl::InvalidArgumentError("expected at least " + format_duration(minimum));
    }
    if (value.ok() && *value > maximum) {
      return absl::InvalidArgumentError("expected at most " + format_duration(maximum));
    }
    return value;
  };
  // For a bare number, the parser's error names the missing unit.
  return is_string() ? read_parsed(output, parse) : is_present() && reject(get_message(parse("").status()));
}

bool Field::read_size(std::uint64_t& output) const {
  return is_string() ? read_parsed(output, parse_size) : is_present() && reject(get_message(parse_size("").status()));
}

bool Field::read_bandwidth(std::uint64_t& output) const {
  if (!is_string()) return is_present() && reject(get_message(parse_bandwidth("").status()));
  return read_parsed(output, [](std::string_view text) -> Result<std::uint64_t> {
    // Outside these bounds, the time of an I/O overflows or rounds to zero.
    Result<std::uint64_t> bandwidth = parse_bandwidth(text);
    if (!bandwidth.ok() || (*bandwidth >= 10'000 && *bandwidth <= 1000 * kGiB)) return bandwidth;
    return absl::InvalidArgumentError("expected a bandwidth from 10kB/s to 1000GiB/s");
  });
}

bool Field::read_number(double& output, double minimum, double maximum) const {
  if (!is_present()) return false;
  const std::optional<double> value = to_node(node_)->is_number() ? to_node(node_)->value<double>() : std::nullopt;
  if (value && *value >= minimum && *value <= maximum) {
    output = *value;
    return true;
  }
  return reject(maximum == std::numeric_limits<double>::max()
                    ? fmt::format("expected a finite number of at least {}", minimum)
                    : fmt::format("expected a number from {} to {}", minimum, maximum));
}

bool Field::read_int64(std::int64_t& output, std::int64_t minimum, std::int64_t maximum) const {
  if (!is_present()) return false;
  const auto* value = cast_node<std::int64_t>(node_);
  if (value != nullptr && value->get() >= minimum && value->get() <= maximum) {
    output = value->get();
    return true;
  }
  return reject(maximum == INT64_MAX ? fmt::format("expected an integer of at least {}", minimum)
                                     : fmt::format("expected an integer from {} to {}", minimum, maximum));
}

Status read_toml_text(std::string_view text, const std::string& file_name, const DocumentReader& reader) {
  if (Status status = check_key_nesting(text, file_name); !status.ok()) return status;
  toml::table root;
  try {
    root = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(
        fmt::format("{}:{}: {}", file_name, error.source().begin.line, error.description()));
  }
  Field::Document document{.file_name = file_name};
  reader(Field(document, static_cast<const toml::node*>(&root), "", 1));
  Status status = document.invalid_value;
  status.Update(find_unknown_key(document, root, ""));
  status.Update(document.missing_key);
  return status;
}

Status read_toml_file(const std::filesystem::path& path, const DocumentReader& reader) {
  const Result<std::string> text = read_file(path, kMaxTomlSize);
  return text.ok() ? read_toml_text(*text, path.string(), reader) : text.status();
}

std::string quote_toml_string(std::string_view text) { return format_value(toml::value<std::string>(text)); }

}  // namespace tierq::config
