#pragma once

#include <memory>

#include "runtime/runtime.h"
#include "scheduling/policy/admission.h"
#include "scheduling/policy/io_scheduler.h"
#include "scheduling/policy/reservation_margin.h"

namespace tierq {

class MapClient;

enum class ShardSelection : std::uint8_t {
  kLeastLoaded,  // Read the shards whose disks report the shortest wait.
  kDataFirst,    // Read the data shards, and parity only in place of those that are unavailable.
};

// The scheduling decisions of a cluster. The product has one policy; src/scheduling/baseline holds those it is compared
// with. Stateless, so one instance may serve every process of a simulation.
class Policy {
 public:
  virtual ~Policy() = default;

  [[nodiscard]] virtual std::unique_ptr<IoScheduler> make_io_scheduler(const DiskProfile& profile,
                                                                       Runtime& runtime) const = 0;

  // `maps` holds a map with groups, and outlives the result.
  [[nodiscard]] virtual std::unique_ptr<Admission> make_admission(MapClient& maps, Runtime& runtime) const = 0;

  [[nodiscard]] virtual ShardSelection get_shard_selection() const = 0;

  [[nodiscard]] virtual ReservationMargin get_reservation_margin() const { return {}; }
};

}  // namespace tierq
