#pragma once

#include "runtime/sim/sim_cpu.h"

// Fitted to real processes: see journal/272-cpu-time-in-the-simulator.md.
namespace tierq {

inline constexpr CpuCosts kGatewayCpuCosts{.per_pass = 5us, .per_packet = 6us, .per_frame = 800ns, .per_mib = 400us};
inline constexpr CpuCosts kNodeCpuCosts{.per_pass = 10us, .per_packet = 4us, .per_frame = 3us, .per_mib = 500us};

// What S3 adds at a gateway: HTTP and the signature, and the MD5 and SHA-256 of an upload.
inline constexpr Duration kS3RequestCpuCost = 12us;
inline constexpr Duration kS3UploadCpuCostPerMib = 1500us;

}  // namespace tierq
