#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <vector>

#include "base/result.h"
#include "control/client/cluster_status.h"
#include "control/client/settings.h"
#include "control/placement/tenant.h"

namespace tierq::config {

// 256 bytes for each of `kMaxTenantCount` tenants.
inline constexpr std::size_t kMaxTenantFileSize = 16 * kMiB;

struct TenantDefinition {
  std::string name;
  TenantPolicy policy;
  TenantTerms terms;
};

// What keeps an unchanged percentage from falling with the capacity during an outage.
struct TenantFileBaseline {
  absl::flat_hash_map<std::string, TenantDefinition> tenants;  // As they are stored, by name.
  double full_capacity = 0;                                    // With every disk up, at no less than its nominal speed.
};

// Parses the file of `tierq tenant apply`, which docs/operators/cli.md describes. Returns complete, valid definitions
// in file order. `cluster` converts the rates. An error names the file, line, key and value.
Result<std::vector<TenantDefinition>> parse_tenant_file(std::string_view text, const std::string& file_name,
                                                        const ClusterStatus& cluster,
                                                        const TenantFileBaseline& baseline = {});

}  // namespace tierq::config
