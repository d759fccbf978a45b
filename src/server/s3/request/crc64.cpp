#include "server/s3/request/crc64.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <array>
#include <boost/crc.hpp>
#include <cstring>

namespace tierq::s3 {
namespace {

std::uint64_t extend_by_table(std::uint64_t crc, std::string_view data) {
  boost::crc_optimal<64, __builtin_bitreverse64(kCrc64NvmePolynomial), ~0ULL, ~0ULL, true, true> state(
      __builtin_bitreverse64(~crc));
  state.process_bytes(data.data(), data.size());
  return state.checksum();
}

#ifdef __x86_64__

using Lane = long long __attribute__((vector_size(16)));  // NOLINT(google-runtime-int): the intrinsics' type.
using Block = std::array<Lane, 4>;

// Returns x^`exponent` modulo the polynomial.
constexpr std::int64_t compute_power(std::size_t exponent) {
  std::uint64_t power = 1ULL << 63U;
  for (; exponent > 0; --exponent) power = (power >> 1U) ^ ((power & 1U) * kCrc64NvmePolynomial);
  return static_cast<std::int64_t>(power);
}

// Multiplying a lane by x^(bits of a block) moves it onto the same lane of the next block, and keeps the remainder. So
// all blocks fold into the last one, which has the same CRC. `data` has one whole block or more.
[[gnu::target("pclmul")]] std::uint64_t extend_by_folding(std::uint64_t crc, std::string_view data) {
  // The first half of a lane is 64 bits further from the end. A product of reflected operands has one more factor x.
  constexpr Lane kFactors{compute_power((8 * sizeof(Block)) + 63), compute_power((8 * sizeof(Block)) - 1)};
  Block block{};
  std::memcpy(block.data(), data.data(), sizeof(Block));
  block[0] ^= Lane{static_cast<std::int64_t>(~crc), 0};
  for (data.remove_prefix(sizeof(Block)); data.size() >= sizeof(Block);) {
    for (Lane& lane : block) {
      Lane input{};
      std::memcpy(&input, data.data(), sizeof(Lane));
      data.remove_prefix(sizeof(Lane));
      lane = _mm_clmulepi64_si128(lane, kFactors, 0x00) ^ _mm_clmulepi64_si128(lane, kFactors, 0x11) ^ input;
    }
  }
  // The block includes the initial value, so the table starts from a register of zeros.
  return extend_by_table(extend_by_table(~0ULL, {reinterpret_cast<const char*>(block.data()), sizeof(Block)}), data);
}

#endif

}  // namespace

std::uint64_t extend_crc64_nvme(std::uint64_t crc, std::string_view data) {
#ifdef __x86_64__
  if (data.size() >= sizeof(Block) && __builtin_cpu_supports("pclmul")) return extend_by_folding(crc, data);
#endif
  return extend_by_table(crc, data);
}

}  // namespace tierq::s3
