# An unsigned header field overrode a signed digest

**Found by** the independent check of 0.5.0's API, by reading the code.

**How it showed.** A presigned PUT pinned its content with the parameter `content-md5` or `X-Amz-Content-Sha256`. The holder of
the URL added a header field of that name, and stored other content.

**Cause.** `Request::parse` preferred the field to the parameter, and SigV4 does not require these fields to be signed.

**Fix.** A request whose parameter and field of one name differ gets `InvalidArgument`. Letting the parameter win would
have ignored a checksum that the client sent, and both may be signed.

**Test.** `RequestGuardTest.HeaderFieldDoesNotOverrideAParameter`.
