#include "server/s3/bucket/configuration.h"

#include <algorithm>

#include "net/http/text.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {

Bytes make_configuration_key(const ConfigurationId& id) {
  return fmt::format("{}{}/{}/{}", kConfigurationKeyPrefix, id.bucket, id.bucket_creation_time.count(),
                     static_cast<char>(id.kind));
}

Result<ConfigurationId> parse_configuration_key(std::string_view key) {
  key.remove_prefix(kConfigurationKeyPrefix.size());
  const std::string_view bucket = http::consume_token(key, '/');
  const std::optional<std::uint64_t> time = http::parse_unsigned(http::consume_token(key, '/'));
  if (!time || key.size() != 1) return absl::DataLossError("a stored configuration key is malformed");
  return ConfigurationId{static_cast<ConfigurationKind>(key.front()), std::string(bucket),
                         Duration(static_cast<Duration::rep>(*time))};
}

// The base is the tenant's write. The conditional ones after it store the cursors of lifecycle passes.
bool is_configuration_in_effect(const TenantStore& store, std::string_view key, const Record& record) {
  const Result<ConfigurationId> id = parse_configuration_key(key);
  if (!record.exists || !id.ok()) return false;
  // The bucket's record may have returned to an earlier bucket, whose configurations are in intact groups.
  return record.get_rank().position.base.epoch >=
         std::max(store.get_abandonment_epoch(key), store.get_abandonment_epoch(make_bucket_key(id->bucket)));
}

Status check_upgrade_finalized(const TenantStore& store, std::string_view feature) {
  if (store.has_format4()) return absl::OkStatus();
  return make_error(kNotImplemented, fmt::format("{} can be stored only after `tierq upgrade finalize`", feature));
}

Task<Result<bool>> check_bucket_current(TenantStore& store, BucketCache& buckets, ConfigurationId id) {
  const Result<BucketIdentity> bucket = co_await buckets.find_bucket(store, id.bucket, BucketLookup::kFreeOfCharge);
  if (!bucket.ok() && !is_missing_bucket_error(bucket.status())) co_return bucket.status();
  co_return bucket.ok() && bucket->creation_time == id.bucket_creation_time;
}

}  // namespace tierq::s3
