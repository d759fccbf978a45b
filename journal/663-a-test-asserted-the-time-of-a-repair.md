# 663. A test asserted the time of a repair

`RepairTest.StatusCountsTheShardsOfTwoEmptyNodesOnlyUntilTheyAreRebuilt` expects that no group lacks two shards 6 s after two nodes
restart empty. It failed with 5 of the simulator's seeds 1-24.

## Cause

The test's 32 workers saturate the disks, so repair gets only its paced share. In the traced run the other nodes' disks were about 100% busy,
had repair I/O waiting for most of the time, and gave it about 20%. The status cleared in the same sample as the last reported backlog.

Over the 24 seeds, the last sample with a group that lacked two shards came after 4.7-6.1 s. The I/O done until then would take 6.3-8.4 s at
the floor of 15%, and it was 6.9-7.0 bytes per restored byte. So repair keeps its promise, wastes nothing, and the promise does not imply 6 s.
A faster repair would take the time from the tenant, so the product is unchanged.

## A replacement

It keeps the workload and the bound of three missing shards in every sample. Instead of the 6 s it asserts that:

- the status counts two missing shards only while a node reports a backlog;
- repair is never behind the floor, and the count clears within 9 s;
- 6 s later the count is clear, and all groups were complete at some time while slots moved back.

| Seeds that fail | Original | Replacement |
|---|---|---|
| Unchanged product | 5 of 24 | 0 of 48 |
| A move's source does not count | 3 of 12 | 12 of 12 |
| Every moving slot counts as missing | 6 of 12 | 12 of 12 |
| Each stripe's repair starts 1 s late | 8 of 12 | 12 of 12 |

My first version missed the second and third rows. The replacement accepts a repair of 6-9 s that keeps the floor, which the original does not.

An independent check accepted it with two changes. It took the floor from the product's constant, and counted I/O that restores nothing.
It now uses 15%, and at most 7 bytes per restored byte. Seeds 1-24 pass.
