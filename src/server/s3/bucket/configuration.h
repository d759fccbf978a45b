#pragma once

#include <optional>

#include "server/s3/bucket/bucket_cache.h"

// The stored configurations of a bucket. Each is the metadata of a key of its own, whose name has the bucket's creation
// time. So no write to an earlier bucket of that name can affect it, however late it applies.
namespace tierq::s3 {

// The values are stored.
enum class ConfigurationKind : char { kAcl = 'a', kCors = 'c', kExpiryBatch = 'e', kLifecycle = 'l', kTags = 't' };

struct ConfigurationId {
  ConfigurationKind kind;
  std::string bucket;
  Duration bucket_creation_time{};
};

inline constexpr std::string_view kConfigurationKeyPrefix = "c";

Bytes make_configuration_key(const ConfigurationId& id);
Result<ConfigurationId> parse_configuration_key(std::string_view key);

// Whether `record`, which was just read under `key`, has a configuration that may take effect. One from before the
// abandonment of its group may not, because the tenant may have revoked it in a write that is lost.
bool is_configuration_in_effect(const TenantStore& store, std::string_view key, const Record& record);

// Fails with NotImplemented while a gateway of 0.6.0 may run, which would ignore `feature`.
Status check_upgrade_finalized(const TenantStore& store, std::string_view feature);

// Whether the bucket of `id` still exists. Free of charge.
Task<Result<bool>> check_bucket_current(TenantStore& store, BucketCache& buckets, ConfigurationId id);

}  // namespace tierq::s3
