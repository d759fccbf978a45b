#pragma once

#include "cli/commands/output.h"
#include "control/placement/tenant.h"

namespace tierq::cli {

// The name, the policy and the keys, as --json prints them.
Json describe_tenant(const Tenant& tenant, bool with_secret);

// One value of that description, as a table prints it.
std::string format_cell(const Json& value);

}  // namespace tierq::cli
