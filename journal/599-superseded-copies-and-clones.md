# A superseded copy and a clone took their node's id

## Problem

The independent check of the admission and recovery fixes found two copies that the rules of journal 593 admitted. Each waited at another
address, and took the id at the node's next outage. With 12 such nodes, 15 of 45 objects had their overwritten value and 15 were missing.

| Copy | Why it passed |
|---|---|
| The volume of a hung process, after its node had moved with a snapshot | The process resumed and stored the map that superseded it, so its epoch was current. |
| A snapshot of a running node | It has that process's id and its map. |

## Fix

A store's list of process ids now means "processes whose writes it has". A store whose own map registers another process is outdated.

A store has one process at a time. So a node that finds one of its own earlier processes registered at another address asks that address. If it
serves, the store is a copy: the node erases that id durably, and is refused. An outdated copy now exits at once, and no longer waits for the outage.

Two stores must not look outdated by this rule. One of 0.5.0 has no list, so it starts with the id in its map. And that id stays in the list
through any number of starts that do not register.

## Options that lost

| Option | Why |
|---|---|
| A superseded process does not store its last map | Its services act on that map, and a map is stored before anything acts on it. |
| The controller refuses a copy if it hears the holder some time later | A delayed heartbeat of an ended process would refuse the only real volume. |

## Limits

No message or format changed. A snapshot of a running node that never gets an answer from that process, because it first starts during the node's outage
or cannot reach it, still counts as a rolled-back disk. Nothing that the controllers keep distinguishes it from the volume itself.
`KnownIssueAdmission.SnapshotThatFirstStarts*` shows it.

## Tests

`OtherMachineTest.SupersededCopy*` and `CloneOfARunningNode*` fail without the fix. `VolumeMovesAfterManyProcesses*` guards against the false refusal.
On real processes, no copy served in either case, and all 45 objects were right.
