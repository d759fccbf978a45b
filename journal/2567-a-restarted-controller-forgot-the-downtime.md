# A restarted controller forgot how long a node was down

**Found by** the independent check of 0.7.0. After a rolling restart of the controllers, a dead node's repair started later than its `--max-downtime`, by the time before the restart. `out_timeout` started anew in the same way.

## Cause
A controller knew only when it had *learned* of an outage, which for a restarted one is when it read the log.

## Options
- A wall-clock time in the log entry is exact, but would let a wrong clock start a repair.
- The downtime in the note that a leader leaves for the next (chosen) uses only monotonic clocks, and can only be too short: it lacks the time in which no controller ran.

The wait for a lost node's lease still uses the controller's own time, because a restored note could end it early. 0.7.0 cannot decode the longer note, so the field is set only after the finalization.

## Tests
`MaintenanceTest.CountsTheDowntimeAcrossRestartsOfAllControllers`, `test_the_maximum_downtime_holds_across_restarts_of_the_controllers`.
