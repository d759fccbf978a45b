# What no import or restore can decide (J5, J9, J11, J2, J6, J13)

The list of known bugs of 0.7.0 took these from the manual's limits. Each proof gives two runs with equal inputs that require different results. No code changed.

## J5: a lost new key after `write_timeout`
**Claim.** If a cluster's state is bounded by its live keys, no import restores every lost key and also undoes no later delete.

1. A volume has *n* acknowledged keys that all members have lost. Before the import, the tenant deletes any subset of them, and gets 204 for each.
2. The import must restore exactly the other keys. The volume is the same for all 2^*n* subsets, so the cluster's state must differ for all of them, which takes *n* bits.
3. The cluster does not know which keys it has lost, or that it has lost any: a rollback can leave [no evidence](../docs/developers/failures.md#a-rollback-without-evidence). So it must keep that information about every key that was ever deleted, for as long as a volume may turn up.

A tombstone is that information, and `write_timeout` is its retention. A longer one moves the limit, and no finite one removes it.

Writing the proof showed a loss that it does not cover: right after an abandonment, no tombstone is purged yet, but the import took every old key for deleted. [2057](2057-old-keys-of-an-abandoned-group.md) fixes that.

Step 3 does not apply to an abandoned group, which knows of its loss. It could keep all its later tombstones until the operator says that no volume will turn up. That needs a purge epoch for each group and a new command, and was not built.
Importing with `--latest` before the abandonment restores keys of any age, unless the slot was assigned twice since ([2053](2053-a-former-member-counted-as-a-survivor.md)).

## J9: a gateway repeats its last writes after a restore
In run A, all volumes and etcd are rolled back by accident while a gateway runs. In run B, an operator does the same on purpose. Every process gets the same messages in both.
In A, a read through that gateway must never return a value from before a write that it has acknowledged. In B, the read must at some time return exactly that value. So no protocol is right in both, not even one that answers 503.
Only an act of the operator can tell the runs apart, and stopping the gateways is one. tierq chooses A, in which no acknowledged write is lost.

## J11: stale reads after a rollback without evidence
[failures.md](../docs/developers/failures.md#a-rollback-without-evidence) has the proof. The cases with evidence are L2, which stays open with `KnownIssueRollbackEvidence`, and whose options are in [1815](1815-the-cases-of-an-unnoticed-rollback.md).

## J2: two sides serve as separate clusters
Five members are started from copies, and a partition separates them and two further members from the seven that include the originals. Each side gets the same messages as in a run within the fault model:
the originals as in an outage of two members and the controllers, and the copies as after a reboot of five members with two down. In each of those runs a write must succeed, so it does on both sides.

With `recover --lost` and a second leader, one side gets the same messages as if the named nodes were destroyed, and the other as if the rest were down. Each must serve the groups in which it has a quorum. No message crosses, so neither can learn of the other.

## J6: a recovery takes a copy's history
In run A, five volumes of every group come from an unrecovered copy that has acknowledged a write. In run B, the cluster has acknowledged that write itself, and etcd and the other four volumes are restored from snapshots.
If the original has not run since the copy, all stored state is equal, and the operator types the same command. In B the recovery must keep the write, so it does in A.
The proof does not cover an original that has acknowledged writes of its own since the copy. Such an original [refuses the copy's volumes](../docs/developers/failures.md#copies-of-the-cluster) once its leader has recorded that, and the interval before is the known issue `KnownIssueCopiedVolume`.

## J13: deletions that an import does not repeat, and `--latest` on a snapshot
Neither is impossible, and both stay open as `KnownIssueImport`.

| Case | A fix needs |
|---|---|
| A deleted, empty bucket or an aborted upload stays after the import. | The gateway's own procedure, which checks that the bucket is empty and that no completion is decided. A plain tombstone hid later objects ([1610](1610-late-holders-and-late-imports.md)). |
| A snapshot that the operator declares to be the latest state serves old values. | The write count of a replaced volume, kept until its slots are complete. A snapshot from after the last reported count has no evidence. [2053](2053-a-former-member-counted-as-a-survivor.md) refuses one from an earlier membership. |

## What the independent check of these proofs found
Only J2 is closed by its proof. The other four stay open, at least in part.

| Case | Verdict |
|---|---|
| J2 | The proof holds, given that writes must go on without controllers. |
| J5 | It holds only for a rollback without evidence. A cluster that knows of its loss could keep its tombstones until the operator releases them. An import could also count the keys that it skips. |
| J6 | It holds only if the original has not run since the copy. The listed bug is wider. |
| J9 | **It does not hold.** No promise requires run B's old value. A gateway that finds its writes missing everywhere could answer 503 for those keys until the operator chooses to repeat or discard them. |
| J11 | It holds for at most two silent members. With three or four, it rests on the choice to read from five. |
