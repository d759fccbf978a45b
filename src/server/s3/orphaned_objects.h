#pragma once

#include "server/s3/bucket_cache.h"

// The commit of a PUT or copy whose gateway has died can apply after its bucket was deleted. Its object is an *orphan*
// once another bucket has the name: it was never acknowledged, so whoever finds it deletes it. The absence of a bucket
// proves less, so these checks then fail with NoSuchBucket, and the object stays.
namespace tierq::s3 {

// Call after reading `record`. False unless `key` is an object's.
Task<Result<bool>> check_orphaned(TenantStore& store, BucketCache& buckets, const Bytes& key, const Record& record);

// Succeeds also if another write has replaced `version`.
Task<Status> delete_orphan(TenantStore& store, const Bytes& key, Version version);

// Call before acknowledging a conditional write of `key` that found it missing. An orphan that arrived during its
// commit outranks it, so this fails with kUnavailable if the key is missing again in a bucket that has had a
// predecessor.
Task<Status> check_created_object(TenantStore& store, BucketCache& buckets, const Bytes& key);

// Deletes the orphans of `page`, whose keys belong to one bucket, and removes them from it. The page ends early if one
// has stood for a common prefix, which may have further keys.
Task<Status> delete_listed_orphans(TenantStore& store, BucketCache& buckets, ListPage& page);

}  // namespace tierq::s3
