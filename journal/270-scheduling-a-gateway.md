# Scheduling a gateway's CPU time, memory and connections

## Problem
Only disk time was scheduled. On 0.3.0's default local cluster, one bronze tenant took a gold tenant's p99 from 6-14 ms to
0.2-7 s with listings, uploads, slow reads or immediate retries, and 1,100 idle connections locked it out.

## Decisions
| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where the CPU queue sits | After admission, whose ticket says whether the work is reserved | Before it: each gateway would have to assume the tenant's whole reservation |
| What a step costs | An estimate from its kind and size | Measured time: a preemption would be charged to whoever ran, and the simulator has no time within a pass. The price is that passes are longer on a slow CPU: at a tenth of a core the simulator breaks `isolation` (p99 33 ms, 22 allowed) |
| Sharing memory and connections | A dynamic threshold: hold at most three times what stays free | Fixed shares waste the budget with 3,000 tenants; taking back breaks requests in progress |
| Seeing that a client has gone | HTTP moved from Asio to the loop's own edge-triggered epoll, where EPOLLRDHUP is free | With Asio, one more system call per request |
| Slow uploads | Receive the first stripe, then admit | Releasing the ticket after an idle time queues nearly every large PUT twice |
| Throttled transfers | Parts and ranges wait, and lose their read-ahead | Letting every S3 request wait turns an open-loop flood into connections |

None of the right-hand options was built.

## Wrong guesses
- **Anonymous connections as one more tenant.** Beside 100 backlogged tenants they got 1% of the CPU, and so did gold's new
  connections: 4,380 timeouts at 40,000 S3 requests/s. They now go first, up to a quarter of a pass.
- **0.3 ns per byte.** A read costs about 0.6 and a write 1.2, so passes took 3 ms.
- **Priority for socket reads only from admitted work.** A tenant whose requests were never read was never admitted. The
  reservation now earns some by itself.
- **Every step without a deadline before any start.** Socket reads are such steps. Once starts were refused early, the retried
  bodies starved them: 8 uploads/s succeeded and 1,604 were refused. Reads and starts now go in arrival order.

## Result
Real processes at real sizes, 12 nodes, one gateway, a quiet 32-core machine: `benchmarks/overload/isolation.py`. Gold
completed all 500 reads/s in every row. The promise allows twice the p99 alone plus 12 ms. One run each.

| Neighbour | Gold's p99 before the first three fixes, ms (2 s) | After them, with the sequencer (3 s) |
|---|---|---|
| None | 3.2 | 3.1 |
| Listings on 64 connections | 6.3 | 5.5 |
| 1,100 idle connections | 2.9 | 4.2 |
| 16 uploads of 16 MiB | 21.0 | 12.2, void |
| 256 uploads of 1 MiB | 46.8 | 19.3, void |
| 800 slow readers | 3.3 | 19.3 |
| Immediate retries on 900 connections | 7.1 | 9.7 |
| HEAD | 6.8 | 7.2 |
| Missing keys | 6.6 | 8.1 |
| Copies | 69.5 | 28.3 |
| Range reads | 24.0 | 4.7 |
| DeleteObjects | 23.6 | 19.6 |

In the void rows the uploads starved, which is the fourth wrong guess; no quiet run followed its fix. On a loaded machine,
284 uploads/s then succeeded, and gold's p99 was 27 and 36 ms in those rows. So the bound of 18 ms is missed beside copies,
narrowly beside slow readers and DeleteObjects, and probably beside uploads.
The gateway stayed under 540 MiB. The mechanisms were not measured one by one.

## Left open
- A stripe is one step of 1-2 ms, and a small read needs about five passes.
- With thousands of tenants that each hold a large buffer, a reserved tenant waits for memory in arrival order.
- Native requests are decoded in arrival order, up to 64 KiB per connection and pass.
