#include "net/rpc/frame.h"

#include <gmock/gmock.h>

namespace tierq::rpc {
namespace {

template <bool HasDataChecksum>
struct Shard {
  static constexpr bool kHasDataChecksum = HasDataChecksum;
  std::uint64_t id = 7;
  SharedView data;
  std::uint32_t checksum = 9;
};

struct CapturingConnection final : Connection {
  void set_handler(ConnectionHandler& /*handler*/) override {}
  void send_frame(std::string_view bytes) override { frame = bytes; }
  [[nodiscard]] std::string get_server_endpoint() const override { return {}; }

  Bytes frame;
};

// Flips one bit at a time, and returns the number of bytes in which that goes unnoticed.
template <bool HasDataChecksum>
std::size_t count_unprotected_bytes(std::size_t data_size) {
  const Bytes data(data_size, 'x');
  CapturingConnection connection;
  Bytes buffer;
  send_message(connection, buffer, {MessageType::kReply, 1}, Shard<HasDataChecksum>{.data = {data}});
  Bytes& frame = connection.frame;
  Shard<HasDataChecksum> decoded{.id = 0, .checksum = 0};
  EXPECT_EQ(decode_message(parse_frame(frame).value_or(Frame{}).body, decoded), DecodeResult::kOk);
  EXPECT_TRUE(decoded.id == 7 && decoded.data.bytes == data && decoded.checksum == 9);
  std::size_t byte_count = 0;
  for (char& byte : frame) {
    const char original = byte;
    bool is_accepted = false;
    for (unsigned bit = 0; bit < (original == 'x' ? 1 : 8); ++bit) {
      byte = static_cast<char>(original ^ (1U << bit));
      is_accepted = is_accepted || parse_frame(frame).has_value();
    }
    byte = original;
    byte_count += is_accepted ? 1 : 0;
  }
  return byte_count;
}

TEST(FrameTest, DetectsEveryFlippedBit) {
  EXPECT_EQ(count_unprotected_bytes<false>(100), 0);
  EXPECT_EQ(count_unprotected_bytes<false>(kMinGatheredSize), 0);
}

TEST(FrameTest, SkipsOnlyALargePayloadThatHasItsOwnChecksum) {
  EXPECT_EQ(count_unprotected_bytes<true>(100), 0);
  EXPECT_EQ(count_unprotected_bytes<true>(kMinGatheredSize), kMinGatheredSize);
}

}  // namespace
}  // namespace tierq::rpc
