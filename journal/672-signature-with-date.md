# A SigV4 request with `Date` got 403

## How it showed
The independent check of 0.5.0's S3 API gave botocore a `Date` field. It then signs that, omits `X-Amz-Date`, and got 403.

## Cause
`parse_signature_v4` read only `x-amz-date`.

## Fix
A signature in the header takes its time from `Date` if `X-Amz-Date` is absent. The time is part of the signed string, and is
checked against the gateway's clock as before.

## Test
`AuthenticationTest.TakesTheTimeOfASignatureFromDateWithoutXAmzDate` has a signature from botocore, and fails without the fix.
