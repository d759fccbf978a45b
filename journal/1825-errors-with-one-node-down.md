# Errors with one node down, and a limit that was kept

All figures are from the simulator, on modeled disks. [Entry 1700](1700-realistic-seeds-again.md) left four `realistic` seeds untraced.
Two of them no longer failed on d0be6a75, but their causes were still there, so those were traced on 45055c95.
The tool was one line for each attempt and stripe, and one for each step of a write.

## Seed 100974: the checker was wrong
All clients pause for 5 s. At the resume a client reads the stripes that have waited for it, finds their requests expired, and retries, all at one virtual time.
The checker gave a stripe to the last attempt if it completed no earlier than that was sent. On d0be6a75 it thus counted four stripes (29 units) in the window from 35.1 s,
although their attempts were sent by 29.3 s. The excess was 3 units. The promise counts only what a paused client both sent and got inside the window.

A stripe's row now has its attempt's time of sending. That is stricter for the attempts between the first and the last, which counted from the first one's.
The product did not change, and the seed holds.

## Seeds 100556 and 100757: transfers gave up early
The lost node only made the checker look. A stripe of a larger object cannot be refused as busy, so full disk queues became an error:

- A **write** failed at the first refusal, as early as 0.2 s into a timeout of 1 s.
- A **read** retried, unless the quoted delay passed its deadline. But a disk quotes the time to drain its queue, and has room once one I/O ends. One read failed after 7.1 of 10 s.

| Option | Verdict |
|---|---|
| Refuse the whole transfer as busy | Not built. Its stripes are charged, and a busy reply costs nothing. A GET has sent its status already. |
| Repeat the whole round of shard writes | Not built. It forgets the shards that are outstanding at substitutes. |
| Retry within the round, after the quoted delay or half of the remaining time (chosen) | Both seeds keep `saved`. In the 40 small seeds of 100001-100044, no error comes before three quarters of a timeout. |

## Seed 100994: each round of I/O got the whole deadline
A reserved request's deadline at the disks is up to half of its remaining time, and saturated disks use it. It was sent as a duration, unchanged, with every I/O.
The write stored eight shards in 0.65 s, and one of their nodes paused. It then took 1.16 s to read the stripe back, and expired while it wrote two shards.
Another write expired behind such a write of its key.

`restored-write.toml` with 16 s and four pauses shows it. The count is of attempts that got an error.

| Option | Errors | Seeds that break `saved` |
|---|---|---|
| Before | 43 in 5 seeds | 3 of 5 |
| Count the deadline from the first I/O, down to zero | 46 in 5 | 2 of 5 |
| From the release, down to zero | 8 in 5 | 2 of 5 |
| From the release, also below zero | 2 in 10 | 2 of 10 |
| From the release down to zero, and a busy reply for a backlogged tenant | 0 in 10 | 0 of 10 |
| From the release down to -64 I/O times, and that busy reply (chosen) | 0 in 10 | 0 of 10 |

Zero is not early enough, because hot disks are overdue by 0.15-0.4 s. The floor passes a full queue of reserved I/O, but keeps the requests of a pause from overtaking those with priority.

The busy reply serves nothing more. The writes that still expired had spent up to 46% of their time waiting for admission behind their own tenant, and had no effect.
A spare request gets the same reply, and `reservation` counts it as unserved. A tenant that is not backlogged still gets an error, and so does a write whose commit has begun.

The first version gave that reply also to a write that had stored its shards, with less than the estimated time for its commit left. Many of those would have committed.
The scenario of `stress` seed 12 pauses all nodes during a repair. In five seeds its worst tenant is 35-65% short before, 73-100% with that version, and 40-73% now that the reply
waits for the deadline. The deadline from the release alone gives 36-70%, so it may cost a little there.

Not built: keeping the stripe's data until the commit, which would save the restoration its six reads. `head_start` is no help, since it orders only an uncontended queue.

Of the 40 small seeds in 100001-100044, 8 broke a promise before, and 5 with the busy reply and a deadline without the floor. That is within noise.

### Still open
On c34ce924 seed 100994 breaks `saved` again, by another cause. One write of the run was committed, and then got no limit share for its reply by its deadline,
while a node was paused. The tenant completed about 80% of its limit, with a burst of 100 ms over eight gateways. A write that has applied cannot be refused as busy.
That is the known issue of `AWriteThatTheLimitDelaysGetsNoError`. How long it waited for the share, and why the share was short, is not traced.
The seed held a few commits earlier, so whether it shows changes with any change of messages.

Before that last commit, the 45 small seeds of 102001-102050 broke neither `saved` nor `limit`. At 3 in 1,000, that says little.

## The largest misses of `reservation`
Not fixed. In seeds 100071, 100816 and 100383 (3,362, 1,111 and 801 requests) a tenant asks for more than its reservation, gets busy replies for a full queue, and then stops.
While it asks, it gets at least its reservation. The ideal server has queued up to ten seconds of that, and goes on; our clients have used up their attempts.
The timelines of 100979 and 100546 have the same shape, with timeouts of 1 s and ten attempts.

With 16 gateways a tenant that uses one of them gets 1,138 requests of a burst of 2,200 served, although the cluster may queue 10,000 (`KnownIssueQueueBound`).
Each gateway holds a fixed part of 6,144, and what tenants may borrow from the other gateways already adds up to 3/8 of that. A larger constant would presumably break `overload` more often.
A fix needs the free space of the whole cluster, divided by the time that each queue takes at its reservation.
