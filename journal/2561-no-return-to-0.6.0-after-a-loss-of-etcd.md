# No return to 0.6.0 after a loss of etcd (operations-7)

**Found by** the independent check of the operator's tools. After etcd was lost and recovered during an upgrade, a controller of 0.6.0 never led again: the first entry of the log was "malformed".

## Cause
Controllers on an empty etcd create a cluster in the current format. The recovery replaces that state by one in the nodes' format, but the earlier entries stay in the log, and a starting controller reads all of them.

## Options
| Option | Verdict |
|---|---|
| Raise the format only when the groups are created | The initial placement needs zones and weights, which the old format cannot store. |
| Raise it at the first registration | A node with a new volume can register before the others show the loss. |
| Write a snapshot after the recovery | Not enough: a controller uses a snapshot only if that is over 32 entries ahead. |
| Append empty entries up to that length, and then write the snapshot (chosen) | It needs no change of the reader, which is the old program. |

The leader derives the need from the state and the log's head, so the next leader finishes an interrupted cut.

## Cost
Up to 33 writes to etcd, once, in a recovered cluster that has the format of 0.6.0.

## Tests
`EarlierRecoveryTest.AControllerOfRelease6CanFollowTheLogAfterALossOfEtcd`, and `test_an_upgrade_can_be_reverted_after_a_loss_of_etcd`.
