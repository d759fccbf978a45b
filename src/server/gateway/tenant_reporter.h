#pragma once

#include <string>

#include "base/result.h"
#include "base/task.h"
#include "base/types.h"

namespace tierq {

// Tells a tenant about its own service.
class TenantReporter {
 public:
  virtual ~TenantReporter() = default;

  // Yields the JSON document `name`, or fails with kNotFound if there is no such document.
  virtual Task<Result<std::string>> fetch_report(TenantId tenant, std::string name, TimePoint deadline) = 0;
};

}  // namespace tierq
