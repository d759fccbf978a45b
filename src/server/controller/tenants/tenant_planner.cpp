#include "server/controller/tenants/tenant_planner.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <cmath>

#include "base/codec.h"
#include "control/client/cluster_status.h"
#include "tierq/qos/tags.h"

namespace tierq {
namespace {

// An expired key stays this long, so that its clients are told why it fails.
constexpr Duration kExpiredKeyRetention = 24h;

std::string generate_secret_key(Runtime& runtime) { return absl::BytesToHexString(runtime.generate_secret(20)); }

Status add_key(Tenant& tenant, const TenantChange& change, Runtime& runtime) {
  const std::string access_key = make_access_key(tenant.id, change.key_nonce);
  const auto existing = std::ranges::find(tenant.added_keys, access_key, &AddedKey::access_key);
  if (existing != tenant.added_keys.end() && existing->scope == change.key_scope) return absl::OkStatus();
  if (existing != tenant.added_keys.end() || access_key == tenant.access_key)
    return absl::AlreadyExistsError(fmt::format("access key {} already exists", access_key));
  const WallTime now = runtime.get_wall_time();
  if (const std::optional<std::string> error = find_scope_error(change.key_scope, tenant.policy, now))
    return absl::InvalidArgumentError(*error);
  std::erase_if(tenant.added_keys,
                [&](const AddedKey& key) { return key.scope.is_expired(now - kExpiredKeyRetention); });
  if (tenant.added_keys.size() >= kMaxAddedKeyCount) {
    return absl::FailedPreconditionError(
        fmt::format("it has {} added keys, which is the limit; remove one first", kMaxAddedKeyCount));
  }
  tenant.added_keys.push_back({access_key, generate_secret_key(runtime), change.key_scope});
  return absl::OkStatus();
}

Status remove_key(Tenant& tenant, const std::string& access_key) {
  if (access_key == tenant.access_key)
    return absl::InvalidArgumentError("the primary key cannot be removed; replace it with `tierq tenant rotate-keys`");
  if (std::erase_if(tenant.added_keys, [&](const AddedKey& key) { return key.access_key == access_key; }) > 0)
    return absl::OkStatus();
  return absl::NotFoundError(fmt::format("access key {:?} does not exist", access_key.substr(0, kMaxTenantNameLength)));
}

Status remove_class(Tenant& tenant, const std::string& name) {
  if (!tenant.policy.remove_class(name))
    return absl::NotFoundError(fmt::format("class {:?} is not defined", name.substr(0, kMaxClassNameLength + 1)));
  for (const AddedKey& key : tenant.added_keys) {
    if (!tenant.policy.find_class_index(key.scope.class_name)) {
      return absl::FailedPreconditionError(
          fmt::format("access key {} selects class {:?}; remove the key first", key.access_key, name));
    }
  }
  return absl::OkStatus();
}

Status update_tenant(Tenant& tenant, const TenantChange& change, Runtime& runtime) {
  switch (change.action) {
    case TenantAction::kAddKey:
      return add_key(tenant, change, runtime);
    case TenantAction::kRemoveKey:
      return remove_key(tenant, change.access_key);
    case TenantAction::kRemoveClass:
      return remove_class(tenant, change.traffic_class.name);
    case TenantAction::kSetClass:
      update_class(tenant.policy.find_or_add_class(change.traffic_class.name), change.traffic_class);
      break;
    case TenantAction::kRotateKeys:
      generate_keys(tenant, runtime);
      break;
    default:
      update_policy(tenant.policy, change);
  }
  const std::optional<std::string> error = find_policy_error(tenant.policy);
  return error ? absl::InvalidArgumentError(*error) : absl::OkStatus();
}

Status replace_classes(Tenant& tenant, const std::vector<TrafficClass>& classes, Runtime& runtime) {
  std::vector<TenantChange> changes;
  append_class_changes(tenant.name, tenant.policy.classes, classes, changes);
  for (const TenantChange& change : changes) {
    if (Status status = update_tenant(tenant, change, runtime); !status.ok()) return status;
  }
  return absl::OkStatus();
}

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
    if (!tenant && change.action != TenantAction::kAdd && change.action != TenantAction::kAddOrSet &&
        change.action != TenantAction::kDefine) {
      return absl::NotFoundError(fmt::format("tenant {:?} does not exist", change.name));
    }
    if (change.action == TenantAction::kRemove) return *std::exchange(tenant, std::nullopt);
    if (!tenant) tenant = Tenant{.id = ++last_id_, .name = change.name};
    if (tenant->access_key.empty()) generate_keys(*tenant, runtime_);
    Status status = update_tenant(*tenant, change, runtime_);
    if (status.ok() && change.action == TenantAction::kDefine)
      status = replace_classes(*tenant, change.classes, runtime_);
    if (!status.ok()) return Status(status.code(), fmt::format("tenant {:?}: {}", change.name, get_message(status)));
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

Total sum_tenants(const TenantTable& table, const TenantDelta& delta, double (*measure)(const Tenant&)) {
  Total total;
  for (const auto& [id, tenant] : table.get_tenants()) total.before += measure(tenant);
  total.after = total.before;
  for (const TenantId id : delta.removed) total.after -= measure(*table.find_by_id(id));
  for (const Tenant& tenant : delta.changed) {
    const Tenant* stored = table.find_by_id(tenant.id);
    total.after += measure(tenant) - (stored == nullptr ? 0 : measure(*stored));
  }
  return total;
}

// A tenant that sends 4 KiB reads needs a whole number of them in every window, however they are scheduled.
double round_up_reservation(const Tenant& tenant) {
  const double seconds = to_seconds(qos::kPromiseWindow);
  return std::ceil(tenant.policy.reservation * seconds / kRoundingTolerance) / seconds;
}

double get_extension_size(const Tenant& tenant) {
  const auto get_size = [](const auto& list) { return list.empty() ? 0 : wire::get_message_size(list); };
  return static_cast<double>(get_size(tenant.added_keys) + get_size(tenant.policy.classes));
}

Status check_limits(const TenantTable& table, const TenantDelta& delta, const TenantChangeOptions& options,
                    double capacity, double deliverable_fraction) {
  const double count = sum_tenants(table, delta, [](const Tenant& /*tenant*/) { return 1.0; }).after;
  if (count > kMaxTenantCount) {
    return absl::FailedPreconditionError(
        fmt::format("{} tenants would exceed the limit of {}", count, kMaxTenantCount));
  }
  if (const Total size = sum_tenants(table, delta, get_extension_size); !size.is_acceptable(kMaxTenantExtensionSize)) {
    return absl::FailedPreconditionError(
        fmt::format("the added keys and the classes of all tenants would take {:.0f} bytes, above the limit of {}",
                    size.after, kMaxTenantExtensionSize));
  }
  // The changes of a batch may lower a tenant's rates and those of its classes in any order.
  for (const Tenant& tenant : delta.changed) {
    if (const std::optional<std::string> error = find_class_error(tenant.policy))
      return absl::InvalidArgumentError(fmt::format("tenant {:?}: {}", tenant.name, *error));
  }
  if (options.allow_overcommit) return absl::OkStatus();
  const Total reserved = sum_tenants(table, delta, [](const Tenant& tenant) { return tenant.policy.reservation; });
  if (const double limit = kMaxReservedFraction * deliverable_fraction * capacity; !reserved.is_acceptable(limit)) {
    const std::string reduction =
        deliverable_fraction < 1 ? fmt::format(", times the {:.0f}% of it that the placement of the slots can deliver",
                                               100 * deliverable_fraction)
                                 : "";
    return absl::FailedPreconditionError(
        fmt::format("reservations would total {:.1f} I/O units/s, above {:.1f}, which is {:.0f}% of the measured "
                    "capacity of {:.1f}{}; "
                    "{:.1f} are reserved and {:.1f} available",
                    reserved.after, limit, 100 * kMaxReservedFraction, capacity, reduction, reserved.before,
                    std::max(0.0, limit - reserved.before)));
  }
  if (const Total rounded = sum_tenants(table, delta, round_up_reservation); !rounded.is_acceptable(capacity)) {
    return absl::FailedPreconditionError(fmt::format(
        "no schedule could serve the reservations: they total {:.1f} I/O units/s, but {:.1f} in whole 4 KiB reads per "
        "10 s window, above the measured capacity of {:.1f}; use multiples of 0.1, or fewer tenants with a reservation",
        reserved.after, rounded.after, capacity));
  }
  return absl::OkStatus();
}

}  // namespace

void generate_keys(Tenant& tenant, Runtime& runtime) {
  std::uint64_t nonce = 0;
  for (const char byte : runtime.generate_secret(5)) nonce = (nonce << 8U) | static_cast<std::uint8_t>(byte);
  tenant.access_key = make_access_key(tenant.id, nonce);
  tenant.secret_key = generate_secret_key(runtime);
}

Result<TenantPlan> plan_tenant_changes(const TenantTable& table, const std::vector<TenantChange>& changes,
                                       const TenantChangeOptions& options, double capacity, double deliverable_fraction,
                                       Runtime& runtime) {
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
  if (Status status = check_limits(table, plan.delta, options, capacity, deliverable_fraction); !status.ok())
    return status;
  return plan;
}

}  // namespace tierq
