#include "base/codec.h"

#include <gtest/gtest.h>

#include <array>
#include <vector>

#include "base/random.h"

namespace tierq::wire {
namespace {

using namespace std::string_view_literals;

struct Part {
  std::string name;
  std::optional<std::uint16_t> port;

  friend bool operator==(const Part&, const Part&) = default;
};

struct Message {
  bool flag = false;
  Tier tier = Tier::kGold;
  std::int64_t offset = 0;
  Duration delay{};
  std::array<std::uint8_t, 2> pair{};
  std::vector<Part> parts;

  friend bool operator==(const Message&, const Message&) = default;
};

Message make_message() { return {true, Tier::kBronze, -5, 3ms, {1, 2}, {{Bytes("a\0b"sv), 80}, {"", std::nullopt}}}; }

TEST(CodecTest, RoundTripsEveryKindOfField) { EXPECT_EQ(decode<Message>(encode(make_message())), make_message()); }

TEST(CodecTest, EncodingIsStable) { EXPECT_EQ(encode(Part{"xy", 0x0102}), "\2\0\0\0xy\1\2\1"sv); }

TEST(CodecTest, RejectsEveryTruncationAndTrailingBytes) {
  const Bytes encoded = encode(make_message());
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode<Message>(encoded.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode<Message>(encoded + '\0'));
}

TEST(CodecTest, RejectsOutOfRangeBooleansAndEnums) {
  EXPECT_EQ(decode<bool>("\1"), true);
  EXPECT_FALSE(decode<bool>("\2").has_value());
  EXPECT_EQ(decode<Tier>("\2"), Tier::kBronze);
  EXPECT_FALSE(decode<Tier>("\3"));
  EXPECT_FALSE(decode<Tier>("\xff"));
}

TEST(CodecTest, RejectsLengthsBeyondTheInput) {
  EXPECT_FALSE(decode<std::string>("\xff\xff\xff\xff...."));
  EXPECT_FALSE(decode<std::vector<Part>>("\xff\xff\xff\xff...."));
}

TEST(CodecTest, MutatedInputIsRejectedOrCanonical) {
  Random random(1);
  int accepted_count = 0;
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    Bytes input = encode(make_message());
    for (int count = 0; count < 2; ++count) {
      input[random.draw_below(input.size())] = static_cast<char>(random.draw_bits());
    }
    const std::optional<Message> message = decode<Message>(input);
    if (!message) continue;
    ++accepted_count;
    ASSERT_EQ(encode(*message), input);
  }
  EXPECT_GT(accepted_count, 0);
  EXPECT_LT(accepted_count, 20'000);
}

struct GrownPart {
  std::string name;
  std::optional<std::uint16_t> port;

  Format4Marker format4_marker;
  std::uint32_t weight = 1;

  friend bool operator==(const GrownPart&, const GrownPart&) = default;
};

TEST(Codec, KeepsThePlainEncodingWhileAddedFieldsHaveTheirDefaults) {
  const std::vector<GrownPart> parts{{.name = "a", .port = 80}, {.name = "b"}};
  const Bytes plain = encode(std::vector<Part>{{.name = "a", .port = 80}, {.name = "b"}});
  EXPECT_EQ(encode(parts), plain);
  EXPECT_EQ(decode<std::vector<GrownPart>>(plain), parts);
}

TEST(Codec, StoresAnAddedFieldInAnEncodingThatEarlierReadersReject) {
  const std::vector<GrownPart> parts{{.name = "a"}, {.name = "b", .weight = 0}};
  const Bytes encoded = encode(parts);
  EXPECT_EQ(decode<std::vector<GrownPart>>(encoded), parts);
  EXPECT_EQ(decode<std::vector<Part>>(encoded), std::nullopt);
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_EQ(decode<std::vector<GrownPart>>(encoded.substr(0, size)), std::nullopt) << size;
  }
}

}  // namespace
}  // namespace tierq::wire
