#pragma once

#include <cstddef>
#include <cstdint>

namespace tierq::qos {

// Selects a traffic class of a tenant. The default class has index 0.
using ClassIndex = std::uint8_t;
inline constexpr std::size_t kClassIndexCount = 5;

}  // namespace tierq::qos
