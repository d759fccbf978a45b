#pragma once

#include <memory>
#include <optional>

#include "server/gateway/stripe/shared_lookups.h"
#include "server/gateway/stripe/stripe_predictor.h"
#include "server/gateway/stripe/stripe_reader.h"
#include "server/gateway/stripe/stripe_writer.h"

namespace tierq {

// Admits and starts the reads and writes of one record: a small object, or the head or a tail stripe of a large one.
// Keys start with the tenant's id.
class StripeStore {
 public:
  StripeStore(Pipeline& pipeline, ShardSelection selection);

  // As `ObjectService::open_object` and `ObjectService::create_object`.
  Task<Result<std::unique_ptr<StripeReader>>> open_stripe(Requester requester, Bytes key);
  Task<Result<std::unique_ptr<StripeWriter>>> create_stripe(Requester requester, Bytes key, Layout layout);

  // These continue the request for an object, so they are delayed but not refused. `price` is that of the stripe in the
  // object, which may differ from that of an object of the tail stripe's size. The wait for admission extends the
  // deadline in `requester`. Only a read with `is_first`, which begins a range, is refused after most of its time.
  Task<Result<Bytes>> read_tail_stripe(Requester requester, Bytes key, ByteRange slice, Cost price,
                                       ReadOrder::Position& position, bool is_first);
  Task<Result<std::unique_ptr<StripeWriter>>> create_tail_stripe(Requester& requester, Bytes key, Layout layout,
                                                                 Version version, Cost price);

  [[nodiscard]] SharedLookups& get_lookups() { return lookups_; }
  [[nodiscard]] MapClient& get_maps() const { return pipeline_.maps; }

 private:
  [[nodiscard]] IoNotice make_io_notice(Cost write_cost) const;
  [[nodiscard]] LookupOptions make_read_options(const Requester& requester, bool expects_stripe, Ticket* ticket) const;
  void record_lookup(const Lookup& lookup);

  Pipeline& pipeline_;
  ShardSelection selection_;
  SharedLookups lookups_{pipeline_};
  Duration lookup_duration_{};  // A moving average.
  StripePredictor predictor_;
  bool expect_waits_ = true;  // As in the latest lookup of a read.
};

}  // namespace tierq
