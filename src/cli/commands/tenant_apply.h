#pragma once

#include "control/client/admin_client.h"

namespace tierq::cli {

// Adds or changes the tenants of `file` in one atomic batch, and prints the differences. Removes no tenant.
Task<Status> apply_tenant_file(AdminClient& admin, bool json, std::string file, TenantChangeOptions options);

}  // namespace tierq::cli
