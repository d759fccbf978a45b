#pragma once

#include <optional>

#include "scheduling/policy/policy.h"
#include "tierq/qos/tags.h"

namespace tierq {

struct TierqOptions {
  // Bytes of one slice of background I/O. By default it follows from the disk profile and the network's delay.
  std::optional<std::uint64_t> slice_size;

  // The most that repair takes of a disk's time, idle gaps included. It never lowers the floor.
  double repair_ceiling = 1;

  // The part of a disk's time that repair takes ahead of unreserved traffic, if that is above the floor.
  double repair_rate = 0;
};

// The product's policy: `tierq::qos` at every disk and gateway, with a sequencer for each tenant.
class TierqPolicy final : public Policy {
 public:
  TierqPolicy() = default;
  explicit TierqPolicy(const TierqOptions& options) : options_(options) {}

  [[nodiscard]] std::unique_ptr<IoScheduler> make_io_scheduler(const DiskProfile& profile,
                                                               Runtime& runtime) const override;
  [[nodiscard]] std::unique_ptr<Admission> make_admission(MapClient& maps, Runtime& runtime) const override;
  [[nodiscard]] ShardSelection get_shard_selection() const override { return ShardSelection::kLeastLoaded; }
  [[nodiscard]] ReservationMargin get_reservation_margin() const override {
    return {.fraction = qos::kReservationMargin, .request_count = qos::kRoundingRequestCount};
  }

 private:
  TierqOptions options_;
};

}  // namespace tierq
