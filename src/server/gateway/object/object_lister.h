#pragma once

#include "server/gateway/object/listing_window.h"
#include "server/gateway/stripe/pipeline.h"

namespace tierq {

// Admits a tenant's listings, and collects each page from the nodes in bounded steps.
class ObjectLister {
 public:
  ObjectLister(Pipeline& pipeline, const ResourceScheduler& resources);

  // As `ObjectService::list_objects`, but `range.begin` already starts with the tenant's id.
  Task<Result<ListPage>> list_objects(Requester requester, ListRange range, std::uint32_t max_count);

 private:
  Task<Result<RecordPage>> list_in_steps(RequestContext context, ListRange range, std::uint32_t max_count);
  Task<Result<TenantBudget::Grant>> acquire_grant(TenantBudget& budget, TenantId account, const RequestContext& context,
                                                  std::uint64_t amount);

  Pipeline& pipeline_;
  const ReservationTable& reservations_;
  TenantBudget pending_listings_;  // Held from before the admission. Only each tenant's own amount is bounded.

  // These are held after the admission, so never while a tenant waits for its rate.
  TenantBudget class_slots_;  // So each class has at most one round of listings in the queue of `tenant_slots_`.
  TenantBudget tenant_slots_;
  TenantBudget admitted_listings_;
  ListingWindow window_;
};

}  // namespace tierq
