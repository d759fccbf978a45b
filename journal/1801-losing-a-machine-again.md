# Losing a machine at peak, on separate machines

## The questions, written before the runs
One machine of 32 cores carries about 120,000 requests/s, and its processes share one kernel, one clock and one page cache. So it cannot answer these:

1. Does the rate per machine hold, with every promise, while a whole machine is lost, as the cluster grows? [480](480-promises-on-separate-machines.md) reached 154,000 requests/s only without a fault.
2. Do the new logs, leases and confirmations keep every answer right when a machine falls silent, and when machines lose their unsynced writes? A killed process keeps its page cache.

The smallest cluster for both has 16 machines: three with etcd, a controller and load generators, and 13 with a node and a gateway, so that 11 remain with two down.
The next size follows only if the last one kept its promises. The work on the cost of a request has not been done, so 2 million requests/s would need about 650 such machines. That is not attempted.

## Method
Real processes of 62588fe5 plus aa79ae3c, with modeled reference disks, whose data is on ext4. The virtual machines have 4 cores on shared hosts. Their network is a tunnel in user space, which takes about 1.2 cores of each under this load.
`benchmarks/scale_out/run.sh` started them. Each row is one run, and all runs together took 11 core-hours.

## Every answer was right
`tests/independent/audit.py load` ran for 170 s through S3 with real bytes, and then read every key back.

| Second | Fault |
|---|---|
| 10-22 | One storage machine is cut off. |
| 35-49 | Two storage machines lose power, with their unsynced writes. |
| 65-77 | Two storage machines and a control machine are cut off together. |
| 92-100 | All 13 storage machines and two of the three control machines lose power. |
| 135 | One storage machine is destroyed. |

All 12 checks held over 82,826 requests, with 36,238 acknowledged writes and 7,627 keys read back. I recorded each outage until 2 s after its end, and the power loss of all until 8 s after the restart,
because of the known wait after a reboot. The cluster ended with every group complete.

## The rate per machine does not hold
`run.sh load peak` on the 12 remaining storage machines, over the native protocol at size scale 256. One machine is cut off silently after about 10 s.

| Disks per node | Requests/s | Stripe-read p99 before; during repair | Failed requests | Broken |
|---|---|---|---|---|
| 12 | 39,400 before, 32,500 after | 213 ms; over 1% failed | 173,807 | `reservation` (79 tenants, 11.8%); `degraded` flapped |
| 12 | 39,700 before, 33,000 after | 241 ms; over 1% failed | Not recorded | `reservation` (38 tenants, 0.3%) |
| 6 | 20,200 | 114; 97 ms | 0 | None |

So I did not go to the next size. `saved` held in the first and third run; I did not keep that line of the second.

**The bound is the node's logic thread.** At 3,300 requests/s per node it was 76-100% busy before the fault, and the gateway's 36-51%. The machines were 14-27% idle. [480](480-promises-on-separate-machines.md) had half a core for the same rate with 0.4.0,
on other machines, so this is probably a regression, but the two were not run side by side. My guess was a cost of the new logs on ext4, which the benchmarks on tmpfs would hide. A profile of one node shows no such peak:

| Part of the thread's samples | Share |
|---|---|
| Kernel, with the tunnel's interrupts | 31% |
| Shard reads, half of it the lookup of their address in the index | 20% |
| Record lookups | 17% |
| Commits | 7% |
| `rocksdb::DB::Get`, across these | 13% |

That is the flat profile of one machine, on slower cores. The cache of [1711](1711-design-of-the-index-journal.md) would remove some of it. At 1,700 requests/s per machine of this kind, 2 million would need 1,200 of them.
