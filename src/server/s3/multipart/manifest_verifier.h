#pragma once

#include <set>

#include "server/s3/bucket/bucket_cache.h"

namespace tierq::s3 {

// A completion commits its manifest and then closes its upload. If another write replaces the manifest in between, the
// store keeps no evidence of it, and the upload can be completed again or aborted.
//
// Invariant: a response depends on a manifest only after its upload is closed as completed.
class ManifestVerifier {
 public:
  explicit ManifestVerifier(BucketCache& buckets) : buckets_(buckets) {}

  // Whether `record` is a manifest that this gateway does not remember as verified.
  [[nodiscard]] bool needs_verification(const Bytes& key, const Record& record) const;

  // Closes the manifest's upload if it is open. Yields false if `record` has been replaced and must not be used: read
  // `key` again.
  Task<Result<bool>> verify_manifest(TenantStore& store, Bytes key, Record record);

 private:
  BucketCache& buckets_;
  std::set<Version> verified_versions_;
};

}  // namespace tierq::s3
