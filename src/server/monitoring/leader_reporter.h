#pragma once

#include <map>
#include <memory>

#include "server/gateway/gateway.h"
#include "server/gateway/stripe/shared_result.h"
#include "server/gateway/tenant_reporter.h"

namespace tierq::monitoring {

// Gets the tenants' reports from the leading controller. Each result, an error too, is kept for a while, so the
// leader's load does not grow with a tenant's rate of requests.
class LeaderReporter final : public TenantReporter {
 public:
  // `gateway` outlives the reporter.
  explicit LeaderReporter(Gateway& gateway) : gateway_(gateway), link_(gateway.get_controller_link()) {}

  Task<Result<std::string>> fetch_report(TenantId tenant, std::string name, TimePoint deadline) override;

 private:
  // The second part is the length of the record of service, or zero for the current service.
  using Key = std::pair<TenantId, Duration>;

  struct Entry {
    SharedResult<Result<std::string>> result;
    bool is_ready = false;
  };

  Task<> keep_report(Key key, std::shared_ptr<Entry> entry);
  Task<Result<std::string>> fetch_service(TenantId tenant, TimePoint deadline);
  Task<Result<std::string>> fetch_record(TenantId tenant, Duration length, TimePoint deadline);

  Gateway& gateway_;
  ControllerLink& link_;
  std::map<Key, std::shared_ptr<Entry>> entries_;
  TaskScope tasks_;
};

}  // namespace tierq::monitoring
