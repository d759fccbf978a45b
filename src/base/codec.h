#pragma once

#include "base/message_codec.h"
#include "base/plain_codec.h"

// The encoding of stored values. A value has the plain encoding unless it uses a field that storage format 4 has added.
// It is then `kExtensibleTag` and the message encoding, in which structs can grow (docs/developers/storage-format.md).
namespace tierq::wire {
namespace detail {

// An arbitrary number. A plain value starts with it only if its first field is a random 64-bit id that equals it.
inline constexpr std::uint64_t kExtensibleTag = 0xf4c1'7a5e'd93b'86e2;

template <typename T>
consteval bool contains_marker() {
  if constexpr (std::same_as<T, Format4Marker>) {
    return true;
  } else if constexpr (PlainType<T> || std::is_enum_v<T>) {
    return false;
  } else if constexpr (OptionalType<T> || std::ranges::range<T>) {
    return contains_marker<typename T::value_type>();
  } else {
    return []<std::size_t... Indexes>(std::index_sequence<Indexes...>) {
      return (contains_marker<boost::pfr::tuple_element_t<Indexes, T>>() || ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

// Compares values that need not have an `operator==`.
template <typename T>
bool has_same_encoding(const T& left, const T& right) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) return left == right;
  Bytes left_bytes;
  Bytes right_bytes;
  append_message(left_bytes, left);
  append_message(right_bytes, right);
  return left_bytes == right_bytes;
}

}  // namespace detail

// Whether a field after a `Format4Marker`, at any depth of `value`, differs from its default.
template <typename T>
bool needs_format4(const T& value) {
  if constexpr (!detail::contains_marker<T>() || std::same_as<T, Format4Marker>) {
    return false;
  } else if constexpr (detail::OptionalType<T>) {
    return value && needs_format4(*value);
  } else if constexpr (std::ranges::range<T>) {
    return std::ranges::any_of(value, [](const auto& element) { return needs_format4(element); });
  } else {
    const T defaults{};
    bool is_added = false;
    const auto check_field = [&]<typename Field>(const Field& field, const Field& default_field) {
      if (is_added) return !detail::has_same_encoding(field, default_field);
      is_added = std::same_as<Field, Format4Marker>;
      return needs_format4(field);
    };
    return [&]<std::size_t... Indexes>(std::index_sequence<Indexes...>) {
      return (check_field(boost::pfr::get<Indexes>(value), boost::pfr::get<Indexes>(defaults)) || ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

// Appends the encoding of `value` to `output`.
template <typename T>
void append_encoded(Bytes& output, const T& value) {
  if constexpr (detail::contains_marker<T>()) {
    if (needs_format4(value)) {
      Bytes message;
      append_message(message, value);
      append_plain(output, detail::kExtensibleTag);
      append_plain(output, message);
      return;
    }
  }
  append_plain(output, value);
}

// Decodes `value`, which must be default-constructed, from the front of `input` and advances `input`. Returns false if
// the input is malformed.
template <typename T>
[[nodiscard]] bool consume_encoded(std::string_view& input, T& value) {
  if constexpr (detail::contains_marker<T>()) {
    std::string_view rest = input;
    if (std::uint64_t tag = 0; consume_plain(rest, tag) && tag == detail::kExtensibleTag) {
      input = rest;
      SharedView message;
      return consume_plain(input, message) && decode_message(message.bytes, value) == DecodeResult::kOk;
    }
  }
  return consume_plain(input, value);
}

template <typename T>
Bytes encode(const T& value) {
  Bytes output;
  append_encoded(output, value);
  return output;
}

// Returns no value if `input` is malformed or has trailing bytes.
template <typename T>
std::optional<T> decode(std::string_view input) {
  std::optional<T> value = T{};
  if (!consume_encoded(input, *value) || !input.empty()) value.reset();
  return value;
}

}  // namespace tierq::wire
