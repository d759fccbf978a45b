#include "server/controller/tenants/tenant_planner.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <cmath>

#include "base/codec.h"
#include "control/client/cluster_status.h"
#include "tierq/qos/tags.h"

namespace tierq {
namespace {

// The table with the changes of one batch laid over it.
class TenantBatch {
 public:
  TenantBatch(const TenantTable& table, Runtime& runtime)
      : table_(table), runtime_(runtime), last_id_(table.get_last_id()) {}

  Result<Tenant> apply_change(const TenantChange& change) {
    if (Status status = validate_tenant_name(change.name); !status.ok()) return status;
    std::optional<Tenant>& tenant = load_tenant(change.name);
    if (tenant && change.action == TenantAction::kAdd) {
      return absl::AlreadyExistsError(fmt::format("tenant {:?} already exists", change.name));
    }
    if (!tenant && change.action != TenantAction::kAdd && change.action != TenantAction::kAddOrSet) {
      return absl::NotFoundError(fmt::format("tenant {:?} does not exist", change.name));
    }
    if (change.action == TenantAction::kRemove) return *std::exchange(tenant, std::nullopt);
    if (!tenant) tenant = Tenant{.id = ++last_id_, .name = change.name};
    if (tenant->access_key.empty() || change.action == TenantAction::kRotateKeys) generate_keys(*tenant, runtime_);
    if (change.action != TenantAction::kRotateKeys) update_policy(tenant->policy, change);
    if (const std::optional<std::string> error = find_policy_error(tenant->policy)) {
      return absl::InvalidArgumentError(fmt::format("tenant {:?}: {}", change.name, *error));
    }
    return *tenant;
  }

  [[nodiscard]] TenantDelta make_delta() const {
    TenantDelta delta{.version = table_.get_version() + 1, .last_id = last_id_};
    for (const auto& [name, tenant] : tenants_) {
      const Tenant* stored = table_.find_by_name(name);
      if (stored != nullptr && (!tenant || tenant->id != stored->id)) delta.removed.push_back(stored->id);
      if (tenant && (stored == nullptr || wire::encode(*stored) != wire::encode(*tenant)))
        delta.changed.push_back(*tenant);
    }
    return delta;
  }

 private:
  std::optional<Tenant>& load_tenant(const std::string& name) {
    const auto [entry, is_new] = tenants_.try_emplace(name);
    if (const Tenant* stored = table_.find_by_name(name); is_new && stored != nullptr) entry->second = *stored;
    return entry->second;
  }

  const TenantTable& table_;
  Runtime& runtime_;
  TenantId last_id_;
  std::map<std::string, std::optional<Tenant>> tenants_;
};

// A sum over all tenants, before and after a batch.
struct Total {
  double before = 0;
  double after = 0;

  // A batch that does not raise the total is accepted even above `limit`, so that an overcommitted cluster can be
  // fixed.
  [[nodiscard]] bool is_acceptable(double limit) const { return after <= std::max(before, limit) * kRoundingTolerance; }
};

Total sum_policies(const TenantTable& table, const TenantDelta& delta, double (*measure)(const TenantPolicy&)) {
  Total total;
  for (const auto& [id, tenant] : table.get_tenants()) total.before += measure(tenant.policy);
  total.after = total.before;
  for (const TenantId id : delta.removed) total.after -= measure(table.find_by_id(id)->policy);
  for (const Tenant& tenant : delta.changed) {
    const Tenant* stored = table.find_by_id(tenant.id);
    total.after += measure(tenant.policy) - (stored == nullptr ? 0 : measure(stored->policy));
  }
  return total;
}

// A tenant that sends 4 KiB reads needs a whole number of them in every window, however they are scheduled.
double round_up_reservation(const TenantPolicy& policy) {
  const double seconds = to_seconds(qos::kPromiseWindow);
  return std::ceil(policy.reservation * seconds / kRoundingTolerance) / seconds;
}

Status check_limits(const TenantTable& table, const TenantDelta& delta, const TenantChangeOptions& options,
                    double capacity) {
  const double count = sum_policies(table, delta, [](const TenantPolicy& /*policy*/) { return 1.0; }).after;
  if (count > kMaxTenantCount) {
    return absl::FailedPreconditionError(
        fmt::format("{} tenants would exceed the limit of {}", count, kMaxTenantCount));
  }
  if (options.allow_overcommit) return absl::OkStatus();
  const Total reserved = sum_policies(table, delta, [](const TenantPolicy& policy) { return policy.reservation; });
  if (const double limit = kMaxReservedFraction * capacity; !reserved.is_acceptable(limit)) {
    return absl::FailedPreconditionError(
        fmt::format("reservations would total {:.1f} I/O units/s, above {:.1f}, which is {:.0f}% of the measured "
                    "capacity of {:.1f}; "
                    "{:.1f} are reserved and {:.1f} available",
                    reserved.after, limit, 100 * kMaxReservedFraction, capacity, reserved.before,
                    std::max(0.0, limit - reserved.before)));
  }
  if (const Total rounded = sum_policies(table, delta, round_up_reservation); !rounded.is_acceptable(capacity)) {
    return absl::FailedPreconditionError(fmt::format(
        "no schedule could serve the reservations: they total {:.1f} I/O units/s, but {:.1f} in whole 4 KiB reads per "
        "10 s window, above the measured capacity of {:.1f}; use multiples of 0.1, or fewer tenants with a reservation",
        reserved.after, rounded.after, capacity));
  }
  return absl::OkStatus();
}

}  // namespace

// 20 and 40 characters, as S3 clients expect. The id makes the access key unique.
void generate_keys(Tenant& tenant, Runtime& runtime) {
  tenant.access_key =
      absl::AsciiStrToUpper(fmt::format("TQ{}{:08x}", absl::BytesToHexString(runtime.generate_secret(5)), tenant.id));
  tenant.secret_key = absl::BytesToHexString(runtime.generate_secret(20));
}

Result<TenantPlan> plan_tenant_changes(const TenantTable& table, const std::vector<TenantChange>& changes,
                                       const TenantChangeOptions& options, double capacity, Runtime& runtime) {
  TenantBatch batch(table, runtime);
  TenantPlan plan;
  for (const TenantChange& change : changes) {
    Result<Tenant> tenant = batch.apply_change(change);
    if (!tenant.ok()) return tenant.status();
    if (options.dry_run) {
      *tenant = {
          .id = tenant->id > table.get_last_id() ? 0 : tenant->id, .name = tenant->name, .policy = tenant->policy};
    }
    plan.results.push_back(std::move(*tenant));
  }
  plan.delta = batch.make_delta();
  if (Status status = check_limits(table, plan.delta, options, capacity); !status.ok()) return status;
  return plan;
}

}  // namespace tierq
