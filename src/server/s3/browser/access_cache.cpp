#include "server/s3/browser/access_cache.h"

#include "server/s3/bucket/configuration.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

// Of one tenant's buckets, within one lease.
constexpr std::size_t kMaxUnsignedLookupCount = 16;

}  // namespace

Result<const Tenant*> AccessCache::find_tenant(std::string_view name) const {
  if (!find_tenant_) return nullptr;
  return find_tenant_(name);
}

Result<Identity> AccessCache::make_anonymous_identity(std::string_view tenant_name) const {
  const Result<const Tenant*> tenant = find_tenant(tenant_name);
  if (!tenant.ok()) return tenant.status();
  const auto is_limited_class = [](const TrafficClass& candidate) {
    return candidate.name == kAnonymousClassName && candidate.limit;
  };
  if (*tenant == nullptr || std::ranges::none_of((*tenant)->policy.classes, is_limited_class)) {
    return make_error(
        kAccessDenied,
        fmt::format("public reads need a tenant with a traffic class \"{}\" that has a limit", kAnonymousClassName));
  }
  return Identity{.tenant = (*tenant)->id,
                  .tenant_name = (*tenant)->name,
                  .scope = {.is_read_only = true},
                  .traffic_class = (*tenant)->policy.find_class_index(kAnonymousClassName).value_or(0)};
}

Task<Result<std::shared_ptr<const BucketAccess>>> AccessCache::find_access(TenantId tenant, std::string bucket,
                                                                           bool is_signed) {
  auto& lookups = lookups_[tenant];
  const auto is_expired = [this](const auto& entry) {
    const TimePoint start_time = entry.second->start_time;
    return runtime_.now() >= start_time + kBucketLeaseDuration || runtime_.may_have_stalled_since(start_time);
  };
  auto entry = lookups.find(bucket);
  if (entry == lookups.end() || is_expired(*entry)) {
    std::erase_if(lookups, is_expired);
    if (!is_signed && lookups.size() >= kMaxUnsignedLookupCount)
      co_return make_busy_status("unsigned requests name too many buckets of the tenant", kBucketLeaseDuration);
    entry = lookups.emplace(bucket, std::make_shared<Lookup>(Lookup{runtime_.now()})).first;
    tasks_.spawn(run_lookup(tenant, bucket, entry->second));
  }
  const std::shared_ptr<Lookup> lookup = entry->second;
  if (!lookup->result) {
    const auto signal = std::make_shared<Signal>(runtime_);
    lookup->waiters.push_back(signal);
    co_await signal->wait();
  }
  if (!lookup->result->ok()) co_return lookup->result->status();
  co_return std::shared_ptr<const BucketAccess>(lookup, &lookup->result->value());
}

Task<> AccessCache::run_lookup(TenantId tenant, std::string bucket, std::shared_ptr<Lookup> lookup) {
  lookup->result = co_await read_access(tenant, std::move(bucket));
  for (const std::weak_ptr<Signal>& waiter : std::exchange(lookup->waiters, {})) {
    if (const std::shared_ptr<Signal> signal = waiter.lock()) signal->notify();
  }
}

Task<Result<BucketAccess>> AccessCache::read_access(TenantId tenant, std::string bucket) {
  TenantStore store = TenantStore(runtime_, objects_, tenant).make_check_store();
  const Result<BucketIdentity> identity = co_await buckets_.find_bucket(store, bucket, BucketLookup::kFreeOfCharge);
  if (is_missing_bucket_error(identity.status())) co_return BucketAccess{};
  if (!identity.ok()) co_return identity.status();
  const Result<Record> acl =
      co_await store.read_record(make_configuration_key({ConfigurationKind::kAcl, bucket, identity->creation_time}));
  if (!acl.ok()) co_return acl.status();
  const Result<Record> cors =
      co_await store.read_record(make_configuration_key({ConfigurationKind::kCors, bucket, identity->creation_time}));
  if (!cors.ok()) co_return cors.status();
  Result<CorsRules> rules = cors->exists ? decode_stored<CorsRules>(cors->metadata) : CorsRules();
  if (!rules.ok()) co_return rules.status();
  co_return BucketAccess{std::move(*rules), acl->exists};
}

}  // namespace tierq::s3
