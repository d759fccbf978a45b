#include "server/s3/request/md5.h"

#include <absl/container/inlined_vector.h>

#include <bit>
#include <cstring>
#include <limits>
#include <utility>

namespace tierq::s3 {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::size_t kWordsPerBlock = 16;
constexpr std::size_t kLaneCount = Md5::kLaneCount;

// Up to this many hashes fit in the general registers, whose operations have a lower latency than a vector's.
constexpr std::size_t kMaxScalarCount = 3;

using Vector = std::uint32_t __attribute__((vector_size(kLaneCount * sizeof(std::uint32_t))));

constexpr std::array<std::uint32_t, 64> kSines{
    0xd76aa478, 0xe8c7b756, 0x242070db, 0xc1bdceee, 0xf57c0faf, 0x4787c62a, 0xa8304613, 0xfd469501,
    0x698098d8, 0x8b44f7af, 0xffff5bb1, 0x895cd7be, 0x6b901122, 0xfd987193, 0xa679438e, 0x49b40821,
    0xf61e2562, 0xc040b340, 0x265e5a51, 0xe9b6c7aa, 0xd62f105d, 0x02441453, 0xd8a1e681, 0xe7d3fbc8,
    0x21e1cde6, 0xc33707d6, 0xf4d50d87, 0x455a14ed, 0xa9e3e905, 0xfcefa3f8, 0x676f02d9, 0x8d2a4c8a,
    0xfffa3942, 0x8771f681, 0x6d9d6122, 0xfde5380c, 0xa4beea44, 0x4bdecfa9, 0xf6bb4b60, 0xbebfbc70,
    0x289b7ec6, 0xeaa127fa, 0xd4ef3085, 0x04881d05, 0xd9d4d039, 0xe6db99e5, 0x1fa27cf8, 0xc4ac5665,
    0xf4292244, 0x432aff97, 0xab9423a7, 0xfc93a039, 0x655b59c3, 0x8f0ccc92, 0xffeff47d, 0x85845dd1,
    0x6fa87e4f, 0xfe2ce6e0, 0xa3014314, 0x4e0811a1, 0xf7537e82, 0xbd3af235, 0x2ad7d2bb, 0xeb86d391};
constexpr std::array<std::array<unsigned, 4>, 4> kRotations{
    {{7, 12, 17, 22}, {5, 9, 14, 20}, {4, 11, 16, 23}, {6, 10, 15, 21}}};

// `Word` is a 32-bit integer or a `Vector`. Inlining compiles it for the caller's instruction set.
template <typename Word>
[[gnu::always_inline]] inline void apply_step(std::array<Word, 4>& state, std::size_t step, const char* block) {
  const auto& [a, b, c, d] = state;
  const std::size_t round = step / kWordsPerBlock;
  const std::size_t index = std::array{step, (5 * step) + 1, (3 * step) + 5, 7 * step}[round] % kWordsPerBlock;
  Word sum{};
  std::memcpy(&sum, block + (index * sizeof(Word)), sizeof(Word));
  sum += a + kSines[step];
  if (round == 1) sum += c & ~d;
  // Only `b` is on the critical path. The barrier keeps the compiler from adding the other terms after it.
  if constexpr (std::is_integral_v<Word>) asm("" : "+r"(sum));
  if (round == 0) sum += d ^ (b & (c ^ d));
  if (round == 1) sum += b & d;
  if (round == 2) sum += b ^ (c ^ d);
  if (round == 3) sum += c ^ (b | ~d);
  const unsigned rotation = kRotations[round][step % 4];
  state = {d, b + ((sum << rotation) | (sum >> (32 - rotation))), b, c};
}

// The steps of the `kCount` hashes alternate, so that the processor overlaps their latencies.
template <typename Word, std::size_t kCount>
[[gnu::always_inline]] inline void compress_blocks(std::span<std::array<Word, 4>, kCount> states,
                                                   const std::array<const char*, kCount>& blocks) {
  std::array<std::array<Word, 4>, kCount> working{};
  for (std::size_t hash = 0; hash < kCount; ++hash) working[hash] = states[hash];
#pragma unroll
  for (std::size_t step = 0; step < kSines.size(); ++step) {
#pragma unroll
    for (std::size_t hash = 0; hash < kCount; ++hash) apply_step(working[hash], step, blocks[hash]);
  }
#pragma unroll
  for (std::size_t index = 0; index < 4 * kCount; ++index)
    states[index / 4][index % 4] += working[index / 4][index % 4];
}

template <typename Word>
[[gnu::always_inline]] inline void compress_block(std::array<Word, 4>& state, const void* block) {
  compress_blocks<Word, 1>(std::span<std::array<Word, 4>, 1>(&state, 1), {static_cast<const char*>(block)});
}

struct Lanes {
  std::array<Vector, 4> state{};
  std::array<const char*, kLaneCount> inputs{};
  std::size_t count = 0;
};

[[gnu::always_inline]] inline void compress_lanes_generic(Lanes& lanes, std::size_t size) {
  std::array<Vector, kWordsPerBlock> block{};
  for (std::size_t offset = 0; offset < size; offset += sizeof(Vector)) {
    for (std::size_t lane = 0; lane < lanes.count; ++lane)
      std::memcpy(&block[lane], lanes.inputs[lane] + offset, sizeof(Vector));
    // Four perfect shuffles transpose the 16 x 16 words, from one block per vector to one block per lane.
#pragma unroll
    for (int count = 0; count < 4; ++count) {
      const std::array<Vector, kWordsPerBlock> rows = block;
#pragma unroll
      for (std::size_t row = 0; row < kLaneCount / 2; ++row) {
        const Vector& upper = rows[row];
        const Vector& lower = rows[row + (kLaneCount / 2)];
        block[2 * row] = __builtin_shufflevector(upper, lower, 0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
        block[(2 * row) + 1] =
            __builtin_shufflevector(upper, lower, 8, 24, 9, 25, 10, 26, 11, 27, 12, 28, 13, 29, 14, 30, 15, 31);
      }
    }
    compress_block(lanes.state, block.data());
  }
}

#ifdef __x86_64__
[[gnu::target("avx512f")]] void compress_lanes_avx512(Lanes& lanes, std::size_t size) {
  compress_lanes_generic(lanes, size);
}
[[gnu::target("avx2")]] void compress_lanes_avx2(Lanes& lanes, std::size_t size) {
  compress_lanes_generic(lanes, size);
}
#endif

template <std::size_t kCount>
void compress_lanes_scalar(Lanes& lanes, std::size_t size) {
  std::array<std::array<std::uint32_t, 4>, kCount> states{};
  for (std::size_t index = 0; index < 4 * kCount; ++index)
    states[index / 4][index % 4] = lanes.state[index % 4][index / 4];
  for (std::size_t offset = 0; offset < size; offset += kWordsPerBlock * sizeof(std::uint32_t)) {
    std::array<const char*, kCount> blocks{};
    for (std::size_t lane = 0; lane < kCount; ++lane) blocks[lane] = lanes.inputs[lane] + offset;
    compress_blocks<std::uint32_t, kCount>(states, blocks);
  }
  for (std::size_t index = 0; index < 4 * kCount; ++index)
    lanes.state[index % 4][index / 4] = states[index / 4][index % 4];
}

// `size` is a multiple of the block size. Requires two lanes or more.
void compress_lanes(Lanes& lanes, std::size_t size) {
  auto* implementation = compress_lanes_generic;
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) implementation = compress_lanes_avx2;
  if (__builtin_cpu_supports("avx512f")) implementation = compress_lanes_avx512;
#endif
  if (lanes.count <= kMaxScalarCount)
    implementation = lanes.count == 2 ? compress_lanes_scalar<2> : compress_lanes_scalar<3>;
  implementation(lanes, size);
}

}  // namespace

