# Checking linearizability on hot keys

## Problem

Under Zipf traffic one key has 100,000 operations, hundreds of them concurrent, and an unanswered write stays concurrent
with everything after it. A search over orders is exponential in that concurrency.

## Options

| Option | Verdict |
|---|---|
| Search with memoization | Not built for the product. Kept in its plainest form as the test oracle, for up to 10 operations. |
| Let the servers return versions, and check their order | Linear, but it trusts the system under test, and S3 clients do not see versions. |
| Pairwise rules (no stale read, no read from the future) | Misses anomalies that need three or more operations. |
| **Zones for puts, and a greedy sweep for deletes** | Exact, O(n log n). |

With unique values, a put and the gets that return it are adjacent in every valid order. If one of them ends before
another starts, the value owns the time between, and no other operation can take effect there. That decides histories
without deletes.

Deletes are the hard part: they all write the same value, so a get that finds nothing does not name its delete. Giving
each tombstone an id would have needed a protocol that S3 lacks. After the zones are cut out, each remaining operation is
a point in an interval, and a sweep decides the rest:

- While the key is present, a put applies at once, because nothing can observe it.
- While the key is absent, a put waits until its deadline, and hides just before the next delete if one comes first.
- A get that found nothing waits until its deadline, and then uses the available delete with the earliest deadline.

The argument is that a later delete hides more puts and satisfies more gets than an earlier one. It is not a formal
proof, so a test compares the sweep with the exhaustive search on 100,000 random histories with ties, timeouts and busy
replies, of which between 20% and 80% must be linearizable. They agreed on the first run.

Sends map to even numbers and completions to odd ones. Equal timestamps, which are common in the simulator, then count as
concurrent without a special case.
