#include "storage/store/shard_set.h"

#include <gtest/gtest.h>

#include <bit>

#include "base/random.h"

namespace tierq {
namespace {

using Shards = std::array<std::optional<Shard>, kGroupSize>;

// Adds the shards in an order that depends on `first_index`.
ShardSet make_set(const Shards& shards, bool is_for_stripe, std::size_t first_index = 0) {
  ShardSet set(is_for_stripe);
  for (std::size_t step = 0; step < kGroupSize; ++step) {
    const std::size_t index = (first_index + (4 * step)) % kGroupSize;
    if (const std::optional<Shard>& shard = shards[index]) set.add_shard(index, shard->data, shard->checksums);
  }
  return set;
}

class ShardSetTest : public testing::Test {
 protected:
  ShardSetTest() {
    Random random(1);
    for (char& byte : data_) byte = static_cast<char>(random.draw_bits());
    encoded_ = code_.encode_stripe(data_, buffer_);
    for (const std::string_view shard : encoded_) checksums_.push_back(compute_crc32c(shard));
  }

  // Every choice of 6 of the 9 shards.
  [[nodiscard]] std::vector<Shards> make_all_sets(bool is_format1) const {
    std::vector<Shards> sets;
    for (unsigned mask = 0; mask < 1U << kGroupSize; ++mask) {
      if (std::popcount(mask) != 6) continue;
      Shards& shards = sets.emplace_back();
      for (std::size_t index = 0; index < kGroupSize; ++index) {
        if (((mask >> index) & 1U) == 0) continue;
        shards[index] = Shard{is_format1 ? ShardChecksums{checksums_[index]} : checksums_, Bytes(encoded_[index])};
      }
    }
    return sets;
  }

  void expect_all_decoding_to_fail(const Shards& shards) {
    for (const bool is_for_stripe : {false, true})
      EXPECT_TRUE(absl::IsDataLoss(make_set(shards, is_for_stripe).take_stripe(code_, data_.size()).status()));
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      if (!shards[index]) EXPECT_TRUE(absl::IsDataLoss(make_set(shards, false).take_shard(code_, index).status()));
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
    for (const Shards& shards : make_all_sets(is_format1)) {
      for (std::size_t index = 0; index < kGroupSize; ++index) {
        for (const bool is_for_stripe : {false, true})
          EXPECT_EQ(make_set(shards, is_for_stripe, index).take_stripe(code_, data_.size()).value(), data_);
        const Shard shard = make_set(shards, false).take_shard(code_, index).value();
        EXPECT_EQ(shard.data, encoded_[index]);
        EXPECT_EQ(shard.checksums, is_format1 ? ShardChecksums{checksums_[index]} : checksums_);
      }
    }
  }
}

TEST_F(ShardSetTest, ReturnsTheStripeInTheBufferThatItsShardsWereAddedTo) {
  for (const Shards& shards : make_all_sets(/*is_format1=*/false)) {
    if (!shards[0]) continue;
    ShardSet set = make_set(shards, /*is_for_stripe=*/true);
    const void* const address = set.get_views()[0].value_or("").data();
    EXPECT_EQ(std::move(set).take_stripe(code_, data_.size())->data(), address);
  }
}

TEST_F(ShardSetTest, RefusesWhateverIsDecodedFromACorruptSource) {
  for (const Shards& intact : make_all_sets(/*is_format1=*/false)) {
    for (std::size_t index = 0; index < kGroupSize; ++index) {
      Shards shards = intact;
      std::optional<Shard>& source = shards[index];
      if (!source) continue;
      ++source->data.back();
      expect_all_decoding_to_fail(shards);
      EXPECT_TRUE(absl::IsDataLoss(make_set(shards, false).take_shard(code_, index).status()));
    }
  }
}

// Every source is intact, but the decoder applies the wrong coefficients to one of them.
TEST_F(ShardSetTest, RefusesAFaultyDecode) {
  for (Shards& shards : make_all_sets(/*is_format1=*/false)) {
    std::swap(*std::ranges::find_if(shards, [](const auto& shard) { return shard.has_value(); }),
              *std::ranges::find_if(shards, [](const auto& shard) { return !shard.has_value(); }));
    expect_all_decoding_to_fail(shards);
  }
}

}  // namespace
}  // namespace tierq