void Md5::update(std::string_view data) {
  while (!data.empty()) {
    const std::size_t offset = byte_count_ % kBlockSize;
    const std::string_view part = data.substr(0, kBlockSize - offset);
    data.remove_prefix(part.size());
    byte_count_ += part.size();
    if (part.size() < kBlockSize) part.copy(&partial_block_[offset], part.size());
    if (offset + part.size() < kBlockSize) return;
    compress_block(state_, offset == 0 ? part.begin() : partial_block_.data());
  }
}

void Md5::apply_updates(std::span<Update> updates) {
  for (auto& [hash, data] : updates) {
    const std::string_view block_end = data.substr(0, -hash->byte_count_ % kBlockSize);
    hash->update(block_end);
    data.remove_prefix(block_end.size());
  }
  while (true) {
    absl::InlinedVector<Update*, kLaneCount> active;
    std::size_t size = std::numeric_limits<std::size_t>::max();
    for (Update& update : updates) {
      if (update.data.size() < kBlockSize || active.size() == kLaneCount) continue;
      active.push_back(&update);
      size = std::min(size, update.data.size() / kBlockSize * kBlockSize);
    }
    if (active.size() < 2) break;

    Lanes lanes{.count = active.size()};
    for (std::size_t lane = 0; lane < lanes.count; ++lane) {
      const auto& [hash, data] = *active[lane];
      lanes.inputs[lane] = data.data();
      for (std::size_t index = 0; index < lanes.state.size(); ++index) lanes.state[index][lane] = hash->state_[index];
    }
    compress_lanes(lanes, size);
    for (std::size_t lane = 0; lane < lanes.count; ++lane) {
      auto& [hash, data] = *active[lane];
      data.remove_prefix(size);
      hash->byte_count_ += size;
      for (std::size_t index = 0; index < lanes.state.size(); ++index) hash->state_[index] = lanes.state[index][lane];
    }
  }
  for (auto& [hash, data] : updates) hash->update(std::exchange(data, {}));
}

Bytes Md5::finish() {
  const auto bit_count = std::bit_cast<std::array<char, 8>>(8 * byte_count_);
  constexpr std::array<char, kBlockSize> kPadding{'\x80'};
  update({kPadding.data(), kBlockSize - ((byte_count_ + bit_count.size()) % kBlockSize)});
  update({bit_count.data(), bit_count.size()});
  return {reinterpret_cast<const char*>(state_.data()), sizeof(state_)};
}

}  // namespace tierq::s3
