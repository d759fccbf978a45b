# After a recovery, `tenant show` printed an old rate

## How it showed
In the second independent check of 0.5.0's operator's tools, a reservation of 500 MB/s was shown as `10MB/s` after `recover` with an older backup.

## Cause
The text of a rate, as it was entered, came from the backup, and the rate from the nodes.

## Fix
The recovery drops a text whose rate differs from the backup's. The rate is then shown in I/O units.

## Test
`RollbackTest.RecoveryKeepsOnlyTheTextsOfRatesThatHaveNotChanged` fails without the fix.
