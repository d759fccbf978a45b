#pragma once

#include <algorithm>

#include "base/plain_codec.h"

// The encoding of messages, which may differ between the two ends of a connection (docs/architecture.md has the rule).
// It is that of base/plain_codec.h, except that the length of every struct is known: a nested one is preceded by it. A
// reader skips the fields that it does not know, and keeps the defaults of those that are absent.
namespace tierq::wire {

enum class DecodeResult : std::uint8_t {
  kOk,
  kUnknownEnumValue,  // Of an enum without a `kUnrecognized` enumerator, which would stand for such values.
  kMalformed,
};

namespace detail {

template <typename T>
concept StructType = std::is_aggregate_v<T> && !std::ranges::range<T> && !std::same_as<T, SharedView>;

// Contains no struct and no enum, and so is encoded as in storage.
template <typename T>
concept PlainType = std::is_arithmetic_v<T> || DurationType<T> || std::same_as<T, SharedView> ||
                    std::is_arithmetic_v<std::ranges::range_value_t<T>>;

// A shorter struct's length takes one byte. Any other's is this byte and then 32 bits.
inline constexpr std::uint8_t kLongLength = 255;

template <typename T>
std::size_t get_value_size(const T& value);

template <typename T>
std::size_t get_body_size(const T& body) {
  if constexpr (StructType<T>) {
    std::size_t size = 0;
    boost::pfr::for_each_field(body, [&](const auto& field) { size += get_value_size(field); });
    return size;
  } else {
    return get_value_size(body);
  }
}

template <typename T>
std::size_t get_value_size(const T& value) {
  if constexpr (PlainType<T> || std::is_enum_v<T>) {
    return get_encoded_size(value);
  } else if constexpr (OptionalType<T>) {
    return 1 + (value ? get_value_size(*value) : 0);
  } else if constexpr (std::ranges::range<T>) {
    std::size_t size = SequenceType<T> ? sizeof(std::uint32_t) : 0;
    for (const auto& element : value) size += get_value_size(element);
    return size;
  } else {
    const std::size_t size = get_body_size(value);
    return size + 1 + (size < kLongLength ? 0 : sizeof(std::uint32_t));
  }
}

// Writes to memory whose size the functions above have computed.
struct MessageWriter {
  void operator()(const void* data, std::size_t size) {
    std::memcpy(position, data, size);
    position += size;
  }

  template <typename T>
  void write_body(const T& body) {
    if constexpr (StructType<T>) {
      boost::pfr::for_each_field(body, [this](const auto& field) { this->write_value(field); });
    } else {
      write_value(body);
    }
  }

  template <typename T>
  void write_value(const T& value) {
    if constexpr (std::same_as<T, SharedView>) {
      write_value(static_cast<std::uint32_t>(value.get_size()));
      if (&value == omitted_view) {
        omitted_position = position;
      } else if (!value.bytes.empty()) {
        (*this)(value.bytes.data(), value.bytes.size());
      }
    } else if constexpr (PlainType<T> || std::is_enum_v<T>) {
      visit_encoding(value, *this);
    } else if constexpr (OptionalType<T>) {
      write_value(value.has_value());
      if (value) write_value(*value);
    } else if constexpr (std::ranges::range<T>) {
      if constexpr (SequenceType<T>) write_value(static_cast<std::uint32_t>(value.size()));
      for (const auto& element : value) write_value(element);
    } else {
      char* fields = ++position;
      write_body(value);
      write_length(fields);
    }
  }

  // One byte before `fields` is reserved.
  void write_length(char* fields) {
    const auto size = static_cast<std::uint32_t>(position - fields);
    fields[-1] = static_cast<char>(std::min<std::uint32_t>(size, kLongLength));
    if (size < kLongLength) return;
    std::memmove(fields + sizeof(size), fields, size);
    std::memcpy(fields, &size, sizeof(size));
    position += sizeof(size);
  }

  char* position;
  const SharedView* omitted_view;
  char* omitted_position = nullptr;
};

// The methods return false on an error, and advance `input`.
struct MessageReader {
  template <typename T>
  bool read_fields(std::string_view input, T& value) {
    bool is_valid = true;
    boost::pfr::for_each_field(
        value, [&](auto& field) { is_valid = is_valid && (input.empty() || this->read_value(input, field)); });
    return is_valid;
  }

  template <typename T>
  bool read_enum(std::string_view& input, T& value) {
    std::make_unsigned_t<std::underlying_type_t<T>> number = 0;
    if (!consume_plain(input, number)) return false;
    if (number <= static_cast<decltype(number)>(T::kMaxValue)) {
      value = static_cast<T>(number);
    } else if constexpr (requires { T::kUnrecognized; }) {
      value = T::kUnrecognized;
    } else {
      has_unknown_enum_value = true;
    }
    return true;
  }

  template <typename T>
  bool read_value(std::string_view& input, T& value) {
    std::uint32_t size = 0;
    if constexpr (PlainType<T>) {
      return consume_plain(input, value);
    } else if constexpr (std::is_enum_v<T>) {
      return read_enum(input, value);
    } else if constexpr (OptionalType<T>) {
      bool is_present = false;
      value.reset();  // The field's default may have a value.
      return consume_plain(input, is_present) && (!is_present || read_value(input, value.emplace()));
    } else if constexpr (SequenceType<T>) {
      if (!consume_plain(input, size) || size > input.size()) return false;
      while (size > 0 && read_value(input, value.emplace_back())) --size;
      return size == 0;
    } else if constexpr (std::ranges::range<T>) {
      return std::ranges::all_of(value, [&](auto& element) { return this->read_value(input, element); });
    } else {
      std::uint8_t short_size = 0;
      if (!consume_plain(input, short_size)) return false;
      size = short_size;
      if ((size == kLongLength && !consume_plain(input, size)) || size > input.size()) return false;
      const std::string_view fields = input.substr(0, size);
      input.remove_prefix(size);
      return read_fields(fields, value);
    }
  }

  bool has_unknown_enum_value = false;
};

}  // namespace detail

// Appends the encoding of `body` to `output`. If `omitted_view` points to a direct field of `body`, its bytes are left
// out, and the result is their offset in `output`. Otherwise the result is 0.
template <typename T>
std::size_t append_message(Bytes& output, const T& body, const SharedView* omitted_view = nullptr) {
  const std::size_t offset = output.size();
  output.resize(offset + detail::get_body_size(body) - (omitted_view == nullptr ? 0 : omitted_view->bytes.size()));
  detail::MessageWriter writer{output.data() + offset, omitted_view};
  writer.write_body(body);
  return writer.omitted_position == nullptr ? 0 : writer.omitted_position - output.data();
}

// `body` must be default-constructed.
template <typename T>
[[nodiscard]] DecodeResult decode_message(std::string_view input, T& body) {
  detail::MessageReader reader;
  if constexpr (detail::StructType<T>) {
    if (!reader.read_fields(input, body)) return DecodeResult::kMalformed;
  } else {
    if (!reader.read_value(input, body) || !input.empty()) return DecodeResult::kMalformed;
  }
  return reader.has_unknown_enum_value ? DecodeResult::kUnknownEnumValue : DecodeResult::kOk;
}

}  // namespace tierq::wire
