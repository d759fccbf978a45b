# The redundancy check made a saturated link collapse

## How it showed
The independent check of the core limited a gateway's link to 50 Mbit/s, and saturated it with small PUTs from 256 clients. Goodput
was 0.2-0.3 MB/s, against 1.2 for 0.5.0, and 22-33% of the PUTs got a 503 that was no busy reply. The check before an
acknowledgement had introduced this.

## Cause
The check probes the holders of a write that has taken over 250 ms, and gave them 500 ms. A probe that was queued for longer made the
stripe suspect. Its count timed out too, so the gateway read and wrote the stripe again, over the same link.

## Fix
A node that answers other calls is awaited for up to 8 s. A silent one gets twice the time that any other took. The check's script then
gave 1.0 MB/s and no such 503, in one run. The rest of the gap is the probes' own round trips.

## Noticed
A lookup's attempts last 500 ms each for as long as the retry budget has credit, so a round trip above that fails requests. 0.5.0 does
the same, and failed 10 of 547 PUTs in this set-up.

## Test
`CongestedLinkTest.TheCheckOfAWriteWaitsForNodesThatAnswerLate` fails without the fix.
