# One client's cancellations made the gateway refuse another

**Found by** the independent check of the fixes under load (fixload-2). It is a regression of [2160](2160-unannounced-client-timeouts.md), and was never released.

**Symptom.** A tenant with a limit of 100 ran `aws s3 cp`, and another of its clients sent 40 GETs per second with a timeout of 1 s. The copy failed with `SlowDown`.
GET clients with a timeout of 65 s had 44 successes and 212 refusals beside such a client; 0.7.0 gave them 74 and none.

**Cause.** The queue refused every unannounced request at three quarters of the age of the cancelled ones. A request that outlived the estimate ended that only until the next cancellation.

The order had a smaller form of the same mistake. A request regained its position at 1.25 times the cancelled age, which is past its own deadline of 10 s if the other client gives up after 8 s. So did the wait for buffer memory.

| Option | Result |
|---|---|
| Exempt transfers from early refusals | Not built. Small requests with long timeouts would still be refused. |
| Suspend refusals for 10 s after a request outlives the estimate | Not built. Only one request in 16 can show that, so a new client is refused first. |
| Learn a timeout per connection or address | Not built. A cancellation closes its connection, and clients share addresses. |
| No early refusals | Chosen. The order alone keeps the rate. |

**Fix.** The estimate only orders requests. In both queues, a request regains its position at most 250 ms after the age of the cancelled ones.

**Result.** On real processes the upload ends in 47 s, as in the control, and the download in 31 s. The GET clients have 129 successes and no refusal.
The worst windows of record-1 to record-5 have 1,117-1,238 of 1,000 reserved units, and those of their controls 1,239-1,248. With `--transfers --unannounced-timeouts`, seed 2 misses 6 requests instead of 15; the other seeds of 1-6 miss as many as before.

**Cost.** A client with a short, unannounced timeout sees its excess time out, as on 0.7.0, instead of `SlowDown` (`KnownIssueClientTimeout`). No format or message changes.

**Left open.** If uploads give up after 8.5 s in the wait for memory, 2 of another client's 10 uploads are refused: none in order of arrival, and all 10 with the old margin (`KnownIssueS3Client`). At 5-8 s none is.
By reading, the cancellation of one old transfer raises the age for regaining a position, for up to 10 s.

**Tests.** `S3ClientTest.CancellationsOfOneClientDoNotFailAnother` and `CancellationsInTheWaitForMemoryDoNotFailAnotherClient` fail without the fix.
`ClientTimeoutTest` keeps its bound on the rate, but expects busy replies only for announced timeouts.
