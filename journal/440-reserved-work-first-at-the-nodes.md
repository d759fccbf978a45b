# Reserved work first at the nodes, and goodput at saturation

## Problem
Journal 271 left goodput at four times the load at 72-86% of the peak. Nodes handled messages in arrival order, so when they
lacked CPU time gold lost its latency and weights had no effect. `StartWindow` took any slow round trip for a lack of CPU
time. On a machine that other programs loaded it sat at its minimum: 4,600-6,100 requests/s against 0.3.0's 22,600, with
half of the cores idle (real processes, 18 nodes, 4 cores, size scale 256). A slow network had the same effect.

## Decisions
| Question | Chosen | Not chosen, and why |
|---|---|---|
| What a node defers | Spare lookups only: every request begins with one | Shard I/O too: it must copy the data, and delays work that is half done. Not built |
| The window's signal | The queue wait and the lateness that nodes report | The round trip less its minimum, which cannot tell the network from the node |
| Which rounds shrink it | A fifth that are slow suffice | The median: the busiest node is in under half of the rounds, so its queue grew to 100 ms and weights were off by a factor of 2-5 |
| Batching | A full window reopens for a bounded batch | For half of its size: with a 40 ms network, the batches alone reached the target, at 5,500 of 20,000/s |
| What weights divide | The larger of a request's CPU estimate and its price | The estimate: a tenant of 512 KiB reads left the others a fifth of their share |
| The sequencer's signal | The wait in the gateway's CPU queue, at 25 ms | At 10 ms: 3,983 against 5,407/s, measured while late requests still had to resume |
| Refusals | Before any coroutine, with a cached status | |

Reserved steps at a gateway also no longer wait a pass behind spare ones, and large spare stripes are paced at their whole estimate
while reserved work is present.

## What failed, and wrong guesses
- **Shrinking the spare window while reserved rounds are slow** (9fb5074). Beside repair, gold still took 110-230 ms with bronze at
  500/s. Without a fault, goodput on a loaded machine fell from about 16,000 to 7,000/s.
- **Merges were my guess for the low goodput after a pause.** Pacing them changed nothing in the simulator. Counting message types showed
  the review of keys, which a node starts after it was marked down. Pacing that took goodput 2 s after the resume from 52% to 103%.
  Merges of voting members are now paced too, without a measured gain.
- **Short passes hid the shortage from repair**, which yielded only to lateness: it took 29% of the disks. `CpuPressure` adds the lookups'
  wait and the gateway's lateness. On real processes repair fell from 40% to 18%.
- **A starved gateway could not even refuse.** With 64 KiB per connection and pass, one of two gateways kept gold waiting 630 ms in its
  socket, and the other 90 ms. With 256 KiB, gold's median during repair was about 100 ms.
- **Runs in parallel on disjoint virtual CPUs** slowed each other by up to half, so `matrix.py` now runs one at a time.

## Simulator
12 nodes with 5% of a core, size scale 4,096, three saturating tenants. Gold's p99 fell from 72 to 14 ms (17 allowed), and the shares
follow the weights. The price is shorter passes: about 5,400 instead of 6,800 requests/s. Few of the changes were measured singly.
A gateway that is the only bottleneck keeps 85% at four times the load, after its cost per frame was lowered by estimate; the native rows of the last table check that estimate.

## Real processes
`matrix.py` at 91fcd41 against 0.3.0, size scale 256, 32 virtual CPUs, one run each. Goodput in requests/s, and gold's p99 in ms.
**At 18 and 120 nodes, up to five and two runs shared the machine, and the host was short of CPUs**, so the load on the machine varied
between rows: alone, the probes gave 31,600 and 40,000/s, which are the 1x rates. At 600 nodes (1x is 57,200/s) each run was alone.

