# A completion took the date of an earlier object

## How it showed
The independent check of [704](704-tombstone-keeps-the-date.md) wrote a key and created an upload in one second. Three seconds later it wrote the key
again and completed the upload. `If-Modified-Since` with the first object's date got 304.

## Cause
To differ from an object of the current second, the completion fell back to the upload's creation time. Any past second may be an earlier object's.

## Fix
It takes the next second, which is up to a second ahead. A PUT within that second then shares its date, as two PUTs of one second do.
Waiting for that second would have let other writes overtake the completion.

## Test
`ReadConditionTest.TheDatesOfTwoReplacedObjects*` fails without the fix.
