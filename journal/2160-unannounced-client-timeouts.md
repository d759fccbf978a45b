# A client timeout took a throttled tenant to zero

**Found by** the independent check of the scheduler's promises on a client's record (record-1).

[2162](2162-cancellations-refused-other-clients.md) removes the early refusals that this entry describes.

**Symptom.** A tenant with a reservation of 100 and a limit of 125 sent 200 GETs per second. Its client closed each connection after 3 s, and sent no
`x-tierq-timeout-ms`. After 9 s it completed under 1% of its reservation, and got no busy reply. The campaign never saw this, because its clients announce their timeouts.

**Cause.** The gateway assumed a deadline of 10 s, and gave each grant to the oldest request. The queue grew until that request was 3 s old, so its client left during the I/O.
The wait for buffer memory had the same order, and the same result for uploads.

**Fix.** A cancellation in the queue marks it as overloaded, and the request's age is a sample of the timeout (`ClientTimeoutEstimator`). The queue then passes over the requests that have
used a quarter of it, and refuses them at three quarters. The memory queue serves its newest request while its oldest ones fail.

| Option | Result |
|---|---|
| Always the newest first under a long queue | Not built. A closed loop, whose requests all finish in order of arrival, would starve some until they are refused. |
| Give new requests the learned timeout as their expiry | Not built. The requests that are already queued would still be served first, and wasted, for one more timeout. |
| Refuse early for 10 s, then let the queue grow to measure again | The rate held, but 20-41% of the excess still timed out in the simulator. |
| The same, and one request in 16 is never refused early | Chosen. The estimate is renewed without a pause. |

One tenant's clients differ, and a cancellation need not be a timeout: a user interrupts a copy, or a client hedges. So a request that outlives the estimate by a quarter regains its position and
ends the early refusals. Those also need cancellations that span a second, and 16 queued operations.

**Result.** On real processes with modeled disks, the case's worst window had 1,140 of 1,000 reserved units before the probing requests, and 1,037 with them, in one run each on busy cores.

**Cost.** For 10 s after a cancellation, a request of a client with a longer timeout can be passed over until it is 1.25 times as old as the cancelled one. Early refusals hit such a client too, until one of its
requests outlives the estimate. A client that gives up in the memory queue still gets no busy reply. No format or message changes.

**Left open.** The wait for one of a class's 64 listing slots is still in order of arrival.

**Tests.** `ClientTimeoutTest.*/Unannounced*` and `S3ClientTest.UploadsThatWaitForMemory*` fail with the new rules switched off. `S3ClientTest.AnInterruptedUpload*` passes either way, and guards the AWS CLI at a low limit.
`qos_campaign --unannounced-timeouts` gives the campaign such clients.
