#pragma once

#include <algorithm>
#include <utility>

#include "base/plain_codec.h"

// The encoding of messages, which may differ between the two ends of a connection (docs/developers/architecture.md has
// the rule). It is that of base/plain_codec.h, except that the length of every struct is known: a nested one is
// preceded by it. A reader skips the fields that it does not know, and keeps the defaults of those that are absent.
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
inline constexpr auto kFieldIndexes = std::make_index_sequence<boost::pfr::tuple_size_v<T>>();

// The size of every value of `T`, or 0 if it varies or a struct in it has a long length.
template <typename T>
consteval std::size_t get_fixed_size() {
  if constexpr (std::is_arithmetic_v<T> || std::is_enum_v<T> || DurationType<T>) {
    return sizeof(T);
  } else if constexpr (StructType<T>) {
    return []<std::size_t... Indexes>(std::index_sequence<Indexes...>) -> std::size_t {
      const bool is_fixed = ((get_fixed_size<boost::pfr::tuple_element_t<Indexes, T>>() > 0) && ...);
      const auto size = (std::size_t{0} + ... + get_fixed_size<boost::pfr::tuple_element_t<Indexes, T>>());
      return is_fixed && size < kLongLength ? size + 1 : 0;
    }(kFieldIndexes<T>);
  } else {
    return 0;
  }
}

// The functions below pass their position by value, and inline the code of each field into that of its struct. A
// position in memory would be loaded and stored for every field, because the bytes that are copied may alias it.

template <typename T, std::size_t... Indexes>
std::size_t get_fields_size(const T& value, std::index_sequence<Indexes...> /*indexes*/);

template <typename T>
[[gnu::always_inline]] inline std::size_t get_value_size(const T& value) {
  if constexpr (get_fixed_size<T>() > 0) {
    return get_fixed_size<T>();
  } else if constexpr (PlainType<T>) {
    return get_encoded_size(value);
  } else if constexpr (OptionalType<T>) {
    return 1 + (value ? get_value_size(*value) : 0);
  } else if constexpr (std::ranges::range<T>) {
    std::size_t size = SequenceType<T> ? sizeof(std::uint32_t) : 0;
    for (const auto& element : value) size += get_value_size(element);
    return size;
  } else {
    const std::size_t size = get_fields_size(value, kFieldIndexes<T>);
    return size + 1 + (size < kLongLength ? 0 : sizeof(std::uint32_t));
  }
}

template <typename T, std::size_t... Indexes>
std::size_t get_fields_size(const T& value, std::index_sequence<Indexes...> /*indexes*/) {
  return (std::size_t{0} + ... + get_value_size(boost::pfr::get<Indexes>(value)));
}

// Writes to memory whose size the functions above have computed. The methods return the end of what they wrote.
struct MessageWriter {
  template <typename T, std::size_t... Indexes>
  char* write_fields(char* position, const T& value, std::index_sequence<Indexes...> /*indexes*/) {
    ((position = write_value(position, boost::pfr::get<Indexes>(value))), ...);
    return position;
  }

  template <typename T>
  [[gnu::always_inline]] char* write_value(char* position, const T& value) {
    if constexpr (std::same_as<T, SharedView>) {
      position = write_value(position, static_cast<std::uint32_t>(value.get_size()));
      if (&value == omitted_view) return omitted_position = position;
      return std::copy(value.bytes.begin(), value.bytes.end(), position);
    } else if constexpr (PlainType<T> || std::is_enum_v<T>) {
      return write_plain(position, value);
    } else if constexpr (OptionalType<T>) {
      position = write_value(position, value.has_value());
      return value ? write_value(position, *value) : position;
    } else if constexpr (std::ranges::range<T>) {
      if constexpr (SequenceType<T>) position = write_value(position, static_cast<std::uint32_t>(value.size()));
      for (const auto& element : value) position = write_value(position, element);
      return position;
    } else {
      return write_length(position + 1, write_fields(position + 1, value, kFieldIndexes<T>));
    }
  }

  // One byte before `fields` is reserved.
  static char* write_length(char* fields, char* end) {
    const auto size = static_cast<std::uint32_t>(end - fields);
    fields[-1] = static_cast<char>(std::min<std::uint32_t>(size, kLongLength));
    if (size < kLongLength) [[likely]]
      return end;
    std::memmove(fields + sizeof(size), fields, size);
    std::memcpy(fields, &size, sizeof(size));
    return end + sizeof(size);
  }

