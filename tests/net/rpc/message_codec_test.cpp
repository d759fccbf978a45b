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

// Other builds depend on these bytes.
TEST(MessageCodecTest, EncodingIsFixed) {
  EXPECT_EQ(encode_message(OldMessage{{{"a", OldCause::kLimit}}, 2}),
            Bytes("\1\0\0\0\6\1\0\0\0a\1\2\0\0\0\0\0\0\0", 19));
}

}  // namespace
}  // namespace tierq::rpc
