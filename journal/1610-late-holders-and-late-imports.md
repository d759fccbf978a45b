# Stale reads at a cold start, and imports that come late

All figures are from the simulator.

## The wait for members that are down
55 of the seeds 100001-102000 of `fault_campaign --part volumes` failed ([1529](1529-measurements-of-rolled-back-volumes.md)). The campaign starts the current volumes 3 s after the snapshots, and those waited 2 s.

| Wait | Failed seeds of those 2,000 | Other tests that fail |
|---|---|---|
| 2 s | 55 | None, since `RollbackCountTest` expected the stale reads |
| Until the members are out, at most 60 s | 0 | 4: they restart a cluster with one or two dead nodes, and need service within 9-60 s |
| 10 s | Not run | 1: a request stops retrying after 8 s, and its last attempt can be at 6.4 s |
| **6 s**, with a merge right at its end | 0 | None |

No wait is right in every run, so the choice is the longest one that fails no request. **The campaign passes because 6 s exceeds its 3 s.** To keep that from hiding anything,
half of its runs with the snapshots first now start the holders 12 s later. The checker excuses only the reads from the timeout until 1 s after that start, and only if three snapshots are undetectable.
Those runs restart the gateway too, because the proof needs every process to have forgotten the write. A gateway that keeps running is a known issue.

The plan was to wait long unless the leader has heard the members' last processes. It was not built. The leader has heard them in every failing seed, because the campaign forges the write counts
to stand for a rollback within the last heartbeat. And three of the four tests above restart the controllers too, so they would get the long wait.

## Snapshots that are known to be old must not vote alone
The late holders showed a permanent loss. Snapshots from before `tombstone_epoch` timed out, voted, and so stored current voted epochs. The holders' records then looked deleted, and their merges erased them.
The voted epochs had proved the rollback all along. A merge now stops waiting only with three sources that are not known to be old.
Requiring five, as for the volumes that the leader finds old, failed `RecoveryTest.OldDisksReviveNoKeyWhenFewSourcesRemain`. Three suffice, since at most two members miss a write.

Two losses remain. The first is a known issue, and the manual states the second. The late runs therefore leave them out:

| Loss | The late runs |
|---|---|
| Writes without a stored confirmation become outdated while the snapshots vote, and are abandoned. | Stop the nodes 1.5 s after the last write |
| The holders are out and replaced, and `write_timeout` passes before the import. Seed 1145 showed it. | Have an `out_timeout` of 30 s if there is a spare node |

With all changes of this entry, the fresh seeds 400001-402000 pass. The longer wait has a cost: in seed 30025 of `--part quotas`, a write meets its deadline
about 1 s after its group has begun to vote, before the usage ledger has counted that group.

## A late import destroyed objects
Seeds 1145 and 100032 ended with missing shards. Our first guess was a real fault, but not theirs. An overwrite's head outranked the old one, and was imported. Its tail stripes were new keys from before `tombstone_epoch`, so they passed for deleted ones.
The import thus replaced a readable old value by an unreadable new one. The same held for the parts of a multipart object.

| Option | Verdict |
|---|---|
| Import every old tail stripe and part | An old snapshot would revive those of all deleted objects, and only an anchor leads the collector to a tail stripe. |
| Skip the head | The acknowledged write stays lost although the volume has it. |
| **Import a record if the cluster has the object that refers to it** | Four scans of the volume: objects, parts, anchors, other stripes. Several volumes may need a repetition. |

Both seeds still failed, 100032 under the wait of 2 s. A trace showed the cause: the cluster had an anchor without its head, so the collector had put tombstones over the segment.
The import then added the head, skipped the outranked stripes, and succeeded. It now fails and says why, and a repetition after the purge of the tombstones restores the object.
Writing over the tombstones would need a new version, which is part of each shard's name. Both seeds then end with every shard.

## Other faults of the import and the adoption
They were found by reading the code behind the manual's promises.

| Fault | Fix |
|---|---|
| After a rollback of etcd, a new tenant with a reused id got the objects of the lost one. Only the map's history was compared. | The tenant tables are compared too. If they have diverged, an id needs the same access key in both, or `--tenant-id`. Equal names prove nothing. |
| After a recovery, every earlier volume counted as foreign, and the command still succeeded. | `descends_from`, and an error if records are skipped |
| The tombstone of a bucket hid the objects that were written after the rollback. | Only deletions of objects are imported. A deleted, empty bucket can return instead. |
| `node adopt` counted members that had stopped or had no records, and erased a group's last records. | It counts those that are up and have caught up. |

## A copy that never ran `recover`
[failures.md](../docs/developers/failures.md#copies-of-the-cluster) has the proof that an error is the only right answer, and `IdleOriginalTest` shows that tierq gives it.
We expected a recovery with one volume of the copy to mix the histories. It serves nothing, and a second recovery with `--incarnation` and four adoptions undoes it.

## Witnesses stay
Nothing here replaces them: the voted epochs show only a rollback past `tombstone_epoch`, and [1529](1529-measurements-of-rolled-back-volumes.md) measured that `WitnessTest` fails without their query.

## A restored group without an ambiguous tenant
An independent reading found that `--latest` restored a group without the records of an ambiguous tenant id. The repetition with `--tenant-id` then met a group with a quorum, in which
an old key without a record looks deleted, and it reported success. Importing such keys anyway would bring back deleted objects. So a group with an undecided id is not restored, and `--skip-tenant-id` is the other decision.

## A staggered start
The 6 s ran from each member's own start. Three snapshots that had booted 8 s early voted as soon as the seventh started, and let the others vote (`StaggeredStartTest`, found by an independent reading).
The wait now runs from the first merge that a read quorum has answered.
