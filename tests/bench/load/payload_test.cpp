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

}  // namespace
}  // namespace tierq::load
