# The strongest baseline

dmClock's repair was capped at 16%, so tierq's gain was overstated. Simulator, `node-loss.toml` for 16 s with the kill at
2 s, size scale 256, one run each. Cells are the stripe-read p99 in ms, at the repair rate in GB/s. tierq has 3.7 at 9.9,
and stock `dmclock` 25.6 at 5.0.

| `dmclock-select`, slice | 256 KiB | 384 KiB | 512 KiB |
|---|---|---|---|
| Repair may use idle time | 9.9 at 9.4 | 11.2 at 10.1 | 13.3 at 10.9 |
| The same with a reservation of 1% | 6.3 at 9.4 | 7.1 at 10.1 | 8.6 at 10.9 |
| Reservation of 16%, and idle time counts towards it | 6.0 at 9.4 | **6.8 at 10.1** | |

The slice was expected to matter most. It was the reservation: in the paper, service by weight does not count towards it,
so repair goes ahead of tenants although idle time has already given it twice its floor. An operator could lower the
reservation, and lose the floor under saturation. Counting idle time keeps both, so it is the default. tierq's ratio is
then 0.55, not 0.33.

Equal token buckets at the gateways first broke `limit`, because one request was larger than a gateway's bucket. Such a
request now pays for the excess. A tenant that uses only some gateways gets only their parts of its limit.

Three alternating runs on real processes were void: the host withheld 540-2,700 s of CPU time per run, and both policies
fell behind their load.
