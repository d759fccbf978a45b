#pragma once

#include "cli/commands/output.h"
#include "control/placement/tenant.h"

namespace tierq::cli {

// The name, the policy and the keys, as --json prints them.
Json describe_tenant(const Tenant& tenant, const TenantTerms& terms, bool with_secret);

// The same fields as text, with each rate as it was entered.
std::vector<Row> tabulate_tenant(const Tenant& tenant, const TenantTerms& terms, bool with_secret);

// One value of that description, as a table prints it.
std::string format_cell(const Json& value);

// Says on stderr what could still be reserved after the change.
void print_dry_run_notice(ClusterStatus cluster, double reservation_increase);

}  // namespace tierq::cli
