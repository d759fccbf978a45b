# A second `recover` reported the first one's result (leads-8)

**Found by** the independent check of suspected losses. An operator interrupted `recover`, and repeated it with `--backup`. That reported a recovery, but without the backup's settings.

## Cause
A request during a recovery took over its reply, which is right for a repetition of the same request. Another request's backup and flags were ignored, and the first one's `--lost` and `--replace-keys` applied.

## Fix
Another request now cancels the running attempt, which has changed nothing that a failed attempt does not, and starts its own. The earlier command gets an error that its client does not repeat, so the two cannot alternate.
If the attempt is already proposed to etcd, the later request is told to try again, and then finds nothing to recover.

Making the later request wait in every case would have been shorter. But the recovery that the operator had interrupted would then always win, and a recovery cannot be repeated.

## Test
`RollbackTest.ALaterRecoveryReplacesARunningOneWithItsOwnBackup`.
