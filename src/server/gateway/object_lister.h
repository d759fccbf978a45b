#pragma once

#include "server/gateway/pipeline.h"

namespace tierq {

// Admits a tenant's listings, and collects each page from the nodes in bounded steps.
class ObjectLister {
 public:
  ObjectLister(Pipeline& pipeline, const ShortageListener& listener);

  // As `ObjectService::list_objects`, but `range.begin` already starts with the tenant's id.
  Task<Result<ListPage>> list_objects(Requester requester, ListRange range, std::uint32_t max_count);

 private:
  Task<Result<RecordPage>> list_in_steps(RequestContext context, ListRange range, std::uint32_t max_count);

  Pipeline& pipeline_;
  TenantBudget listings_;
};

}  // namespace tierq
