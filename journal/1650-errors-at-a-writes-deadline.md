# Errors at a throttled write's deadline

All figures are from the simulator.

**Problem.** `shed-write.toml` saturates a cluster and loses two nodes. In three of its six runs, one or two writes got an error at their deadline, which breaks `saved`.
[887](887-shed-restoration-was-an-error.md) and [966](966-throttled-requests-got-errors.md) had each closed one phase of a write, and any shift of the messages exposed another.

**Rule.** Until its commit begins, a throttled write has had no effect, and can be refused as busy. Afterwards it cannot, so nothing may throttle it any more.

| Phase | Before | Now |
|---|---|---|
| The lookup of a read or write expires | Error | Busy |
| Full disk queues refuse the restoration before the commit until it gives up | Error | Busy |
| The commit would begin too close to the deadline | Error, with an unknown outcome | Busy |
| A restoration within the commit | Waited behind reserved work until the deadline | Served as reserved work |

The first three rows left one error in the six runs. A trace of every failure of the writer showed it in the fourth phase: a holder was lost after the commit had begun, and
the restoration still carried the write's spare tags. Without a ticket, the disks treat it as reserved and due at once. The time that a commit needs now also includes one latency allowance for such a restoration.
With both, the six runs have no error, and their tests allow none again.

**Options that lost on paper.**

- Serving every restoration as reserved work. After a loss, all spare writes in flight need one at once, and would overtake the reservations.
- Answering every timeout before the commit as busy. That would report an outage as throttling. A timeout is busy only if disks answered within the last second, and
  the request was released as spare under congestion, or spent most of its time waiting for admission.