  const SharedView* omitted_view = nullptr;
  char* omitted_position = nullptr;
};

// The methods return false on an error. Those that take `input` by reference advance it.
struct MessageReader {
  template <typename T, std::size_t... Indexes>
  bool read_fields([[maybe_unused]] std::string_view input, T& value, std::index_sequence<Indexes...> /*indexes*/) {
    return ((input.empty() || read_value(input, boost::pfr::get<Indexes>(value))) && ...);
  }

  // Reads `get_fixed_size<T>()` bytes without checking the bounds of each field. Returns false if they are invalid or a
  // struct in them has another length, as when another release has written it. `read_value` then decides.
  template <typename T>
  [[gnu::always_inline]] static bool read_fixed_value(const char*& position, T& value) {
    if constexpr (StructType<T>) {
      return static_cast<std::uint8_t>(*position++) == get_fixed_size<T>() - 1 &&
             read_fixed_fields(position, value, kFieldIndexes<T>);
    } else {
      std::string_view input(std::exchange(position, position + sizeof(T)), sizeof(T));
      return consume_plain(input, value);
    }
  }

  template <typename T, std::size_t... Indexes>
  [[gnu::always_inline]] static bool read_fixed_fields([[maybe_unused]] const char*& position, T& value,
                                                       std::index_sequence<Indexes...> /*indexes*/) {
    return (read_fixed_value(position, boost::pfr::get<Indexes>(value)) && ...);
  }

  template <typename T>
  [[gnu::always_inline]] bool read_enum(std::string_view& input, T& value) {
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
  [[gnu::always_inline]] bool read_value(std::string_view& input, T& value) {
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
      if constexpr (constexpr std::size_t kSize = get_fixed_size<T>(); kSize > 0) {
        if (const char* position = input.data(); input.size() >= kSize && read_fixed_value(position, value))
            [[likely]] {
          input.remove_prefix(kSize);
          return true;
        }
      }
      std::uint8_t short_size = 0;
      if (!consume_plain(input, short_size)) return false;
      size = short_size;
      if ((size == kLongLength && !consume_plain(input, size)) || size > input.size()) return false;
      const std::string_view fields(input.data(), size);
      input.remove_prefix(size);
      return read_fields(fields, value, kFieldIndexes<T>);
    }
  }

  bool has_unknown_enum_value = false;
};

}  // namespace detail

// The size of the encoding of `body`.
template <typename T>
std::size_t get_message_size(const T& body) {
  if constexpr (detail::StructType<T>) {
    return detail::get_fields_size(body, detail::kFieldIndexes<T>);
  } else {
    return detail::get_value_size(body);
  }
}

// Writes the encoding of `body` to `output`, which must have room for it. If `omitted_view` points to a direct field of
// `body`, its bytes are left out, and the result is their position. Otherwise the result is null.
template <typename T>
char* write_message(char* output, const T& body, const SharedView* omitted_view = nullptr) {
  detail::MessageWriter writer{omitted_view};
  if constexpr (detail::StructType<T>) {
    writer.write_fields(output, body, detail::kFieldIndexes<T>);
  } else {
    writer.write_value(output, body);
  }
  return writer.omitted_position;
}

// Like `write_message`, but appends to `output`, and returns an offset in it or 0.
template <typename T>
std::size_t append_message(Bytes& output, const T& body, const SharedView* omitted_view = nullptr) {
  const std::size_t offset = output.size();
  output.resize(offset + get_message_size(body) - (omitted_view == nullptr ? 0 : omitted_view->bytes.size()));
  const char* omitted_position = write_message(output.data() + offset, body, omitted_view);
  return omitted_position == nullptr ? 0 : omitted_position - output.data();
}

// `body` must be default-constructed.
template <typename T>
[[nodiscard]] DecodeResult decode_message(std::string_view input, T& body) {
  detail::MessageReader reader;
  if constexpr (detail::StructType<T>) {
    if (!reader.read_fields(input, body, detail::kFieldIndexes<T>)) return DecodeResult::kMalformed;
  } else {
    if (!reader.read_value(input, body) || !input.empty()) return DecodeResult::kMalformed;
  }
  return reader.has_unknown_enum_value ? DecodeResult::kUnknownEnumValue : DecodeResult::kOk;
}

}  // namespace tierq::wire
