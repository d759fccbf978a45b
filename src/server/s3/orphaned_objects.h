#pragma once

#include "server/s3/bucket_cache.h"

// The commit of a PUT or copy whose gateway has died can apply after its bucket was deleted. Its object is an *orphan*:
// it was never acknowledged, so whoever finds it deletes it, and reads again.
namespace tierq::s3 {

// Call after reading `record`. False unless `key` is an object's.
Task<Result<bool>> check_orphaned(TenantStore& store, BucketCache& buckets, const Bytes& key, const Record& record);

// Succeeds also if another write has replaced `version`.
Task<Status> delete_orphan(TenantStore& store, const Bytes& key, Version version);

// Yields whether `page`, whose keys belong to one bucket, has to be listed again.
Task<Result<bool>> delete_listed_orphans(TenantStore& store, BucketCache& buckets, const ListPage& page);

}  // namespace tierq::s3
