# A copy of a volume displaces no node

The second independent check of 0.5.0's operator's tools moved 12 nodes to new machines with copies of their volumes, and later booted the old
machines. They took the ids from the running nodes, and 40 of 40 newer objects were unreadable. The displaced processes neither served nor exited.
The controller took an equal store id as proof that the earlier process had ended.

| Rule | Reason |
|---|---|
| A process at another address waits until the node is down. | Only an equal address shows that the earlier process has ended. |
| It is refused if its store has neither a map with the node's last registration nor that process's id. | Waiting alone would hand the id to the old copy at the node's next restart. |
| A replaced store returns by itself only at the node's address. | Elsewhere it is a replaced machine that has started again. |
| A superseded process exits. | Its service then restarts it, and it is admitted or refused like any other. |

The map's epoch alone was the first idea. It refuses a volume whose last process registered and ended before it stored a map, so a store now lists
its last 64 processes. `VolumeMovesAfterAProcessThatStoredNoMap` fails without that list.

Cost: a node that restarts at a new address registers up to a second later. An older copy at the same address still counts as a rolled-back disk.

Tests: `OtherMachineTest`, in the simulator. `RecoveryTest.SupersededProcessStopsServing` displaced a running node as its set-up, and now pauses it first.
