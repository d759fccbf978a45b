#pragma once

#include "control/consensus/consensus_store.h"
#include "runtime/runtime.h"
#include "server/controller/tenants/service_recorder.h"

namespace tierq {

// Keeps the tenants' service in the consensus store, by minute, hour and day. Each resolution is a ring of rows, so its
// size is bounded, and a jump of the clock overwrites only the rows that are written meanwhile.
class ServiceStore {
 public:
  ServiceStore(Runtime& runtime, ConsensusStore& store, const std::string& key_prefix, const TenantTable& tenants)
      : runtime_(runtime), store_(store), key_prefix_(key_prefix + "service/"), tenants_(tenants) {}

  // Adds `batch` to the stored rows, at most once. A row that it does not reach has a gap.
  Task<Status> add_batch(ServiceBatch batch);

  // Uses the finest resolution that reaches back to `range.begin`. Leaves `disk_profile` unset.
  Task<Result<ServiceHistory>> read_history(TenantId tenant, TimeRange range);

 private:
  struct Resolution {
    std::string_view name;
    Duration period;
    std::int64_t ring_size;
  };

  static constexpr std::array<Resolution, 3> kResolutions = {
      {{"minute", 1min, 128}, {"hour", 1h, 192}, {"day", 24h, 128}}};

  [[nodiscard]] std::int64_t get_ring_size(const Resolution& resolution) const;
  [[nodiscard]] std::string make_ring_prefix(const Resolution& resolution, std::uint32_t shard) const;
  Task<Status> add_to_row(const Resolution& resolution, std::uint32_t shard, const ServiceBatch& batch);

  Runtime& runtime_;
  ConsensusStore& store_;
  std::string key_prefix_;
  const TenantTable& tenants_;
};

}  // namespace tierq
