# A recovery after a power loss kept the stripes of interrupted overwrites

**Found by** the fault campaign. `logs` seed 1 and `faults` seed 2036 ended with 9 garbage shards, 9 garbage records and one check of a segment. Of about 120 further seeds of `logs`, 225 and 317 ended alike; with aeda5561, none did.
No data was lost. All results are from the simulator.

## Wrong guesses
Two recent changes keep tail stripes on purpose: the handover (1a161f01) and the orphaned stripes (08cef067). Neither was involved.

## Cause
A log line in `TailStripeCollector::find_write_state` showed an expired write that stayed pending, because its group's `abandonment_epoch` was that of the run's recovery.
The run had rolled etcd back and cut the power of the nodes. Since 4f9b94ef ([2721](2721-a-recovery-without-a-later-backup.md)), the recovery took the rebooted volumes for restored ones, and marked their groups as it does for an abandonment.
The collector then keeps an earlier write's stripes while the key has an older record, since an import may restore the head ([2442](2442-an-abandonment-left-stripes-without-a-head.md)). So it was a regression, and a cost that 2721 had overlooked.

With the locks ignored, seeds 1 and 2036 reached their recoveries at the same microsecond and passed.

## Options
| Option | Verdict |
|---|---|
| Let the collector ignore the mark of a recovery | The map does not tell the two marks apart. After a real restore, a later copy of the volumes may have the head, and its import needs the stripes. |
| Revert 4f9b94ef | A restore would again make a private bucket public, which is worse. |
| **Do not take a reboot for a restore** | Chosen. [2731](2731-a-reboot-disabled-configurations.md) does so for the configurations' sake: the recovery asks the operator, who declares the volumes current. |

The audit, the seeds and the timeouts are unchanged.

## What remains
After a real restore or an abandonment, such stripes stay until the key is written or deleted (`KnownIssueInterruptedOverwrite.*`).

## Tests
`InterruptedOverwriteTest.IsCollectedAfterARecoveryOfCurrentVolumes` fails without the fix, with the campaign's numbers. `.IsCollectedAfterARestoreOnceItsKeyIsDeleted` shows the way out of what remains.
