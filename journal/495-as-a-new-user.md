# The manual, tried as a new user

**Problem.** The demo was once seen still running after 200 s on 2 cores, and the manual's commands had not been run
since it was rewritten. All figures are from real processes, pinned to 2 cores of a machine with a load average of 25-75.

## The demo

It was not stuck. From a fresh clone, `make demo` built for 13 minutes and then ran for 222 s. Its disks slow down with
fewer cores, 22 times on 2, and its cold data shrinks to match, but the tenants kept 12,000 keys. Those were two thirds of
the lost node's data, and every policy had to preload, repair and read them back.

| Keys, at size scale 256 | Time for four policies | `tierq`: stripe-read p99 before and during repair | Its broken promises |
|---|---|---|---|
| 12,000 | 238 s, 222 s | 114 and 198 ms; 131 and 193 ms | none |
| **2,700: at most 4.5 s of requests** | 169 s, 165 s | 121 and 202 ms; 93 and 217 ms | none |

The load itself takes 120 s. Shortening it was rejected without a run: `limit` and `repair_floor` need whole windows of
10 s after the fault. Dropping a baseline would remove what the demo shows. From 4 cores on, the scenario is unchanged.

## The commands

| Finding | Change |
|---|---|
| The deployment page's `tenant add` listed two of three controllers, and the example for `tierq load` one, on the monitoring port. While the third led, both failed after 10 s with "the controller is not the leader". | The examples list all three, and the error says to. A follower could name the leader instead, but that changes the protocol, and was not tried. |
| `tierq cluster stop` said "A subcommand is required". | An unknown command is named, with the valid ones. |
| A limit of `50MB/s` was refused as "limit = 755.1714269483854". | The error rounds, and gives the unit. |
| `sweep.py` pins to CPUs 0-5. | The page says so. |

The separate-machine procedure ran on loopback addresses, with the example files and certificates. That needs
`--experimental-peer-skip-client-san-verification` for etcd, whose peers then all connect from 127.0.0.1.
Not run: the systemd units, `apt install`, fuzzing, and the benchmarks that need 32 cores.
