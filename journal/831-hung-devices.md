# A hung device failed reads, stalled repairs and filled its node's memory

## How it showed
The independent checks of 0.5.0's disks, storage and repair hung one node's device. A fifth of the GETs got 503, the node grew by hundreds
of MiB a minute, repairs and drains that used it never ended, and the status was `healthy`.

## Cause
Only the disk's model was measured. The node answered pings and quoted the wait of an idle model, its real reads had no timeout, and its
real writes no bound.

## Fix
`DeviceMonitor` tracks the storage's outstanding I/O, on a clock that a pause of the process does not advance.

| Real I/O has waited | The node |
|---|---|
| 1 s | Fails that read without marking its shard, adds the delay to its quotes, and refuses shards beyond 32 MiB and records beyond 64 MiB |
| 5 s | Reports its disks as slow |
| 5 s, and none has completed | Says so in three heartbeats, and then sends none until the device answers |

Repair decodes a shard whose copy fails. The status names the disks of a node that said it hangs, until the leader changes.

## Options that lost
Failing the disks was the suggested fix. A failed disk loses its slots at once, so one stall of a shared storage array would have moved
every slot. A node that is down keeps them for `out_timeout`, counts towards a mass failure, and returns as after a pause. The cost is
that its repair starts after `out_timeout`.

Replacing a late read at the gateway without hedge credit would add load when all disks are merely busy. Only the node knows that its
device is the cause. A bound on bytes alone would refuse bursts on a fast device.

## Test
`HungDiskTest.StatusNames*`, `.DrainDecodes*` and `.EveryRead*` fail without the fix. The last did not at first: a single disk
refuses reads before the gateway has spent its 400 hedges, and more reads changed nothing.
`.AllDisksReturn*` checks the common stall. `test_reads_use_other_shards_*` and `test_memory_is_bounded_*` use real devices.
