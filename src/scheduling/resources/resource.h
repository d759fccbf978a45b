#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <string_view>

#include "base/result.h"

namespace tierq {

// What a request uses at a gateway. Disk time is not among these: admission schedules it.
enum class Resource : std::uint8_t { kCpu, kMemory, kConnections };
inline constexpr std::array<std::string_view, 3> kResourceNames = {"CPU time", "gateway's buffer memory",
                                                                   "gateway's connections"};

// Stands for all clients that have not proved a key.
inline constexpr TenantId kAnonymousTenant = 0;

// Is told that `tenant` has lacked `resource` for `duration`.
using ShortageListener = std::function<void(TenantId tenant, Resource resource, Duration duration)>;

// The busy status of a request that is refused for lack of `resource`.
Status make_shortage_status(Resource resource);

}  // namespace tierq
