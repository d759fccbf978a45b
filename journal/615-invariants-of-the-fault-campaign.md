# The fault campaign missed three kinds of loss

**Found by** the independent checks of 0.5.0, which lost objects by reading the code while the campaign passed.

**Cause.** It judged redundancy only after all faults had ended and repair had finished, with a sweep every few seconds.
Its writes had three stripes at most. Its clients never retried and did not use S3, and linearizability lets an
unanswered write apply at any later time.

**Change.** The existing rounds keep their faults, limits and seeds. `DurabilityChecker` now watches them, and a second
simulation per seed adds the missing faults. docs/developers/failures.md lists the three invariants.

- The checker reads the simulated disks and tries every pair of nodes. It takes neither a count nor a location on trust
  from the product, and sends no message in the existing rounds. It is off while the operator unmounts volumes or restores etcd.
- It counts a shard on any disk, also where no reader would look. So each run of the outages ends with two real losses
  and a read of every key.
- The outages: two nodes fail during writes of up to ten stripes and multipart uploads, also without controllers; nodes
  return before or after `out_timeout`; gateways restart meanwhile, or are cut off in mid-commit; the operator replaces
  disks as soon as the status allows. S3 clients close their connections at any point and retry on the next gateway.

**On 0.5.0**, seeds 1 to 100 of `--part outages`, with its only status in place of the confirmed one:

| Invariant | Seeds that fail | With 200 ms before the operator's first check |
|---|---|---|
| Acknowledgement | 53 | 45 |
| Health | 82 | 19 |
| Later write | 8 | 10 |
| Any | 92 | 57 |

**What failed.**
- The first version broke the health invariant on 0.5.0 in 121 of 200 seeds, but in none of 100 once the operator waited
  1.5 s: it had found only the status that lags behind a replacement. Missed writes become unsafe only when their
  substitute is lost too, so replacements now aim at the busiest substitute, and disks are up to 16 times slower.
- The client first took a repeated completion for a new write. It is as old as its first attempt, so an unanswered PUT
  between the two may win.

**Finds.** [616](616-status-of-a-paused-leader.md) and [617](617-commit-repeated-after-its-client-had-gone.md).

**Fresh seeds.** 100001-100863 at e556a41 found 617. After its fix, 100001-101608 passed at f023013. An independent check noted that
the later-write invariant has one sequential writer per key, and so cannot find [589](589-repeated-commits.md), and that deletes get no
check of their durability.

**Cost.** Seeds 1 to 6 take 23 s of CPU time instead of 17 s, on a loaded machine.
