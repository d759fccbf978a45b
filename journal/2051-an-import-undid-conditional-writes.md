# An import undid conditional writes (operator-2)

**Found by** the independent check of the operator's tools, on real processes. A tenant updated its keys with `If-Match` while `tierq node import` ran, and about 10 of 185 PUTs that got 200 were replaced by the volume's older value.

## Cause
The import looked the key up, and then committed its record as a confirmed write-back, which members do not check. A conditional write ranks directly after its base, and so below the imported record.
One that fell between the lookup and the commit was acknowledged and lost. The handover of a former member had the same two steps.

## Options
| Option | Verdict |
|---|---|
| Let the members check the one write-back | A confirmed record spreads from a single holder, so one member that accepts it suffices for the loss. `spec/import.pml` finds that as `CONFIRM_AT_ONCE`. |
| Propose the record as a conditional write, as the report suggested | It must keep its version, which names its shards, and an expired proposal binds no later ballot. A conflict also frees the proposal's shards, although a second importer may just have committed the same record. |
| Write the object again under a new version | One volume has only one shard of it. |
| **Store it unconfirmed first, like a delayed PUT, and then confirm it** | The fences of conditional writes already stop such a write. Members only have to accept that it is outdated. |

Both callers now share `commit_imported_record`. Reading the fences' rules showed two gaps in that plan:

- A fence lasts for `write_timeout`, and an evicted one applies to every key, so a busy cluster could have refused every import. The importer passes a fence with a ballot of its own.
  The model shows that a promise alone is not enough (`SKIP_DECISION`): the preempted writer's next ballot would adopt its own proposal without a fence.
- A recent conditional record was not subject to fences, because a ballot has decided it. After a rollback that decision is gone, so it now is once three members have restarted or joined.

The opposite mistake was a lead of the same check. A lifecycle pass stores its cursor by a conditional write, which passed for a later write of the tenant, so an import did not repeat the deletion of those rules. For that key, only the base counts now.

## Cost
Two commit rounds for each imported record instead of one, and a ballot beside a fence. A record that a fence leaves on one or two members makes those register again, like any abandoned write.
`CommitRecord` has one more flag. Until the upgrade is finalized the import keeps its single round, because a member of 0.7.0 refuses the first one.

## Tests
`ConcurrentImportTest.*`, `ImportOrderTest.PassesTheFence*`, `ImportOrderTest.DeletesLifecycleRules*` and `spec/import.pml`.
