#include "control/placement/tenant.h"

#include <algorithm>

namespace tierq {

std::optional<ClassIndex> TenantPolicy::find_class_index(std::string_view name) const {
  if (name.empty() || name == kDefaultClassName) return 0;
  ClassIndex index = 1;
  for (const TrafficClass& traffic_class : classes) {
    if (traffic_class.name == name) return index;
    if (traffic_class.name != kDefaultClassName) ++index;
  }
  return std::nullopt;
}

std::vector<TrafficClass> TenantPolicy::list_classes() const {
  std::vector<TrafficClass> result = {{.name = std::string(kDefaultClassName)}};
  for (const TrafficClass& traffic_class : classes)
    (traffic_class.name == kDefaultClassName ? result.front() : result.emplace_back()) = traffic_class;
  return result;
}

TenantPolicy TenantPolicy::resolve_class(const TrafficClass& traffic_class) const {
  const auto resolve_rate = [](ClassRate rate, double base) { return rate.value * (rate.is_fraction ? base : 1); };
  TenantPolicy result{
      .tier = tier,
      .reservation = resolve_rate(traffic_class.reservation, reservation > 0 ? reservation : limit.value_or(0)),
      .weight = traffic_class.weight,
      .burst = burst};
  if (traffic_class.limit) result.limit = resolve_rate(*traffic_class.limit, limit.value_or(reservation));
  return result;
}

KeyView Tenant::get_key(std::string_view key_id) const {
  static const KeyScope kUnrestrictedScope;
  const auto key = std::ranges::find(added_keys, key_id, &AddedKey::access_key);
  return key == added_keys.end() ? KeyView{secret_key, kUnrestrictedScope} : KeyView{key->secret_key, key->scope};
}

}  // namespace tierq
