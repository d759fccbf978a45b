#pragma once

#include "scheduling/policy/policy.h"
#include "server/gateway/pipeline.h"

namespace tierq {

// Reads the stripes of the version that `lookup` found.
class StripeReader final : public ObjectReader {
 public:
  StripeReader(Pipeline& pipeline, ShardSelection selection, Requester requester, Bytes key, Lookup lookup,
               std::unique_ptr<Ticket> lookup_ticket);

  [[nodiscard]] const Record& get_record() const override { return lookup_.record; }
  Task<Result<Bytes>> read_stripe(std::uint32_t stripe, TimePoint deadline) override;
  void release_admission() override { lookup_ticket_.reset(); }

 private:
  [[nodiscard]] ShardHolders get_holders_from_lookup() const;
  Task<Result<Bytes>> fetch_stripe(std::uint32_t stripe, IoContext context);

  Pipeline& pipeline_;
  ShardSelection selection_;
  Requester requester_;
  Bytes key_;
  Lookup lookup_;
  TimePoint lookup_time_;
  std::unique_ptr<Ticket> lookup_ticket_;  // Until the first read.
  bool has_started_ = false;
};

}  // namespace tierq
