#pragma once

#include <cstdint>
#include <string_view>

namespace tierq::s3 {

// In the reflected representation, whose highest bit is the coefficient of x^0.
inline constexpr std::uint64_t kCrc64NvmePolynomial = 0x9a6c9329ac4bc9b5;

// Returns the CRC-64/NVME of the bytes of `crc` followed by `data`. That of no bytes is 0. Debian 12's ISA-L lacks this
// polynomial, which current AWS clients use by default.
std::uint64_t extend_crc64_nvme(std::uint64_t crc, std::string_view data);

}  // namespace tierq::s3
