# Slow errors counted as progress

Cases volumes-2 and volumes-9, found by the independent check of volumes.

## How it showed
- The reads of one disk failed after 3 s each. After a restart the node did not register for over 100 s, and went out with its healthy disks.
- Each I/O of one disk failed after 15 s. The disk failed as hung, and five seconds later the node registered again. All its disks were then down for 10 s.

## Cause
Both took any completed call for a sign of health. The recovery of a log gave up only after 10 s without one, and read every entry of a segment in search of an intact one. A hung disk counted as recovered once nothing was in flight.

## Fix
- A volume sums the time of its failed reads, and a recovery fails the disk after 30 s of them.
- A disk that has hung is probed, and the node registers again only after two probes in a row have succeeded.

A disk that hung at a start was never probed, and stayed failed until the next one. It is now probed too. The probe queues behind the volume's write jobs, since a recovery would wait for the hung one.
A disk that hangs at two starts in a row stays failed, because a slow sector could otherwise restart its node without end.

## Options that were not built
| Option | Why not |
|---|---|
| Count only successful calls as progress | A successful `open` lies between any two failed reads, and good sectors between bad ones would extend the start without a bound. |
| A budget of 10 s | Two bad sectors of 7 s would fail a disk. The scan of a tail reads a bad sector twice. |
| Register without the slow disk, and add it later | A disk rejoins its groups only through a new registration, which would repeat the slow recovery. |

## Cost
The healthy disks still wait for up to 30 s. A disk that has recovered rejoins about half a second later than before.

## Tests
`DiskVolumeTest.NodeStartsWithoutAVolumeWhoseReadsFailSlowly`, `DiskVolumeTest.VolumeThatH*` and `DeviceTest.AHangThatEndsWithErrorsRestartsNoNode`, and on real devices `test_a_node_starts_beside_slow_read_errors` and `test_a_node_serves_beside_io_timeouts`.
