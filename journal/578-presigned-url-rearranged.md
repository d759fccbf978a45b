# A presigned URL could be rearranged for another object

**Found by** the independent check of 0.5.0's guards, by reading the code, and shown with boto3's defaults.

**How it showed.** An application presigned a download with a file name that its user had chosen. The name contained line
feeds. After the expiry, the user moved the real expiry and path into a `content-type` parameter, and read another bucket.

**Cause.** The parameters `content-type`, `content-md5` and `x-amz-*` become header fields after percent-decoding, so they
can hold line feeds. SigV2 joins fields, expiry and path with line feeds.

**Fix.** SigV2 refuses a field with a line feed, or with a colon in its name. My first version refused them while parsing
any request, and broke a test: under SigV4, which escapes the query, such metadata is unambiguous and works today. I also
feared the reverse, a chosen content type whose tail hides in a `response-*` parameter of a PUT. The router already
refuses those parameters there, so that rule and its test went again.

SigV2 does not escape `&` in a signed parameter either. A chosen value can therefore add a `response-*` parameter for the
same key. A server cannot tell that from a genuine URL; the manual recommends SigV4 for chosen values.

**Test.** `RequestGuardTest.SignedTextOfOneObjectCannotBeRearrangedForAnother`, which got 200 without the fix.
