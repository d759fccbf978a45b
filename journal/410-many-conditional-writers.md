# Hundreds of conditional writers of one key

## Problem
Two load generators' preloads stalled on 8-10 ms disks: every worker sent CreateBucket, and all of them got 503. Each
conditional write was a Paxos proposer of its own, with a backoff of at most 50 ms or a quarter of the time it had waited.
With 256 proposers some ballot always began before the current one ended. The tests had nine writers.

## Options
| Option | Result |
|---|---|
| A backoff that grows with the contenders | Not built. Their number is unknown, and the winner would wait for seconds too. |
| One ballot at a time per key and gateway thread | Not built. The next waiter would start at once, so two gateways would still preempt each other without a pause. |
| **One proposer per key and gateway thread, through its backoffs too** | Chosen. The others read the key after each backoff, and take over when the proposer ends or is cancelled. |

A waiter sends no ballot, which the model already allows as a slow proposer, so the model is unchanged. The cost: a
proposer that waits for a silent member delays that key's other conditional writes on its thread.

## Measurement
Real processes, 12 nodes with 8 ms disks, two gateways, one run each; the time until every CreateBucket of one name had its answer.

| Concurrent requests | Before | After |
|---|---|---|
| 64 | 2 s | 0.3 s |
| 256 | All fail after 10 s | 0.3 s |

Without the change, none of the 400 writers of `OneOfHundredsOfConcurrentCreationsWinsAndTheOthersConflict` ends in 2 s.
