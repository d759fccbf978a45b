# The run record, and the repair floor

## Size of the record

The full-scale run has 60 million attempts and 12,000 disks. Keeping every `NodeStats` reply would take 80 bytes per disk
and sample. The recorder keeps sums per node, plus 8 bytes per disk only while that node has repair I/O, and stores
groups only when they change. An attempt is 64 bytes. Checkers build one tenant's requests at a time instead of sorting
the whole record.

Synthetic records with shuffled rows, on a 32-core machine with a load average between 30 and 70:

| Record | All checks and figures, one thread | One thread per checker | Peak memory |
|---|---|---|---|
| 3.6 million attempts, 300 tenants, 18 nodes | 4.3-5.2 s | 1.7-1.9 s | |
| 60 million attempts, 3,000 tenants, 1,000 nodes | 125 s | 44 s | 5.2 GB, or 7.6 GB with threads |

Each checker gathers and sorts a tenant's rows again. Sharing that work is the next step if the time matters.

Percentiles come from sorted latencies per 100 ms and a binary search on the value. That is exact for any window, and
avoids both a histogram's rounding and a selection over millions of values for each of 500 windows.

## The edges of the repair floor

"15% in every window" leaves three edges open.

- **The start.** The cluster map says which disks take part, but a map that is late would then shorten its own test.
  The checker moves the first pending set back to the failure plus `out_timeout`. It judges windows that start after that
  moment: a window that overlaps repair by its last 100 ms would demand 15% of an interval shorter than a map update.
- **The end.** The work that remains is taken to be the repair time that the run in fact still used. A window owes the
  smaller of that and 15%. So a small remainder cannot be stretched past 10 s, and it need not fill the floor.
- **A disk that waits for part of a window.** Judging only disks that wait for all 10 s would let a driver escape by
  pausing briefly. Judging any wait fails a disk for one I/O that is queued in the last millisecond. The checker takes
  every window with 1 s of waiting or more.

With saturating tenants on 12 nodes × 2 disks, the worst window had 15.0% (a margin of 0.1%) in the simulator and on
real processes. It was the average over the disks, near the end of the repair, not any single disk.

## Which phase a request belongs to

At first, the scheduled arrival alone decided. A simulated 5 s pause of all nodes then reported a p99 of 5,228 ms "before
the fault", where the plot showed about 500 ms: the requests in flight at the pause were counted there. That would also
have hidden the moment of a crash from `during_repair`. Such requests now count after the fault.

## Infinite percentiles in JSON

`null` already means "no data". A string breaks a script that compares two policies, and `1e999` is rejected by some
parsers. The largest double is valid everywhere and compares correctly.
