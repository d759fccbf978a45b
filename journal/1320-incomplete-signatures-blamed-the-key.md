# An incomplete signature was reported as a wrong key

**Found by** tracing the [failures of ceph/s3-tests](1322-remaining-failures-of-s3-tests.md), with requests written to a gateway's socket.

**Symptom.** A SigV2 field without a key, a colon or a signature got 403 `InvalidAccessKeyId` or `SignatureDoesNotMatch`. So did SigV4
without `Signature` or `SignedHeaders`, or it got `AccessDenied`. Amazon S3 answers 400. None of these requests was accepted.

**Cause.** Both parsers took a missing component for an empty one, and went on to look up the key.

**Fix.** They refuse it: SigV2 with `InvalidArgument`, SigV4 with `AuthorizationHeaderMalformed` or, if presigned,
`AuthorizationQueryParametersError`.

**Wrong guess.** The suite reports that requests with a bad `Authorization` field succeed. boto3 signs them after the test has set
the field, so the gateway receives valid ones.

**Tests.** `AuthenticationTest.ReportsAnIncompleteSigV2FieldAsInvalid` and `ReportsAMissingSigV4ComponentAsMalformed`, which failed
without the fix.
