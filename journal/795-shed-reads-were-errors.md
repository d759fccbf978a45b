# Shed reads were errors

Found by an independent check under load. When reservations and repair filled the disks, an unreserved GET got a 503 that was not
`SlowDown`: 70 of them in `overload/shed-read.toml`.

The read was admitted as spare work, and then expired in a disk's queue, which the gateway reported as a timeout.

A reader's first stripe now fails as busy if it is spare, the cluster is congested, and other I/O of this gateway has completed
within the last second. Without such I/O the disks are unreachable, which stays an error. A later stripe cannot be refused, so
its download is still truncated if the disks shed it for 30 s.

Test: `OverloadScenario.ShedReadsAreRefusedAsBusy`.
