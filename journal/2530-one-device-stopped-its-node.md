# The event loop waited for one disk's device

Cases volumes-5 to volumes-8 and volumes-14, found by the independent check of volumes, with a device that hangs or fails each I/O after a timeout.

## How it showed
The whole node was down, with its healthy disks, for as long as one device did not answer. Or the node could not restart.

| Case | Where the event loop or the process waited |
|---|---|
| 6, 7 | The constructor of a volume opened its directory, which looks up an uncached path. |
| 5 | Closing the last descriptor of a lazily unmounted file system runs the unmount. |
| 8 | On XFS a cached `pread` or `sendfile` takes the inode's lock, behind a write that waits for a hung probe. |
| 14 | The exit joined a hung worker. After SIGKILL that thread kept the descriptor table, and so the index's lock and the ports. |

The same mistake was in one more place. The cache of open segments closed them on the event loop, and the last close of a removed segment frees its blocks.

## Fix
- **Opening.** A job walks the path first. The event loop then opens it from the kernel's caches, and the volume's other jobs wait for that.
- **Closing.** A worker takes a second reference, the event loop closes its own, and the worker closes the last. A cached segment's last reference is its mapping, which a worker drops.
- **XFS.** The event loop copies a cached range with `RWF_NOWAIT`, which only tries the lock. If that fails, a worker reads it.
- **Exit.** Each worker of a volume leaves the process's descriptor table with `close_range(CLOSE_RANGE_UNSHARE)`, and reaches its directory through `/proc/self/fd`. An alarm ends a process 5 s after it began to stop.

A starting worker holds duplicates of the process's descriptors for a moment. A node that registers again binds its port anew, so a listener now shuts its socket down before it closes it.

The first version let `tierq disk detach` return while the workers still held the directory. In one run of volumes-13 on an overloaded machine, the `umount` that followed got "target is busy", probably for that reason. The command now waits for the release, for at most 1 s.

## Options that were not built
| Option | Why not |
|---|---|
| Probe a file that takes no writes | Any write that hangs under the lock blocks the reads too. |
| No file range while the volume has a write job | A job can start between the range's lookup and its `sendfile`. It also costs the fast path on every file system. |
| Only release the locks at SIGTERM | SIGKILL or a crash beside a hung device would still keep the node from starting. |

The hung thread no longer holds its volume's lock either. It has a fatal signal pending, and so finishes one system call at most. The next process writes only new segments, and syncs the old tail before it reads it.

## Cost
On XFS, a cached shard of 32 KiB or more is copied once more. Each file that a worker opens takes a longer path. Neither was measured.

## Left open
A node that reopens its index, after its volume was full, still waits for a hung worker.

## Tests
`FileVolumeTest.JobsHoldNoDescriptorOfTheProcess`, `DirectoryIsNotAccessedBeforeTheFirstJob` and `ClosingUnlocksAtOnce*`. The real hangs need root, and are in `test_failing_disks.py`. Only that file covers XFS.
