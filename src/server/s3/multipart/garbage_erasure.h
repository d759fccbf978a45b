#pragma once

#include <absl/functional/function_ref.h>

#include "server/s3/multipart/stored_dirty_flag.h"
#include "server/s3/multipart/upload_garbage.h"

namespace tierq::s3 {

// Deletes the keys of `garbage` in batches. Requires that the upload was seen closed before they were listed.
//
// A batch leaves the upload's collection entry before its deletion, so that it is never subtracted twice. It counts
// again in between, so a dirty flag with `state` covers that time. The flag is added to `flag_keys`, and
// `release_flags` gets those keys after each batch. spec/dirty_flag.pml models that.
Task<Status> delete_garbage(TenantStore& store, UploadGarbage garbage, CollectionState state, DirtyFlagKeys& flag_keys,
                            absl::FunctionRef<void(DirtyFlagKeys)> release_flags);

}  // namespace tierq::s3
