#include "storage/store/erasure_code.h"

#include <gtest/gtest.h>

#include <bit>

#include "base/checksum.h"
#include "base/random.h"

namespace tierq {
namespace {

std::array<Bytes, 9> encode_stripe(std::string_view data) {
  Bytes buffer = "stale contents";
  std::array<Bytes, 9> shards;
  std::ranges::copy(ErasureCode().encode_stripe(data, buffer), shards.begin());
  return shards;
}

Bytes make_data(std::size_t size) {
  Random random(size);
  Bytes data(size, '\0');
  for (char& byte : data) byte = static_cast<char>(random.draw_bits());
  return data;
}

ShardViews drop_shards(const std::array<Bytes, 9>& shards, unsigned loss_mask) {
  ShardViews views;
  for (std::size_t index = 0; index < shards.size(); ++index) {
    if (((loss_mask >> index) & 1U) == 0) views[index] = shards[index];
  }
  return views;
}

// The sizes straddle the shard sizes of 16, 32 and 64 bytes at which ISA-L switches between its kernels.
TEST(ErasureCodeTest, SurvivesEveryLossOfUpToThreeShards) {
  ErasureCode code;
  for (const std::size_t size : {0, 1, 2, 5, 6, 7, 13, 90, 96, 97, 186, 192, 378, 384, 385, 4096, 20'011}) {
    const Bytes data = make_data(size);
    const std::array<Bytes, 9> shards = encode_stripe(data);
    int triple_loss_count = 0;
    for (unsigned loss_mask = 0; loss_mask < 512; ++loss_mask) {
      if (std::popcount(loss_mask) > 3) continue;
      triple_loss_count += std::popcount(loss_mask) == 3 ? 1 : 0;
      SCOPED_TRACE(testing::Message() << "size " << size << ", loss_mask " << loss_mask);
      const ShardViews views = drop_shards(shards, loss_mask);
      Bytes stripe;
      for (std::size_t index = 0; index < 6; ++index) stripe += views[index].value_or(Bytes(shards[0].size(), '?'));
      code.decode_absent_shards(views, stripe);
      ASSERT_EQ(stripe.substr(0, size), data);
      for (std::size_t index = 0; index < 9; ++index) ASSERT_EQ(code.rebuild_shard(views, index), shards[index]);
    }
    EXPECT_EQ(triple_loss_count, 84);
  }
}

TEST(ErasureCodeTest, DataShardsAreTheZeroPaddedInput) {
  const std::array<Bytes, 9> shards = encode_stripe("abcdefg");
  EXPECT_EQ(shards[0] + shards[1] + shards[2] + shards[3] + shards[4] + shards[5], "abcdefg" + Bytes(5, '\0'));
  for (const Bytes& shard : shards) EXPECT_EQ(shard.size(), 2U);
}

// Stored parity depends on the matrix. Column 0 holds the inverses of 6, 7 and 8 modulo x^8 + x^4 + x^3 + x^2 + 1.
TEST(ErasureCodeTest, ParityFormatIsStable) {
  const std::array<Bytes, 9> shards = encode_stripe("\1");
  EXPECT_EQ(shards[6] + shards[7] + shards[8], "\x7a\xba\xad");
}

TEST(ErasureCodeDeathTest, AbortsOnTooFewOrUnequalShards) {
  ErasureCode code;
  std::array<Bytes, 9> shards = encode_stripe("abcdefg");
  Bytes stripe(12, '\0');
  EXPECT_DEATH(code.decode_absent_shards(drop_shards(shards, 0b1111), stripe), "at least 6 shards");
  shards[4] += 'x';
  EXPECT_DEATH(code.decode_absent_shards(drop_shards(shards, 0), stripe), "differ in size");
}

TEST(ChecksumTest, MatchesTheCrc32cCheckValues) {
  EXPECT_EQ(compute_crc32c(""), 0U);
  EXPECT_EQ(compute_crc32c("123456789"), 0xe3069283U);
  EXPECT_EQ(compute_crc32c(Bytes(32, '\0')), 0x8a9136aaU);
}

TEST(ChecksumTest, SeedContinuesAChecksum) {
  const Bytes data = make_data(10'000);
  for (const std::size_t size : {0, 1, 4097, 10'000}) {
    EXPECT_EQ(compute_crc32c(data.substr(size), compute_crc32c(data.substr(0, size))), compute_crc32c(data));
  }
}

}  // namespace
}  // namespace tierq
