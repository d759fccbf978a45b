# Losing one of 60 machines

The machines are those of [480](480-promises-on-separate-machines.md), each with 10 nodes and a gateway
(`NODES_PER_MACHINE=10 DISK_SLOWDOWN=100`, 335 requests/s per machine). One is cut off silently at peak. Each row is one run
of real processes at size scale 256. No run broke `saved`, `answered` or `repair_floor`.

## Problem

[85](085-scale-out.md) saw the p99 go from 0.36 to 5.5 s and did not trace it. By time, there are two parts: a spike of 3 s
when the machine is marked out, and then a plateau until repair ends. During the spike, a machine opened 3,300 connections
in 2 s, its nodes went from 0.5 to 1.5 cores, 28% of it in OpenSSL, and a gateway received 8.8 MB of map deltas that it had.

| Change | Machines | Stripe-read p99 before; during repair, ms | Tenants short |
|---|---|---|---|
| None | 48 | 347; 1,458, and 364; 920 | 193, and 85 |
| No encryption | 48 | 325; 870 | 56 |
| Merges 400 ms apart | 48 | 365; 757 | 4 |
| `StartWindow` and `try_resume` off | 48 | 328; 1,217 | 94 |
| That, merges 300 ms apart, one map exchange at a time | 48 | 339; 920 | 34 |
| Both off, one source per delta, arrival order on slow disks, merges 300 ms apart | 60 | 375; 808 | 14 |
| The same, 700 ms apart | 60 | 391; 773 | 4 |
| Merges as before, **early connections** | 60 | 343; 664 | 20 |
| With the reworked scheduler, before it landed | 60 | 477; 759 | 22 |
| cf3dfc2, merges 120 ms apart | 60 | 374; 642 | 7 |
| **cf3dfc2** | 60 | 445; 734, 408; 726 and 432; 672 | 14, 45 and 8 of 900, by up to 1.7%, 4.6% and 1.3% |
| 756ed98, without repair's catching up | 60 | 426; 697 | 9, by up to 1.2% |

## Decisions

- **Connect ahead.** A node that listens beyond loopback connects to its peers after its start, 25 ms apart. Its first sweep
  would open the same connections within ten minutes, so this adds no lasting cost. A node of 600 then has 69 MB resident.
- **One source per delta.** Every peer that noticed a lagging process sent it the whole delta, of 0.6 MB. Now the process
  expects one source for 100 ms. Duplicates at a gateway fell from 8.8 to 1.6 MB. Its gain in latency was not measured apart.
- **Keep a large delta.** Ten lost nodes make about 1 MiB of deltas, which was all that a feed retained. With slightly more,
  any lagging reader would need the snapshot. A delta now stays until 1 MiB of others follow it. No run hit this.
- **Merges are not slowed.** That flattens the spike and raises the plateau, from 500 to 700 ms for all requests. The
  simulator agrees (120 nodes: 464 against 650 ms), so the cause is at the disks: repair that arrived in bursts ran ahead of
  tenants to catch up. The run at 120 ms is within the spread of the others.

## What is left

The p99 rises 1.6 to 1.8 times. The network's 100 ms are in both terms and flatter that: the simulator gave 2.3 times.
`reservation` still breaks, in the window that ends 1 to 2 s into the spike. The median goes from 130 to 350 ms there, which
moves 2% of a window's completions out of it. The likely causes are the delta, which 660 processes receive and apply
at once, and the first merges and rebuilds of all nodes. A smaller encoding of the delta was not tried.
