# An overtaken PUT gave up on its own head

## How it showed
The independent check of 0.5.0's API, on real processes: a PUT of 2 MiB that a shorter one had overtaken got 503 "the object
was overwritten during the read" in up to 11 of 360 cases, when its gateway paused for 0.6 s.

## Cause
A read of one stripe stops retrying once the key has another version, because it can start over. The test for "one stripe"
used the record's layout, which for a head covers only stripe 0. The rewrite of an overtaken PUT always reads a replaced
head, so one late search for its shards was final.

## Fix
The test uses the whole object's layout. The cost: a GET whose head is really collected retries for up to 8 s before it starts over.

## Test
`TheHeadOfAReplacedVersionIsReadAlthoughItsHoldersAreLate` fails on 0.5.0.
