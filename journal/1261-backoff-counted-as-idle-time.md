# Backoff counted as idle time

Found by reading the histories of the short tenants in `qos_campaign`. In seed 34 a backlogged tenant needed 7 requests per window and got 6, in a
run without faults.

Its requests expired in the queue, and its client backed off. The sequencer took the empty queue for a lack of demand, and forgave the short
windows, so it forced no release. But a busy reply counts as unserved.

## Fix

A report whose waiting count has fallen by more than its grants shows a refusal. For one window after it, an empty queue forgives nothing. No
message changes. Test: `ExpiringRequest.RefusalsAndTheirBackoff*`, whose seven releases take 10.8 s without the fix.

| Seeds 1-400 | Any | `reservation` | `degraded` | `weight` | `overload` |
|---|---|---|---|---|---|
| 69ea69cd | 112 | 69 | 31 | 21 | 4 |
| With the fix | 109 | 63 | 32 | 22 | 5 |

It mends 7 promises and breaks 4. **That is a small gain, and partly chance:** six of the seven had been short by 2.1% at most, and
seed 34 still breaks. Of the promises that stay broken, 14 margins rose and 14 fell.

The margins of seeds 12 and 28 had left their listed bounds after changes to the S3 gateway. They are within them again, also by chance. Seed 16
stopped breaking `repair_floor` before this fix, and its cause is still unknown.

## Not kept

I also released a tenant's last waiting request just before its expiry whenever its quota had room. On 28 seeds that I picked for that symptom,
both rules together mended 4, and lowered the number of short tenants in many. But a short timeout then gains service over the reservation, which
`ExpiringRequest.ShortTimeouts*` forbids, and a wrong estimate of the quota turned busy replies to writes into errors.

## What is left

No other cause that I read has both many seeds and a small fix. The most frequent are a limit near the reservation with an allowance of under two
requests ([421](421-claims-under-an-equal-reservation.md)), a timeout of 1 s on disks of 25 ms, and a request that expires while its tenant repays
an earlier one.
