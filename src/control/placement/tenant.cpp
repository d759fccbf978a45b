#include "control/placement/tenant.h"

#include <algorithm>
#include <bit>

namespace tierq {
namespace {

// The first index from `index` on that is not in `vacant_mask`.
ClassIndex skip_vacant_indexes(std::uint8_t vacant_mask, std::size_t index) {
  return static_cast<ClassIndex>(
      index + std::countr_one(static_cast<std::uint8_t>(vacant_mask >> std::min(index, std::size_t{8}))));
}

}  // namespace

std::optional<ClassIndex> TenantPolicy::find_class_index(std::string_view name) const {
  if (name.empty() || name == kDefaultClassName) return 0;
  ClassIndex index = skip_vacant_indexes(vacant_class_mask, 1);
  for (const TrafficClass& traffic_class : classes) {
    if (traffic_class.name == name) return index;
    if (traffic_class.name != kDefaultClassName) index = skip_vacant_indexes(vacant_class_mask, index + 1);
  }
  return std::nullopt;
}

std::vector<TrafficClass> TenantPolicy::list_classes() const {
  std::vector<TrafficClass> result = {{.name = std::string(kDefaultClassName)}};
  for (const TrafficClass& traffic_class : classes) {
    const bool is_default = traffic_class.name == kDefaultClassName;
    if (!is_default) result.resize(skip_vacant_indexes(vacant_class_mask, result.size()) + 1);
    (is_default ? result.front() : result.back()) = traffic_class;
  }
  return result;
}

// A vacant index is reused only if no other is left, because requests of the removed class may still run.
TrafficClass& TenantPolicy::find_or_add_class(const std::string& name) {
  auto position = std::ranges::find(classes, name, &TrafficClass::name);
  if (position != classes.end()) return *position;
  const bool has_unused_index = skip_vacant_indexes(vacant_class_mask, list_classes().size()) <= kMaxClassCount;
  if (name != kDefaultClassName && !has_unused_index && vacant_class_mask != 0) {
    const int index = std::countr_zero(vacant_class_mask);
    position = std::ranges::find_if(classes, [&](const auto& entry) { return find_class_index(entry.name) > index; });
    vacant_class_mask &= vacant_class_mask - 1U;
  }
  return *classes.insert(position, {.name = name});
}

bool TenantPolicy::remove_class(std::string_view name) {
  const ClassIndex index = find_class_index(name).value_or(0);
  if (std::erase_if(classes, [&](const TrafficClass& entry) { return entry.name == name; }) == 0) return false;
  if (index > 0 && index <= kMaxClassCount) vacant_class_mask |= 1U << index;
  return true;
}

bool TenantPolicy::is_equivalent(const TenantPolicy& other) const {
  TenantPolicy reindexed = other;
  reindexed.classes = classes;
  reindexed.vacant_class_mask = vacant_class_mask;
  return reindexed == *this && std::ranges::is_permutation(classes, other.classes);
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
