# Overlapping PUTs shared a date (clients-2)

**Found by** the independent check of clients. Two large PUTs were acknowledged 5 s apart with one `Last-Modified`. A client got a stale 304, and with `If-Range` the other version's bytes.

## Cause
A third PUT had superseded both, so each wrote its object again. The date depends on the previous record, which was read before that rewrite. So both took the third one's date plus a second.
1501 relied on a lookup directly before the commit, which this path lacked.

## Fix
A PUT that was rewritten looks its key up once more. It costs one lookup beside a second copy of the whole object.

## Test
`ReadConditionTest.PutsThatAreRewrittenTogetherAndEndApartHaveDifferentDates`.
