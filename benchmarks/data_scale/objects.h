#pragma once

#include <fmt/core.h>

#include "base/random.h"

// The objects that the stores are filled with, and that the load reads and overwrites.
namespace tierq::data_scale {

inline constexpr const char* kBucket = "data";

inline std::string make_object_name(std::uint64_t index) { return fmt::format("{:08x}", index); }
inline Bytes make_object_content(std::uint64_t index) { return fmt::format("{:016x}", mix_bits(index)); }

}  // namespace tierq::data_scale
