#pragma once

#include <vector>

#include "server/s3/multipart/upload.h"

// Orders the current attempts of parts with the completions of their upload. See docs/developers/s3-format.md.
namespace tierq::s3 {

// Call after `parts` were current. Succeeds if the upload is open, and no completion can use other content that one of
// them has replaced. `had_pointers` is false only if they are known to have replaced no pointer. It also ends the
// aborts that had stopped before: see abort_mark.h.
Task<Status> order_parts_with_completions(Operation& operation, TenantStore& store, const Upload& upload,
                                          const std::vector<StoredPart>& parts, bool had_pointers);

// The same, free of charge, before a response depends on a listing: the requests that wrote `parts` may have stopped
// before that step. It also rejects the listing of a closed upload, which may lack collected parts or have refused
// ones.
Task<Status> order_listed_parts(Operation& operation, const Upload& upload, const std::vector<StoredPart>& parts);

}  // namespace tierq::s3
