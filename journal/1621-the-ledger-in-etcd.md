# The usage ledger in etcd, and a ledger without an age

All figures are from the simulator.

## A cell that starts alone
One cell took the writes, all its nodes and all gateways stopped, and the other cell started. It let a full tenant write ([1550](1550-the-usage-ledger.md)), although the controllers had run throughout.

| Option | Verdict |
|---|---|
| Divide the free quota among the cells in advance | On paper: one cell alone refuses a tenant at half of its quota. |
| Append the ledger to the controllers' log | On paper: 0.6.0 cannot decode the entry, and snapshots would follow every few minutes. |
| The leader reads the ledger as a gateway does, and saves it under its own key while groups are frozen (chosen) | The gateway's code became `LedgerReader`, which both use. Without an outage, etcd gets no write. |

A leader that is cut off from the nodes gets the ledger from the gateways. They send it only when the leader's copy is over 2 s old, or each of 1,200 threads would send it each second.
[The manual](../docs/developers/control-plane.md#storage-quotas) proves that the remaining case has no solution. The campaign's seeds with several cells now end with such a change of cells.
`spec/usage_ledger.pml` takes the ledger's durability as given, so it does not cover this.

## Seed 21083
A tenant with 82 of 104 objects got 507. I guessed that a paused keeper had mixed two measurements. A log of the ledgers showed a total of 132 instead.
All holders of the ledger had restarted, so its age was unknown, and the keeper asked for the nodes' whole logs of changes, which it took to be later than the ledger.
That holds only for restarted nodes. Resumed ones reported changes that the ledger already had, which then counted twice.
With an unknown age, each node now reports the changes since its own last ledger. The seed passed with this change alone.

## Results
| `fault_campaign --part quotas` | Failures |
|---|---|
| Seeds 30001-30030, without the leader's copy | 3 pass the quota, and seed 30025 |
| Seeds 40001-40300 | None |

Seed 30025 also fails with the copy, before its change of cells: a write gets 503 for lack of a measurement, 7.3 s after a cold start with five nodes down.
It passed before the cold start began to wait 6 s for such nodes, which is my guess at the cause. It is not traced.

## Deleted parts while a group is unavailable
The collector's listing needed every group, so one unavailable group kept all deleted parts counting. The options were judged on paper:

| Option | Gap |
|---|---|
| List only the available groups | It is safe, and would free most bytes. Parts in the missing groups keep counting. |
| Subtract the manifest's size | An aborted upload has no manifest, and a paused gateway can subtract parts that are gone. |
| Each part adds its size to the collection entry | One conditional write of a shared key for each part. |

The first is built. A partial listing gives a lower bound on the garbage in every phase, since leaving out a key never adds any. The collector stores that bound, deletes nothing, and repeats
the step. It never raises an entry in the phase that it found, because another gateway may then have taken out a key that it has yet to delete. The earlier expected failure now passes unchanged.

In all three options, the entry's own group can be the missing one. That hits one upload in as many as there are groups, for each unavailable group, and is what `KnownIssueCollection.*` now shows.
A second entry under another key would be subtracted twice once both groups run.

## Groups that return
Seeds 4 and 30025 have one cause. After a cold start with nodes down, groups vote 6 s late, and their first writes then waited up to 1.5 s more: a second for the keeper, and half of one for the gateway's poll.
The keeper now measures at every tick while a frozen group has five members up, and a waiting write polls every 100 ms. Seeds 1-120 and 30025 pass; without the change, those two fail.
