#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "control/placement/cluster_map.h"

namespace tierq {

// `StoreState::process_ids` holds process ids, which are odd, and checkpoints, which are even, both newest first. The
// entries before a checkpoint cover the store's registrations from its `boot_epoch` on.
constexpr std::uint64_t make_process_checkpoint(Epoch boot_epoch) {
  return 2 * std::max<std::uint64_t>(boot_epoch, 1);  // Never 0, which a map has for no process.
}

constexpr bool is_process_checkpoint(std::uint64_t entry) { return entry % 2 == 0; }

// Whether `entries` reach back to a registration at `boot_epoch`. A list that lacks its store's first processes ends
// with a checkpoint.
constexpr bool covers_boot_epoch(std::span<const std::uint64_t> entries, Epoch boot_epoch) {
  return !entries.empty() &&
         (!is_process_checkpoint(entries.back()) || entries.back() <= make_process_checkpoint(boot_epoch));
}

}  // namespace tierq
