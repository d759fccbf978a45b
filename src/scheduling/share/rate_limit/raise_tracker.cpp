#include "scheduling/share/rate_limit/raise_tracker.h"

#include <utility>

#include "base/codec.h"
#include "runtime/storage_keys.h"

namespace tierq::share {
namespace {

struct StoredLimit {
  TenantId tenant = 0;
  double rate_units = 0;  // The integral of the limit over the window that ended when it was stored.
};

using StoredLimits = std::vector<StoredLimit>;

Bytes make_limits_key() { return make_storage_key(KeySpace::kLimitClaims); }

}  // namespace

void RaiseTracker::load_limits(TimePoint now) {
  stored_value_ = storage_.get(make_limits_key()).value_or(std::nullopt).value_or(wire::encode(StoredLimits()));
  for (const auto& [tenant, rate_units] : wire::decode<StoredLimits>(stored_value_).value_or(StoredLimits())) {
    limits_.try_emplace(tenant, rate_units);
  }
  if (tenants_.get_version() == 0) return;
  apply_table(now);
  store_time_ = now;
}

void RaiseTracker::update_limits(TimePoint now) {
  WriteBatch batch;
  stage_limits(batch, now);
  // A failure also fails every later write, and their owners report it.
  if (!batch.mutations.empty()) storage_.write(std::move(batch), [](const Status& /*status*/) {});
}

void RaiseTracker::apply_table(TimePoint now) {
  version_ = tenants_.get_version();
  decltype(limits_) previous = std::exchange(limits_, {});
  const auto set_limit = [&](TenantId account, std::optional<double> limit) {
    if (limit) (limits_[account] = std::move(previous[account])).set_limit(*limit, 0, now);
  };
  for (const auto& [id, tenant] : tenants_.get_tenants()) {
    set_limit(id, tenant.policy.limit);
    for (const auto& [account, policy] : list_class_limit_accounts(id, tenant.policy, [](TenantId) { return false; }))
      set_limit(account, policy.limit);
  }
}

void RaiseTracker::stage_limits(WriteBatch& batch, TimePoint now) {
  start_time_ = std::min(start_time_, now);
  if (version_ == tenants_.get_version() && now < store_time_) return;
  apply_table(now);
  StoredLimits limits;
  store_time_ = kNever;
  for (const auto& [tenant, limit] : limits_) {
    if (limit.get_increase_end() <= now) continue;
    limits.push_back({.tenant = tenant, .rate_units = limit.get_rate_units(now)});
    store_time_ = std::min(store_time_, limit.get_increase_end());
  }
  Bytes value = wire::encode(limits);
  if (value == stored_value_) return;
  stored_value_ = value;
  batch.put(make_limits_key(), std::move(value));
}

std::vector<LimitRaise> RaiseTracker::list_raises(TimePoint now) const {
  std::vector<LimitRaise> raises;
  for (const auto& [tenant, limit] : limits_) {
    if (const TimePoint end_time = limit.get_increase_end(); end_time > now)
      raises.push_back({.tenant = tenant, .rate_units = limit.get_rate_units(now), .remaining_time = end_time - now});
  }
  return raises;
}

}  // namespace tierq::share
