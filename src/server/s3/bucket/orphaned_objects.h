#pragma once

#include "server/s3/bucket/bucket_cache.h"

// The commit of a gateway that has died can apply after its bucket was deleted. Its object is an *orphan*: it was never
// acknowledged, so whoever finds it in another bucket deletes it. That takes evidence of the deletion, because a bucket
// also goes missing when its group loses its records. Its objects then stay, and belong to the next bucket of the name.
namespace tierq::s3 {

// If true, `record` is no evidence of a deletion, because a later write of `key` may be lost.
bool predates_abandonment(const TenantStore& store, std::string_view key, const Record& record);

// Call after reading `record`. False unless `key` is an object's.
Task<Result<bool>> check_orphaned(TenantStore& store, BucketCache& buckets, const Bytes& key, const Record& record);

// Succeeds also if another write has replaced `version`.
Task<Status> delete_orphan(TenantStore& store, const Bytes& key, Version version);

// For a writer that finds its bucket missing after it has committed `version`. A deleted bucket was empty, so that
// version has replaced no acknowledged object.
Task<Status> delete_if_bucket_deleted(TenantStore& store, const ObjectName& name, Version version);

// Call before acknowledging the conditional write `created`, which found `key` missing. An orphan that arrived during
// its commit outranks it. Yields true if one has, and is deleted.
Task<Result<bool>> check_replaced_by_orphan(TenantStore& store, BucketCache& buckets, const Bytes& key, Rank created);

// Deletes the orphans of `page`, whose keys belong to one bucket, and removes them from it. The page ends early if one
// has stood for a common prefix, which may have further keys. It also verifies the page's manifests.
Task<Status> delete_listed_orphans(TenantStore& store, BucketCache& buckets, const ListRange& range, ListPage& page);

// For each bucket whose deletion is from before `settled_epoch`, deletes its orphans, and then the record of the
// deletion. Yields whether any such record remains.
Task<Result<bool>> collect_deleted_buckets(TenantStore& store, Epoch settled_epoch);

}  // namespace tierq::s3
