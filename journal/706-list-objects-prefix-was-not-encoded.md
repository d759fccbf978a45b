# ListObjects did not encode its prefix

**Found by** the independent check of the S3 clients, on real processes, with the paging loop of the Java SDK v1 emulated.

**How it showed.** With `encoding-type=url` and a prefix that has `+` or `%3A`, the loop listed 1,000 of 1,100 keys without an error.

**Cause.** The response left `Prefix` unencoded, because boto3 does not decode that element. A client that does, and asks for
the next page with it, gets another prefix.

**Fix.** It is encoded like the other elements. boto3 now shows the encoded form in its response, but does not page with it.

**Test.** `BucketTest.TheFirstListObjectsEncodesItsPrefixOnRequest`, which failed without the fix. It replaces a test that required the bug.
