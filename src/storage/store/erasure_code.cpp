#include "storage/store/erasure_code.h"

#include <absl/container/inlined_vector.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <limits>

#include "base/check.h"

namespace tierq {
namespace {

constexpr std::size_t kShardCount = std::tuple_size_v<ShardViews>;
constexpr std::size_t kSourceCount = 6;
constexpr std::size_t kMaxTargetCount = kShardCount - kSourceCount;
constexpr unsigned kParityMask = 0b111'000'000;
constexpr std::size_t kTableBytesPerCoefficient = 32;

bool is_bit_set(unsigned mask, std::size_t index) { return ((mask >> index) & 1U) != 0; }

std::size_t get_shard_size(const ShardViews& shards) {
  std::size_t size = 0;
  std::size_t count = 0;
  for (const auto& shard : shards) {
    if (!shard) continue;
    check_invariant(count++ == 0 || shard->size() == size, "the shards of a stripe differ in size");
    size = shard->size();
  }
  check_invariant(count >= kSourceCount, "decoding needs at least 6 shards");
  check_invariant(size <= std::numeric_limits<int>::max(), "a shard is 2 GiB or larger");
  return size;
}

// With generator matrix G, the sources are G[sources] * data, so target t is G[t] * inverse(G[sources]) * sources.
std::vector<unsigned char> make_tables(unsigned source_mask, unsigned target_mask) {
  std::array<unsigned char, kShardCount * kSourceCount> generator{};
  gf_gen_cauchy1_matrix(generator.data(), kShardCount, kSourceCount);

  std::array<unsigned char, kSourceCount * kSourceCount> source_rows{};
  unsigned char* next_row = source_rows.data();
  for (std::size_t index = 0; index < kShardCount; ++index) {
    if (!is_bit_set(source_mask, index)) continue;
    next_row = std::copy_n(&generator[index * kSourceCount], kSourceCount, next_row);
  }
  std::array<unsigned char, kSourceCount * kSourceCount> inverse{};
  check_invariant(gf_invert_matrix(source_rows.data(), inverse.data(), kSourceCount) == 0, "singular decode matrix");

  std::vector<unsigned char> coefficients;
  for (std::size_t target = 0; target < kShardCount; ++target) {
    if (!is_bit_set(target_mask, target)) continue;
    for (std::size_t column = 0; column < kSourceCount; ++column) {
      unsigned char& sum = coefficients.emplace_back(0);
      for (std::size_t row = 0; row < kSourceCount; ++row) {
        sum ^= gf_mul(generator[(target * kSourceCount) + row], inverse[(row * kSourceCount) + column]);
      }
    }
  }
  std::vector<unsigned char> tables(coefficients.size() * kTableBytesPerCoefficient);
  ec_init_tables(kSourceCount, static_cast<int>(coefficients.size() / kSourceCount), coefficients.data(),
                 tables.data());
  return tables;
}

}  // namespace

std::array<std::string_view, 9> ErasureCode::encode_stripe(std::string_view data, Bytes& buffer) {
  const std::size_t shard_size = divide_rounding_up(data.size(), kSourceCount);
  const std::size_t unpadded_count = data.empty() ? 0 : data.size() / shard_size;
  buffer.reserve((kShardCount - unpadded_count) * shard_size);
  buffer.assign(data.substr(unpadded_count * shard_size));
  buffer.resize((kShardCount - unpadded_count) * shard_size);
  std::array<std::string_view, kShardCount> shards;
  ShardViews views;
  std::array<char*, kMaxTargetCount> outputs{};
  for (std::size_t index = 0; index < kShardCount; ++index) {
    shards[index] = index < unpadded_count
                        ? data.substr(index * shard_size, shard_size)
                        : std::string_view(buffer).substr((index - unpadded_count) * shard_size, shard_size);
    if (index < kSourceCount) {
      views[index] = shards[index];
    } else {
      outputs[index - kSourceCount] = &buffer[(index - unpadded_count) * shard_size];
    }
  }
  compute_shards(views, kParityMask, outputs);
  return shards;
}

void ErasureCode::decode_absent_shards(const ShardViews& shards, std::span<char> stripe) {
  const std::size_t shard_size = get_shard_size(shards);
  check_invariant(stripe.size() == shard_size * kSourceCount, "stripe does not have the size of 6 shards");
  absl::InlinedVector<char*, kMaxTargetCount> outputs;
  unsigned target_mask = 0;
  for (std::size_t index = 0; index < kSourceCount; ++index) {
    if (shards[index]) continue;
    outputs.push_back(stripe.subspan(index * shard_size).data());
    target_mask |= 1U << index;
  }
  if (target_mask != 0) compute_shards(shards, target_mask, outputs);
}

Bytes ErasureCode::rebuild_shard(const ShardViews& shards, std::size_t shard_index) {
  check_invariant(shard_index < kShardCount, "shard_index is not below 9");
  if (const auto& shard = shards[shard_index]) return Bytes(*shard);
  Bytes shard(get_shard_size(shards), '\0');
  std::array outputs{shard.data()};
  compute_shards(shards, 1U << shard_index, outputs);
  return shard;
}

void ErasureCode::compute_shards(const ShardViews& shards, unsigned target_mask, std::span<char*> outputs) {
  const std::size_t shard_size = get_shard_size(shards);
  if (shard_size == 0) return;
  // ISA-L does not declare its sources const.
  absl::InlinedVector<char*, kSourceCount> sources;
  unsigned source_mask = 0;
  for (std::size_t index = 0; sources.size() < kSourceCount; ++index) {
    if (const auto& shard = shards[index]) {
      sources.push_back(const_cast<char*>(shard->data()));
      source_mask |= 1U << index;
    }
  }
  std::vector<unsigned char>& tables = tables_[{source_mask, target_mask}];
  if (tables.empty()) tables = make_tables(source_mask, target_mask);
  ec_encode_data(static_cast<int>(shard_size), kSourceCount, static_cast<int>(outputs.size()), tables.data(),
                 reinterpret_cast<unsigned char**>(sources.data()), reinterpret_cast<unsigned char**>(outputs.data()));
}

}  // namespace tierq
