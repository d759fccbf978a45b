#pragma once

#include "server/s3/operation.h"

namespace tierq::s3 {

// Fails with AccessDenied unless the scope of the request's key allows `handler` on what the request names, a copy's
// source included. A restricted key is refused every operation that authorizer.cpp does not classify.
Status authorize_operation(const Operation& operation, OperationHandler* handler);

// The same for an object that a request names in its body.
Status authorize_object(const KeyScope& scope, const ObjectName& name, bool is_write);

}  // namespace tierq::s3
