# `tenant report` showed a shortfall for 304s and ranges

## How it showed
The independent check of 0.5.0's promises sent 1,500 conditional GETs at a tenth of the reservation. All were answered within
53 ms, and the report gave 50%. Ranges beyond the first stripe gave 60%.

## Cause
A GET is admitted before its lookup, and the read of the first stripe continues that admission. A request that never reads this
stripe dropped the ticket, and the meter booked the price of every dropped ticket as demand that was not served.

## Fix
A successful lookup clears the price, and the read that continues the ticket sets it again. Clearing it in `release_admission`
would have missed the readers that are simply destroyed, as after a 412.

## Test
`TenantReportTest.RevalidationsShowNoShortfall` fails without the fix.
