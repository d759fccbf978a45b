# Reading only the shards of a range

## Problem

A range read fetched and paid for its whole stripe. 4 KiB of a full stripe took six I/Os of 256 KiB: 10.9 ms of the
reference disk, against 0.52 ms for a 4 KiB object.

## Options

| Read | Disk time for 4 KiB | Verdict |
|---|---|---|
| The stripe | 10.9 ms | As before |
| **The data shards that hold the range, each whole** | **1.8 ms** | Chosen. The writer's checksum covers a shard, so it still applies from gateway to gateway. |
| Just the bytes | 0.52 ms | Not built. It needs a checksum per block in the stored format, or a node that vouches for a part of a shard. |

The price is the cost of those shards, whatever happens. If one of them is missing, corrupt or overdue, the read widens to any
six and decodes, and the cluster pays the difference, as for every reconstruction.

A range gives up the choice of disks: it waits for the disk that has its bytes until the usual hedge delay. Decoding at once
when that disk's quote is long would take six times the disk time exactly when disks are scarce, so I did not try it. A range
is not prefetched, because the lookup does not know which shards hold it.

The times are the disk model's. `RangeReadTest` counts the shard reads in the simulator, at real sizes.
