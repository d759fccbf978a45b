# Copies and batch deletes could not outlast the client

Found by the independent checks of 0.5.0's clients. Under a limit, `s3cmd del --recursive` reported success and left 364 of 1,000
keys, and a server-side copy timed out at every attempt.

Both responses were sent only at the end. DeleteObjects therefore stopped after 15 s, with `SlowDown` entries that s3cmd ignores.

After 3 s, both now send the status 200 and then whitespace, as Amazon S3 does. DeleteObjects goes on at the tenant's pace, and
skips keys only after 15 s of failures. Answering it with 503 lost, because each retry would pay for the same first keys again.

The cost: a copy of several stripes that fails after 3 s has the status 200 and an `Error` document, which a client must read. A
request with `x-tierq-timeout-ms` is answered by its deadline, so it keeps its true status.

Tests: `ThrottledTransferTest.AThrottledBatchDeleteSucceedsOnlyIfItDeletesEveryKey`,
`AThrottledCopySendsBytesWithinTheReadTimeoutOfTheAwsCli`, `ACopyThatFailsAfterItsStatusEndsWithAnErrorDocument`, and
`HttpServerTest.SendsABodyOfUnknownLengthInChunksIfTheClientKnowsThem`.
