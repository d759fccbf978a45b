#pragma once

#include "base/result.h"
#include "control/client/overview.h"

// A controller's metrics. `overview` is an error unless the controller leads, so that each series exists once.
namespace tierq::monitoring {

// Names no tenant.
std::string format_cluster_metrics(const Result<Overview>& overview, bool is_ready);

std::string format_tenant_metrics(const Result<Overview>& overview);

}  // namespace tierq::monitoring
