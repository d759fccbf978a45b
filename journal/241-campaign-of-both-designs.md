# The campaign of both designs

The aim was at most 5 broken seeds of 1,000. **Neither design comes near it.** Simulator, the wide generator, seeds 10001
to 11000, which no change had been tuned on. Runs that took more than 150 s are left out.

| Promise | Token pools (997 runs) | Sequencers (992 runs) |
|---|---|---|
| Any | 472 | 384 |
| `reservation` | 211 | 256 |
| `limit` | 201 | 1 |
| `degraded` | 113 | 113 |
| `weight` | 100 | 82 |
| `overload` | 31 | 16 |
| `repair_floor` | 17 | 22 |
| `isolation` | 14 | 5 |
| `answered` | 1 | 1 |

The sequencers were kept for the total and for their size (entry 240). Nearly all of the gain is `limit`, and the same
change made stripes complete in order and removed a term of four stripes from the burst allowance; those were not tried
on the token pools. **On `reservation` and `repair_floor` the sequencers are worse.** The figures predate the rule for a
returning sequencer (entry 242) and the fix for CPU shortage (entry 240).

## What is known of the failures

- The generator makes tenants that no scheduler can serve: a limit less than two requests per window above the
  reservation, or a request that takes over half the timeout at the reserved rate. Without them 301 seeds remain. The
  controller does not refuse such tenants yet.
- Seed 10101 breaks `limit` by 2.4% over S3, with a gateway's death and a raised limit in one window. A guess, not
  confirmed: the claims' history is kept as fractions of the limit, and grows with it.
- Seed 10301 breaks `answered`: an S3 request sent during a gateway's pause of 5 s gets its deadline from when it is read.
- The other seeds are not traced.

Shipped scenarios that break a promise or miss a target are in `tests/scheduling/expected_failures/list.txt`.
