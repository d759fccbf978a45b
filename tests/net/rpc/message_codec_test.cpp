#include "net/rpc/frame.h"

#include <gmock/gmock.h>

namespace tierq::rpc {
namespace {

enum class OldCause : std::uint8_t { kUnrecognized, kLimit, kMaxValue = kLimit };
enum class NewCause : std::uint8_t { kUnrecognized, kLimit, kQuota, kMaxValue = kQuota };

struct OldItem {
  std::string name;
  OldCause cause{};
};

struct NewItem {
  std::string name;
  NewCause cause{};
  std::vector<OldItem> children;
  std::optional<std::uint32_t> rank = 5;
};

struct OldMessage {
  std::vector<OldItem> items;
  std::uint64_t epoch = 0;
};

struct NewMessage {
  std::vector<NewItem> items;
  std::uint64_t epoch = 0;
  Duration timeout = 3s;
};

template <typename T>
Bytes encode_message(const T& body) {
  Bytes encoded;
  append_message(encoded, body);
  return encoded;
}

template <typename Target, typename Source>
Target convert_message(const Source& source) {
  Target target;
  EXPECT_EQ(decode_message(encode_message(source), target), DecodeResult::kOk);
  return target;
}

// The names' lengths take an item's encoding across the limit of the short length.
TEST(MessageCodecTest, OldReaderSkipsAddedFields) {
  for (std::size_t length = 0; length < 300; ++length) {
    const std::string name(length, 'n');
    const NewMessage sent{{{name, NewCause::kLimit, {{name}}}, {"last", NewCause::kQuota}}, 42, 1s};
    const OldMessage expected{{{name, OldCause::kLimit}, {"last", OldCause::kUnrecognized}}, 42};
    ASSERT_EQ(wire::encode(convert_message<OldMessage>(sent)), wire::encode(expected));
    ASSERT_EQ(wire::encode(convert_message<NewMessage>(sent)), wire::encode(sent));
  }
}

TEST(MessageCodecTest, NewReaderKeepsTheDefaultsOfAbsentFields) {
  const OldMessage sent{{{"first", OldCause::kLimit}, {"last"}}, 42};
  const NewMessage expected{{{"first", NewCause::kLimit}, {"last"}}, 42};
  EXPECT_EQ(wire::encode(convert_message<NewMessage>(sent)), wire::encode(expected));
}

TEST(MessageCodecTest, RefusesAMessageThatEndsInsideAField) {
  const Bytes encoded = encode_message(OldMessage{{{"first"}}, 42});
  for (std::size_t size = 1; size < encoded.size(); ++size) {
    OldMessage message;
    const bool is_field_boundary = size == encoded.size() - sizeof(message.epoch);
    EXPECT_EQ(decode_message(encoded.substr(0, size), message),
              is_field_boundary ? DecodeResult::kOk : DecodeResult::kMalformed);
  }
}

// Structs of a fixed size have a reader of their own, which must yield to the general one.
struct OldPoint {
  std::uint16_t row = 0;
};

struct NewPoint {
  std::uint16_t row = 0;
  std::uint16_t column = 7;
};

template <typename Point, typename Cause = OldCause>
struct Marker {
  bool is_visible = false;
  Point point;
  Cause cause{};
};

template <typename Element>
struct List {
  std::vector<Element> elements;
  std::uint64_t epoch = 0;
};

TEST(MessageCodecTest, AFixedSizeStructCanGrow) {
  const List<Marker<NewPoint, NewCause>> new_list{{{true, {1, 2}, NewCause::kLimit}, {false, {3, 4}, NewCause::kQuota}},
                                                  42};
  const List<Marker<OldPoint>> old_list{{{true, {1}, OldCause::kLimit}, {false, {3}}}, 42};
  EXPECT_EQ(wire::encode(convert_message<List<Marker<OldPoint>>>(new_list)), wire::encode(old_list));
  const List<Marker<NewPoint>> with_defaults{{{true, {1, 7}, OldCause::kLimit}, {false, {3, 7}}}, 42};
  EXPECT_EQ(wire::encode(convert_message<List<Marker<NewPoint>>>(old_list)), wire::encode(with_defaults));
  const List<Marker<NewPoint>> without_quota{{{true, {1, 2}, OldCause::kLimit}, {false, {3, 4}}}, 42};
  EXPECT_EQ(wire::encode(convert_message<List<Marker<NewPoint>>>(new_list)), wire::encode(without_quota));
}

TEST(MessageCodecTest, RefusesAMalformedFixedSizeStruct) {
  const auto decode_list = [](std::string_view encoded) {
    List<Marker<NewPoint>> list;
    return decode_message(encoded, list);
  };
  Bytes encoded = encode_message(List<Marker<NewPoint>>{{{true, {1, 2}}}, 42});
  // The bytes after a truncated view are valid, so a reader that ignored its end would succeed.
  for (std::size_t size = 1; size < encoded.size() - sizeof(std::uint64_t); ++size)
    EXPECT_EQ(decode_list({encoded.data(), size}), DecodeResult::kMalformed) << size;
  constexpr std::size_t kBooleanOffset = 5;
  ASSERT_EQ(encoded[kBooleanOffset], 1);
  encoded[kBooleanOffset] = 2;
  EXPECT_EQ(decode_list(encoded), DecodeResult::kMalformed);
}

// Other builds depend on these bytes.
TEST(MessageCodecTest, EncodingIsFixed) {
  EXPECT_EQ(encode_message(OldMessage{{{"a", OldCause::kLimit}}, 2}),
            Bytes("\1\0\0\0\6\1\0\0\0a\1\2\0\0\0\0\0\0\0", 19));
}

}  // namespace
}  // namespace tierq::rpc
