# GetObjectAttributes ignored its conditions

**Found by** the independent check of 0.5.0's S3 clients, by reading the code. That of the API showed it.

**How it showed.** A wrong `If-Match` got 200.

**Cause and fix.** The router accepts `If-*` on every GET, but this handler never evaluated them. It now shares the step of GetObject.

**Test.** `ReadConditionTest.GetObjectAttributesEvaluatesThem`, which failed without the fix.
