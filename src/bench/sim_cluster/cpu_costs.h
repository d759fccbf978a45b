#pragma once

#include "runtime/sim/sim_cpu.h"

// Fitted to real processes: see journal entries 272 and 440.
namespace tierq {

inline constexpr CpuCosts kGatewayCpuCosts{
    .per_pass = 5us, .per_packet = 10us, .per_frame = 250ns, .per_call = 1100ns, .per_mib = 450us};
inline constexpr CpuCosts kNodeCpuCosts{
    .per_pass = 20us, .per_packet = 8us, .per_frame = 750ns, .per_call = 7500ns, .per_reply = 7500ns, .per_mib = 900us};

// What S3 adds at a gateway: HTTP and the signature, and the MD5 and SHA-256 of an upload.
inline constexpr Duration kS3RequestCpuCost = 5us;
inline constexpr Duration kS3UploadCpuCostPerMib = 1500us;

}  // namespace tierq
