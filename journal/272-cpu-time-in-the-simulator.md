# CPU time in the simulator

## Problem
Handling an event took no time, so no simulated run could show a lack of CPU time, or size a gateway.

## Model
A pass takes the frames that have arrived, and handles them once their cost has elapsed; what it sends delays the next pass. Costs
are per pass, per packet (a connection that the pass reads or writes), per frame and per byte. The term per packet matters most: a
real gateway needs 94 µs per request at 10,000/s and 28 µs at saturation, and it carries a quarter as much with 120 nodes as with 12.
A cost per message alone cannot show either. The first run with it found the collapse of journal 271.

Each process has a fixed part of a core, and only if the scenario says so. Cores that processes share, the kernel's scheduler, the
gateway's read limit, and the controllers' and clients' CPU time are not modeled.

## How well it predicts
The first guess was 13-90% too high for native requests. The costs were adjusted once, by hand, to real runs with 12 and 60 nodes, at
size scales 256 and 1. The table compares later runs. The real ones also have the shard prefetch and the final sequencer, which the
simulated ones lacked. One gateway thread, the reference load, requests/s, one run of 3-4 s each, AMD EPYC virtual machine:

| Nodes | Size scale | Offered | Real | Simulated | Error |
|---|---|---|---|---|---|
| 12 | 256 | 60,000 | 43,572 | 34,714 | -20% |
| 30 | 256 | 40,000 | 25,545 | 24,544 | -4% |
| 120 | 256 | 30,000 | 11,569 | 10,318 | -11% |
| 18 | 8 | 25,000 | 17,509 | 17,042 | -3% |
| 12 | 1 | 8,000 | 4,639 | 4,774 | +3% |
| 12, through S3 | 256 | 20,000 | 5,940 | 17,603 | +196% |

The nodes' CPU time is within 17% in the native rows. The S3 row ran into the starvation of journal 270, which is in the socket layer
that the simulator lacks, and was not repeated. So S3 predictions are not validated.
