# `status --check` succeeded for a node that had just stopped

## Problem
The independent check of 0.5.0's operator tools replaced disks from a script, waiting for `status --check` after each, as the
manual says. The check succeeded within 0.08 s each time. Seven nodes were empty at once, and 123 of 200 objects were unreadable.

## Cause
A stopped node stays up in the map, with its last report, until the failure detector's timeout of a second.

## Fix
When the status is healthy, the command asks for it again with a confirmation. The leader then puts a new id into its replies to
heartbeats, and answers once every live node has sent that id back, or is down. A node that does neither within 1.25 s is
reported as not responding. The id proves that the report is newer than the request.

Counting heartbeats lost: old ones can wait in a socket. A goodbye at SIGTERM lost too: it misses a kill, and races with the check.

## Cost
A healthy `tierq status` waits for up to one heartbeat interval, 250 ms. The HTTP endpoints and metrics are not confirmed.

## Tests
`ConfirmedStatusTest.ShowsANodeThatHasJustStopped` and `GatesTheReplacementOfEveryDiskInTurn` fail without the confirmation.
