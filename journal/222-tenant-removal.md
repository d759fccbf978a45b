# Deleting a removed tenant's data

## Problem
`tenant remove` asked nothing, made the objects unreachable and never freed them.

## Options
| Option | Why not, or why |
|---|---|
| Nodes erase the keys of tenants that the table lacks | A restored old table lacks live tenants. |
| The command deletes the objects, then the tenant | An interrupted command leaves half a tenant, and its clients keep writing. |
| A record of the removal in the object store | Not atomic with the table: a failed removal leaves a record that a rollback would arm. |
| Nodes erase a range on an explicit record | Fastest, but merges, repair and the usage counters would each need a rule for it. |
| The removal's log entry lists the tenant, and the leader sends ordinary deletes | Chosen. No new rule in the storage protocol, and a new leader lists what is left. |

A write in flight can commit after the first pass, so the record stays until a pass finds nothing after `tombstone_epoch`
has passed the removal.

## Weak points
One process deletes, at 16 keys in flight and half of the time; its rate was not measured at scale. The check for objects is a
listing, so a PUT acknowledged between it and the revocation of the keys is deleted too, and a tenant with very many
tombstones needs `--delete-objects`. A recovery from a backup older than the removal forgets the record, and keeps what was
not yet deleted.
