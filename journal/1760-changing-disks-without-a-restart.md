# Changing disks without a restart

## The problem
A disk could be added or replaced only while its node was stopped. With 12 disks per node and a few percent of them failing each year, that takes
eleven working disks out of their groups for every replacement.

## Who knows the paths
| Option | Verdict |
|---|---|
| The command carries the path, and the index stores it | Not built. The config file and the index would disagree, the paths would be lost with the index, and the admin token could make a node write anywhere. |
| **The node reads its config file again** | Chosen. A restart at any point sees the same disks as the command. |

## How the node takes the volume
| Option | Verdict |
|---|---|
| Restart the node's services inside its process | Used only by `attach`, whose log needs a recovery. It is a restart in all but name: the node closes its connections, and catches up in all its groups. |
| Keep the old shard store alive beside the new one | Not built. A write that a hung device completes an hour later would store its address in the catalog of the new volume. |
| **End the old store's jobs with an error, and then replace it** | Chosen. `VolumeJobs` owns the callbacks, so it can answer them while the thread is still blocked. Every waiting request and repair worker then unwinds by its normal error path. |

The first plan had one command, `replace`. But the node holds its directories open, so the old volume could not be unmounted, and a restart between the
unmount and the command would have been refused for the missing mount. Hence `detach`, which is durable.

The volume is formatted before the index changes. In the other order, a crash would leave a disk without a binding, and the next start would format whatever
is at its path, also the bare mount point. `VolumeCrashTest` cuts the power in steps of 0.5 ms through an addition and three kinds of replacement.

## A node's only disk
The controllers recognize a node by a store id, so its only disk keeps its id when it is replaced. They then went on counting it as a complete migration source.

| Option | Verdict |
|---|---|
| Report it as rolled back | Not built. That ends its membership intervals although its index has every record, and five such nodes would cost a group its quorum. |
| A flag in the registration | Not built. It would have to be erased at the right moment, and a running node does not register. |
| **A stored random tag that the map copies** | Chosen. A change of the tag invalidates the sources, however often it is reported. |

The first version broke such nodes: the leader compared a reported disk with a `DiskInfo` built from the store id alone, so it ignored their reports.
The new test passed, because it expected them to count as missing. Two older tests failed, and had not been run.

## An earlier copy of a padded segment
A start looked only at the sizes of all segments but the last, and the padding gives many states of a segment the same size.

| Option | Verdict |
|---|---|
| Read the last entry of every segment | Not built: 24,000 seeks, or over 3 minutes, for a hard disk of 6 TB. |
| Truncate a segment when it is sealed | Not built. A segment that a crash has sealed keeps its padding. |
| **End the padding at 256 MiB, and the entries above that** | Chosen. Only the segments that a restart or an error has sealed are read. |

## Importing without a write
`node import` opened the old index as a node does, which rewrote its files and failed on a read-only mount. The importer never writes, so it now opens RocksDB read-only, and skips the recovery of the
value log. A directory of links to the immutable files was considered, but the value log's files are not immutable, and are too large to copy.

## Found on the way
- A store whose volume had failed at the start had no binding in memory, and the erasure of one of its shards wrote that empty binding to the index. A later missing mount would then have been formatted.
- On ext4 loop devices, `umount` failed right after `detach`: the descriptors of recently read segments stayed open for up to a second. No simulated test could show that.

The manual's procedures were run on nine real processes, with ext4 loop devices for one node and S3 writes without retries: an addition, a drain, `attach`, a kill while
detached, and the replacement of a frozen file system. No request failed.
