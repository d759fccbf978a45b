#pragma once

#include "server/s3/operation.h"

namespace tierq::s3 {

// Selects the operation. Fails with NotImplemented if the request has a query parameter or an x-amz-* header field that
// the operation would not act on, so that no unsupported feature appears to succeed.
Result<OperationHandler*> route_request(const Request& request);

}  // namespace tierq::s3
