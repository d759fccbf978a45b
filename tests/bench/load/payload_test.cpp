#include "bench/load/payload.h"

#include <gtest/gtest.h>

namespace tierq::load {
namespace {

TEST(Payload, DetectsEveryFlippedBit) {
  for (const std::size_t size : {16, 21, 100}) {
    const Bytes data = make_payload({7, 1}, 42, size);
    EXPECT_EQ(verify_payload({7, 1}, size, data), 42);
    for (std::size_t bit = 0; bit < size * 8; ++bit) {
      Bytes damaged = data;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1U << (bit % 8)));
      EXPECT_EQ(verify_payload({7, 1}, size, damaged), std::nullopt) << bit;
    }
  }
}

TEST(Payload, DetectsAnotherKeyStripeOrLength) {
  const Bytes data = make_payload({7, 1}, 42, 32);
  EXPECT_EQ(verify_payload({8, 1}, 32, data), std::nullopt);
  EXPECT_EQ(verify_payload({7, 2}, 32, data), std::nullopt);
  EXPECT_EQ(verify_payload({7, 1}, 32, data.substr(0, 24)), std::nullopt);
  EXPECT_EQ(verify_payload({7, 1}, 32, ""), std::nullopt);
}

TEST(Payload, IsVerifiedInPiecesOfAnySize) {
  Bytes data = make_payload({7, 1}, 42, 20'001);
  const auto verify_pieces = [&](std::size_t piece_size) {
    PayloadVerifier verifier({7, 1}, data.size());
    for (std::size_t offset = 0; offset < data.size(); offset += piece_size) {
      verifier.consume_bytes(std::string_view(data).substr(offset, piece_size));
    }
    return verifier.get_value_id();
  };
  for (const std::size_t piece_size : {1, 7, 4096, 9999}) EXPECT_EQ(verify_pieces(piece_size), 42);
  std::swap_ranges(data.begin() + 1024, data.begin() + 2048, data.begin() + 1024 + 8192);
  for (const std::size_t piece_size : {1, 7, 4096, 9999}) EXPECT_EQ(verify_pieces(piece_size), std::nullopt);
}

}  // namespace
}  // namespace tierq::load
