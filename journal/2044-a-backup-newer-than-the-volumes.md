# A backup that is newer than the restored volumes (leads-3, operations-3)

**Found by** the independent checks of suspected losses and of the operator's tools. An operator restored all volumes to undo a tenant's removal, and passed the latest backup to `recover`. It reported success, and the nodes erased that tenant's
objects within seconds. If the nodes had restarted between the snapshots and the backup, they were all refused as older copies instead, and nothing served.

## Cause
The recovery ranked a backup's map and table like the nodes' copies, so the highest version won. It then counted a table as confirmed if the nodes had stored it *or an ancestor*. An ancestor says nothing about later removals.

## Options for the table
| Option | Verdict |
|---|---|
| Refuse such a backup | The latest backup is the one that an operator has. |
| Take the nodes' table, and only the settings from the backup | Simple, but every key that was revoked since the snapshots would work again, although the backup shows the revocation. |
| Take the backup's table, and keep the tenants that the volumes have (chosen) | No revoked key of a remaining tenant returns, and no object is erased. |

An acknowledged removal is on seven members of every group. So if a majority still has the tenant, the removal was either never acknowledged or is being undone, and keeping the tenant is right in both cases.
The same rule therefore covers a state in etcd that is newer than the volumes. If the newest of the nodes' tables is unreadable, no removal counts as certain, and the objects get a tenant `recovered-N`.

For the map, a copy that a majority of every group supports describes the volumes, and wins over the backup. Without such a majority the backup is still a candidate, because it may know that the survivors are stale.

## Cost
A kept tenant has the keys that it had at the snapshots. `recover` names it, so that the operator can remove it again.

## Tests
`NewerBackupTest.*`.
