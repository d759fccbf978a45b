#pragma once

#include "server/s3/browser/access_cache.h"
#include "server/s3/operation.h"

namespace tierq::s3 {

// Succeeds if the bucket's CORS rules allow the OPTIONS request, and adds the fields that say so to `head`.
Task<Status> check_preflight(const Request& request, Authenticator& authenticator, AccessCache& access,
                             http::ResponseHead& head, TimePoint arrival_time);

// Runs `handler` if it reads or lists objects, and if the bucket is public both before and after it.
Task<Result<Response>> run_anonymous_operation(Operation& operation, OperationHandler* handler);

}  // namespace tierq::s3
