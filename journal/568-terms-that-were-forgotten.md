# A node that had missed over 256 terms was not checked for a rollback

## How it showed
Entry 201's lineage kept 256 terms; reading it for the list of known bugs showed the gap. It was not tried on real processes.

## Cause
A version before the first kept term conflicts with nothing. So a cell that stayed down through 256 elections after a restoration
would have had its diverged map replaced unnoticed.

## Fix
A term of the map is dropped only once `tombstone_epoch` has passed it. Every member of every group has then reported a later epoch
of this history. The tenant table keeps 256 terms, because only a confirmed state changes it (entry 561).

## Cost
While a member is down and keeps its slots, each election adds 16 bytes to every copy of the map. The list still ends at 65,536 terms,
which keeps an update within a frame.

## Test
`ControlStateTest.TermsAreKeptUntilEveryMemberHasPassedThem` fails without the fix.
