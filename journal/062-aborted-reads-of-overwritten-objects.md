# A GET of an overwritten object can fail while nodes are slow

**Problem.** [s3.md](../docs/tenants/s3.md) says that a GET continues if its version is overwritten, for `collection_delay`. In
the [second independent check](061-second-independent-check.md), GETs of objects with several stripes ended after a whole
stripe, 0.1 to 0.3 s after they started, with `collection_delay = "5s"`. The gateway logged `ABORTED: the object was
overwritten during the read`. No byte was wrong, and a retry reads the new version. All figures are from real processes.

| Condition, on separate machines at dc57efa | Truncated GETs | PUTs that got `503` |
|---|---|---|
| Two empty nodes under repair, 47 s | 0 | 0 |
| All disks capped at 400 IOPS, 20 s | 1 | 0 |
| Both, 25 s | 7 | 1 |
| Both, 8 s, in an earlier run | 3 | 2 |

The first guess was that the shards had been collected. But another gateway finished reading the same version 6 ms after
the failure. The PUTs failed with "only 5 of the 6 required shards are readable" (once 4), with every node up.

## Reproduction on one machine
Overwriting the key during one GET did not reproduce it, with up to two nodes paused during the PUT or four during the
GET (0 of 24). It needs nodes that stall repeatedly. At 408b6ea, on 12 nodes, 16 threads put and get 4 MB on two keys for 12 s,
while random nodes get SIGSTOP for 0.1 s and then run for 0.02 s:

| Nodes paused at a time | Truncated GETs | Failed PUTs |
|---|---|---|
| 0 | 0 of 526 | 0 of 265 |
| 3 | 2 of 546 | 0 of 271 |
| 6 | 42 of 430 | 0 of 193 |

No GET of a key that was not overwritten failed. So the gateway probably gives up on a stripe whose shards are late,
finds a newer version, and aborts without retrying the old one. That is inferred from outside, not traced.

## After the fix
Since dd1351e, the gateway retries a late stripe of an overwritten object. At 0aef849:

| Case | Truncated GETs | Writes that got `503` |
|---|---|---|
| The reproduction, with 0, 3 and 6 nodes paused | 0 of 604, 517 and 398 | 0 of 723 |
| Separate machines, two empty nodes and capped disks, 39 s | 0 | 1 |

**Open.** That write was an UploadPart, and failed after 0.27 s with the same "only 5 of the 6 required shards are
readable". It was seen only with both faults together, 4 times in all, and was not reproduced on one machine.
