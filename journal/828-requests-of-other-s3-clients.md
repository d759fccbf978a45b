# Valid requests of four S3 clients failed, and metadata was garbled

## How it showed
The independent check of the clients ran rclone, s3cmd, the aws CLI and the JavaScript SDKs. All five bugs are in 0.5.0's code too.

| Symptom | Cause | Fix |
|---|---|---|
| Each `s3cmd modify` garbled a value such as `Zoë`, and `aws s3 cp` could not copy the object | The bytes came back raw, and Python reads a response's fields as Latin-1 | Return an encoded word of RFC 2047, as Amazon does, and decode that form on input |
| `rclone --s3-v2-auth` always got 403 | Its `Date` ends in `UTC` | Accept that zone |
| SigV2 for `/bucket` got 403 | A final slash was always added, which only botocore signs | Accept both paths |
| Presigned PUTs of the SDK v2 got 501 or 403 | It writes `Content-Type` with capitals in the query, and lists fields as signed that are only there | Ignore the case, and take the value from the query, which is signed too |
| Presigned PUTs of the SDK v3 got `BadDigest` | It signs the CRC32 of an empty body | Ignore that one value in a query |

Reports disagree on whether Amazon checks a checksum in the query at all, so every other value is still checked. My first version also
ignored that value in a signed header field if the query repeated it, which its independent check found. Decoding every encoded
word would change ASCII values that clients encode themselves, so only the form that the gateway returns is decoded.

## Test
Five tests fail without their fixes: `AuthenticationTest.AcceptsADateInUtc`, `.AcceptsSigV2OfABucket*` and `.AcceptsAPresignedUrlWith*`, and
`RequestFormTest.IgnoresOnlyTheQueryChecksum*` and `.ReturnsNonAsciiMetadata*`.
