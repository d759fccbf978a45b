#pragma once

#include <map>
#include <memory>

#include "server/s3/auth/authenticator.h"
#include "server/s3/browser/cors.h"
#include "server/s3/bucket/bucket_cache.h"

namespace tierq::s3 {

inline constexpr std::string_view kPublicReadAcl = "public-read";

// What a bucket allows to browsers and unsigned requests. A missing bucket allows nothing.
struct BucketAccess {
  CorsRules cors_rules;
  bool is_public = false;
};

// Reads `BucketAccess` free of charge, and keeps it for `kBucketLeaseDuration`. Unsigned requests cause these lookups,
// so each tenant has a bounded number per lease, beyond which they fail as busy.
class AccessCache {
 public:
  // `find_tenant` takes a tenant's name. It may be empty.
  AccessCache(Runtime& runtime, ObjectService& objects, BucketCache& buckets, TenantLookup find_tenant)
      : runtime_(runtime), objects_(objects), buckets_(buckets), find_tenant_(std::move(find_tenant)) {}

  // The result includes every change that was acknowledged before the call. It is never null.
  Task<Result<std::shared_ptr<const BucketAccess>>> find_access(TenantId tenant, std::string bucket, bool is_signed);

  // Returns null if no tenant has `name`.
  [[nodiscard]] Result<const Tenant*> find_tenant(std::string_view name) const;

  // Fails with AccessDenied unless the tenant has a class with a limit for unsigned requests.
  [[nodiscard]] Result<Identity> make_anonymous_identity(std::string_view tenant_name) const;

 private:
  struct Lookup {
    TimePoint start_time;
    std::optional<Result<BucketAccess>> result;
    std::vector<std::weak_ptr<Signal>> waiters;
  };

  Task<> run_lookup(TenantId tenant, std::string bucket, std::shared_ptr<Lookup> lookup);
  Task<Result<BucketAccess>> read_access(TenantId tenant, std::string bucket);

  Runtime& runtime_;
  ObjectService& objects_;
  BucketCache& buckets_;
  TenantLookup find_tenant_;
  std::map<TenantId, std::map<std::string, std::shared_ptr<Lookup>>> lookups_;  // The latest of each bucket.
  TaskScope tasks_;
};

}  // namespace tierq::s3
