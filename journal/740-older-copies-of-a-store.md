# Older copies of a store were taken for the current one

## How it showed
The independent check of the admission fixes left two cases open (journal 593 and 599). A snapshot of a running node that first started during that node's
outage took its id, and the real volume was then refused. And any number of older copies were admitted at their nodes' own addresses. Both were
reproduced in the simulator: all four copies served.

## Cause
Nothing that the controllers kept told a snapshot of a process's storage from that storage after a crash. At the same address, they did not even compare the process ids.

## Fix
Each batch that stores a value also stores a count of such batches. Heartbeats carry the durable count, and the leader writes the counts to the etcd key `note`
in the transactions that it makes anyway. A store is outdated if its count is lower, or if it lacks the node's last process.

| An outdated store | Outcome |
|---|---|
| At another address | It exits. |
| At the same address | Its slots get new tenures, as for a replaced disk. So the map records that they are being rebuilt, and a group's third waits. |
| With `returning-disk` | It counts as a restarted member, as before. |

| Option that lost | Why |
|---|---|
| The counts in the map or the log | An entry several times per second, and a format that 0.5.0 cannot read. |
| The counts in the leader's memory | Snapshots are restored after a stop of everything. |
| A periodic checkpoint of the store | One more sync, and it would not cover the last writes of a node that then idles. |

## Why a window remains
A snapshot and the volume differ only in the later writes, so only a witness of one of those can tell them apart. The other members are none: to them, a member
that lost a record looks like one that missed its commit. The controllers could witness every write only if each write waited for them, and no request may.
So a copy passes if it lacks only writes after the last heartbeat that a leader stored: 250 ms, 200 ms more if the leader fails too, or the time without a leader, which journal 1080 shortens.
`KnownIssueAdmission.SnapshotFromAfterTheLastHeartbeatIsRefused` shows it.

## Cost
One more key in each batch. Under writes, the leader's five renewals per second carry 26 bytes per node. A rolled-back member copies all its records, not only the
differences. If three devices of a group lose writes that they had reported as durable, the third needs `returning-disk`. A store keeps its format, and 0.5.0 ignores both keys.

## Tests
`OlderCopyTest.Third*` and `OtherMachineTest.SnapshotThatFirstStarts*` fail without the fix. `PowerLossDuringWritesLeavesNoStoreOutdated` guards against a false refusal.
