#pragma once

#include "scheduling/policy/policy.h"
#include "server/gateway/object/read_order.h"
#include "server/gateway/stripe/pipeline.h"
#include "server/gateway/stripe/shared_result.h"

namespace tierq {

// Yields the whole stripe without a `slice`. Fails if `layout` has no such stripe or slice.
Result<ByteRange> resolve_slice(const Layout& layout, std::uint32_t stripe, std::optional<ByteRange> slice);

// Reads the stripes of the version that `lookup` found.
class StripeReader final : public ObjectReader {
 public:
  // With `first_stripe`, the readers that have it fetch that stripe once.
  StripeReader(Pipeline& pipeline, ShardSelection selection, Requester requester, Bytes key, Lookup lookup,
               std::unique_ptr<Ticket> lookup_ticket, std::shared_ptr<SharedResult<Bytes>> first_stripe = nullptr);

  [[nodiscard]] const Record& get_record() const override { return lookup_.record; }
  void release_admission() override { lookup_ticket_.reset(); }
  void set_read_order(const ReadOrder& order) override { order_ = order; }
  [[nodiscard]] const Bytes& get_key() const { return key_; }

  // Reads `slice`, which must be valid, and completes `ticket` once `position` is first, unless that is null.
  // `is_first` marks the reader's first read, which fails as busy if the disks have shed it.
  Task<Result<Bytes>> read_admitted_slice(std::uint32_t stripe, ByteRange slice, std::unique_ptr<Ticket> ticket,
                                          ReadOrder::Position* position, TimePoint deadline, bool is_first = false);

 private:
  Task<Result<Bytes>> read_slice(std::uint32_t stripe, std::optional<ByteRange> slice, TimePoint deadline) override;
  [[nodiscard]] ShardHolders get_holders_from_lookup() const;
  Task<Result<Bytes>> fetch_stripe(std::uint32_t stripe, ByteRange slice, IoContext context);

  Pipeline& pipeline_;
  ShardSelection selection_;
  Requester requester_;
  Bytes key_;
  Lookup lookup_;
  TimePoint lookup_time_;
  std::unique_ptr<Ticket> lookup_ticket_;  // Until the first read.
  std::shared_ptr<SharedResult<Bytes>> first_stripe_;
  bool has_started_ = false;
  bool has_fetched_ = false;
  std::optional<ReadOrder> order_;  // Only for a response of several stripes.
};

}  // namespace tierq
