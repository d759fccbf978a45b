#pragma once

#include "server/s3/tenant_store.h"

// While the collector cannot use an upload's entry, the tombstone that makes its parts garbage subtracts them itself.
// That tombstone is a conditional write, so it applies at most once. The entry includes those parts only after
// `clear_credits`, and none is deleted before it. spec/tombstone_credit.pml models that.
namespace tierq::s3 {

// The metadata for the tombstone of `manifest`, which is the object of the upload `id`.
Bytes make_delete_credit(UniqueId id, const Record& manifest, Duration now);

// For the abort of an upload without a completion. It covers the current attempts in the available groups. Empty if the
// object's key may have a credit for them.
Task<Bytes> make_abort_credit(TenantStore& store, ObjectName object, UniqueId id);

// Call after seeing the upload's phase, and only while its entry is available. Free of charge.
Task<Status> clear_credits(const TenantStore& store, ObjectName object, UniqueId id);

}  // namespace tierq::s3
