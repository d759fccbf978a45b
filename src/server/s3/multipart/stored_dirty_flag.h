#pragma once

#include <set>

#include "server/s3/multipart/stored_collection.h"

// Writes and removes the dirty flags of storage/store/dirty_flag.h. All of these are free of charge, and write nothing
// before the cluster's upgrade is finalized. spec/dirty_flag.pml models their order.
namespace tierq::s3 {

using DirtyFlagKeys = std::set<Bytes>;

// Returns no value unless `key` is that of a dirty flag or a reminder.
std::optional<UniqueId> parse_dirty_flag_key(std::string_view key);

// Call before a write of `written_key` that may change the upload's garbage. The flag is in the group of that key, so
// the write depends on no further group. Adds the flag's key to `flag_keys`.
Task<Status> store_pending_flag(const TenantStore& store, UniqueId upload_id, CollectionState state, Bytes written_key,
                                DirtyFlagKeys& flag_keys);

// Call before parts leave the upload's entry for their deletion. The flag is a stalled one in the group of the entry,
// so no ledger has that change without it. Adds the flag's key to `flag_keys`.
Task<Status> store_erasure_flag(const TenantStore& store, UniqueId upload_id, CollectionState state,
                                DirtyFlagKeys& flag_keys);

// Writes a *reminder* in the group of the key of `state.object`. The nodes offer it after `timeout` like a flag, but it
// casts no doubt on the tenant's stored bytes. Adds its key to `flag_keys`.
Task<Status> store_reminder(const TenantStore& store, UniqueId upload_id, CollectionState state, Duration timeout,
                            DirtyFlagKeys& flag_keys);

// Writes a flag in any available group. An upload has few such keys, which its collectors share.
Task<Status> store_stalled_flag(const TenantStore& store, UniqueId upload_id, CollectionState state,
                                DirtyFlagKeys& flag_keys);

// Takes each removed flag out of `flag_keys`.
Task<Status> remove_dirty_flags(const TenantStore& store, DirtyFlagKeys& flag_keys);

}  // namespace tierq::s3
