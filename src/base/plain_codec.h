#pragma once

#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <compare>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <optional>
#include <ranges>
#include <string_view>
#include <type_traits>

#include "base/shared_view.h"
#include "base/types.h"

// The plain binary encoding. An aggregate's declaration is its schema: the fields are encoded in
// order, without tags. Numbers are fixed-width little-endian, sequences have a 32-bit length, optionals a presence
// byte. An enum needs a `kMaxValue` enumerator, which bounds the values that decode. A `SharedView` is encoded like a
// string, and decodes as a view of the input.
namespace tierq::wire {

// As a field of a stored struct: the fields after it were added by storage format 4. The plain encoding omits them, and
// base/codec.h selects another one if they are used. Set them only once `ClusterMap::has_format4`.
struct Format4Marker {
  friend auto operator<=>(Format4Marker, Format4Marker) = default;
};

namespace detail {

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept DurationType = std::same_as<T, std::chrono::duration<typename T::rep, typename T::period>>;

template <typename T>
concept OptionalType = std::same_as<T, std::optional<typename T::value_type>>;

template <typename T>
concept SequenceType = requires(T sequence) { sequence.emplace_back(); };

// Passes the fields of the aggregate `value` to `visit`, up to its `Format4Marker`.
template <typename T, typename Visitor>
void visit_plain_fields(T& value, const Visitor& visit) {
  bool is_added = false;
  boost::pfr::for_each_field(value, [&]<typename Field>(Field& field) {
    if constexpr (std::same_as<std::remove_const_t<Field>, Format4Marker>) {
      is_added = true;
    } else if (!is_added) {
      visit(field);
    }
  });
}

// Passes each part of the encoding of `value` to `consume(const void* data, std::size_t size)`.
template <typename T, typename Consumer>
void visit_encoding(const T& value, Consumer& consume) {
  if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T> || DurationType<T>) {
    consume(&value, sizeof(value));
  } else if constexpr (std::same_as<T, std::string>) {
    visit_encoding(static_cast<std::uint32_t>(value.size()), consume);
    consume(value.data(), value.size());
  } else if constexpr (std::same_as<T, SharedView>) {
    visit_encoding(static_cast<std::uint32_t>(value.bytes.size()), consume);
    if (!value.bytes.empty()) consume(value.bytes.data(), value.bytes.size());
  } else if constexpr (OptionalType<T>) {
    visit_encoding(value.has_value(), consume);
    if (value) visit_encoding(*value, consume);
  } else if constexpr (std::ranges::range<T>) {
    if constexpr (SequenceType<T>) visit_encoding(static_cast<std::uint32_t>(value.size()), consume);
    for (const auto& element : value) visit_encoding(element, consume);
  } else {
    visit_plain_fields(value, [&](const auto& field) { visit_encoding(field, consume); });
  }
}

inline void assign_bytes(SharedView& value, std::string_view bytes) { value = SharedView{bytes}; }

inline void assign_bytes(std::string& value, std::string_view bytes) {
  value.clear();
  if (!bytes.empty()) value.append(bytes);
}

}  // namespace detail

template <typename T>
std::size_t get_encoded_size(const T& value) {
  std::size_t total_size = 0;
  auto add_size = [&](const void* /*data*/, std::size_t size) { total_size += size; };
  detail::visit_encoding(value, add_size);
  return total_size;
}

// Writes the encoding of `value` to `output`, which must have room for it. Returns its end.
template <typename T>
char* write_plain(char* output, const T& value) {
  auto copy_part = [&](const void* data, std::size_t size) {
    std::memcpy(output, data, size);
    output += size;
  };
  detail::visit_encoding(value, copy_part);
  return output;
}

// Appends the encoding of `value` to `output`.
template <typename T>
void append_plain(Bytes& output, const T& value) {
  const std::size_t offset = output.size();
  output.resize(offset + get_encoded_size(value));
  write_plain(output.data() + offset, value);
}

// Decodes `value`, which must be default-constructed, from the front of `input` and advances `input`. Returns false if
// the input is malformed.
template <typename T>
[[nodiscard]] bool consume_plain(std::string_view& input, T& value) {
  if constexpr (std::same_as<T, bool>) {
    std::uint8_t byte = 0;
    if (!consume_plain(input, byte) || byte > 1) return false;
    value = byte == 1;
    return true;
  } else if constexpr (std::is_enum_v<T>) {
    std::make_unsigned_t<std::underlying_type_t<T>> number = 0;
    if (!consume_plain(input, number) || number > static_cast<decltype(number)>(T::kMaxValue)) return false;
    value = static_cast<T>(number);
    return true;
  } else if constexpr (std::is_arithmetic_v<T> || detail::DurationType<T>) {
    if (input.size() < sizeof(value)) return false;
    std::memcpy(&value, input.data(), sizeof(value));
    input.remove_prefix(sizeof(value));
    return true;
  } else if constexpr (std::same_as<T, std::string> || std::same_as<T, SharedView>) {
    std::uint32_t size = 0;
    if (!consume_plain(input, size) || size > input.size()) return false;
    detail::assign_bytes(value, {input.data(), size});
    input.remove_prefix(size);
    return true;
  } else if constexpr (detail::OptionalType<T>) {
    bool present = false;
    value.reset();  // The field's default may have a value.
    return consume_plain(input, present) && (!present || consume_plain(input, value.emplace()));
  } else if constexpr (detail::SequenceType<T>) {
    std::uint32_t size = 0;
    if (!consume_plain(input, size) || size > input.size()) return false;
    for (std::uint32_t index = 0; index < size; ++index) {
      if (!consume_plain(input, value.emplace_back())) return false;
    }
    return true;
  } else {
    bool valid = true;
    const auto consume_part = [&](auto& part) { valid = valid && consume_plain(input, part); };
    if constexpr (std::ranges::range<T>) {
      for (auto& element : value) consume_part(element);
    } else {
      detail::visit_plain_fields(value, consume_part);
    }
    return valid;
  }
}

}  // namespace tierq::wire
