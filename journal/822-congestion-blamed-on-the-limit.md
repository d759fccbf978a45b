# `tenant show` blamed the limit for congestion

## How it showed
In the independent check of 0.5.0's promises, a tenant with a limit of 600 got 230 units/s by its weight. The cause was `limit`,
with the advice to raise it.

## Cause
The sequencer tells a gateway how many limit tokens it may spend without asking, which is none if the tenant's queue claims them all.
The gateway timed its waits for the limit by that value, so any long queue counted.

## Fix
A grant has zero tokens if the queue claims them, and a negative number only if the bucket is empty. Only the second runs the
stopwatch. Both values meant "ask first" before, so no release changes and 0.5.0 reads the message as it did.

## Test
`TenantReportTest.CongestionIsNotAttributedToTheLimit` fails without the fix.
