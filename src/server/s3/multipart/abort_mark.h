#pragma once

#include "server/s3/multipart/stored_upload.h"

// An unanswered delete of an upload's key can apply late. So an abort first writes the key with an abort mark, and
// deletes only that version. An UploadPart that finds the mark writes the key, which ends the delete or loses to it.
// spec/abort.pml is the model.
namespace tierq::s3 {

// Whether `record`, of an open upload's key, has the mark. Every other write of the key removes it.
bool has_abort_mark(const Record& record);

// Like `close_upload`, for an upload that still accepts parts. The mark removes a completion, so none may be able to
// apply. The mark may remain after an error.
Task<Status> mark_and_close_upload(TenantStore& store, Upload upload, const Bytes& credit = {},
                                   AbortPrecondition precondition = {});

// Stops an abort that has stored its mark, unless that has closed the upload.
Task<Status> remove_abort_mark(TenantStore& store, ObjectName name, UniqueId id);

}  // namespace tierq::s3
