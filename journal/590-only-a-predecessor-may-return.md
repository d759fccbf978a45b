# Only a store's predecessor may return

## Problem

The independent checks of 0.5.0's storage, background work and operator's tools found three ways to serve from the wrong store.

| Trigger | Outcome |
|---|---|
| A mistaken `--empty-disk` is undone. The replacement stays under the mount point, and the mount fails again. | Four nodes served from those stores. With the volumes mounted, 39 of 100 objects written meanwhile were unreadable. |
| A node is removed, its id is reused, and the retired machine starts while the new node is down. | It took the id, and the new node was refused. |
| A declared directory later loses all files but `empty-disk`. | It was accepted as new again. |

`check_store` accepted every store that had been used, because the manual lets an old volume return without a declaration, and
nothing told such a volume from any other. Nothing deleted the file `empty-disk`.

## Options

| Option | Outcome |
|---|---|
| A declaration for every change of store | Sound, but breaks the manual's way to undo a mistake. |
| Earlier store ids, or the epoch of a removal, in the map | Changes the log, the backups and the nodes' copies, and ends the rolling upgrade. |
| A declared store derives its id from the one that it replaces | Chosen. The map's id then names the two previous stores, by 44 and 24 bits. A withdrawn replacement and a removed node's store are neither. |

A store whose own map is as new as the node's last registration is accepted too, since a recovered map can lack that registration.
The file `returning-disk` admits any other. The node deletes both files once it serves, and the flag no longer writes one. The rule
that a replacement takes no shard until it has caught up now reads the map, so it outlasts the file.

## Wrong guess

"An id that the map does not list needs no derivation." A new node's first map was from before the removal, so it derived its id from
the removed store, which then counted as its predecessor. The test of the reused id showed it. Each later map now derives the id again.

## Cost and limits

- Two replacements of the same store get the same id once in 2^20 cases. A return of the first then looks like a rollback of one disk.
- A replacement that 0.5.0 declared has an unrelated id, so its predecessor needs `returning-disk`.
- The store that the current one replaced is admitted even if only a failed mount exposed it, at the pace of journal 591.

## Tests

`StoreAdmissionTest.WithdrawnReplacement*` and `RemovedStorageIsRefusedAfterItsIdIsReused`, in the simulator, and
`CliTest.DeclarationOfADiskHoldsForOneReplacement`. Each fails without the fix.
