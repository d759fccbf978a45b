# Promises at 150,000 requests per second on separate machines

All figures are from real processes at size scale 256, with `benchmarks/scale_out/run.sh load peak`: the load of
`node-loss.toml` (63% asked, 53% reserved) on reference disks, 15 tenants per 12 disks, over the native protocol with
encryption. The machines are virtual, with 4 cores (8 for controllers and load generators) on shared hosts, which withheld up
to 1.3 cores from some. Their network is a tunnel in user space that takes 1.1 to 1.5 cores of each. Its round trip is 1.5 ms
when idle and 9 to 19 ms under this load. Speeds vary between runs, and each row is one run.

## Problem

Version 0.4.0 held every promise on 15 machines (50,505 requests/s, stripe-read p99 74 ms). On 48, each with a node and a
gateway, it served 158,808/s but sent 1.5 million busy replies in 40 s, left 176 of 720 tenants short by up to 30%, and
reported a lack of CPU time. Gateways and nodes used half a core each, and the disks were 70% busy.

## Causes

Two controllers took the network's delay for a fault. Both were found by switching each off in an experimental build.

| Mechanism | Fault | Now |
|---|---|---|
| `StartWindow` | It shrank when a lookup took 15 ms more than the least round trip. It stayed at 64, so a gateway with 30 ms lookups started 2,100 requests/s. | It shrinks only by delays that nodes report. |
| `ClientWindow::try_resume` | A lookup 2.5 ms slower than the mean counted as a stall. Such reads passed at a quarter of an idle window per latency, and filled the admission queue. | A stall is the latency's bound plus the allowance. |

The second reproduces in the simulator with 9 nodes and 16 ms on every hop: a p99 of 2,103 ms and 8,115 busy replies, against
94 ms and 18 without it.

| 48 machines, cumulative, 15 or 20 s | Busy replies | Stripe-read p50; p99, ms | Tenants short |
|---|---|---|---|
| `StartWindow` off | 359,994 | 75; 618 | 35 |
| Admission queue 8 times as long | 576,906 | 76; 2,486 | 58 |
| The sequencer's window off | 675,749 | 76; 3,900 | 86 |
| The same, without send pacing | 1,469,680 | 133; infinite | 225 |
| The same, pacing at 6 sends per round trip, servers too | 475,833 | 63; 2,482 | 15 |
| Instead: `StartWindow` and `try_resume` off, pacing at 10 | 15,393 | 64; 183 | 71 |

My first guesses were the admission queue's bound and the sequencer's window. Lifting either made the tail worse. A
`batch_interval` of 3 ms gained nothing. Tighter pacing cuts the tunnel's round trip from 9 to 3.5 ms, and gives most of
that back in the pacer, so [its constants](160-send-pacing.md) stay.

## What bounds it

A request is three round trips, and `reservation` allows it 100 ms. With 48 x 48 pairs of a gateway and a node, few messages
share a packet, and the median is 64 ms without any refusal. So the remedy is fewer pairs, with gateways on their own machines.

| Nodes x disks; gateways; generators' machines | Build | Requests/s | p50; p99, ms | Busy replies | Broken |
|---|---|---|---|---|---|
| 24 x 24; 24; 3 | both mechanisms off | 161,312 | 38; 211 | 117,884 | none |
| The same, tighter pacing | both off | 161,195 | 40; 285 | 200,567 | none |
| 24 x 24; 24; 3 | the first fixed, the second in part | 161,394 | 48; 1,114 | 842,464 | `reservation` (88 tenants, 11%); `answered`: connections to one gateway were lost, not traced |
| 30 x 19; 30; 3 | the same | 159,225 | 41; 186 | 41,460 | `reservation` (73, 2.0%) |
| 30 x 19; 30; 3 | both fixed | 159,534 | 46; 251 | 113,227 | `reservation` (119, 1.4%) |
| 25 x 22; 24; 5, without the 8 slowest hosts | both fixed | 154,182 | 33; 239 | 212,339 | `reservation` (2, 0.1%) |
| **25 x 22; 24; 5** | cf3dfc2 | 154,204 | 34; 108 | 13,089 | none |
| | | 154,243 | 33; 113 | 61,893 | none |
| | | 153,764 | 32; 1,459 | 986,212 | `reservation` (2, 0.4%) |
| The same, on other machines | 756ed98 | 154,244 | 32; 93 | 7,906 | none |

The margin is that of the noisiest host: when the tail passes 100 ms for a moment, the tenants whose ideal server is idle
fall short. The third run of cf3dfc2 had its slowest request at 0.1 s, and was not traced. In an instrumented run, the one
gateway that I read refused fewer than 500 requests at admission, so I suspect the wait for `StartWindow`, which one late node
shrinks for all.

## Lost nodes and a remote site

One run each of 42 s over S3 at size scale 1,024: 14 machines of one core, two gateways and one controller, with the fault
caused from outside about 3 s in. `saved` and `answered` held in both.

| Scenario | `reservation` | Disks busy with tenants; repair | Broken |
|---|---|---|---|
| `write-only-loss.toml` | held, by 2.6% | 84%; 17% | `weight`: 213 spare units against 162 |
| `remote-site.toml` | held, by 38% | 98%, none of it redundant; none | `degraded`: the status blamed the network at 45 s, after the load |

At first neither got past its preload, in three attempts at 756ed98.
One machine shows the same. Each tenant's 75 workers created its bucket at once, and on 10 ms disks those conditional writes
all preempted each other: 448 of 448 failed. Version 0.4.0 got through. The load generator now creates a bucket once per
gateway. **The livelock of many conditional writes of one key remains**, and the change that worsened it was not found.
