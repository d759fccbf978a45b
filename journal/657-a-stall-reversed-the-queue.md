# A stall reversed a tenant's queue

Found by `PauseStorm.TierqKeepsEveryPromiseAndRebuildsNoNode`, which failed in 7 of 20 runs with different random seeds for the
cluster, in 6 of them on `reservation`. A gold tenant fell up to 3% short in a window that began 5 s after the gateways' resume.

A few of its requests had used up their ten attempts on busy replies, while newer ones were served within 0.3 s. A release goes to
the oldest request with enough time left, and every failure doubled that time. The requests that a pause fails at once raised it
beyond the timeout, so the newest went first for many seconds.

A failure now counts only if the request was released after the last raise, and ran for the time now required.

| Version | Runs of 20 that break `reservation` |
|---|---|
| Before | 6 |
| One raise per round of failures | 3 |
| **And only if the request had the required time** | **1** |
| And turns by queue length | 0 |

What remains: clients retry at one gateway, but a tenant's gateways take equal turns, so requests waited 1.4 s at one and 0.3 s at
another. The last row gave a longer queue up to four grants per turn. `DoubleDipSize.TierqKeepsEveryPromise/40` then failed in 8
of 10 runs instead of 4, mostly on `weight`, so I took it out.

I first blamed the refusal at half of the timeout. It ends 3 s after the resume, before the attempts that mattered.

Test: `SequencerClientTest.FailuresOfOneStallDoNotReverseTheOrderOfTheQueue`.
