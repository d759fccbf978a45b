# Memory outside the budgets

Found by the independent checks of 0.5.0's guards and interfaces. In three ways, one tenant made a gateway grow by over 2 GiB.

| Cause | Fix |
|---|---|
| A listing reserved 512 bytes per key, and an escaped key takes up to 6 KiB. | It extends its grant key by key, and the page ends early if that fails. Waiting would hold memory while it waits for more. |
| A tenant's native connection could hold 16 MiB of an incomplete frame. | Its frames have at most 2 MiB, and an incomplete one counts in the budget of the unread replies. |
| A write stream allocated one bit per declared stripe. | It keeps the lowest unstarted stripe, and the set of started ones above it. |

The cost: a tenant with more than about 100 incomplete native stripes at one gateway loses a connection. The records of a page,
with their metadata, are still outside the budget while the page is being collected.

Tests: `test_*_stay_within_the_buffer_memory`.
