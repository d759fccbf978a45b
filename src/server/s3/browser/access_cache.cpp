#include "server/s3/browser/access_cache.h"

#include "server/s3/bucket/configuration.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

// Of one tenant's buckets, within one lease.
constexpr std::size_t kMaxUnknownLookupCount = 16;
constexpr std::size_t kMaxExpectedLookupCount = 64;

// For this long after a lookup, a public bucket or one with CORS rules counts as expected.
constexpr Duration kRetentionDuration = 1min;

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
                                                                           bool is_trusted, TimePoint deadline) {
  return join_lookup(tenant, std::move(bucket), is_trusted ? LookupKind::kExpected : LookupKind::kUnknown, deadline);
}

// A lookup's lease may outlast its bucket, and the next bucket of that name is private.
Task<Result<bool>> AccessCache::check_bucket_public(const TenantStore& store, std::string bucket) {
  const auto access = co_await join_lookup(store.get_tenant(), bucket, LookupKind::kAdmitted, store.make_deadline());
  if (!access.ok()) co_return convert_busy_to_unavailable(access.status());
  if (!(*access)->is_public) co_return false;
  TenantStore check_store = store.make_check_store();
  const ConfigurationId id{ConfigurationKind::kAcl, std::move(bucket), (*access)->bucket_creation_time};
  const Result<bool> is_current = co_await check_bucket_current(check_store, buckets_, id);
  co_return is_current.ok() ? is_current : convert_busy_to_unavailable(is_current.status());
}

bool AccessCache::has_valid_lease(const Lookup& lookup) const {
  return runtime_.now() < lookup.start_time + kBucketLeaseDuration &&
         !runtime_.may_have_stalled_since(lookup.start_time);
}

Status AccessCache::start_lookup(const BucketId& id, LookupKind kind) {
  if (const auto entry = expected_buckets_.find(id);
      kind == LookupKind::kUnknown && entry != expected_buckets_.end() && runtime_.now() < entry->second)
    kind = LookupKind::kExpected;
  std::size_t& lookup_count = lookup_counts_[{id.first, kind}];
  if (kind != LookupKind::kAdmitted &&
      lookup_count >= (kind == LookupKind::kUnknown ? kMaxUnknownLookupCount : kMaxExpectedLookupCount)) {
    return make_busy_status("unsigned or cross-origin requests name too many buckets of the tenant",
                            kBucketLeaseDuration);
  }
  ++lookup_count;
  const auto lookup = std::make_shared<Lookup>(Lookup{runtime_.now()});
  lookups_[id] = lookup;
  tasks_.spawn(run_lookup(id, lookup));
  tasks_.spawn(expire_lookup(id, kind, lookup));
  return absl::OkStatus();
}

Task<> AccessCache::expire_lookup(BucketId id, LookupKind kind, std::shared_ptr<Lookup> lookup) {
  co_await sleep_for(runtime_, kBucketLeaseDuration);
  if (--lookup_counts_[{id.first, kind}] == 0) lookup_counts_.erase({id.first, kind});
  if (const auto entry = lookups_.find(id); entry != lookups_.end() && entry->second == lookup) lookups_.erase(entry);
}

Task<> AccessCache::expire_expected_bucket(BucketId id) {
  while (runtime_.now() < expected_buckets_.at(id)) co_await sleep_until(runtime_, expected_buckets_.at(id));
  expected_buckets_.erase(id);
}

Task<Result<std::shared_ptr<const BucketAccess>>> AccessCache::join_lookup(TenantId tenant, std::string bucket,
                                                                           LookupKind kind, TimePoint deadline) {
  const BucketId id(tenant, std::move(bucket));
  if (const auto entry = lookups_.find(id); entry == lookups_.end() || !has_valid_lease(*entry->second)) {
    if (Status status = start_lookup(id, kind); !status.ok()) co_return status;
  }
  const std::shared_ptr<Lookup> lookup = lookups_.at(id);
  if (!lookup->result) {
    const auto signal = std::make_shared<Signal>(runtime_);
    lookup->waiters.push_back(signal);
    co_await signal->wait_until(deadline);
  }
  if (!lookup->result) co_return absl::DeadlineExceededError("the lookup of the bucket's ACL and CORS rules timed out");
  if (!lookup->result->ok()) co_return lookup->result->status();
  co_return std::shared_ptr<const BucketAccess>(lookup, &lookup->result->value());
}

Task<> AccessCache::run_lookup(BucketId id, std::shared_ptr<Lookup> lookup) {
  const Result<BucketAccess>& access = lookup->result.emplace(co_await read_access(id.first, id.second));
  if (access.ok() && (access->is_public || !access->cors_rules.empty())) {
    if (expected_buckets_.insert_or_assign(id, runtime_.now() + kRetentionDuration).second)
      tasks_.spawn(expire_expected_bucket(id));
  } else if (const auto entry = expected_buckets_.find(id); access.ok() && entry != expected_buckets_.end()) {
    entry->second = runtime_.now();
  }
  for (const std::weak_ptr<Signal>& waiter : std::exchange(lookup->waiters, {})) {
    if (const std::shared_ptr<Signal> signal = waiter.lock()) signal->notify();
  }
}

Task<Result<BucketAccess>> AccessCache::read_access(TenantId tenant, std::string bucket) {
  TenantStore store = TenantStore(runtime_, objects_, tenant).make_check_store();
  const Result<BucketIdentity> identity = co_await buckets_.find_bucket(store, bucket, BucketLookup::kFreeOfCharge);
  if (is_missing_bucket_error(identity.status())) co_return BucketAccess{};
  if (!identity.ok()) co_return identity.status();
  const Bytes acl_key = make_configuration_key({ConfigurationKind::kAcl, bucket, identity->creation_time});
  const Result<Record> acl = co_await store.read_record(acl_key);
  if (!acl.ok()) co_return acl.status();
  const Bytes cors_key = make_configuration_key({ConfigurationKind::kCors, bucket, identity->creation_time});
  const Result<Record> cors = co_await store.read_record(cors_key);
  if (!cors.ok()) co_return cors.status();
  Result<CorsRules> rules =
      is_configuration_in_effect(store, cors_key, *cors) ? decode_stored<CorsRules>(cors->metadata) : CorsRules();
  if (!rules.ok()) co_return rules.status();
  co_return BucketAccess{std::move(*rules), is_configuration_in_effect(store, acl_key, *acl), identity->creation_time};
}

}  // namespace tierq::s3
