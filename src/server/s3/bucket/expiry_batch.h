#pragma once

#include <span>

#include "server/s3/bucket/configuration.h"
#include "server/s3/multipart/part_collector.h"

namespace tierq::s3 {

// The deletes that a lifecycle pass has decided, and may not have finished. The pass stores them before it starts any,
// and a change of the rules finishes them before its response, or stops them if they are aborts. So no delete follows
// rules after their replacement, however long the pass pauses. docs/developers/s3-format.md has the steps.
class ExpiryBatch {
 public:
  // `id` is that of the bucket's rules, and `rules` the record that the caller applies or has just replaced. The
  // references, except for `rules`, outlive the batch.
  ExpiryBatch(TenantStore& store, BucketCache& buckets, PartCollector& collector, ConfigurationId id,
              const Record& rules);

  // Finishes the stored deletes of any other pass. Call it before each check of the rules for `expire_entries`.
  Task<Status> claim_key();

  // Decides and deletes a prefix of `entries`, which are objects or uploads, and removes it from the span. Fails with
  // kAborted if another pass or a change of the rules has written the key since `claim_key`. Aborts run `check_rules`.
  Task<Status> expire_entries(std::span<const KeyedRecord>& entries, AbortPrecondition check_rules);

  // Finishes the stored deletes. No `expire_entries` whose `claim_key` preceded this call decides further ones.
  Task<Status> close_key();

 private:
  struct Entry {
    Bytes key;
    Version version;
    Version rules_version;
    bool is_upgrade_finalized = false;  // When it was stored.
  };

  // Whether the tenant may have revoked the entry's rules by a request that did not finish the batch.
  [[nodiscard]] bool is_entry_void(const Entry& entry) const;

  Task<Status> store_entries(const std::vector<Entry>& entries, Version expected_version);

  // Yields the version of the key, or the default one if it does not exist.
  Task<Result<Version>> finish_stored_entries();
  Task<Status> delete_entries(std::span<const KeyedRecord> entries, const AbortPrecondition& check_rules);
  Task<Status> delete_entry(const KeyedRecord& entry, const AbortPrecondition& check_rules);

  TenantStore& store_;
  BucketCache& buckets_;
  PartCollector& collector_;
  Bytes key_;
  Bytes rules_key_;
  Version rules_version_;           // Of the tenant's write, which the cursors of passes do not change.
  std::optional<Version> version_;  // Of the key, while all its deletes are known to be finished.
};

}  // namespace tierq::s3
