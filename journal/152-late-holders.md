# A write that failed because shard holders were late

## Problem
[62](062-aborted-reads-of-overwritten-objects.md) left a rare `503`, "only 5 of the 6 required shards are readable", with slow
disks and two empty nodes. After a holder restarts, a writer counts its shards before the commit, and reads the stripe back if
fewer than eight answer. It tried that once. A node that is silent for 40 ms is not asked, so two empty nodes and two
stalled ones failed the write. `UploadThatLostTwoShardsWaitsForLateHolders` reproduces such a failure in the simulator.

## Options
| Option | Result |
|---|---|
| Keep the data in the gateway until the commit | Not built. It is unbounded for large objects. |
| Commit with the shards that answer | No. The write would not survive two further losses. |
| Retry with the backoff of reads, for up to 8 s | Chosen. |

A write whose stripe is really lost now fails after 8 s instead of at once. A superseded write still succeeds after the first
failure. If the retries of a stripe take over a second, the earlier stripes are counted again. The run on separate machines
with capped disks was not repeated.
