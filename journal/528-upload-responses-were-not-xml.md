# A key with a control character could not be uploaded in parts

**Found by** the second independent check of 0.5.0's clients, on real processes.

**How it showed.** boto3 reported 500 for CreateMultipartUpload, and left open uploads.

**Cause and fix.** The response echoed a key that XML 1.0 cannot hold. The responses of the creation, ListParts and the completion
now percent-encode such a key.

**Test.** `ClientExpectationTest.TheResponsesOfAnUploadAreXmlWhateverItsKey`, which failed without the fix.
