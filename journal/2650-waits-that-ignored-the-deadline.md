# Waits that ignored the deadline (record-13, record-14)

**Found by** the check of a client's record against every promise. `answered` promises a reply by `x-tierq-timeout-ms`.

- record-13: a CompleteMultipartUpload with 1 s was answered only when the paused nodes resumed. Before the fix, 6 of 614 replies were over 1.5 s late, and the slowest took 5.1 s.
- record-14: after a DeleteBucket that had run out of time, CreateBucket and CreateMultipartUpload with 200 ms got 503 after 1 s.

## Cause

Every store operation gets the request's deadline, but these waits had only a duration of their own: the lookups of `RedundancyCheck::add_parts` (30 s), the
restoration of a repeated completion (none at all), the courtesy wait for a running DeleteBucket (1 s), DeleteBucket's wait for the leases (275 ms), and
`ConflictBackoff` (up to 640 ms). A search for `sleep_for`, `sleep_until`, `kNever` and `kStoreTimeout` in the gateway, the S3 service and the protocol found no other on a request's path.

## Options

- **One timer that cancels the handler at the deadline.** It would cover waits that nobody has thought of. But a commit cannot be cancelled, so the timer would
  have exceptions, and a cancelled request cannot tell a busy reply (no effect) from an error (unknown effect). Not built.
- **Fail at the deadline**, as the report suggested for record-14. A client that always sends 200 ms could then never use the bucket again, because only a request
  that survives the wait removes the mark. The wait is a courtesy: a PUT cancels a deletion at once. So it may be shorter.

## Fix

There are now two kinds of sleep. `TenantStore::delay_request` is for a wait that may be shorter, and leaves the request half of its remaining time.
`wait_for_lease_expiry` is for one that safety needs, and fails at once if it cannot end in time; the bucket's configurations already did that, and DeleteBucket now shares their code.
The lookups and the restoration get the deadline.

**Cost:** a CreateBucket with a deadline under 2 s may cancel a slow DeleteBucket that it would have let finish.

## Tests

Both `RequestDeadlineTest`s fail without the fix. The one for completions first passed without it, twice: its pauses were 100 µs apart over 4 ms, and then 2% of the
latency apart, but the lookup's window is half a round trip at the end of 11 ms. Pauses that are 50 µs apart, until a completion succeeds, meet it.
`ConflictBackoff`'s bound has no test of its own.
