# One checksum from gateway to gateway

## Problem
A node computed a shard's checksum from the bytes that reached it, so corruption in transit was stored as good data.
On real processes (9 nodes, 30 objects of 4 to 500 kB, a proxy in front of one node that flipped a bit in 14 PUTs), version
0.3.0 answered 25 of 120 reads with wrong bytes. Repair likewise checksummed whatever it had decoded.

## Options
| Option | Result |
|---|---|
| A checksum per frame only | Not built. It covers neither the decoder nor memory, and costs two passes per hop. |
| Each shard carries its own checksum | Not built for new stripes. A rebuilt shard has nothing to be compared with. |
| The record holds the checksums | Not built. 36 bytes per stripe are 120 kB for 5 GiB, on nine members and in every lookup. |
| Each shard carries all nine of its stripe | Chosen (066eb4d). 41 more bytes per shard, and records do not change. |

The code is MDS, so a wrong source makes every shard that is decoded from it wrong. A reader therefore checks only its
result, and looks for the bad source in a second round. `ShardSetTest` confirms this for all 84 choices of sources.

CRC passes over a shard of 32 KiB or more, counted from the code and not timed:

| | 0.3.0 | Now |
|---|---|---|
| Write: gateway, node | 0, 2 | 1, 1 |
| Read: node, gateway | 2, 0 | 1, 1 |
| Rebuild of one shard, all nodes | 14 | 8 |

The node's second pass on a write went separately (949f207): the value log's checksum extends the shard's over the trailer.
On a read the value log still verifies its extent, and the gateway still copies a shard twice, out of the frame and into
the stripe. The frame checksum skips these payloads.

Old shards have no checksums of their stripe. The node verifies them as before, and a reader codes its result back into one
of the sources. The format version is 2, because 0.3.0 would erase every new shard as corrupt.

## Result
The same proxy flipped 15 bits, and 0 of 120 reads were wrong. All three `CorruptionTest` cases fail without the checks.
