# A flood filled the queue of a saturated link (speed-1)

**Found by** the independent check of the speed changes. It was a regression of the link window. Beside an unreserved flood on a link of 100 Mbit/s, 541-736 of a gold tenant's 1,600 reads were refused at once. With 0.7.0, 16 failed.

## Cause

Released requests that wait for the link count toward the gateway's queue bound, but against no tenant's part of it. The flood filled the bound with them, and the gateway then refused whoever came next.

## Options

| Option | Verdict |
|---|---|
| Never refuse a reserved request there | That refusal is what bounds the queue in a stall. |
| Count them against their tenant | An unreserved tenant could then hold a ninth of the bound, and its other refusals would cross the saturated link. Not built. |
| Spare requests may fill only three quarters of the bound (chosen) | Reserved requests resume first, so the rest suffices for them. |

## Test

`ReservationFaultTest.AFloodOnASaturatedLinkLeavesQueueSpaceForReservedRequests`. Without the fix, 72 of about 300 reserved requests do not complete.
