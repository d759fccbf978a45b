# A multipart object's date hid a change of its file

**Found by** the second independent check of 0.5.0's clients, on real processes.

**How it showed.** `aws s3 sync` never uploaded a file that had changed during its multipart upload.

**Cause and fix.** The object had the time of its completion, which is later than the change. It now has that of the upload's
creation. If it replaces a later object, it gets the next second after that one's, so that the old date does not validate it.

**Test.** `ClientExpectationTest.AMultipartObjectHasTheDateOfItsUploadUnlessItReplacesALaterOne`, which failed without the fix.