| Nodes | Case | Now | p99 | Errors | Broken | 0.3.0 | p99 | Errors |
|---|---|---|---|---|---|---|---|---|
| 18 | 1x | 22,920 | 113 | | | 22,872 | 2,409 | |
| | 2x | 16,370 | 159 | | | 16,875 | 6,924 | |
| | 4x | 15,968 | 137 | 0 | `reservation` | 13,014 | 9,813 | 1,239,497 |
| | 4x, a node lost | 12,485 | 373 | 0 | `reservation` | 17,850 | 9,779 | 1,615,231 |
| | 4x, 2-5 s after a pause | 15,726 | 8,242 | 0 | `overload` | 21,822 | 13,597 | 407,255 |
| 120 | 1x | 25,965 | 233 | | | 32,055 | 2,613 | |
| | 2x | 20,339 | 291 | | | 29,506 | 6,579 | |
| | 4x | 15,964 | 310 | 0 | `reservation` | 28,682 | 9,698 | 1,355,512 |
| | 4x, a node lost | 17,064 | 835 | 0 | `reservation` | 29,329 | 9,772 | 1,847,676 |
| | 4x, 2-5 s after a pause | 30,671 | 6,419 | 2 | `overload` | 15,979 | 13,854 | 568,736 |
| 600 | 1x | 51,222 | 453 | | | 39,348 | 3,833 | |
| | 2x | 52,747 | 351 | | | 38,660 | 8,053 | |
| | 4x | 47,410 | 376 | 32 | `reservation` | 28,514 | 10,124 | 2,177,466 |
| | 4x, a node lost | 46,478 | 577 | 0 | `reservation`, `repair_floor` | 19,259 | 9,772 | 3,214,551 |
| | 4x, 2-5 s after a pause | 19,236 | 8,019 | 232 | `degraded`, `overload` | 4,942 | 9,905 | 1,008,452 |

The 1x, 2x and 4x rows are one run, whose errors and verdicts are in the last. No live node was marked out, and the clients kept up.
Gold alone beside the repair kept its reservation at every size, so the flood is the cause of those failures.

With 18 nodes alone on their cores of another machine, which other programs also used (1x is 23,400/s, one run each):

| Case | Now | p99 | Broken | 0.3.0 | p99 | Errors |
|---|---|---|---|---|---|---|
| 1x | 22,674 | 71 | | 22,912 | 123 | |
| 2x | 24,978 | 88 | | 30,876 | 2,988 | |
| 4x | 25,034 | 85 | none | 23,407 | 7,430 | 555,455 |
| 4x, a node lost | 13,296 | 297 | `reservation` | not run | | |
| 4x, 2-5 s after a pause | 16,455 | 7,210 | `degraded`, `overload` | not run | | |

So 85% at four times the load is shown at 18 and 600 nodes, and not at 120. The peak of 0.3.0 is still a quarter higher at 18 and 120.

`isolation.py`, real sizes, alone on that machine, 3 s a row. Gold's p99 was 3.3 ms alone, which allows about 18 ms:

| Neighbour | Before (journal 270) | Now |
|---|---|---|
| Listings; idle connections; range reads | 5.5; 4.2; 4.7 | 5.8; 3.3; 4.9 |
| Retries; HEAD; missing keys | 9.7; 7.2; 8.1 | 6.9; 7.4; 12.6 |
| Slow readers | 19.3 | 3.6 |
| Uploads of 16 MiB; of 1 MiB | not measured | 16.2; **29.4** |
| Copies; DeleteObjects | 28.3; 19.6 | **31.4**; **20.5** |

Hashing and coding a stripe still take no turn of their own, which is my untested guess for the three misses.

## The simulator's prediction
One saturated gateway thread, 4 s, requests/s. A frame now costs little, and the logic is charged with what it sends.

| Protocol, nodes, size scale | Offered | Real | Simulated | Error |
|---|---|---|---|---|
| Native, 12, 256 | 70,000 | 33,389 | 35,456 | +6% |
| Native, 12, 256 | 200,000 | 28,880 | 32,514 | +13% |
| Native, 120, 256 | 30,000 | 24,164 | 19,036 | -21% |
| S3, 12, 1 | 5,000 | 3,105 | 3,771 | +21% |
| S3, 12, 256 | 30,000 | 5,100 | 8,898 | +74% |

## The load generator after a pause
Real processes on 8 cores: 11 nodes, one client at 9,800 requests/s with immediate retries, paused for 5 s. A native client caught up in
3 s. An S3 client stalled: its p99 lag was 10.5 s, and goodput swung between 250 and 9,000/s until the end. The report said that the
clients did not keep up. The client then holds up to 14,000 connections, and its requests wait for a free one. Whether the client or
the gateways are the bottleneck is not traced, and the stall is not fixed.
