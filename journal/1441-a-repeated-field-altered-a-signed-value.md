# A repeated header field altered a signed value

**Found by** the independent check of 0.6.0's clients, on real processes.

**Symptom.** A SigV2 URL was presigned for `image/png`. A PUT with that field and `Content-Type: text/html` got 200, and the object had the
type `image/png,text/html`, of which browsers use the last.

**Cause.** The signature took the first field, and the stored metadata all of them. Reading the code showed the reverse too: both
signature versions join repeated `x-amz-*` fields, while most handlers took the first. So a signed `x-amz-copy-source: bucket/a,b`,
sent as two fields, named `bucket/a`. A second `If-None-Match` was ignored.

**Fix.** `Request::parse` joins repeated fields with commas, once, for the signatures and all handlers. Signing every `Content-Type`
would have left the other cases.

**What failed.** The first version joined equal values too. The independent check of the fix sent `Range` and `If-Unmodified-Since` twice, and both were
ignored. Equal values now count as one, except in `x-amz-*` fields, where that could cut a signed value again.

**Cost.** A repeated `x-amz-*` field that is not a list, such as `x-amz-date`, is now invalid even if its values are equal.

**Tests.** `RequestGuardTest.ARepeatedField*` and `.AValueThatIsSplit*`, which failed without the fix, and `.EqualValues*`.
