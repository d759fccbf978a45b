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
  Duration bucket_creation_time{};
};

// Reads `BucketAccess` free of charge, and keeps it for `kBucketLeaseDuration`. No admission covers these lookups,
// so each tenant has a bounded number per lease, beyond which they fail as busy.
class AccessCache {
 public:
  // `find_tenant` takes a tenant's name. It may be empty.
  AccessCache(Runtime& runtime, ObjectService& objects, BucketCache& buckets, TenantLookup find_tenant)
      : runtime_(runtime), objects_(objects), buckets_(buckets), find_tenant_(std::move(find_tenant)) {}

  // The result includes every change of a configuration that was acknowledged before the call, but its bucket may have
  // been deleted. It is never null. Fails with kDeadlineExceeded at `deadline`. `is_trusted` means that a valid key or
  // form for this bucket has signed the request.
  Task<Result<std::shared_ptr<const BucketAccess>>> find_access(TenantId tenant, std::string bucket, bool is_trusted,
                                                                TimePoint deadline);

  // Whether the current bucket with this name is public. For a request that has been admitted. It never fails as busy.
  Task<Result<bool>> check_bucket_public(const TenantStore& store, std::string bucket);

  // Returns null if no tenant has `name`.
  [[nodiscard]] Result<const Tenant*> find_tenant(std::string_view name) const;

  // Fails with AccessDenied unless the tenant has a class with a limit for unsigned requests.
  [[nodiscard]] Result<Identity> make_anonymous_identity(std::string_view tenant_name) const;

 private:
  // Each kind has its own bound, so unsigned requests for arbitrary names cannot block a bucket that is in use.
  enum class LookupKind : std::uint8_t {
    kUnknown,   // For an untrusted request, unless a recent lookup has found that the bucket allows some.
    kExpected,  // For any other request before its admission.
    kAdmitted,  // It has no bound.
  };

  using BucketId = std::pair<TenantId, std::string>;

  struct Lookup {
    TimePoint start_time;
    std::optional<Result<BucketAccess>> result;
    std::vector<std::weak_ptr<Signal>> waiters;
  };

  Task<Result<std::shared_ptr<const BucketAccess>>> join_lookup(TenantId tenant, std::string bucket, LookupKind kind,
                                                                TimePoint deadline);
  Status start_lookup(const BucketId& id, LookupKind kind);
  [[nodiscard]] bool has_valid_lease(const Lookup& lookup) const;
  Task<> run_lookup(BucketId id, std::shared_ptr<Lookup> lookup);
  Task<> expire_lookup(BucketId id, LookupKind kind, std::shared_ptr<Lookup> lookup);
  Task<> expire_expected_bucket(BucketId id);
  Task<Result<BucketAccess>> read_access(TenantId tenant, std::string bucket);

  Runtime& runtime_;
  ObjectService& objects_;
  BucketCache& buckets_;
  TenantLookup find_tenant_;
  std::map<BucketId, std::shared_ptr<Lookup>> lookups_;  // The latest of each bucket, until its lease ends.
  std::map<std::pair<TenantId, LookupKind>, std::size_t> lookup_counts_;  // Of the last lease's duration.
  std::map<BucketId, TimePoint> expected_buckets_;  // Until when each counts as one that allows some access.
  TaskScope tasks_;
};

}  // namespace tierq::s3
