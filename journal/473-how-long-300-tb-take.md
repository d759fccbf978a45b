# How long 300 TB take

## Results
`tierq bench scenarios/full-node.toml --runtime sim`, with `nodes` and `io_time` varied and the run cut to 7-14 s. The lost node
holds 43 TB, and tenants keep the disks 61-63% busy. One run each, at size scale 4,096.

| Nodes that rebuild | Disks | Traffic, GB/s | Time | Stripe-read p99, ms |
|---|---|---|---|---|
| 599 | 8 ms | 63.8 | 1.3 h | 29 |
| 599 | 0.5 ms | 308 | 16 min | Not judged |
| 40 | 8 ms | 4.07 | 18.8 h | 30 |
| 40 | 0.5 ms | 24.7 | 3.4 h | 3.4 |

The second row is weaker than the others. Two million requests per second were too slow to simulate, so its tenants read whole stripes,
385,000 per second; with 41 nodes, that changes the traffic by 2%. The run was also stopped before its report, and the figure is the
slope of its backlog over 2.4 s. All rows assume that the lost data is in full stripes: small objects take longer per byte.

## Two errors in the projection
It divided the backlog's peak by the mean rate.

- The mean includes the sample's start and tail, which are a third of its repair and nothing of the real one. At 600 nodes with 8 ms disks that gave 1.7 h.
  The rate is now that of the middle half of the restored bytes.
- With that alone, 41 nodes with 0.5 ms disks gave 2.9 h, which would have needed more disk time than the tenants leave. The groups are merged over
  three seconds, so the backlog's peak lacks what was restored by then. That is now added.

A check on 41 nodes with one disk each: a sample of 12,000 stripes takes 55.5 s, which scales to 211 h, and projects 205 h. One of 1,200 projects 236 h. The
tenants' own objects are scaled up with the sample, and are 8% of the smaller one.
