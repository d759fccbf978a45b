# A second restoration of etcd spliced two histories

The independent check of the operator's tools let etcd restart empty, and then restored its snapshot under running controllers. `recover` then found no leader until they were restarted.
With an older and then the current snapshot, a controller skipped entries, and a revoked key worked again.

A controller skips the comparison of its last entry if `head` still has the same writer, and that id was drawn once per process. If one process had led both histories, a controller applied the
restored entries to the state of the empty interval, and failed on them for good.

Each claim now takes a new writer id. An entry that does not apply also makes the controller read the log from its start.

Test: `ReplicatedLogTest.FollowerNoticesAnotherHistoryOfTheSameWriter` fails without the fix.
