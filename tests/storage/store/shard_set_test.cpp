#include "storage/store/shard_set.h"

#include <gtest/gtest.h>

#include <bit>

#include "base/random.h"

namespace tierq {
namespace {

class ShardSetTest : public testing::Test {
 protected:
  ShardSetTest() {
    Random random(1);
    for (char& byte : data_) byte = static_cast<char>(random.draw_bits());
    encoded_ = code_.encode_stripe(data_, buffer_);
    for (const std::string_view shard : encoded_) checksums_.push_back(compute_crc32c(shard));
  }

  // Every choice of 6 of the 9 shards.
  [[nodiscard]] std::vector<ShardSet> make_all_sets(bool is_format1) const {
    std::vector<ShardSet> sets;
    for (unsigned mask = 0; mask < 1U << kGroupSize; ++mask) {
      if (std::popcount(mask) != 6) continue;
      ShardSet& shards = sets.emplace_back();
      for (std::size_t index = 0; index < kGroupSize; ++index) {
        if (((mask >> index) & 1U) == 0) continue;
        shards[index] = Shard{is_format1 ? ShardChecksums{checksums_[index]} : checksums_, Bytes(encoded_[index])};
      }
    }
    return sets;
  }

  void expect_all_decoding_to_fail(const ShardSet& shards) {
    EXPECT_TRUE(absl::IsDataLoss(decode_verified_stripe(code_, shards, data_.size()).status()));
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      if (!shards[index]) EXPECT_TRUE(absl::IsDataLoss(rebuild_verified_shard(code_, shards, index).status()));
    }
  }

  ErasureCode code_;
  Bytes data_ = Bytes(1001, '\0');
  Bytes buffer_;
  std::array<std::string_view, kGroupSize> encoded_;
  ShardChecksums checksums_;
};

TEST_F(ShardSetTest, AcceptsAnySixIntactShardsOfEitherFormat) {
  for (const bool is_format1 : {false, true}) {
    for (const ShardSet& shards : make_all_sets(is_format1)) {
      EXPECT_EQ(decode_verified_stripe(code_, shards, data_.size()).value(), data_);
      for (std::size_t index = 0; index < kGroupSize; ++index) {
        const Shard shard = rebuild_verified_shard(code_, shards, index).value();
        EXPECT_EQ(shard.data, encoded_[index]);
        EXPECT_EQ(shard.checksums, is_format1 ? ShardChecksums{checksums_[index]} : checksums_);
      }
    }
  }
}

TEST_F(ShardSetTest, RefusesWhateverIsDecodedFromACorruptSource) {
  for (const ShardSet& intact : make_all_sets(/*is_format1=*/false)) {
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      ShardSet shards = intact;
      std::optional<Shard>& source = shards[index];
      if (!source) continue;
      ++source->data.back();
      expect_all_decoding_to_fail(shards);
      EXPECT_TRUE(absl::IsDataLoss(rebuild_verified_shard(code_, shards, index).status()));
    }
  }
}

// Every source is intact, but the decoder applies the wrong coefficients to one of them.
TEST_F(ShardSetTest, RefusesAFaultyDecode) {
  for (ShardSet& shards : make_all_sets(/*is_format1=*/false)) {
    std::swap(*std::ranges::find_if(shards, [](const auto& shard) { return shard.has_value(); }),
              *std::ranges::find_if(shards, [](const auto& shard) { return !shard.has_value(); }));
    expect_all_decoding_to_fail(shards);
  }
}

}  // namespace
}  // namespace tierq
