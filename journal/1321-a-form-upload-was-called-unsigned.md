# A form upload was called unsigned

**Found by** ceph/s3-tests, on real processes.

**Symptom.** A POST of a form with a valid signature got 403 `AccessDenied`, "the request is not signed". docs/tenants/s3.md promises 501
for an unsupported feature.

**Cause.** Authentication precedes routing, and looks for credentials in the header and the query. A form has them in its body.

**Fix.** A POST of `multipart/form-data` without other credentials gets `501 NotImplemented`. It reaches no tenant's data.

**Cost.** Seven tests of the suite send an invalid form and expect 403. They passed because every form got 403, and now fail.

**Test.** `AuthenticationTest.ReportsAFormUploadAsNotImplemented`, which failed without the fix.
