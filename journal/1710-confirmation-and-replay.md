# A second commit round, and a gateway that remembers

All figures are from the simulator.

## The problem
Two ways remained in which seven rolled-back volumes gave a wrong answer although a running process knew better ([1610](1610-late-holders-and-late-imports.md)):

- A write was acknowledged after one round. Its two remaining holders had an unconfirmed record, which is also what a crashed gateway leaves, so they dropped it.
- With all holders rolled back or silent, the write's own gateway read the older value.

## Telling an acknowledged record from an interrupted one

| Option | Verdict |
|---|---|
| Keep every unconfirmed record that only restarted members lack | No new message, but wrong within the fault model. After a power loss during a commit, the client may abort its upload while the two holders are down. Their record would then replace a good object by one without parts. |
| Store the record with the shards, as an intent, and let the commit be the confirmation | A small object has 4 copies and a record needs 7, so it saves no sync. Fences would have to act on intents. Not built. |
| Confirm durably on 5 members | The two that remain may be the other two. `spec/confirmation.pml` finds that as `CONFIRM_FIVE`. |
| **Commit the record a second time, with its flag** | It reuses the epochs, the retries and the last vote of a moving slot, and replaces the five one-way notices. |

The cost is a round trip and a sync per write, and nine calls in place of five one-way messages. Tail stripes and the keys of Paxos keep one round.
Our first version checked the shards after each round. At a round trip of 1 s that made a write miss its 12 s (`SlowLinkTest`), because each check then costs a round trip. The check now runs during the second round.

Before the upgrade is finalized, the flag has a key of its own (`B`), which 0.6.0 ignores. It names the version, so a stale one is harmless. We considered spare bits of the old encoding, but a head has none.
A nearly full node stores the second round like any overwrite.

## What the gateway knows

| Option | Verdict |
|---|---|
| The gateway is a witness of write counts | Little state, but it can only accuse a node that has already registered. The leader would then empty some of the snapshots and refuse the others, and the group would wait for an operator even after its holders return. |
| Remember ranks, and fail a read that returns less | It protects one gateway thread, and no listing. |
| **Remember the records, and commit them again** | Other gateways and listings see the result too. The key gets 503 if its shards are gone, and no other key suffers. |

A record is needed until the holders have reported their counts. A timer would expire during a pause, which is when the record is needed. So only a later write of the same group, 2 s on, evicts it.

That rule alone was wrong: an idle group's last write never expired. An independent check restored etcd and all volumes on purpose, to undo deletes, and the running gateway deleted the objects again.
A write now also expires after five ticks at which a leader had its holders up. For the writes of those last 10 s, a restore looks like an accident, so the manual says to stop the gateways first.

The same check found that the other threads of a paused gateway read before the writer's thread had replayed: 11 of 40 GETs returned a deleted object on real processes with four threads.
Waiting for that thread would tie every read to its map and to its unavailable groups. So each thread copies the others' writes when it sees a restart, and replays them itself.
A delete whose votes preceded the restart, but whose reply follows another thread's copy, is still known only to its own thread until that has replayed it.

Two more mistakes on the way. The first replay after a power loss only finds that its connections are dead, so a retry after 1 s lost the race against another gateway's read; it now starts at 5 ms.
And the gateway's pipeline is created inside a map listener, so adding its own listener invalidated the loop over them.

## What remains
[failures.md](../docs/developers/failures.md#rolled-back-volumes) has the arguments for the cases that remain: a gateway that has stopped or is silent too, a member that the writer did not wait for, and a write of 0.6.0.

## The campaign
Seeds 1-300 of `--part volumes` and 1-50 of all parts ran with this change. One failed: in seed 4 of `--part quotas`, a write met its deadline about 1 s after a restarted group had begun to vote, before the usage ledger counted that group.
[1610](1610-late-holders-and-late-imports.md) saw the same race. Seeds 1-420 passed an hour later, but no change is known to have fixed it.

## A drain that never ended
The changed timing failed `LostObjectTest.DrainEndsIfTheLostObjectsAreOlderThanAnExpansion`. It also failed for one of five other seeds with the replay, and for one without it.
A group with lost objects lists them again every 1.25 s, and reports its substitutes as needed for one heartbeat meanwhile. A few groups with different phases covered every heartbeat.
The pause now has a jitter, and seeds 1-10 pass. With hundreds of such groups, the verdict would have to stay valid during the pass instead.

## The cost in the main job
`node-loss.toml` on real processes and 32 quiet cores, in alternating runs. The later commit also has splits, zones and traffic classes. Its third run was cut off by a time limit.

| Commit | CPU µs per request | Stripe-read p99 during repair, ms | Write p99, ms | `reservation` |
|---|---|---|---|---|
| 45055c95, one round | 304, 301, 291 | 13.1, 7.5, 8.0 | 23.0, 11.9, 12.9 | Held three times |
| 93b553d4, two rounds | 312, 298 | 7.7, 7.3 | 14.7, 13.7 | 5 of 109,066 units short once, and held once |

The CPU time is within the runs' spread, because only a tenth of the requests write.
