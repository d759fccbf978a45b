# A flood filled the queue of a saturated link (speed-1)

**Found by** the independent check of the speed changes. It was a regression of the link window. Beside an unreserved flood on a link of 100 Mbit/s, 541-736 of a gold tenant's 1,600 reads were refused at once. With 0.7.0, 16 failed.

## Cause

Released requests that wait for the link count toward the gateway's queue bound, but against no tenant's part of it. The flood filled the bound with them, and the gateway then refused whoever came next.

## Options

One run each of the finder's script, on real processes and a busy machine. Each row after the first includes those above it, except the first.

| Change | Gold reads that failed, of 1,600 | Its worst window, of 500 |
|---|---|---|
| Spare requests may fill only three quarters of the bound | 953. It passed the unit test, but the flood's uploads wait as transfers, which that refusal skips. Removed. | 1 |
| Such requests count against their tenant, and in the sequencer's count | 313. A gateway that has borrowed [queue space](2621-the-queue-bound-was-divided-equally.md) is over its bound when its link makes it change sequencers. | 281 |
| A tenant keeps its guaranteed part of the bound there, as in the admission queue | 51 | 408 |
| A reserved request may wait for the link for more than 1 s | 0 | 319 |

Never refusing a reserved request was not built, because that refusal bounds the queue in a stall.

The reservation is still short on such a link, as in 0.7.0 (398), because gold's reads share its packet queue with the flood and take seconds.

## Test

`ReservationFaultTest.AFloodOnASaturatedLinkLeavesQueueSpaceForReservedRequests`. Without the fix, 72 of about 300 reserved requests do not complete.
