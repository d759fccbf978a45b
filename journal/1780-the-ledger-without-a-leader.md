# The ledger without a leader, and deleted parts during an outage

All results are from the simulator.

## A cell that takes writes alone
[1621](1621-the-ledger-in-etcd.md) left three triggers: no leader, a ledger above 1 MiB, and no controller at all. Only the last is impossible to fix.

| Trigger | Change | Test |
|---|---|---|
| No controller leads, or only a follower reaches the cell | Every controller keeps the ledger, and saves it by a conditional write. A follower also exchanges it with the leader. | `CountsACellThatTookWritesWithoutALeader`, `CountsACellThatOnlyAFollowerCouldReach` |
| The ledger exceeds a transaction | Chunks under a key of their version, written before the main key. One range read returns a consistent set. | `StoredLedgerTest`, with 2.4 MB |
| No controller is reachable | None. [The manual](../docs/developers/failures.md#quotas-across-outages) has the proof. | `UnreportedCellQuotaTest` runs both of its runs. |

The earlier expected failure was named after the first trigger, but killed all controllers, and so showed the third.
Followers now poll a node twice a second while a tenant has a quota. During an outage each controller reads the key every 2 s, since another may have written it.

## Deleted parts
The collector's first step reads three single keys: the entry, the upload's key and the object's key. The known issue named only the first.
An aborted upload no longer needs the third, because no object can refer to it.

**Built: a credit in the closing write.** If the entry or the upload's key is unavailable, the abort or delete subtracts the parts in its own tombstone, which nodes now count.
The collector reads both tombstones anyway, and clears a credit before it raises the entry, so no agreement between registers is needed. The earlier expected failure now holds at the
moment of the 204, as do the two cases of an object's delete. Its sum of counted bytes had to include tombstones.

It is not exact. A plain write drops the credit, and cannot carry one: it may apply after the parts are gone (`PLAIN_DELETE` in the model). So overwrites still depend on the entry.
So does a delete whose entry's group fails in the half second after it, and a credit ends with its tombstone. An abort cannot learn the size of a part in an unavailable group.

These designs were judged on paper, so the rest is an open issue and no impossibility.

| Design | Counterexample or cost |
|---|---|
| Delete the parts without the entry | It would pass the expected failure. But the unavailable entry may already subtract them, and the tenant would then pass its quota by the upload's size for the whole outage. `NoPartIsDeletedWhileAnUnavailableEntrySubtractsIt` guards against it. |
| The same, only while the ledger has had the entry's group frozen since before the delete | Safe, but the parts count for the minute that reads in progress get. |
| A second entry under another key | Two registers cannot agree on an owner with one missing, so both may subtract. |
| Three entries that vote on the owner | The owner's group can fail between the vote and its write. An earlier repeated part fixes the owner days ahead. |
| Refuse the delete without an entry | It turns the wrong 507 into a 503 for the request that frees space. The half second between the delete and the first step remains. |
| An entry for each part, in the part's group | It needs keys that share a hash, also across splits. Parts in unavailable groups still count. |
| Count the manifest, and subtract the parts in the upload's key, in the write that closes it | Exact: every delete, abort and completion changes the count in its own commit. The closed upload's key must then stay a live record with a negative size. That changes the completion protocol, its model and the nodes' counters, and needs a migration of existing objects. |

The last one would end the cases of overwrites. An abort would also need each part's size in the upload's key, at one contended conditional write a part.
[Entry 1713](1713-counting-the-manifest.md) built it, and found that it is not exact.
