#include "base/checksum.h"

#include <isa-l/crc.h>

#include <cstring>

#include "base/types.h"

#ifdef __x86_64__
#include <nmmintrin.h>

namespace {

// ISA-L's vector code takes 17-45 ns below this size, which covers most keys and frames. The CRC32 instruction takes
// 2-24 ns (journal/1690-cost-per-call.md).
constexpr std::size_t kMinVectorSize = 256;

[[gnu::target("sse4.2")]] std::uint32_t update_short_crc(std::uint32_t state, std::string_view data) {
  for (std::uint64_t word = 0; data.size() >= sizeof(word); data.remove_prefix(sizeof(word))) {
    std::memcpy(&word, data.data(), sizeof(word));
    state = static_cast<std::uint32_t>(_mm_crc32_u64(state, word));
  }
  for (const char byte : data) state = _mm_crc32_u8(state, static_cast<std::uint8_t>(byte));
  return state;
}

}  // namespace
#endif

namespace tierq {

std::uint32_t compute_crc32c(std::string_view data, std::uint32_t seed) {
#ifdef __x86_64__
  if (data.size() < kMinVectorSize && __builtin_cpu_supports("sse4.2")) return ~update_short_crc(~seed, data);
#endif
  // ISA-L omits the initial and final inversion, takes the length as an int, and does not declare its input const.
  std::uint32_t state = ~seed;
  while (!data.empty()) {
    const std::string_view chunk = data.substr(0, kGiB);
    state = crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(chunk.data())),
                        static_cast<int>(chunk.size()), state);
    data.remove_prefix(chunk.size());
  }
  return ~state;
}

}  // namespace tierq
