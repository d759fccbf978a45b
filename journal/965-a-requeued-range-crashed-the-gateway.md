# A requeued range crashed the gateway

Found by an independent check of the clients: one client's sequential Range GETs under a limit ended the gateway with SIGSEGV.

Since [764](764-bursts-and-pauses.md), a read whose estimate was too low returns to its queue. A range may be admitted as a continuation, and
`correct_estimate` inserted it without updating the queue's last continuation, which the next grant dereferenced. It now uses the same
insertion as any other continuation. No release had the bug.

Test: `SequencerClientTest.AContinuationWithTooLowAnEstimate*`.
